# Overlapping `attach` calls left the element black (overlapping_attach_never_plays)

Found by a model tester, with the mount, cleanup and second mount of React's StrictMode.

## Cause

Nothing recorded which player owned an element. A stale player replaced the newer one's source, and cleared it when it was destroyed.

## Fix

The latest call that succeeds owns the element, and destroys the previous owner. An earlier call that finishes later resolves to a destroyed player that has never touched the element. It does not reject, because a cleanup of the form `promise.then((player) => player.destroy())` would leave that unhandled.

## Test

"gives an element to the latest attach" in `web/test/pages.test.js`, which failed without the fix.

## Cost

None.
