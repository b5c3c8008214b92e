//! The bundled clip's lower rendition, and one more viewer that switches to it and back.

use std::sync::mpsc::Sender;

use anyhow::{Context, Result};
use proofcast_local::wait_until;
use proofcast_node::input::{InputUrl, open_input};
use tokio::sync::oneshot;

use super::Demo;
use super::tasks::{forward_input, spawn_task};

/// `scripts/generate-demo-clip.sh` generates it.
const LOW_CLIP: &[u8] = include_bytes!("low.ts");

impl Demo {
    pub(super) fn start_switching_viewer(&mut self) -> Result<()> {
        if self.broadcast.low_feed.is_some() {
            println!("The stream has two renditions. Starting one more viewer, which will switch");
            self.switching_viewer = Some(self.broadcast.spawn_viewer("stream.link")?);
        }
        Ok(())
    }

    /// The feed runs until the result is dropped.
    pub(super) fn start_low_feed(
        &self,
        stop_sender: Sender<anyhow::Error>,
    ) -> Result<oneshot::Sender<()>> {
        let (guard, stop) = oneshot::channel();
        if let Some(feed) = self.broadcast.low_feed.clone() {
            let path = self.broadcast.get_path("low.ts");
            std::fs::write(&path, LOW_CLIP)?;
            let input = open_input(&InputUrl::from_path(path, true))?;
            spawn_task(stop_sender, forward_input(input, feed, stop));
        }
        Ok(guard)
    }

    /// Sets the limit of the switching viewer to the rendition `name`, and waits until it plays that.
    pub(super) fn run_switch(&self, name: &str) -> Result<()> {
        let Some(viewer) = &self.switching_viewer else {
            return Ok(());
        };
        viewer.set_max_rendition(name)?;
        let switch_count = viewer.get_output_check().discontinuity_count;
        wait_until("the viewer has switched", || {
            viewer.get_output_check().discontinuity_count > switch_count
                && (viewer.get_status())
                    .is_ok_and(|status| status.rendition.as_deref() == Some(name))
        })?;
        let status = viewer.get_status().context("a viewer has stopped")?;
        let probe_result = (status.downlink_kbps).map_or(String::new(), |rate_kbps| {
            format!(", after a probe has shown at least {rate_kbps} kb/s")
        });
        self.print_event(&format!(
            "SWITCH    one viewer has changed to rendition {name} at a keyframe{probe_result}; {} errored seconds",
            status.errored_second_count
        ));
        Ok(())
    }
}
