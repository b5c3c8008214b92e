# Proofs and reports

## Problem
A forger must be expelled, and an honest viewer never. Attackers collude, spoof addresses and may know the monitors.

## Prior work
In P2PSP's STrPe-DS (`ProcessBadPeersMessage` in `splitter_strpeds.cc`) a complaint is a list of IPv4 addresses and ports.
The splitter's signature shows that a chunk is bad but not who sent it, so the splitter can only count complaints and
weigh trusted peers higher. Whoever can spoof a source address, or outnumber the honest, picks the victim.

## Options
| Evidence | Why not, or why |
|---|---|
| Counted complaints | 100 colluders outvote any victim. |
| A monitor's word plus the pairwise MAC | The receiver holds the MAC key too, so it can make the evidence itself. |
| One relay signature per recipient | 140,000 signatures a second per team, and the recipient adds nothing to the guilt. |
| One relay signature per burst | Chosen. About 2 signatures a second per relay, checked only when content fails. |

## Details that matter
- The relay signs the payload's digest, so a proof needs no payload: the signed digest, the genuine manifest and the
  certificate chain. Everything that the checker compares is inside the signature.
- The statement names the epoch *key*, not just the epoch number. A store restored from a backup could give two splitters one
  number. Without the key, an honest relay's signature under one and the manifest of the other would be a valid proof. For
  the same reason a turn carries a prefix of the key, and a relay ignores a turn whose prefix it does not know.
- An index beyond the manifest's chunk count is a contradiction too. A block that was never sealed has no manifest, so it
  yields no proof.
- Identity keys must be canonical points of prime order. A key with a torsion component could sign so that two correct Ed25519
  libraries disagree about a proof.
- A relay signs a turn without a manifest, on the splitter's MAC alone. A forged MAC would frame it, so tags have 96 bits
  where 64 would do between peers.

## Reports
- Any member reports. Monitors only add that they check every signature, which catches relays that never sign.
- Each reporter has a queue of 4. Reporters are served in turn, and one false report moves a member behind all others for good.
- Anyone can make keys offline and sign forgeries with them, and each such proof is valid: an unbounded way to fill the
  store. The first idea was to accept proofs only against current or recent members. That breaks promise 2 when a lone splitter
  crashes between the report and the commit, because the new process knows no members. So proofs against strangers are accepted
  at 1 a second with a burst of 1,000, shared fairly among reporters.
- The identity is refused from the moment the proof checks. The member is removed when the ban is durable, or after 200 ms
  if the store is slow. Reporters resubmit until they hear that it is durable.

## Expulsions during a takeover
A report needed a new control connection, which takes three round trips: 2.1 s by satellite, and up to 4.3 s for the whole expulsion.
Sending the report behind the join would have saved one. It now goes by datagram, in two halves, because the standby already has the
session key. On the seed of `long_paths`, the slowest expulsion fell from 3,799 to 2,492 ms. Other seeds still reach 4.8 s. The one that
was traced was a satellite viewer whose welcome was in flight when the splitter died, and that kept the forger listed until it had rejoined.

A standby announced only the last 32 expulsions, in one datagram each. When 100 attackers forged at once (`sleepers`), the others waited
for the reconnects: 2,158 ms, and longer in a larger group. With 36 identities in a datagram and 128 retained, it is 1,037 ms.
8-byte prefixes would be smaller, but matching one of 500 honest keys would take only 2^55 attempts.
