//! Drivers that run Proofcast viewers and splitters on real sockets.
