# Sharing stayed on in another tab (PAGE-4)

Found by a model tester. A user who turned sharing off still uploaded from a second tab.

## Cause

The page read the setting only when it loaded.

## Fix

The page follows `storage` events, and reads the setting again when it returns from the back/forward cache. A change during a start is applied before any data channel opens.

## Tests

In `web/test/pages.test.js`: "upload nothing in any tab of a user who turns sharing off in one", with eight relaying tabs on the page of `demo`.

## Cost

Each change restarts the picture in every tab of the site. Pages on different origins share no setting.
