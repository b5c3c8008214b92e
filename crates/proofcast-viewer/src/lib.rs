//! The viewer state machine, free of I/O.
//!
//! A driver creates a [`Viewer`] and runs it through [`ViewerProtocol`]:
//!
//! 1. Pass every input to a `handle_*` method.
//! 2. Call `handle_timeout` if the time from `poll_timeout` has come.
//! 3. Call `poll_transmit` until it returns `None`, and send each datagram.
//! 4. Call `poll_event` until it returns `None`, and carry out each event.
//!
//! Each part keeps its state in private fields, and only its parent holds it mutably:
//!
//! ```text
//! Viewer
//!   SplitterSession     control connections, paths to the splitters, epochs
//!   PeerTable           teammates, their links and their reachability
//!   MediaPipeline
//!     ContentVerifier   chunks that await a manifest, the budget of signature checks
//!     BlockBuffer       verified manifests and chunks
//!     RequestScheduler  open requests, source records, the downlink
//!     AvailabilityTable what each neighbor holds
//!     PushRouter        the supplier and the subscribers of each stripe
//!     RelayService      bursts, pushes, replies and their quotas
//!     Playout           the position of the output
//!     PlaybackMeter     error-free and errored seconds
//!   RateController      the highest rendition that the link and the team carry
//!   ForgeryReporter     reports that await a durable ban
//!   EgressScheduler     signals and padding to send
//!     UplinkEstimator   the pacing rate
//! ```

#![warn(missing_docs)]

mod api;
mod availability;
mod block_buffer;
mod cache_client;
#[cfg(test)]
mod cache_tests;
mod egress;
mod epoch_table;
mod event_queue;
#[cfg(feature = "lab")]
pub mod lab;
mod messages;
mod peers;
mod pipeline;
mod playback_meter;
mod playout;
mod pushes;
mod quota;
mod rate_control;
mod relay;
mod reporter;
mod requests;
mod sealing;
mod session;
mod stream_view;
#[cfg(test)]
mod test_support;
mod verifier;
mod viewer;

pub use api::{
    ControlEvent, FetchId, MediaPath, PeerTransport, RenditionReason, RenditionStatus,
    ViewerConfig, ViewerCounters, ViewerEvent, ViewerProtocol, ViewerState, ViewerStatus,
    get_channel_address,
};
pub use viewer::Viewer;
