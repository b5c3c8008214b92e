# A viewer bypasses a proxy variable that it cannot parse

**Found by** a model tester. With `ALL_PROXY=socks://…` it connected to its HTTPS cache directly, and logged nothing.

**Cause.** The library's lossy builder drops an invalid proxy.

**Open, without an attempt.** The viewer should refuse the value as it refuses `socks5://`. There was no time left for that.

**Test.** `invalid_proxy_is_bypassed_by_viewer` is expected to fail.
