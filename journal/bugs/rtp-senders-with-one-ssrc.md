# Two RTP senders with one SSRC were mixed

Found by a model tester (`rtp_senders_with_same_ssrc_interleave`). The output alternated between two programmes, and nothing was logged.

## Cause

Any address with the current SSRC and a sequence number within 3,000 counted as a redundant path. Content was never compared.

## Fix

Invariant: only the current sender can make the sequence jump or restart. `RtpPaths` holds another address's datagrams until the stream reaches their numbers.
They then fill a gap, prove the address a copy, or prove it foreign. Only a proven copy may continue the sequence at once.

## Failed attempts and what remains

Accepting only proven copies was rejected on paper: a stream that alternates between two addresses has no common datagram.
So a foreign sender whose very first datagrams fall into a gap of the feed could fill that gap. It now also needs timestamps within 5 s of the feed's, which a random start gives once in 4,800 times (`second_sender_with_other_timestamps_fills_no_gap`).
With those too, its datagrams equal a change of address in every header field. `second_sender_with_the_same_timestamps_fills_no_gap` is expected to fail.

Seed 11 showed that the held datagrams of a sender with a long lead were relayed when the feed ended, although that sender had stopped first. They are now dropped.

## Test

The seeded schedules in `input/udp_feed/tests.rs`, first `second_program_with_the_same_ssrc_is_never_passed`.

## Cost

A stream that moves to a new address without an overlap pauses for 400 ms, and loses nothing.

## Regression: a short change of address

A model tester found that a stream lost what it sent from a second address for under 400 ms (`rtp_short_path_change_loses_media`).
When the first address returned, the gap was declared lost before the held datagrams could fill it. An address that holds the
next sequence number now counts as a redundant path, so the gap is awaited. The test is `gap_is_awaited_only_if_another_path_holds_its_start`.

That still lost the rest if the first datagram after the change was lost. The gap is now also awaited if the other address has stopped inside it, which a sender that runs in parallel has not.
The test is `change_of_address_loses_only_the_datagrams_that_never_arrive`, with 200 seeds.
Seed 12 broke a first version that still waited for a second datagram to confirm the jump: at the sender timeout, the held datagrams replaced the first.
