# An absent SQLite file was shown as a store without bans

Found by a model tester (`operator-trial.md`). On the wrong machine, `bans list` created the file and printed an empty list.

**Cause.** Commands opened the store as a splitter does.

**Invariant.** A command answers only from a store that exists.

**Fix.** `bans`, `match`, `report` and `publish-revocation` use `open_existing_store`. The last was left out at first, because it may precede the first start. But on the wrong machine it then reported a stolen key as revoked. Only the splitter and the lab, which preloads bans right after `init`, still create the file.

**Test.** `sqlite::absent_file_is_no_existing_store`, the wipe test in `restore`, and `restarts::revocation_is_not_published_to_an_absent_sqlite_file`. A revocation can no longer precede a SQLite site's first start.
