# An absent SQLite file was shown as a store without bans

Found by a model tester (`operator-trial.md`). On the wrong machine, `bans list` created the file and printed an empty list.

**Cause.** Commands opened the store as a splitter does.

**Invariant.** A command answers only from a store that exists.

**Fix.** `bans`, `match` and `report` use `open_existing_store`. `publish-revocation` still creates the file, because it may precede the first start.

**Test.** `sqlite::absent_file_is_no_existing_store`, and the wipe test in `restore`. No cost.
