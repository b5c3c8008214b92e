# The page failed without localStorage, and ignored a new ticket (PAGE-7)

Found by a model tester. With site data blocked it stayed on "Connecting". A `#ticket=` added to an open tab did nothing.

## Cause

The exception of `localStorage` ended the script, and nothing listened for `hashchange`.

## Fix

The page passes a new ticket to `setTicket`. Without a working storage it starts with sharing off, because a reload would otherwise undo a choice of "off".

## Tests

In `web/test/pages.test.js`: "plays without localStorage, with sharing off, on a ticket that is added to the open page".

## Cost

Such viewers relay only if they tick the box.
