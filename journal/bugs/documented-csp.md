# The documented Content Security Policy blocked the wasm (documented_csp_blocks_wasm)

Found by a model tester. `attach` rejected with "Failed to fetch".

## Cause

The package fetches `proofcast.wasm` from the page's origin, which the documented `connect-src` omitted.

## Fix

The document has `'self'` there and in `script-src`, and the error names the file and the directive. Embedding the wasm in the worker's script would add a third to its size and prevent streaming compilation.

## Tests

In `web/test/pages.test.js`: "plays under the documented Content Security Policy", which reads the policy from the document.

## Cost

None.
