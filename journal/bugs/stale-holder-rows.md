# A start waited for a host that had stopped cleanly

**Found by** a model tester, as two regressions of sharing the ban holders between streams (`earlier_stream_row_hides_clean_stop`, `query_overwrites_clean_stop`).

**Cause.** The store has one row for each stream and host, and a start took the first that it read. An exit record also had the version of a concurrent
query, which sorts higher.

**Fix.** A start takes a host's greatest row, and an exit record skips one version.

**Test.** `clean_stop_outranks_a_concurrent_query_and_the_row_of_an_earlier_stream`.

**Cost.** None. The rows still grow with each stream name.
