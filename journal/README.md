# Design decisions

Each entry has a problem, the options with their numbers, and what failed. Entries describe the code of their time, and [the manual](../README.md#documentation) describes today's.
[bugs/](bugs/README.md) has the entries about single bugs.

## Relaying and verification

- [signed-turns](signed-turns.md): Why every chunk is signed by the sealer, so that no splitter can frame a relay
- [verification-cost](verification-cost.md): The signature scheme, the hash and the erasure library
- [erasure-conformance](erasure-conformance.md): How far the erasure library is trusted
- [proofs-and-reports](proofs-and-reports.md): What a proof contains, and how it reaches the splitter
- [detection-implies-a-proof](detection-implies-a-proof.md): Making every detected forgery provable
- [unissued-numbers](unissued-numbers.md): Proving the forgery of a number that no manifest lists
- [acknowledged-expulsions](acknowledged-expulsions.md): Making sure that every member learns of an expulsion
- [bulletins](bulletins.md): Members pass the mesh's changes on in place of the splitter
- [encrypt-once](encrypt-once.md): A ticketed stream is encrypted once for all paths

## Delivery

- [delivery-layers](delivery-layers.md): What each layer of delivery gains by itself
- [one-delivery-mechanism](one-delivery-mechanism.md): One mechanism for the mesh and for bounded viewers
- [pushes-along-neighbor-edges](pushes-along-neighbor-edges.md): Stripes, in place of requests, for teams without a mesh
- [mesh-changes-to-stripes](mesh-changes-to-stripes.md): A running mesh that changes its mode
- [newcomers-and-the-mesh](newcomers-and-the-mesh.md): Newcomers wait outside a running mesh
- [viewers-outside-the-mesh](viewers-outside-the-mesh.md): Viewers that request most of the stream
- [repair-as-the-main-path](repair-as-the-main-path.md): When repair has to carry the stream
- [request-window](request-window.md): The request window on narrow downlinks
- [fixed-parity](fixed-parity.md): Fixed parity, and blocks that start at keyframes
- [small-blocks-and-forwarded-turns](small-blocks-and-forwarded-turns.md): Smaller blocks and forwarded turns, and what keeps them out
- [relay-score](relay-score.md): The relay score and the repair quota
- [judging-turns](judging-turns.md): Judging turns when honest uplinks are slow
- [hostile-suppliers](hostile-suppliers.md): A viewer whose suppliers are mostly hostile
- [mesh-partitions](mesh-partitions.md): Three rules of redispatch that cost seconds in such a cut
- [redispatch-across-a-partition](redispatch-across-a-partition.md): Redispatch when viewers are cut off from each other
- [backlog-pacing](backlog-pacing.md): Pacing the backlog that a stalled encoder flushes
- [delivery-regressions](delivery-regressions.md): Three regressions of delivery, and their causes

## Viewers' links

- [uplink-pacing](uplink-pacing.md): Finding the rate of a viewer's uplink
- [slow-uplinks](slow-uplinks.md): Phones with 256 kb/s of uplink
- [control-traffic-at-low-bitrates](control-traffic-at-low-bitrates.md): Control traffic on a narrow uplink
- [long-paths](long-paths.md): Satellite links
- [reachability](reachability.md): Crossing NATs without classifying them
- [tunnel-throughput](tunnel-throughput.md): Media over TCP, for viewers without UDP
- [control-connection-mtu](control-connection-mtu.md): The control connection on a path that drops large packets
- [address-views](address-views.md): A viewer and a splitter that resolve one name differently
- [following-names](following-names.md): Following a splitter's name to a new address
- [source-addresses](source-addresses.md): The source address of a wildcard socket

## Overload

- [overload](overload.md): One load budget in place of many limits
- [collapse-of-slow-viewers](collapse-of-slow-viewers.md): A team that stayed collapsed after a shortage of CPU
- [splitter-uplink](splitter-uplink.md): Priorities on the splitter's uplink
- [narrow-host-link](narrow-host-link.md): Noticing a link below the configured uplink
- [served-in-full-or-refused](served-in-full-or-refused.md): Reservations, because half a stream is no picture

## Joins and admission

- [shorter-join](shorter-join.md): A join in four round trips
- [first-contacts](first-contacts.md): Newcomers start at random edges, and not at the sealer
- [probing-before-a-join](probing-before-a-join.md): A datagram redirects a newcomer before any handshake
- [handshake-gate](handshake-gate.md): Refusing joins before the handshake
- [placement-by-prefix](placement-by-prefix.md): Teams and limits by address prefix, without tickets
- [receive-only-members](receive-only-members.md): Members from addresses with many bans watch but do not relay
- [tickets](tickets.md): Ticket refusals, keys and renewal
- [account-evidence](account-evidence.md): What links a forger to an account when an edge may lie

## Failover

- [failover-design](failover-design.md): The first design: who decides, and where to resume
- [takeover-by-offer](takeover-by-offer.md): Each viewer decides whether it has lost its splitter
- [confirming-a-failure](confirming-a-failure.md): Confirming a failure in spite of liars
- [health-is-progress](health-is-progress.md): A process is healthy only if its stream advances
- [generations-and-epochs](generations-and-epochs.md): Why a takeover needs no new epoch
- [epoch-ranges](epoch-ranges.md): Takeovers without the store
- [compound-server-faults](compound-server-faults.md): Takeovers among other faults
- [takeovers-under-load](takeovers-under-load.md): Takeovers under load
- [limits-of-a-cut-off-process](limits-of-a-cut-off-process.md): What a process cannot know without the store

## Sealing and feeds

- [electing-the-sealer](electing-the-sealer.md): The election of the sealer
- [yielding-after-a-trial](yielding-after-a-trial.md): A sealer yields to a rival only after a trial
- [one-timeline](one-timeline.md): All feeds are aligned to one timeline
- [feed-repair](feed-repair.md): Filling one node's feed from another's
- [foreign-feeds](foreign-feeds.md): Feeds that are not copies of each other
- [forked-timelines](forked-timelines.md): Timelines that fork in a partition
- [rewinds-on-lagging-feeds](rewinds-on-lagging-feeds.md): Rewinds on a lagging feed
- [forward-only-output](forward-only-output.md): Why output never moves backward

## Groups, edges and regions

- [subscriptions](subscriptions.md): How nodes get the sealed stream from each other
- [blocks-without-media](blocks-without-media.md): Blocks without media, for a core node that has the feed
- [load-of-the-core](load-of-the-core.md): The core among 40 groups
- [regions](regions.md): Selecting a viewer's region
- [moving-teams-whole](moving-teams-whole.md): Moving the teams of a lost group whole
- [cost-of-a-move](cost-of-a-move.md): Split teams, foreign bans and repeated proofs after a site's loss
- [moving-between-groups](moving-between-groups.md): Moving single viewers and monitors
- [drain-as-a-durable-record](drain-as-a-durable-record.md): A drain that outlasts restarts

## The store, bans and keys

- [store-backends](store-backends.md): Connections, locks and etcd's gateway
- [etcd-cluster-identity](etcd-cluster-identity.md): Which etcd cluster is the store
- [etcd-logins](etcd-logins.md): Logins to etcd
- [ban-log](ban-log.md): Loading 1,000,000 bans, and detecting a restore
- [ban-durability](ban-durability.md): The spool and the write-back
- [durable-records](durable-records.md): One path for all durable records
- [records-through-the-core](records-through-the-core.md): Edges get their records from the core
- [catching-up](catching-up.md): A host that starts without the newest bans
- [pardons](pardons.md): Pardons
- [key-revocation](key-revocation.md): Expiry and revocation of keys

## Caches

- [blocks-over-http](blocks-over-http.md): The origin, nginx and the client
- [blocks-through-cdns](blocks-through-cdns.md): Passing through a CDN with default settings
- [any-origin](any-origin.md): Any origin serves any block
- [origin-load-without-media](origin-load-without-media.md): Keeping the origins' load constant while they have no media
- [when-to-use-the-cache](when-to-use-the-cache.md): When a viewer fetches from the cache
- [phones-and-the-cache](phones-and-the-cache.md): The cache on slow mobile links
- [faulty-cache-responses](faulty-cache-responses.md): Slow, damaged and missing responses

## Inputs and ladders

- [media-framing-and-start-points](media-framing-and-start-points.md): Finding packets and start points
- [keyframes-and-parameter-sets](keyframes-and-parameter-sets.md): Keyframes and parameter sets
- [pacing-without-a-pcr](pacing-without-a-pcr.md): Pacing a feed without a PCR
- [srt-ingest](srt-ingest.md): The SRT input
- [http-input](http-input.md): Joining HTTP responses into one feed
- [rtp-reordering](rtp-reordering.md): Reordering RTP
- [input-and-output-delay](input-and-output-delay.md): The delay of each input and output
- [ladder-ingest](ladder-ingest.md): A ladder in one process
- [rendition-switch](rendition-switch.md): The switch between renditions
- [rate-control](rate-control.md): The viewer's choice of a rendition
- [cellular-viewers](cellular-viewers.md): The errored seconds of phones on a ladder

## Players and devices

- [hls](hls.md): HLS from the viewer
- [c-library](c-library.md): The C library and other platforms
- [browser](browser.md): A viewer in a browser tab
- [gateway-send-window](gateway-send-window.md): The gateway's send window
- [page-player](page-player.md): The page's player
- [player-conditions](player-conditions.md): Outages, pauses and codecs on the player page
- [browser-timestamp-discontinuities](browser-timestamp-discontinuities.md): Jumps of timestamps in the browser

## Operation

- [named-streams](named-streams.md): Named streams, and an `init` that only creates
- [end-of-a-match](end-of-a-match.md): The end of a match
- [match-reports](match-reports.md): Match reports
- [counting-errored-seconds](counting-errored-seconds.md): What a viewer counts as an errored second
- [charging-outages](charging-outages.md): Which group an outage counts for
- [operator-view](operator-view.md): Feeds, streams and dead groups in the status
- [operator-trial](operator-trial.md): Following the manual literally
- [upgrades](upgrades.md): Upgrading the sites of earlier builds

## Structure of the code

- [viewer-parts](viewer-parts.md): The viewer as parts that own their state
- [splitter-parts](splitter-parts.md): A coordinator, shards and teams
- [sealer-as-a-crate](sealer-as-a-crate.md): The sealer as a crate of its own
- [tls-and-drivers](tls-and-drivers.md): TLS and the socket drivers
- [one-control-path](one-control-path.md): One control path, and why it is not QUIC
- [control-stream](control-stream.md): One reliable stream for control messages
- [protocol-4-encoding](protocol-4-encoding.md): Why protocol 4 keeps postcard

## CPU and memory

- [viewer-cpu](viewer-cpu.md): The viewer's CPU beside its limit
- [viewer-memory](viewer-memory.md): The viewer's memory
- [splitter-cpu-per-team](splitter-cpu-per-team.md): The splitter's CPU for a team
- [splitter-memory](splitter-memory.md): The splitter's memory
- [allocator](allocator.md): The choice of an allocator
- [splitter-at-scale](splitter-at-scale.md): One splitter under a kickoff
- [shards](shards.md): 200,000 viewers in one process
- [joins-at-scale](joins-at-scale.md): 200,000 joins of load viewers

## Runs at full size

- [full-size-runs](full-size-runs.md): The main job on many machines
- [ten-thousand-viewers](ten-thousand-viewers.md): 10,080 viewers on 240 machines
- [many-teams-across-machines](many-teams-across-machines.md): Many teams across machines
- [failover-across-machines](failover-across-machines.md): A failover across machines
- [where-the-time-goes-0.2.0](where-the-time-goes-0.2.0.md): Where the time went in release 0.2.0
- [where-the-time-goes-protocol-4](where-the-time-goes-protocol-4.md): The same with protocol 4
- [where-the-time-goes-edges-and-pushes](where-the-time-goes-edges-and-pushes.md): The same with edges and pushes
- [user-facing-timings](user-facing-timings.md): What a user waits for
- [comparison-of-releases](comparison-of-releases.md): The waits, costs and delivery of three releases
- [earlier-performance-figures](earlier-performance-figures.md): Alternatives, sweeps, soak runs and P2PSP, measured on earlier commits

## The lab

- [simulator](simulator.md): The simulator
- [simulator-cost](simulator-cost.md): What the simulator costs
- [simulated-overload](simulated-overload.md): Making the simulator see overload
- [heap-in-the-simulator](heap-in-the-simulator.md): Measuring the heap in the simulator
- [one-tcp-model](one-tcp-model.md): One TCP model, checked against a kernel
- [emulating-links-on-real-sockets](emulating-links-on-real-sockets.md): Emulating links on real sockets
- [swarm-cost](swarm-cost.md): An audience that fits few machines
- [load-viewers](load-viewers.md): Light viewers for load tests
- [checker-exclusions](checker-exclusions.md): What the checker leaves out
- [random-fault-schedules](random-fault-schedules.md): Random fault schedules
- [attacks-on-our-own-design](attacks-on-our-own-design.md): Attacks on Proofcast's own mechanisms
- [searching-for-attacks](searching-for-attacks.md): An evolutionary search for attacks
- [comparing-builds](comparing-builds.md): Comparing two builds despite noise

## Tests

- [system-tests](system-tests.md): Tests with real processes
- [fast-ci](fast-ci.md): A test run that uses the whole machine
- [fuzzing](fuzzing.md): Reaching the code behind the checks
- [independent-check](independent-check.md): The first check of the promises from outside
- [independent-check-protocol-4](independent-check-protocol-4.md): That check for protocol 4
- [independent-check-of-edges](independent-check-of-edges.md): That check for the election, edges and team moves
- [outside-check-of-0.3](outside-check-of-0.3.md): That check for 0.3.0, on a site with regions, and a review of changed tests
- [unconfirmed-leads](unconfirmed-leads.md): Suspected bugs that had no script
- [eased-tests](eased-tests.md): Tests that were changed or eased
- [tests-replaced-by-the-redesign](tests-replaced-by-the-redesign.md): Tests that the redesign replaced
- [tests-changed-with-regions-and-rate-control](tests-changed-with-regions-and-rate-control.md): Tests that changed with regions and rate control
- [tests-that-passed-by-their-seeds](tests-that-passed-by-their-seeds.md): Three tests that passed only by their seeds
