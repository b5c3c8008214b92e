//! The state machine of a planned peer, for both runners.

use proofcast_proto::Time;
use proofcast_viewer::{Viewer, ViewerConfig};

use crate::attack::{Attacker, AttackerConfig, AttackerNotice};
use crate::authentication::GatedViewer;
use crate::plan::Lifecycle;

pub enum PeerMachine {
    Honest(Box<Viewer>),
    Hostile(Box<Attacker>),
}

impl PeerMachine {
    pub fn new(
        now: Time,
        mut config: ViewerConfig,
        attack: Option<AttackerConfig>,
        seed: [u8; 32],
    ) -> Self {
        match attack {
            Some(attack) => {
                // It spares no splitter anything.
                config.probes_before_join = false;
                Self::Hostile(Box::new(Attacker::new(now, config, attack, seed)))
            }
            None => Self::Honest(Box::new(Viewer::new(now, config, seed))),
        }
    }

    pub fn handle_notice(&mut self, now: Time, notice: AttackerNotice, lifecycle: &mut Lifecycle) {
        match (notice, self) {
            (AttackerNotice::TeamAssigned(team_index), _) => {
                lifecycle.handle_team_assignment(team_index)
            }
            (AttackerNotice::Capture(capture), Self::Hostile(attacker)) => {
                attacker.handle_capture(now, capture)
            }
            (AttackerNotice::Capture(_), Self::Honest(_)) => {}
        }
    }

    /// The honest state machine, which an attacker has too.
    pub fn viewer(&self) -> &Viewer {
        match self {
            Self::Honest(viewer) => viewer,
            Self::Hostile(attacker) => attacker.viewer(),
        }
    }

    pub fn as_dyn(&self) -> &dyn GatedViewer {
        match self {
            Self::Honest(viewer) => &**viewer,
            Self::Hostile(attacker) => &**attacker,
        }
    }

    pub fn as_dyn_mut(&mut self) -> &mut dyn GatedViewer {
        match self {
            Self::Honest(viewer) => &mut **viewer,
            Self::Hostile(attacker) => &mut **attacker,
        }
    }
}
