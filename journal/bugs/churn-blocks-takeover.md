# No takeover while other viewers kept joining an unreachable splitter

**Found by** a model tester (`churn_blocks_takeover`). 8 of 10 viewers lost the route to the active splitter, and stopped playing after 8 s.

**Cause.** A standby counted returning viewers only after 1 s without any handshake at the active splitter. A real audience has no such second.

**Invariant.** A splitter that most of its members cannot reach is replaced, whoever else reaches it.

**Fix.** Members that have kept joining the standby for 1 s count regardless of handshakes. It takes over if they outnumber the active splitter's followers, and exceed a third of the members.
Members of an overloaded splitter also search, but it still hears their pings, so they remain its followers.

**Test.** `stranded_majority_counts_while_other_viewers_connect`.

**Cost.** None measured.

**Left, from reading.** If only the replies to those members are lost, they remain followers, and the earlier rule still needs its second without a handshake.
