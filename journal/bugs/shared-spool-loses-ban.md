# A stream with another store took a ban out of a shared spool

Found by a model tester. The second stream committed the first one's ban to its own store and deleted the file.

**Cause.** A file was released once any store had its bans.

**Invariant.** No process removes a record that another store may still need.

| Option | Verdict |
|---|---|
| A directory for each store URL | Replacing etcd's hosts changes the URL, and would hide the bans exactly when they are needed. |
| An ID inside the store | It is unknown during an outage, and a wipe changes it. |
| Release a file only into the directory's archive | Chosen. Each store gets the ban from there (`restore-loses-confirmed-ban.md`). |

**Test.** `restore::uncommitted_ban_reaches_its_store_after_a_process_of_another_store_has_read_the_spool`.

**Cost.** Stores of one root key whose splitters share a directory exchange all bans and pardons, as they already did revocations.
