# `publish-revocation` missed a splitter that had not published its record yet

**Found by** a failure of `key_that_another_stream_uses_is_revoked_only_after_its_splitter_has_stopped` in CI.

**Cause.** With an empty directory the command waited for no record, and revoked a key that a running splitter used. The test had avoided that moment by waiting for
`match start`, which [now succeeds without a directory](damaged-groups-file.md).

**Fix.** With an empty directory, the command watches it for as long as it watches a stopped group.

**Test.** The same one, unchanged. It meets this race only now and then.

**Cost.** The command takes that long on a store that no group has used.
