# A repeated audio timestamp at a failover between separate encoders

**Reproduced.** In 120 takeovers and losses of a feed between two encoders of one clip with equal timestamps, a clock stepped back in about half. The step was the backup's lag, from 0 to 400 ms, give or take two frames.
An audio timestamp repeated exactly at lags of 40 and 150 ms. Every step was at the one gap that the viewer marks and counts, and none was anywhere else.

**Not changed.** This is the documented rule: another encoder plays from its live edge, because its timestamps say nothing of its content. An encoder that started 150 ms later has the same step, and repeats no media.
Waiting for the timestamps would add to the stall, and could skip the backup's keyframe, which costs a whole interval of pictures. Players reset their clocks at the gap.

`timestamps_of_a_separate_encoder_step_back_only_at_a_marked_gap` holds the viewer to that.
