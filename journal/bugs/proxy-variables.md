# A SOCKS proxy made the HTTP input panic

Found by model testers (`http_input_socks_proxy_panic`), with two leads: `NO_PROXY` ignored prefixes and subdomains, and an empty `HTTPS_PROXY` hid `https_proxy` from a viewer.

## Cause

ureq parses a SOCKS URL, and panics at the connection if that feature is off. Its `NO_PROXY` knows only exact names and wildcards. hyper-util takes the first variable that exists, even if it is empty.

## Fix

Invariant: an unusable setting is an error at the start. The input checks its proxy when it opens, and for each redirect. Both clients skip empty variables and use hyper-util's `NO_PROXY`.
The viewer already refused SOCKS with a message, and the etcd client uses no proxy.

## Test

`socks_proxy_is_refused_at_the_start`, `socks_proxy_is_an_error_unless_no_proxy_exempts_the_host` and `empty_variable_does_not_hide_its_lowercase_form`.

## Cost

A splitter with an invalid proxy exits, where it used to run without a feed.
