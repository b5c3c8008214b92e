# An invalid ticket was refused only at kickoff

**Found by** a model tester (`ticket_fault_hidden_until_kickoff`).

**Cause.** Between matches the splitter verified the ticket only to issue a waiting pass, and discarded the error. A banned account and an
invalid monitor credential were told to wait too.

**Invariant.** A viewer is told to wait only if the match's start would admit it.

**Fix.** `issue_waiting_pass` runs an admission's checks of credentials and bans, and its refusal replaces `NoMatch`.

**Test.** `invalid_ticket_is_refused_between_matches`.

**Cost.** A ticket whose `nbf` is the kickoff cannot be used to wait.
