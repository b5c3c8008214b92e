# A version 1 etcd store became version 2 without a pardon

Found by a model tester. After the first ban or the first named stream, release 0.1.0 refused the store.

**Cause.** The version was written whenever the compared key was absent, which does not mean that the store is new.

**Invariant.** The version of an existing store rises only with a record that needs it.

**Fix.** A nested transaction writes the version only if there is none. SQLite had the same mistake: a recreated `PATH.groups` got version 2, although its format is that of version 1.

**Tests.** `etcd::first_ban_and_first_named_stream_keep_version_1`, `sqlite::new_directory_file_of_a_version_1_store_has_version_1`. No cost.
