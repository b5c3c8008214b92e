# A WebSocket client named its own address

Found by a model tester. A client answered the challenge with `Control(Introduction)` in place of `Identify`, and had 40 identities admitted where its prefix was allowed 3.

## Cause

A splitter attributes the first frame of a connection to the gateway. The gateway wrote frames in whatever order the client asked for.

The invariant: a gateway passes on nothing that only a gateway may say.

## Fix

Each connection records who writes its next frame, and one function sends all frames. A frame of the other author closes the connection, which also covers a second `Identify`.

## Tests

`browser_cannot_write_the_introduction`, `gateway_introduces_a_browser_once_and_names_the_splitter_key`

## Cost

None for the package, which always identified itself first.
