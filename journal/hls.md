# HLS from the viewer

**Problem.** Televisions, phones and a broadcaster's own web player take HLS, and the viewer served only a bare MPEG-TS response.
The target was 2 s behind the encoder with hls.js. All figures are single runs on a 32-core machine with a load average of 50 to 95.

## Container and libraries

| Option | Outcome |
|---|---|
| Cut the MPEG-TS into segments | Not built. Selectable languages need a playlist for each track, Apple's players take HEVC only in MP4, and a damaged frame would reach the decoder. |
| Fragmented MP4 | **Chosen.** The page's player needs the same frames, so `proofcast-remux` serves both. |
| `transmux` 0.28 | Read, not built. It has all of this, but about 111,000 lines and over 20 dependencies, and the page has 20 kB to spare. |
| `mp4-atom` 0.17 | Read, not built or measured. It would replace about 200 lines of box writing, and brings `num`, `derive_more` and `tracing`. |
| `broadcast-hls`, `quick-m3u8`, `m3u8-rs`, `hls_m3u8` | Not used. They would replace only the formatting of about 20 tags. npm's `hls-parser` checks the output instead. |

## Gaps

A skipped chunk costs the video up to its next keyframe. `EXT-X-GAP` for that time would keep the sound in theory, but a browser plays only where both
tracks are buffered. So the time is cut out of all tracks, and marked as a discontinuity. Timestamps stay continuous, because FFmpeg does not reset at that tag.

A muxer sends audio up to 1 s after the video of the same time, so at a cut the audio ends earlier. That hole is filled with the audio that precedes the
new keyframe, which has arrived during the wait. Synthetic silence was rejected, because it is not verified media.

## What the players taught

| First design | Failure | Change |
|---|---|---|
| A fixed target of 2 s, with longer GOPs split | With a 6 s GOP, Chromium's own player failed 4 of 7 starts, two of them at a segment without a keyframe | The target is the first GOP. The first playlist waits for it, which took up to 14 s with that GOP. |
| A plain reload is answered at once | With a 2 s GOP, that player failed 2 of 7 starts. On loopback it can fetch its three segments before it plays; it then discards them, reloads at once, and fails unless there is a new one. | Such a reload waits for the next segment. |
| One record of the last reload for all players | With three plain players and a 6 s GOP, mpv showed nothing in 60 s, because each of its reloads waited | One record for each `User-Agent` |
| Dates follow the clock across a gap | After an 8 s outage, Shaka stalled for good when the language changed | Dates follow the media time |
| HEVC resumes at a CRA picture | FFmpeg showed frames 903, 650, 906 and damaged ones, and mpv stopped | The remuxer marks it as a BLA picture |
| One variant for each audio codec | With only MP2 or AC-3, hls.js and Shaka refused the whole stream | A last variant without audio. Shaka still refuses. |
| An ended playlist lists parts | hls.js stopped 0.5 s before the end, and never reported it | It lists only segments |
| Parts are listed for three target durations; version 6 | `hls-parser` counts three segments, and demands version 8 for a gap | Both are as it asks, which the specification allows |

Wrong guess: that a segment without a keyframe is harmless, because the specification allows it.

**A limit.** Chromium's software decoder fails when H.264 starts at a recovery point of an open GOP, with every HLS player in it. The page rewrites the slices after its start. The packager cannot, because
one segment serves both a player that starts there and one that continues.

## Two failures at a start

**mpv showed nothing in 4 of about 160 starts.** The fault was in the test. In encoding mode mpv can round its first audio timestamp to -1, which the NUT muxer refuses, and the test
watched only the exit status of the FFmpeg behind it. With `output_ts_offset`, none of 489 starts failed.

**hls.js ended up 12 s behind.** The first guess was a start at the beginning of the playlist, caused by a held reload or a 503. Its debug log shows a start at the live edge, and then a stall.
It had loaded four of an open segment's five parts, and a reload listed the fifth part and the segment's end while its worker still parsed the four. It recorded the segment as buffered,
never loaded the fifth part, and stalled at the hole until the playlist had moved past it. A delay of 150 ms on each message to the worker makes that frequent.

| Option | Stalled starts |
|---|---|
| No change | 1 of 42, and 3 of 31 with the slow worker |
| List a segment's end only with the next segment's first part | Not built. One block often brings both parts. |
| Count the loads of each part. While the last has fewer than another, a blocking reload lists the segment as open, and the next one waits for that load or for three more parts. **Chosen.** | 0 of 245 with the slow worker |

The counts need no identity of a player. The cost is that a slow player can delay a playlist of the others by 0.6 s, of a hold-back of 0.84 s. A reload that names a part beyond the next
segment boundary, as hls.js does when its main thread lags by seconds, is not covered.

The logs also showed that a new player's first playlists waited up to a segment, because another player had the same `User-Agent`. A load of `/live.m3u8` now clears that record.

## Delay and cost

Parts are 0.2 s, about a block. In a team of ten at 2.7 Mb/s with B frames and a 2 s GOP, each hls.js player's median over 40 s was:

| Hold-back | Behind the encoder, s | Stalls |
|---|---|---|
| Five parts | 1.68, 1.88, 1.96 | Not counted |
| Four parts, **chosen** | 1.36, 1.56, 1.68, 1.84, 1.96, 2.08, 2.16, 2.40; one at 7.8 | Only the last, four times, during a build and two other browser runs. That did not recur, and its cause is unknown. |
| Four, and `maxLiveSyncPlaybackRate: 1.1` | 1.68, 1.68, 1.68 | None |

hls.js chooses its position from the first playlist and never catches up by default, so the spread is the time that its start takes on a busy machine.
It hides the 0.21 s that one part saves. With four parts, five freezes of the viewer from 0.7 to 1.5 s stalled each of three players one to three times, for at most 0.6 s.

| Release build | Cores | Resident memory |
|---|---|---|
| A viewer without an HLS player | 0.012 to 0.016 | 21 MB |
| With hls.js | 0.018 to 0.019 | 33 MB, which glibc keeps after the segments are freed |

The first playlist of a running viewer took 12 ms, because it is packaged from the hub's ring. The `remux` fuzz target found nothing in 200 s.

## A short part

One CI run in four failed in `hls-parser` after a viewer's freeze: a part that was not its segment's last had under 85% of the target. The playlist was not kept. By reading, only a part that begins with a keyframe
could be that short, which the specification allows and that parser does not. Such a part now gets the same minimum as the others. The failure was not reproduced, so this cause is inferred.

## Shaka showed only keyframes

In 2 of 10 runs of `hls.test.js` with a 6 s GOP, Shaka took 60 s for one second of frames after the viewer's freeze, and then failed the next step. Eleven plain reruns with its debug log passed.
The logs still showed episodes of 3 s in which the playhead advanced over a full buffer and the picture did not, and one of 18 players under three rounds of faults never recovered.

Parts were numbered across segments, so the hint at the end of an open segment could turn out to be the next segment's first part. That is usual, because a GOP is a whole number of parts.
Shaka assigns a hinted part to the open segment, and loads it again when the next segment lists it. If the decoder has already read the keyframe, as after a stall, Chromium treats the second
append as an overlap and continues at the next keyframe. The decoder is then ahead, reads that keyframe as soon as it is first appended, and the fault repeats at every GOP.

Wrong guesses: two discontinuity tags in a row (no playlist had them), and a live edge that runs ahead of the lost time (Shaka clamps it).

| Option | Outcome |
|---|---|
| Close a segment as soon as the next frame is known to be a keyframe | Not built. It leaves the cuts by duration and size, and the playlists that withhold a segment's end for hls.js. |
| No hint at a segment's end | Not built. The specification demands a hint. |
| A part's URL names its segment, and a hint that its segment never fulfills gets an empty `free` box. **Chosen.** | Parts loaded twice in 100 s: 4 to 10 for each player before, and 0 after. Freezes of the viewer that left the picture standing for over 1 s: 6 of 30 before, and 0 of 18 after. |

A playlist is also held between the last part of a period and the first of the next, about 0.2 s, because its hint would lack the discontinuity and the new initialization segment.
The packager's test client now checks that each hinted part appears in the segment and the period in which it was hinted.

## hls.js stopped in an outage

One run ended with a fatal `audioTrackLoadTimeOut` during 8 s without a feed. It was not reproduced, so the cause is from reading hls.js. Its blocking reload times out after 0.8 target durations, and is repeated
without directives. The third timeout of any track is fatal unless a video playlist has arrived in between. The rule for Chromium's own player held that repetition for 1.5 target durations, while the audio's
could pass and time out again. The rule now covers only reloads within 0.75 target durations.

## Chromium's own player at a start

It hung in about 1 of 100 starts on a new viewer, and the test loaded it up to three times because it also failed with an error.

Its source and its media log show why. When it begins to play, each track whose listed segments are all fetched discards them, reloads its playlist, fetches the next segment and seeks there.
A seek to a time that the other track lacks never ends, because a paused live player fetches nothing. The video completes a segment about 0.2 s before the audio, so the first playlists can end at different
segments. In the logged hang the video held 2 to 3 s, and the audio 1 to 2 s. The tracks also reload one after the other, so by reading, the audio's reload could come too late to be held, and fail without a new segment.

| Option | Outcome |
|---|---|
| Hold the first playlist until every track has three segments | Not built. It delays a start by up to 20 s, and the tracks can still end at different segments. |
| List a segment only once all tracks have completed it | Not built. One can be completed between the two loads. |
| This player's first playlists list one segment each, of a time that the multivariant playlist names. Its first reloads wait for the next. **Chosen.** | No failure in 431, 168 and 96 starts with GOPs of 1, 2 and 6 s. Before, 4 of 382 hung with 1 s, and 33 of 168 failed with 2 s. |

The segment is the third newest, so the player continues two segments behind the edge without a wait. `Sec-Fetch-Dest` and `User-Agent` identify the player.
A browser sends the former only to localhost and over HTTPS, so on another computer the player gets the ordinary playlists. The test no longer loads it a second time.
