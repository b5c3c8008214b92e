# Empty messages on control streams stalled a shard

**Found by** a model tester (`empty_messages_stall_shard`). 300 members within their message budget stalled it for seconds.

**Cause.** The receiver copied the rest of its buffer for each message, and 33 reordered segments of zeros are 22,000 messages. The budget counted only datagrams.

**Invariant.** A member's budget bounds the work that it causes.

**Fix.** The buffer is parsed in one pass. Each message, valid or not, postpones the member's next segment by 10 ms, after a burst of 300.

**Tests.** `segment_of_empty_messages_blocks_the_stream_for_as_long_as_they_would_take`, `mutated_messages_on_a_control_stream_affect_no_other_member`.

**Cost.** None for a member that sends at most 100 stream messages a second.
