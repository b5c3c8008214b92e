# Viewers notice the end of a UDP outage 8 s late

**Found by** a model tester. After an outage of 2.5 s, 9 of 12 viewers stalled for 5 to 8 s more.

**Cause.** A viewer that has begun to tunnel probes UDP only every 8 s, even while the splitter refuses its requests.

**Fix.** A path that has answered before keeps the backoff of the path in use, about one ping a second, for its first 22 unanswered pings.
The script began to pass before that, when the backoff left fewer pings unanswered in 2.5 s. That was luck, so the test also has an outage of 6 s.

**Test.** `members_play_again_within_3_s_of_an_outage_of_udp` replaces the script `udp_return_is_noticed_late`.
