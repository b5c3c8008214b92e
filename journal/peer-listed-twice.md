# One forgery can have two log entries (WRONG-16)

Found by reading, and open. A process that has not read the store gets a ban from another splitter key. It stores the part that the proof shows, which has no account, and the whole ban later.
Both entries are true, and neither changes an admission. docs/store.md says that such a peer is listed twice.

No option was built.

| Option | Objection |
|---|---|
| Keep the proven part only in the quarantine until the store is read | The quarantine has no reserved space and evicts, so a full disk could lose the last copy of a ban. |
| Trust the sender's account | A revoked sender could attach any account to a real proof. |
| Merge the entries in `bans list` | It needs a second pass over the log, and `/api/bans`, which pages by log index, would disagree. Two groups can write the same pair anyway. |

`ban_that_arrives_before_the_first_read_of_the_store_has_one_log_entry` is expected to fail.
