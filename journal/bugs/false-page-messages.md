# Five false messages on the pages (PAGE-8)

Found by a model tester. The table has each.

## Cause

Each text claimed more than the page knew.

| Message | What was known |
|---|---|
| "no gateway reaches a splitter", 10 s after a match | The new viewer had not tried a gateway yet. |
| "The splitter does not answer" | It had answered 401. |
| "active", for 9 s on a frozen splitter | The request had not timed out yet. |
| "Splitter (UDP)" in a tab | The path was `direct`, through a WebSocket. |
| "you upload about as much as you download" | A team under 8 uploads nothing. |

## Fix

Gateways are blamed only once each has failed, and a refusal is forgotten after 10 s. The dashboard names an HTTP status, and marks its figures stale once a status is 1.5 s overdue. A tab has its own path label, and the sharing text names no amount.

The same mistake was in three more places: a path was shown while nothing played, a new viewer of a live stream said that it had not started, and the dashboard had no alert for `is_unreachable`.

## Tests

In `web/test/pages.test.js`: "says only that the match has ended until the next one starts" and "claim no upload rate in a team that is too small to relay". In `web/test/dashboard.test.js`: "names a rejected token" and "stops calling a frozen splitter active within 3 s". `problem_names_the_current_cause`.

## Cost

The dashboard flickers on a link where a request takes over 1.5 s.
