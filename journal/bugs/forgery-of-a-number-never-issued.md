# SEC-2: a forgery of a number that a dying splitter never issues

**Found by** `lab run scenarios/independent/single_victim_unsolicited.toml`: three to six forgers are never expelled.

**Why no fix exists in wire protocol 3.** Take two runs. In one, a forger signs a payload for block N+1, and the splitter dies after N. In the other,
the splitter seals N+1 with that payload, sends one turn to an honest relay, and dies before the manifest or the replica's update leaves.
The splitter signs whatever it ingests, so any payload is possible. Every other process sees the same messages in both runs. A rule that expels in the
first therefore expels an honest relay in the second, against promise 3. No viewer detects a forgery here, which is where promise 2's 5 s start.

**Considered.**
- The successor attests from what it has replicated: unsound for the reason above, unless no turn leaves before every standby has acknowledged
  the seal. Video would then stop when a standby does.
- The relay signs its turn's tag, and standbys get the epoch key to check it. That is sound, but changes every relayed datagram and the proof format.

Nothing of such a block is played, and the forger's next forgery is proven as usual.

**Test.** The expected failure of that file in `scaled_down_copy_of_every_scenario_passes`. Its three exemptions (TEST-1) now must fail.
