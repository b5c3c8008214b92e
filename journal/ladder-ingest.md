# A ladder in one process

## Problem
A match with four renditions took 16 processes and 8 configs, and a viewer could not move between them.

## Decisions
| Question | Chosen | Rejected |
|---|---|---|
| A rendition's stream ID | The link's name with `~INDEX`. The lowest is the link's stream itself, so one rendition is byte for byte what it was, and a viewer with only a cache finds a live document. No link can have `~`, so no other stream collides. | A name in the catalog: every verifier would need the catalog before it could check a certificate or a proof. |
| Who seals | One election, and one epoch number for all. Each rendition has its own epoch key, because a ticketed stream derives its block keys and nonces from it. A catalog with a repeated key is invalid. | An election for each: the catalog lists every epoch key, so each change would need the signatures of several hosts. |
| A feed that stops at the sealer only | That rendition takes its packets from another core node, as a single feed does. | Changing the sealer: it would cost every rendition an epoch. |
| Who says that a feed has stopped | The sealer, in the signed catalog, after half the play deadline without media while another rendition has some. It is running again after 4 s. | Each viewer by its own silence: that cannot tell a stopped feed from a bad link, and a team would not move together. |
| Bitrates | Measured, and signed again only outside 0.5 to 1.2 times the listed value, since each change is a notice to every member. | A number in the config, which can be wrong. |
| `/healthz` with a fault | Status 200, with a line for the fault. | 503: a balancer would remove every node at once. |
| Teams | A team has one rendition, and its index passes to another while it is empty. `max_team_count` bounds all of them, except those of a stopped rendition. | A shard for each rendition: audiences are too uneven. |
| A shard's uplink | Teams share it in proportion to their bitrates. Probes and the fallback run once for each block of the shard's highest rendition. | A round for each block of any rendition: six times the probes. |
| A limit that names no rendition | The lowest plays, with a warning that lists the names. | A refusal: an app's saved preference would stop playback when the ladder changes. |

Alignment is judged on presentation times. Decoding times differ between renditions with different B-frame settings.
