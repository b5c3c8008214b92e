# A UDP outage of 3 s leaves viewers with `--max-peers 8` without neighbors

**Found by** a model tester. On 8 streams of uplink, 11 to 13 of 16 viewers played nothing for the 25 s that the run had left.

**Cause.** One tunneled ping removes every edge of a member, and each removal counts as an entry in its NAT for 30 s.

**Open, without an attempt.** Restoring a former neighbor would need no new entry. The find came too late to change the neighbor graph and test it.

**Test.** `short_udp_outage_isolates_bounded_viewers` is expected to fail.
