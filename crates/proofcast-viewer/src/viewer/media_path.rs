//! Derives from the session and the requests how media reaches the viewer.

use proofcast_proto::Time;
use proofcast_proto::wire::DeliveryMode;

use super::{Timer, Viewer};
use crate::api::MediaPath;
use crate::session::SplitterPaths;

impl Viewer {
    #[cfg(feature = "lab")]
    pub(crate) fn media(&self) -> &crate::pipeline::MediaPipeline {
        &self.media
    }

    pub(super) fn count_media_connections(&self, now: Time) -> usize {
        let requests = self.media.requests();
        match self.session.paths() {
            Some(paths) if paths.is_tunneled() => requests.count_media_connections(now),
            Some(paths) => requests.count_backup_connections(now, paths.is_udp_silent(now)),
            None => 0,
        }
    }

    pub(super) fn get_media_path(&self) -> MediaPath {
        let (path, requests) = (
            self.session
                .paths()
                .map(SplitterPaths::get_status)
                .unwrap_or_default(),
            self.media.requests(),
        );
        let tick_at = self.timers.get_deadline(Timer::Tick);
        match path.mode.filter(|_| !path.is_tunneled) {
            // A viewer with UDP has several connections only while they deliver.
            Some(_) if self.session.media_connections().len() > 1 => MediaPath::Tls,
            Some(DeliveryMode::Direct) if self.is_searching() && requests.has_reliable_cache() => {
                MediaPath::Cache
            }
            Some(DeliveryMode::Direct) => MediaPath::Direct,
            Some(_) if tick_at.is_some_and(|now| requests.gets_direct_pushes(now)) => {
                MediaPath::Direct
            }
            Some(DeliveryMode::Mesh) if self.peers.gets_bursts() => MediaPath::Mesh,
            Some(_) if requests.has_reliable_neighbor(&self.peers) => MediaPath::Neighbors,
            _ if requests.has_reliable_cache() => MediaPath::Cache,
            _ if path.is_tunneled => MediaPath::Tls,
            _ => MediaPath::Direct,
        }
    }
}
