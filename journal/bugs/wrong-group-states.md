# A dead group without an alert, and a standby that no viewer knew

Listed by a model tester from operator-view.md and following-names.md.

**WRONG-12.** A splitter that started after another group had died took its record for a leftover, and showed "not running". A group that `[groups]` lists and that was not drained is now `down`, with an alert. Test: `dashboard_alerts_on_the_faults_of_every_group`. Cost: the first group to start alerts until the others have.

**WRONG-13.** A standby counted as ready although its public name did not resolve at the active splitter, so viewers were never told of it. Each process now sends its own addresses once a second, and they count where its name has never resolved. That makes the state true, where marking it as not ready would have left the group without a standby. Test: `viewers_know_a_ready_standby_whose_name_the_active_splitter_cannot_resolve`. Cost: one appended message variant.
