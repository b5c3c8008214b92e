# setTicket did nothing after a refusal (set_ticket_after_refusal)

Found by a model tester. The status events stopped too.

## Cause

The worker passed the ticket to a viewer that had stopped, and had ended its status timer.

## Fix

The timer runs until `destroy`. A viewer that has stopped on its ticket or account is replaced at `setTicket`, and also if the ticket changed while its join was in flight.

## Tests

In `web/test/pages.test.js`: "reports its status after a refusal, and plays after setTicket()".

## Cost

The new viewer has a new identity.
