# A viewer bypasses a proxy variable that it cannot parse

**Found by** a model tester. With `ALL_PROXY=socks://…` it connected to its HTTPS cache directly, and logged nothing.

**Cause.** The library's lossy builder drops an invalid proxy.

**Fix.** The viewer first asks with a valid placeholder whether `NO_PROXY` exempts the cache. If not, anything but an `http://` proxy is an error that names the variable, and the cache is not used.

**Test.** `unusable_proxy_is_an_error_unless_the_host_is_exempt` replaces the script `invalid_proxy_is_bypassed_by_viewer`, which passed with the fix.
