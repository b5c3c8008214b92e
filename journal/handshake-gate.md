# Refusing joins before the handshake

## Problem
At 8d62bb2 two mechanisms shed joins. `HandshakeLimiter` closed connections beyond a quarter of the configured uplink, without a word, and knew nothing of
CPU. The coordinator refused a join that had waited 300 ms, after its handshake had been paid for, and without a time to retry. Both treated members,
newcomers and links between splitters alike. With 10,000 joins a second the scale test had a join p99 of 22 s, and 4% never joined.

## Options
| Question | Option | Result |
|---|---|---|
| How is a refusal sent? | A plaintext frame in place of the ServerHello | Every client needs a wrapper that inspects the first bytes. |
| | **A TLS alert whose description encodes the time** | 7 bytes, and rustls reports it. 32 values bound a forged one at 21.5 s. |
| How does a member prove itself? | A token under the placement secret | Tokens of ended sessions stay valid, and a flooder collects them. |
| | **Its session ID in an ALPN entry, checked against the member table** | No new secret. An observer on the path can use up a member's priority, but can also drop its packets. |
| Wait or refuse? | Hold the connection until there is room | Not built. A viewer opens its next address after 250 ms and closes the held one once that answers. |
| | **Refuse, with a scheduled time** | A refusal costs 7 packets, so the schedule must keep refusals rare. |
| Where is it decided? | In the acceptor, under a lock | It needs a copy of the member table, and the simulator a second copy of the logic. |
| | **In the coordinator, last in its queues** | One hop more. A coordinator that is behind grants nothing, by construction. |

## The rate
The newcomers' rate is multiplied by `2^((1 - lag / 50 ms) * t / 250 ms)`, and starts from the measured rate of grants once the lag exceeds 50 ms.
In a model of threads that serve 2,000 handshakes a second, 60,000 joins at three times that rate took 32.8 s against a limit of 30 s, with a longest queue of 250 ms.

A first schedule let refused viewers return at a quarter of the member count a second. That bounds their packets, but gave 4.5 refusals for each grant in the model.
The return rate is now also limited to twice the recent peak of grants.

## A shard that lacks CPU
The first real runs offered 6,000 joins a second to a splitter on two cores, on a busy machine. The gate kept the threads' lag low, and the real team still lost half of its seconds.
A shard's loop sends at most 512 datagrams an iteration, so its ticks stay punctual while its egress queues grow. Their backlog was computed from the configured
10 Gb/s, and looked empty. Notices precede turns within a quarter of that uplink, which in effect was always. `DrainMeter` now measures how long the driver has been behind.

| 15,000 load viewers, one run each | Before | With `DrainMeter` |
|---|---|---|
| The real team's error-free seconds | 48% and 59% | 100% |
| Every team has turns after the takeover | 4.2 s, and not within 4 s | 0.8 s |
| Members that had to join again | 1,076 and more | 0 |
| Join p99 | 21 s | 14.5 s |
| Peak memory | 435 and 480 MiB | 295 MiB |

The later build also had the bound on a newcomer's own queue delay, below.

## Wrong guesses
- **A burst of 32 and a floor of 10 a second.** The campaign's hosts serve about 10 joins a second, so that burst was 3 s of their CPU, and it delayed heartbeats.
  The burst is now 8 and the floor 2, and a request that has itself waited 100 ms is refused at once.
- **Half of the spare packets and bytes.** The load budget grows only by what is used, so half made it grow too slowly for the viewers of a lost group.
  With half of the bytes, `flash_join` had a startup p95 of 3.9 s instead of 2.4 s.
- **Backing off from every silence.** A viewer behind an outage then returned up to 5 s late, and `fast_class_outage` failed. It now needs a refusal first.
- **A priority that any handshake may use.** A member could have admitted 16 new identities with it, and each of those 16 more. The handshake must prove the session's identity.
- **Retry times from the momentary rate.** In `group_loss_hurts_other_groups.py` the first newcomers' backlogs took the spare load for 0.4 s. The rest were told to wait for up to 12 s,
  and the gate stood idle from second 33 to 36. Retry times now grow with the duration of the refusals.

## Results
- `group_loss_hurts_other_groups.py` passed six runs of six, with no errored member: three with its defaults, and one each with a headroom of 2, of 2 with a queue of 0.2 s, and of 1.5 with a queue of 2 s.
  Bounded retry times then cut the admission of the moved viewers from about 10 s to 5 s, in one run.
- docs/performance.md has the runs of 200,000.
- Of the campaign's first 48 join-wave and lost-group seeds, 39 passed before that bound and 37 with it, on a main branch that had also changed otherwise.
  The bound then stopped applying to more newcomers than the group has room for, and the seeds were not run again.

## What is left
- Five lost-group seeds (15, 33, 51, 81, 111) limit the host to under 0.03 cores. In the two that were read, members lose nothing and the host admits 8 viewers a second at its CPU limit, which misses the 5 s.
- Waves of three times the audience (14, 62, 80, 98, 128) still hurt members. The first refusals alone exceed the spare packets, and once the link queues for 250 ms every newcomer also tries the standby.
  Only a refusal that costs less than a TCP connection would help, such as one datagram.
- A drain keeps its own limit on redirects. A mover whom the other group refuses for 3 s returns to its own group, so the gate does not replace that limit.

**Replaced tests.** `overload_is_a_temporary_refusal_with_its_own_counter` became `lagging_splitter_refuses_handshakes_except_those_of_members_and_counts_them`, and the old limiter's flood test became
`flood_stays_within_the_uplink_share_and_starves_no_other_prefix`.
