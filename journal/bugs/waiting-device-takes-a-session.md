# A waiting fifth device took the session of a playing one

**Found by** a model tester, as a lead.

**Cause.** Sessions went to whoever joined first. When a group failed, a device that had been retrying reached the next group before the four that played, which wait 3 s for a takeover.
In a drain, a waiting device could also hold a session for one round trip, and an answer that listed it ended the session of a device that had just moved.

**Invariant.** A device that plays keeps its account's session against one that does not.

**Fix.** A join says when its viewer last played. If that was within 30 s and the account is full, it ends the latest session that began since then on a device which was not playing.
Such a session also counts against those of other groups only after 1 s, and is then queried again. A false claim only chooses among the account's own devices.

**Rejected.** Letting any join that has played replace a session: two devices would take it from each other forever.

**Test.** `waiting_device_takes_no_session_of_a_playing_one`.

**Cost.** About 60 bytes for 30 s for each ticketed join. Devices that join two groups within 1 s can exceed the limit for 1 s. A waiting device that got its session in a third group keeps it.

**Open.** A model tester showed that a waiting device which has played for a moment counts as playing for 30 s, and keeps a session at a second fault (`waiting_device_keeps_session_after_second_fault`, an expected failure). No fix was attempted.

**An unfinished attempt** at the second fault kept a device that had waited from claiming to play until 30 s after its admission. It passed one test in virtual time, never ran on real processes, and is not in the product.
