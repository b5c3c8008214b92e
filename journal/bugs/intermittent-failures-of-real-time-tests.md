# Intermittent failures of the real-time tests

A run of `.ci/run` failed on a test that had passed many times. So every test with real processes was repeated, on 32 cores with a load average of 60 to 230.
Two of the six causes were in the tests, and four in the product.

| Test | Failures | Cause | Change | Afterward |
|---|---|---|---|---|
| A ticketed stream through nginx | 1 run of CI | A member with UDP gets every block pushed, and fetches one only if its start loses a race with the first push. | The viewer has `--no-peers`, and must fetch 600 chunks. The tabs' test got such a tab too. | None |
| Any browser test | None seen | The tests released ephemeral ports before their processes bound them. 154 of 5,000 allocations for three broadcasts held a duplicate. | Ports below that range, each returned once | 0 of 5,000 |
| `hls.test.js` | 1 of 100 starts | [Chromium's own player](../hls.md#chromiums-own-player-at-a-start) | | 0 of 695 starts |
| A cut between splitters causes no takeover | 3 of 240 runs | After a silence of its feed, the sealer awaited the standby's copy for eight times as long, although that standby was cut off. From about 60 ms of jitter that is three empty blocks, at which viewers leave. | A silence alone waits only for a reporter that was heard in the last 300 ms. | With an injected pause of 140 or 200 ms: 0 of 8, from 8 of 8 |
| Tabs miss nothing when their gateway falls silent | 14 of 94 outages; 2 of 32 at 50a5678 | All tabs are silent for about six probes. While that gap passed through the window of the drop detector, each had one or two answers in six, which is its sign of a full queue. The load budget fell to a tenth, and about 200 requested chunks were refused. | A full queue needs an answer in the middle of the window, which an outage never leaves. | 0 of 162 |
| Any test that runs `match end` | 1 of 10 runs of the suite | The command waited only 250 ms for the SQLite file of the groups, as a splitter does. A commit probably took longer on the busy disk. | Commands wait 5 s. | A test holds the lock for 600 ms |

The longer wait remains for a packet whose loss is certain. What is given up is the repair of a loss that shows only as a silence, while the link between core nodes stalls for 300 ms.

Wrong guess: that `hls.test.js` had a race at the viewer's freeze. The stopped viewer had died of SIGHUP, because the shell that had started the test in the background exited and orphaned its process group.
