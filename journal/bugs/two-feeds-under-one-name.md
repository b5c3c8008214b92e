# Two programmes under one stream name (WRONG-17)

Listed by a model tester from named-streams.md. Viewers are redirected to the group with the other programme. It is open, and no fix was attempted.

Two groups with separate encoders of one match are a supported setup. They have the same name, keys and store, and share no packet or timestamp, exactly like two programmes. Only decoding and comparing pictures could tell them apart. Refusing redirects between different feeds would remove the failover of that setup.

With one sealer for all groups, every viewer plays the sealer's feed, whichever group serves it, and the other programme shows only if that feed fails.
`viewers_of_a_group_with_another_programme_play_that_of_the_sealer` replaces the expected failure `no_viewer_is_redirected_to_a_group_with_another_programme`.
