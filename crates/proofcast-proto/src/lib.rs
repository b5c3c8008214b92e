//! The Proofcast wire format, proofs and state machines, free of I/O.
