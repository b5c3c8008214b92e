# Records go through the core

## Problem
Records had three routes: an exchange within each group, messages between all groups, and the store, which every process polled. So every process needed the store and was trusted with
any ban, links grew with the square of the process count, and a start waited only for its own group ([ban-holder-of-another-group.md](bugs/ban-holder-of-another-group.md)).
`RecordSet` also took its peers' liveness and its cues for a snapshot from the group's heartbeats and from member replication, in five places.

## Design
`RecordSet` is in `proofcast-cluster`, and imports nothing of the splitter. [docs/store.md](../docs/store.md#durable-records) has the rules.

| Question | Chosen | Rejected |
|---|---|---|
| When is a snapshot sent? | On request. Messages are numbered per link, and a gap, a start or a pause changes the request ID in the next heartbeat. | When a link opens or heartbeats resume after 200 ms. A shorter loss went unnoticed, and a slow path repeated 70 kB for nothing. |
| How does a receiver know that it is up to date? | Any heartbeat in sequence under its latest request | A message that ends the snapshot. It had to be sent again when the sender caught up, and one from before a pause could not be told from a later one. |
| How does an edge get a million bans? | Each core process lists its confirmed keys, and an edge reads that list from a position, with at most 16,384 in flight. It costs a core node 66 bytes a ban. | An archive on each edge: it would keep what a revoked core key had injected, and the edge must ask the core before it admits anyone anyway. |
| How does an edge learn a confirmation? | The key appears in that list. Unconfirmed bans come separately, and the edge spools them. | Replying only to the submitter. Another edge would confirm a ban that one spool held, and its reporters would drop the last other copy. |
| When is the forger expelled? | At the confirmation, or after 800 ms | The 200 ms rule for a group whose processes are all heard. Two spools confirm sooner, so that timer is gone. |
| Whom does a start wait for? | Every core host that may hold a ban, unless a core node that has caught up answers. The 5 s for hosts that never ran stay within the group. | The 5 s for all core groups, which would delay each site that starts one group first |
| An edge group's drain | It stays in that group's spools | Sending it to the core. A key is not bound to a group, so one stolen key could drain them all. |
| An edge's figures | It records them like a core node, and sends its latest four records each second | Differences of the directory's counters at the core. They lose the first second of each successor, which has the takeover and the errored seconds. |
| Where does the set live? | In `Admission`, which reads it at each join | In `Server`, with a view passed to every call of the coordinator |

The old objection to waiting across groups was that one dead group would keep every other from starting. That now needs all core nodes to have stopped, and one of them uncleanly.

A core node that is restarted has a new list, so every edge reads it from the start: about 35 MB for a million bans without accounts.

## The store's load
A poll read five tables, the counter, the log and the directory in eight requests, and each write read the schema version first. It is now one transaction that also returns the end of the log,
and a write compares the version. A watch was not needed for the target, and would have to handle compaction and restored revisions.

Transactions a second on etcd 3.4 with one member, from its `grpc_server_handled_total`, over 20 s with a feed and no viewers. The machine was busy, which a count does not depend on.

| Site | Release 0.2.0 | Now |
|---|---|---|
| One group of two | 68.0 | 10.6 |
| Four core groups of two | 280.3 | 45.5 |
| One core group and three edge groups, of two each | | 12.1 |

That is 5 to 6 for each core node, down from 34 to 35. With all groups in the core, the bytes still grow with the square of the group count (173 and 151 kB/s for four), because each poll returns the directory.

## Tests replaced
| Before | Now |
|---|---|
| `durable::{tests, holder_tests, retention_tests}` | `records::tests::{exchange, holders, retention}`, which deliver real heartbeats in place of `ServerConnected` |
| The 200 ms case of `slow_store_delays_the_confirmation_but_not_the_expulsion` | `second_spool_expels_at_once` |
| "Another group does not end the wait", in `removal_of_a_host_from_the_config_ends_the_wait_and_another_group_does_not` | `edge_ends_no_wait_of_a_starting_node`. A core node of another group now does. |
| `ban_commit`'s three tests with one core node, whose spool now confirms a ban | The same with a second core node that is down, so that only the reporters have the proof; and `spool_of_a_single_core_node_keeps_a_ban_without_the_store_and_the_reporters` |
| `other_group_gets_an_uncommitted_ban_at_once_or_when_its_link_opens`, which copied messages by hand | The same on linked groups, for a core group and an edge group |
| `group_added_during_a_match_exchanges_bans_in_both_directions_without_the_store`, which prevented redirects by locking the directory | The same with drains |
| `waiting_pass_stands_in_only_for_a_ticket_that_is_not_valid` | `waiting_pass_excuses_only_the_expiry_of_a_ticket_of_its_account` |

## Heartbeats after a pause
A process reports a pause before every input until its next tick, and each report asked all links for a snapshot at once. Core nodes that were late together thus answered each message with a heartbeat to all others:
885,000 with 28 nodes, and no bound with 80. Heartbeats now wait for that tick. `core_nodes_that_resume_together_send_a_few_record_messages_per_link` exhausts the memory without this.

## Not done
The report charges an outage to the group to which its viewers report it, which after a move is the host.
