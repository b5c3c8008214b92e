# A first HTTP request that hangs is retried after 15 s (HANG-9, kept)

Known from [the design of the HTTP input](../http-input.md#timeouts).

Until it answers, an origin that fills its buffer gives the same input as one that hangs. An origin that allows one connection may begin again at each request, so a retry before its delay ends means that it never plays.
A timeout must exceed that delay, and 15 s is the documented one. The wait is bounded and logged, and the first request stays open, so nothing was changed.
`origin_may_respond_later_than_the_idle_timeout` covers the slow origin.
`first_request_that_hangs_is_repeated_after_the_idle_timeout` is expected to fail.
