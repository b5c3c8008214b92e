# Viewers notice the end of a UDP outage 8 s late

**Found by** a model tester. After an outage of 2.5 s, 9 of 12 viewers stalled for 5 to 8 s more.

**Cause.** A viewer that has begun to tunnel probes UDP only every 8 s, even while the splitter refuses its requests.

**Open, without an attempt.** It could probe sooner while it is refused. The find came too late to test that.

**Test.** `udp_return_is_noticed_late` is expected to fail.
