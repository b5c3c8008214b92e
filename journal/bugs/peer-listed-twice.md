# One forgery can have two log entries (WRONG-16)

Found by reading. A process that has not read the store gets a ban from another splitter key. It stores the part that the proof shows, which has no account, and the whole ban later.
Both entries are true, and neither changes an admission. docs/store.md says that such a peer is listed twice.

## Committed bans: fixed

A model tester showed that it needs no fault (`key_rotation_duplicates_bans`). A standby that restarts with a new key requests the proofs of old bans, and stored each again without its account.

Invariant: a copy of a proof adds no entry to a log that has the peer's ban. The synchronizer compares merged bans with the whole log anyway, and now gives such a proof to the entry with the account.
The test is `merged_proof_without_an_account_completes_the_stored_ban_and_adds_no_entry`. It costs one scan of the bans in memory for each batch with an unknown ban that has no account.

## Uncommitted bans: open

An uncommitted ban is written before the log is read, when no entry with the account may exist yet. No option was built.

| Option | Objection |
|---|---|
| Keep the proven part only in the quarantine until the store is read | The quarantine has no reserved space and evicts, so a full disk could lose the last copy of a ban. |
| Trust the sender's account | A revoked sender could attach any account to a real proof. |
| Merge the entries in `bans list` | It needs a second pass over the log, and `/api/bans`, which pages by log index, would disagree. Two groups can write the same pair anyway. |

`uncommitted_ban_that_arrives_before_the_first_read_of_the_store_has_one_log_entry` is expected to fail.
