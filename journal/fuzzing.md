# Fuzzing: reaching the code behind the checks

## Problem

Five targets had run for 40 s each and found nothing. Reading them showed how little that meant:

- `datagram` and `control_message` had no seeds.
- A mutated PAT or PMT fails its CRC, so the table parsers saw only the seed's own sections.
- `mpeg_ts` cut datagrams at one fixed size, and no seed had an RTP header.
- No target got past a MAC into a state machine, and seven formats had no target at all.

## Design

| Choice | Reason |
|---|---|
| Seeds are generated from the fixtures and a recorded broadcast | The wire format changed during this work. A committed corpus would have gone stale unnoticed. |
| Only Proofcast's crates are instrumented, by a compiler wrapper | Counters in signature code give no guidance, and it works on stable Rust. There is no sanitizer, because the fuzzed code has no `unsafe`. The cost: `ticket` and `config_file` get little guidance inside the JWT and TOML libraries. |
| The target computes each CRC and MAC | A mutation then reaches the code behind it. |
| `server_messages` drives one standby | The first version started a whole team for each input and ran 6 inputs a second. One standby runs 230 to 670. |
| `member_messages` starts a whole team for each input | Its assertion is that the other viewers play everything and are not banned. It runs only 2 to 7 inputs a second, so the seeded robustness tests remain the larger sample. A team that outlived an input would make findings unrepeatable. |

## Findings

| Target | Finding | Outcome |
|---|---|---|
| `etcd_segment` | Unknown flag bits were ignored, so a damaged entry was read as valid and rewritten without them | Refused as corrupt; `entry_with_an_unknown_flag_is_refused` |
| `input_url` | The output `-` is displayed as `stdout`, which does not parse | The target's assertion was wrong |
| `member_messages` | A viewer's output differed from the source | The target was wrong. Its keys are deterministic, so an unmutated seed held the genuine certificate of an epoch that had not begun, and showed it to the active splitter. No member can hold one. The target now drops such a message, as the seeded tests do. |

## A short run

`fuzz/run.sh` builds and runs the targets. These runs had 60 s each (180 s for `server_messages`) at the lowest
priority on a loaded 2-core machine, and found nothing more. `member_messages` was stopped early.

| Target | Inputs | Edges |
|---|---|---|
| `certificate` | 7,648,589 | 188 |
| `config_file` | 241,853 | 1,148 |
| `control_message` | 2,961,324 | 1,315 |
| `datagram` | 4,911,304 | 1,402 |
| `etcd_segment` | 18,254,148 | 88 |
| `input_url` | 4,460,023 | 450 |
| `key_file` | 404,310 | 248 |
| `member_messages` | 311 | 6,571 |
| `mpeg_ts` | 326,743 | 423 |
| `program_tables` | 391,142 | 314 |
| `proof` | 2,455,994 | 354 |
| `rtp` | 610,196 | 236 |
| `server_messages` | 86,395 | 3,615 |
| `stream_link` | 1,952,059 | 226 |
| `ticket` | 1,839,275 | 185 |

## A longer run
All 15 targets ran for 10 minutes on 22 cores at 0c91d2b, with no crash, timeout or memory finding: 92 million datagrams, 69 million
control messages, 63 million proofs, 88 million links, 3.0 million MPEG-TS inputs, 1.5 million server messages and 27,478 inputs of
`member_messages`.

## Checking the targets in CI
As a workspace of its own, the package was never compiled by CI, and checking it there would have built the dependencies a second time.
It is now a member of the main workspace. Its targets need the `targets` feature, so `cargo test` links none and the existing
`cargo clippy --all-features` checks all. Only `run.sh` enables the C++ build of libFuzzer.

## The last run
All 19 targets ran side by side for 150 s on 22 cores at 2f15818, with no crash, timeout or memory finding. **Most had no seeds**, because `write_seeds`
panicked, so this run is shallow, above all for `member_messages` and `server_messages`. Only `proof`, `config_file`, `key_file`, `stream_link` and `ticket` had fixtures.

| Target | Inputs | Edges | Target | Inputs | Edges |
|---|---|---|---|---|---|
| `cache_body` | 4,266,512 | 1,154 | `program_tables` | 1,189,931 | 944 |
| `certificate` | 6,580,549 | 252 | `proof` | 16,617,667 | 491 |
| `config_file` | 787,415 | 1,224 | `response_overlap` | 902,718 | 259 |
| `control_message` | 3,013,635 | 3,161 | `rtp` | 2,472,775 | 646 |
| `datagram` | 10,133,157 | 1,929 | `server_messages` | 83,075 | 7,178 |
| `etcd_segment` | 31,180,777 | 88 | `spool_line` | 15,082,325 | 76 |
| `input_url` | 2,320,792 | 226 | `stream_link` | 9,947,340 | 424 |
| `key_file` | 665,349 | 378 | `ticket` | 16,107,131 | 567 |
| `member_messages`, on 14 cores | 5,959 | 16,493 | `video_units` | 764,337 | 1,501 |
| `mpeg_ts` | 574,446 | 802 | | | |

**The panic** stopped `fuzz/run.sh` before its first target. `write_cache_seeds` built a `SealedBlock` without chunks, which `BlockObject::encode` reads.
CI only type-checks the seed writer, so nothing noticed. It now seals a real block, and writes the seeds of all 19 targets.

With seeds, each target then ran for 1 to 25 s on one core. One unmutated seed failed `member_messages` when it was sent to the splitter: viewer 2 stopped playing.
The seed was wrong. It was the recorded accusation of a forgery that viewer 2 had signed, and the keys are deterministic, so it is valid in the target too.
Now only the target's attacker forges in the recording, and 47 inputs pass. The cost: no seed is an accusation datagram. **A long run with seeds is still to be done.**
