# The documented restore failed on a damaged SQLite store

Found by a model tester (`restore_fails_on_damaged_sqlite_store`). `.restore` opens its destination as a database, so it fails on a truncated file.

The fault was in the procedure, which now moves a damaged file away first. A splitter must not do that by itself: an empty store in its place would hide the bans of a host that is down.
The tester's script was run with that step added. The project has no test of it, because no Proofcast code takes part; `sqlite::deleted_file_is_rebuilt` covers the splitters' side.
