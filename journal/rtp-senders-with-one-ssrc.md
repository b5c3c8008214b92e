# Two RTP senders with one SSRC were mixed

Found by a model tester (`rtp_senders_with_same_ssrc_interleave`). The output alternated between two programmes, and nothing was logged.

## Cause

Any address with the current SSRC and a sequence number within 3,000 counted as a redundant path. Content was never compared.

## Fix

Invariant: only the current sender can make the sequence jump or restart. `RtpPaths` holds another address's datagrams until the stream reaches their numbers.
They then fill a gap, prove the address a copy, or prove it foreign. Only a proven copy may continue the sequence at once.

## Failed attempts and what remains

Accepting only proven copies was rejected on paper: a stream that alternates between two addresses has no common datagram.
So a foreign sender whose very first datagrams fall into a gap of the feed can still fill that gap.

Seed 11 showed that the held datagrams of a sender with a long lead were relayed when the feed ended, although that sender had stopped first. They are now dropped.

## Test

The seeded schedules in `input/udp_feed/tests.rs`, first `second_program_with_the_same_ssrc_is_never_passed`.

## Cost

A stream that moves to a new address without an overlap pauses for 400 ms, and loses nothing.

## Regression: a short change of address

A model tester found that a stream lost what it sent from a second address for under 400 ms (`rtp_short_path_change_loses_media`).
When the first address returned, the gap was declared lost before the held datagrams could fill it. An address that holds the
next sequence number now counts as a redundant path, so the gap is awaited. The test is `gap_is_awaited_only_if_another_path_holds_its_start`.
If the first datagram after the change is lost, the rest still is: a wider rule would let a foreign sender fill the gap.
