# An active splitter with an expired certificate kept its role

**Found by** a model tester. No viewer could join, beside a healthy standby with a renewed certificate.

**Cause.** The expiry changed only the splitter's readiness. A viewer that fails the handshake was no evidence either while the members played.

**Invariant.** An active splitter to which no viewer can connect is replaced.

**Fix.** A standby with the members and a feed takes over when its leader's heartbeat reports the expiry.

**Test.** `leadership::standby_replaces_an_active_splitter_whose_certificate_has_expired`.

**Cost.** One takeover.
