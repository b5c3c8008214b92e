//! `misreport`: false claims in pings, greetings and receipts.

use proofcast_proto::wire::{Acceptance, BlockSignal, Ping, Receipt, Signal, StripeOffer};
use proofcast_proto::{BlockId, ContentKind, ContentSet, DeliveryParameters};
use proofcast_viewer::lab::Recipient;

use super::context::Context;
use super::{Behavior, Mode, flood};

const INFLATED_UPLINK_KBPS: u32 = 10_000_000;

/// Claims the longest silence, and asks for every archived block again.
const FALSE_ACCEPTANCE: Acceptance = Acceptance {
    is_splitter_silent: true,
    duration_ms: u16::MAX,
    first_missing_block: BlockId(0),
};

/// The splitter discards a receipt that misses two thirds of the bursts, so a liar stays below that.
const MAX_DENIED_RATIO: f64 = 0.6;

/// Returns the false version of `signal`, if `mode` concerns it.
pub(super) fn falsify_signal(
    context: &Context,
    behavior: &Behavior,
    mode: Mode,
    signal: &Signal,
) -> Option<Signal> {
    let mut falsified = signal.clone();

    match (mode, &mut falsified) {
        (Mode::InflatedCapacity, Signal::Ping(ping)) => {
            ping.uplink_kbps = Some(INFLATED_UPLINK_KBPS)
        }

        (Mode::FalseRoute, Signal::Routes(routes)) => {
            routes.offer = Some(StripeOffer {
                percent: u8::MAX,
                distances: (0..flood::MAX_SLOT_COUNT).map(|_| Some(1)).collect(),
            })
        }
        (Mode::AlternatingMtu, Signal::Ping(ping)) => {
            ping.needs_small_datagrams = ping.id.is_multiple_of(2)
        }
        (Mode::MissingChunks, Signal::Receipts(receipts)) => {
            for receipt in receipts {
                deny_bursts(context, behavior, receipt);
            }
        }
        (Mode::UnsentChunks, Signal::Receipts(receipts)) => {
            for receipt in receipts {
                let (chunk_mask, manifest_mask) = get_sent_masks(context, receipt);
                receipt.chunk_mask |= !chunk_mask;
                receipt.manifest_mask |= !manifest_mask;
            }
        }
        (Mode::SplitterFailed, Signal::Ping(ping)) => ping.acceptance = Some(FALSE_ACCEPTANCE),
        (Mode::SplitterAlive, Signal::Ping(ping)) => ping.acceptance = None,
        _ => {}
    }
    (falsified != *signal).then_some(falsified)
}

/// Sends a claim that nobody asked for. A behavior does so only if it has a `rate_per_s`.
pub(super) fn send_unsolicited(context: &mut Context, mode: Mode) -> Option<()> {
    match mode {
        Mode::MissingChunks => flood::request_whole_block(context, Recipient::Splitter)?,
        Mode::SplitterFailed => {
            for address in context.config.splitters.clone() {
                context.send_signal(Recipient::SplitterAt(address), create_failure_claim());
            }
        }
        _ => {}
    }
    Some(())
}

/// Requests all of `block` from the splitter, as a viewer would that no teammate supplies.
pub(super) fn request_direct_feed(context: &mut Context, block: BlockId) {
    context.send_signal(
        Recipient::Splitter,
        Signal::Block(BlockSignal::create_request(block, ContentSet::ALL)),
    );
}

/// Announces all of `block` and the next before anyone else can, to attract the requests.
pub(super) fn announce_blocks(context: &mut Context, behavior: &Behavior, block: BlockId) {
    for (slot, _) in context.list_target_neighbors(behavior) {
        for block in [block, block.get_next()] {
            context.send_signal(
                Recipient::Peer(slot),
                Signal::Block(BlockSignal::create_announcement(block, ContentSet::ALL)),
            );
        }
    }
}

/// Claims that every burst arrived, which covers for colluders and suppresses redispatch.
pub(super) fn claim_success(context: &Context, receipt: &mut Receipt) {
    let (chunk_mask, manifest_mask) = get_sent_masks(context, receipt);
    receipt.chunk_mask |= chunk_mask;
    receipt.manifest_mask |= manifest_mask;
    receipt.is_incomplete = false;
}

fn deny_bursts(context: &Context, behavior: &Behavior, receipt: &mut Receipt) {
    let mut bursts: Vec<_> = context
        .captures
        .bursts
        .iter()
        .filter(|burst| burst.statement.number.block() == receipt.block)
        .filter(|burst| context.is_accusable(behavior, &burst.relay))
        .collect();
    // A common order makes all liars deny the same relays.
    bursts.sort_by_key(|burst| burst.relay);
    bursts.truncate((f64::from(receipt.chunk_mask.count_ones()) * MAX_DENIED_RATIO) as usize);
    for burst in bursts {
        let bit = 1u64 << burst.statement.number.index();
        match burst.statement.kind {
            ContentKind::Chunk => receipt.chunk_mask &= !bit,
            ContentKind::Manifest => receipt.manifest_mask &= !bit as u8,
        }
    }
    receipt.is_incomplete = true;
    receipt.held = ContentSet::from_chunks(receipt.chunk_mask) | ContentSet::MANIFEST;
}

/// Returns the chunks and the manifest copies that the receipt's block has.
fn get_sent_masks(context: &Context, receipt: &Receipt) -> (u64, u8) {
    let chunk_mask = context
        .captures
        .manifests
        .get(&receipt.block)
        .map_or(receipt.chunk_mask, |manifest| {
            ((1u128 << manifest.chunk_count()) - 1) as u64
        });
    (
        chunk_mask,
        (1 << DeliveryParameters::default().manifest_copy_count) - 1,
    )
}

fn create_failure_claim() -> Signal {
    Signal::Ping(Ping {
        acceptance: Some(FALSE_ACCEPTANCE),
        ..Ping::default()
    })
}
