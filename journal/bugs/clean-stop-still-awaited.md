# A start waited for ever for a host that had stopped cleanly

**Found by** a model tester, in two ways (`start_waits_for_host_that_stops_cleanly`, `silence_record_overwrites_clean_stop`).

**Causes.** The waiting process judged each host by its first read of the store, so it ignored a later exit record. And a successor's record of a host's silence shared a row with that
host's exit record, and could overwrite it after the host had gone.

**Invariant.** An exit record ends every wait for its host, and no earlier record replaces it.

**Fix.** A later exit record counts like an answer to a query. A host's own records have a row of their own, and readers take the greatest, as they already did.

**Tests.** `clean_stop_after_the_first_read_ends_the_wait`, `earlier_record_of_another_host_does_not_replace_an_exit_record`.

**Cost.** A second row for each host and stream.
