//! Changes the settings of a running viewer.

use proofcast_proto::StreamName;
use tokio::sync::mpsc;

/// Passes commands to a [`super::Playback`], from any thread. They have no effect once it has stopped.
#[derive(Clone, Debug)]
pub struct PlaybackController(pub(super) mpsc::UnboundedSender<Command>);

#[derive(Clone, Copy, Debug)]
pub(super) enum Command {
    SetMaxUpload(Option<u32>),
    SetMaxRendition(Option<StreamName>),
    HandleNetworkChange,
}

impl PlaybackController {
    /// Replaces `ViewerConfig::max_upload_kbps`. `Some(0)` stops sharing at once, and `None` removes the cap.
    pub fn set_max_upload(&self, max_upload_kbps: Option<u32>) {
        let _ = self.0.send(Command::SetMaxUpload(max_upload_kbps));
    }

    /// Replaces `ViewerConfig::max_rendition`. The viewer switches at a keyframe, without a gap.
    pub fn set_max_rendition(&self, max_rendition: Option<StreamName>) {
        let _ = self.0.send(Command::SetMaxRendition(max_rendition));
    }

    /// Reports a move to another network, as from Wi-Fi to mobile data. The viewer then replaces its
    /// connections and measures its uplink at once, instead of after its timeouts.
    pub fn report_network_change(&self) {
        let _ = self.0.send(Command::HandleNetworkChange);
    }
}
