# Members never played again after the path's MTU fell

**Found by** a model tester (`smaller_mtu_after_takeover_stops_video`): a standby behind a 1,280-byte link took over. A route change did the same.

**Cause.** The probes ended at the first full-size pong. Pongs and manifests still passed, so the session looked healthy.

**Invariant.** A member gets what a viewer that joins on the same path gets.

**Fix.** Three manifests of blocks with a full chunk, and no full chunk from any sender, start the probes again.

**Rejected.** A probe at each takeover: 200,000 viewers would draw 280 MB of padding beside the successor's first blocks.

**Test.** `members_play_again_after_the_mtu_falls`.

**Cost.** A viewer that only a cache feeds sends a padded ping every 32 blocks.

**Left.** If only one member's path to the splitter shrinks, its teammates' chunks hide that. It plays, but loses its turns and the splitter's repairs.
The expected failure is `only_member_whose_mtu_has_fallen_keeps_its_turns`. No fix was attempted.
