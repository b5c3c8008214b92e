//! The generation under which this process serves its group's teams. It takes only the splitter key.

use std::net::SocketAddr;

use proofcast_proto::wire::Takeover;
use proofcast_proto::{EpochCertificate, Generation, GenerationCertificate};

use crate::config::SplitterConfig;

/// The roster states that a successor takes per millisecond, beside its media.
const RESUMES_PER_MILLISECOND: usize = 25;
/// The successor's first blocks leave within this time, and rosters would share the uplink with them.
const MIN_RESUME_WINDOW_MS: usize = 1_000;
const MAX_RESUME_WINDOW_MS: usize = 20_000;

/// A takeover also begins `epoch`, whose number the store has made unique and higher than the earlier
/// ones of the group. The generation reuses that number, and a viewer never compares the two.
pub fn certify_generation(
    config: &SplitterConfig,
    epoch: &EpochCertificate,
) -> GenerationCertificate {
    GenerationCertificate::issue(
        config.stream,
        &config.key,
        config.certificate.clone(),
        Generation(epoch.epoch.0),
        Generation(epoch.lineage.0),
    )
}

pub fn create_takeover(
    certificate: GenerationCertificate,
    address: SocketAddr,
    viewer_count: usize,
) -> Takeover {
    let resume_window_ms = (viewer_count / RESUMES_PER_MILLISECOND)
        .clamp(MIN_RESUME_WINDOW_MS, MAX_RESUME_WINDOW_MS) as u16;
    Takeover {
        certificate,
        address,
        resume_window_ms,
    }
}
