# Turning sharing off stopped the tab while the page's server was down (PAGE-3)

Found by a model tester. Playback stopped for good, under a green "Watching".

## Cause

The change fetched the link, the worker and the wasm again. A failure was not retried, and left the last status on the page.

The invariant: a page that plays needs nothing more from its server.

## Fix

The page keeps the link, and an `attach` within 1 s of a `destroy` takes over its worker, which helps embedders too. A failed start shows its cause and is retried. A worker from a `blob:` URL would have needed a wider Content Security Policy.

## Tests

In `web/test/pages.test.js`: "plays on when sharing is turned off while the page's server is down" and "retries the page's files, and says which one is missing".

## Cost

None. The worker already lived for that second.
