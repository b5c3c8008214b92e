# The demo failed after a build of the hostile package

Found by a model tester. After `build-web.sh` and then `build-web.sh --hostile`, `proofcast demo` exited with "the source path is neither a regular file".

## Cause

Cargo's `web` profile writes its build directories to `target/web`, which also holds the package. The demo copied every entry as a file.

## Fix

The demo copies the files that the gateway serves, from the gateway's own list.

## Test

`package_is_copied_without_the_build_directories_beside_it`

PAGE-1 was also checked with the real `demo` after both builds. `web/test/pages.test.js` opens eight tabs on its page.
