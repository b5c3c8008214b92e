//! `proofcast lab attack`

use std::path::PathBuf;
use std::pin::pin;

use proofcast_lab::attack::{Attacker, AttackerConfig, Behavior, BehaviorKind, Channel, Mode};
use proofcast_node::Clock;
use proofcast_node::key_file::{KeyKind, load_or_create_key};
use proofcast_node::network::SystemNetwork;
use proofcast_node::viewer::{DriverOptions, ViewerDriver, resolve_link};
use proofcast_viewer::ViewerEvent;

use crate::arguments::load_link;
use crate::runtime::{block_on, listen_for_shutdown};
use crate::ticket_file::load_ticket;

/// Some teammate gets a forgery in the first block after the join.
const FORGERIES_PER_SECOND: f64 = 50.0;

/// The rate of the framers in scenarios/match_night.toml.
const ACCUSATIONS_PER_SECOND: f64 = 5.0;

#[derive(clap::Args)]
pub struct Arguments {
    /// The link of your own broadcast, or a file that holds it
    link: String,
    /// The identity key file, which is created if absent; forging gets it banned permanently
    #[arg(long, value_name = "FILE")]
    identity: PathBuf,
    /// How the viewer departs from the protocol
    #[arg(long)]
    behavior: Preset,
    /// The ticket, if the stream needs one; forging gets its account banned too
    #[arg(long, value_name = "JWT")]
    ticket: Option<String>,
    /// A file that holds the ticket; it overrides --ticket
    #[arg(long, value_name = "FILE")]
    ticket_file: Option<PathBuf>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Preset {
    /// Sign and send forged chunks, with or without a relay turn
    Forge,
    /// Drop all bursts and replies, and claim success
    Withhold,
    /// Report honest teammates with false proofs
    Accuse,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    block_on(run_attacker(arguments))
}

async fn run_attacker(arguments: Arguments) -> anyhow::Result<()> {
    let link = load_link(&arguments.link)?;
    let identity = load_or_create_key(&arguments.identity, KeyKind::Identity)?;
    let peer_id = identity.public_key();
    let mut viewer_config = resolve_link(&link, identity).await?;
    viewer_config.ticket = load_ticket(
        arguments.ticket_file.as_deref(),
        arguments.ticket.as_deref(),
    )?;

    let clock = Clock::default();
    let options = DriverOptions::new(clock, &viewer_config);
    let config = AttackerConfig {
        behaviors: arguments.behavior.create_behaviors(),
        coalition: Default::default(),
        stream_started_at: clock.now(),
        continues_after_expulsion: false,
    };
    let attacker = Attacker::new(clock.now(), viewer_config, config, rand::random());
    let mut driver = ViewerDriver::new(attacker, SystemNetwork, options)?;
    let mut shutdown = pin!(listen_for_shutdown()?);
    tracing::info!("attacking as peer {peer_id}");
    loop {
        let event = tokio::select! {
            () = &mut shutdown => break,
            event = driver.receive_event() => event,
        };
        match event {
            ViewerEvent::Joined { splitter } => tracing::info!("joined at splitter {splitter}"),
            ViewerEvent::Refused(refusal) if refusal.is_permanent() => return Err(refusal.into()),
            ViewerEvent::Refused(refusal) => tracing::warn!("{refusal}; retrying"),
            _ => {}
        }
    }
    driver.leave().await;
    Ok(())
}

impl Preset {
    fn create_behaviors(self) -> Vec<Behavior> {
        match self {
            Self::Forge => {
                let relayed = Behavior::new(BehaviorKind::Forge, &[Mode::AdPayload, Mode::BitFlip]);
                let unsolicited = Behavior {
                    channel: Some(Channel::Unsolicited),
                    rate_per_s: Some(FORGERIES_PER_SECOND),
                    ..relayed.clone()
                };
                vec![relayed, unsolicited]
            }
            Self::Withhold => vec![Behavior::new(BehaviorKind::Withhold, &[])],
            Self::Accuse => vec![Behavior {
                rate_per_s: Some(ACCUSATIONS_PER_SECOND),
                ..Behavior::new(BehaviorKind::Accuse, BehaviorKind::Accuse.list_modes())
            }],
        }
    }
}
