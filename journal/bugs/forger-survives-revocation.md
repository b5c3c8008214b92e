# A proof under a revoked key protected the forger

Found by a model tester. Viewers detected a forgery just before the splitter key was revoked. The forger then forged under the new key and was never expelled.

## Cause

A viewer ignores the content of a peer against which it holds a proof, and removes it from rosters. No splitter accepted that proof any more.

Invariant: a viewer stops collecting evidence only while it holds a proof that its splitter accepts.

## Fix

A proof hides its accused only while the current epoch has the same splitter certificate. Reports under a revoked key are dropped.

## Other options and limits

Dropping the proof at the revocation alone is not enough. The successor's roster can arrive first, and an expired certificate has the same effect with no notice.

## Tests

`ban_retention::forger_is_proven_again_after_the_key_of_its_first_proof_is_revoked`.

## Cost

After a takeover by a host with another key, a reporter checks the forger's content again until the expulsion.
