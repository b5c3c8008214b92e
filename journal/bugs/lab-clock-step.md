# The lab's viewer fault `clock_step` did nothing

**Found by** a model that checked [the eased tests](../eased-tests.md). Both modes accepted the fault, so `every_fault.toml` passed without testing it.

**Cause.** The fault predates the only use of a native viewer's wall clock: judging the age and the certificate of a cache's live document.

**Fix.** `Plan::read_peer_clock` adds the offsets of a peer's past steps to the time that both modes pass with a cache's response.

**Test.** `clock_step_makes_a_viewer_without_a_splitter_reject_its_cache`, in `sim`. No test checks the effect in `net`.
