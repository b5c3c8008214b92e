# SEC-3: forgers that flood `repeated_join` are never expelled

**Found by** `lab search`. It repeats with `attacks/roster_churn.toml` at `--max-team-size 20`, if the joiners also forge from 14 s:
2 missed expulsions and no rejection at any viewer. Without the flood both are expelled in 69 ms.

**Cause.** Each join replaces the forger's session and so its pairwise keys. The attacker ignores the new welcome, and its datagrams fail
authentication like a stranger's. The checker counts their arrival.

**Outcome.** Not a fault of the product: nothing reads those datagrams, and reading unauthenticated ones would let anyone spend a viewer's
signature checks. The checker stays as strict as it is.

**Test.** `forgery_under_a_replaced_session_is_unread_and_the_next_one_is_proven`.

## SEC-4 and SEC-5
Both are bounds on an attacker's cost to others, and were read again without a change.

- SEC-4: beyond 750 checks a second, content of senders that have already sent garbage is dropped before it is compared with a manifest.
  It is never detected, so promise 2 does not start. Finding one valid signature among any number of invalid ones takes a check for each, and
  [the other options](../detection-implies-a-proof.md) are unsound.
- SEC-5: a proof against an identity that the group does not know waits for a token, because anyone can make such proofs offline.
  The reporter resubmits it at least every 30 s, and the limit no longer applies once that identity relays again.
