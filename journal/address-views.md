# A viewer and a splitter resolve the same name differently

**Problem.** A session's addresses come from the splitter's resolver. Behind NAT64 or split-horizon DNS the standbys' addresses lead nowhere, and after a move to another address family
none does. The viewer tried its own lookups only after 3 s, which exceeds the play deadline.

| Option | Verdict |
|---|---|
| Derive the NAT64 prefix from the active splitter's address | Covers neither split-horizon DNS nor a move |
| Send names in the welcome | Exact, but every driver would need a resolver interface, and a lookup for each standby |
| Search the whole link at once | A lost group would send all its viewers to join other groups during what may be a takeover |
| **Ping the link's addresses** | Chosen. Only a process with the session answers, so the pong identifies it, and the session needs no join. |

The probes go only to addresses that can be another view of a silent process: the same port, and another family or a process that the link does not list. So a site with one family
and one view sends none. A round has two for each process of the group, the nearest in the link first. Rounds back off to 8 s, and stop once every process answers.

| Real processes, two runs each on a busy machine | Before (one run): longest gap, missing packets | After |
|---|---|---|
| `nat64_viewer_misses_takeover` | 3.14 s, 783 | 0.52 to 0.54 s, 0. An IPv4 viewer has 0.51 to 0.55 s. |
| `address_family_change_stalls` | 2.95 s, 810 | 0.95 to 1.01 s, 0 |

`tests/protocol/address_views.rs` covers both, split-horizon DNS and a standby that was down at the join. Three of its four tests fail without the change; the fourth bounds the probes.

**Not covered.** A viewer without UDP behind NAT64 still waits 3 s, because a join at each candidate could be admitted by another group. Redirects and the list of other groups also use the splitter's view, and fall back to the link.
