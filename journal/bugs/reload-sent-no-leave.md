# A reload counted as another viewer (PAGE-6)

Found by a model tester. Three reloads of one tab showed 4 viewers.

## Cause

Only `destroy` sent a leave, so the splitter kept each old session until its timeout.

## Fix

The player leaves on `pagehide`, and joins again on `pageshow`. The alternative was a sealed leave that the gateway sends when the WebSocket closes with code 1001. A restarting proxy can send that code too, and would then end the sessions of live tabs.

## Tests

In `web/test/pages.test.js`: "counts a reloaded page once" and "joins again when the page returns from the back/forward cache". The second dispatches the two events itself.

## Cost

None. A tab that crashes still counts until the timeout, like a native viewer.
