# A corrected clock left every live document stale

Found by a model tester (`corrected_clock_keeps_live_document_stale`). A splitter started with a clock that was 60 s slow, which was then stepped. No viewer could start from the cache until a restart.

Live documents were dated by the clock for certificates, which ignores forward steps on purpose. The invariant: a time that another machine compares with its own clock is the wall time. Live documents, `MatchTimes` and drain commands now use that.

Test: `live_documents_follow_a_forward_step_of_the_clock`. Cost: none.
