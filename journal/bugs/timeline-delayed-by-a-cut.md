# A timeline stayed behind by the length of a cut

Found with `lab faults --kind partition` seed 283. A successor without a feed was cut off for 10 s. When the cut healed, it continued from the
other splitter's oldest reported packet, 10 s late. Viewers that came from that splitter went back 10 s, further than their landmarks reach.

**Cause.** Any wait, here one round trip for payloads, made the next packet due at most 400 ms ago, however old it was.

**Invariant.** A wait delays the timeline by at most its own length plus the 2.5 s with which a timeline starts.

**Fix.** Packets that were older when the wait began get their positions without a fetch, and the sealer skips them.

**Test.** `timeline_is_not_delayed_by_the_length_of_a_cut_from_its_only_feed`.

**Cost.** Viewers that stalled during the cut skip it and count that, instead of playing it late.
