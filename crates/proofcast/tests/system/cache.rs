//! Blocks over HTTP.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::sys::signal::Signal;
use proofcast_local::{LocalSplitter, LocalViewer, Process, allocate_address, wait_until};
use proofcast_media::DEMO_CLIP;
use proofcast_proto::cache::{BlockFetch, BlockObject, CachePath};
use proofcast_proto::{BlockId, BlockKey, StreamLink};
use proofcast_viewer::ViewerStatus;

use crate::admission::{TICKET_SECRET, format_ticket_argument};
use crate::distant_origin::spawn_distant_origin;
use crate::harness::{Harness, create_broadcast, edit_config};
use crate::nginx::Nginx;

const CLIENT_COUNT: usize = 16;

/// More than the age of a live document, so the clients reach the live edge and wait there.
const BLOCK_COUNT: u64 = 16;

/// About 2 s of the stream, which is more than a viewer fetches for its start alone.
const MIN_FETCHED_CHUNK_COUNT: u64 = 600;

fn count_responses(splitter: &LocalSplitter, status: u16) -> Result<u64> {
    let metrics = splitter.fetch_metrics()?;
    let prefix = format!("proofcast_origin_requests_total{{code=\"{status}\"}} ");
    let value = metrics.lines().find_map(|line| line.strip_prefix(&prefix));
    Ok(value.context("the metric is missing")?.parse()?)
}

fn count_all_responses(harness: &Harness, status: u16) -> Result<u64> {
    let running = (harness.splitters.iter()).filter(|splitter| splitter.process.is_some());
    running
        .map(|splitter| count_responses(splitter, status))
        .sum()
}

fn list_blocks(first: BlockId) -> impl Iterator<Item = BlockId> {
    (first.0..first.0 + BLOCK_COUNT).map(BlockId)
}

/// A request fails if a busy splitter takes too long to seal its block, so each is retried.
fn wait_for_blocks(nginx: &Nginx, first: BlockId) -> Result<()> {
    list_blocks(first).try_for_each(|block| {
        wait_until("the block is served", || nginx.verify_block(block).is_ok())
    })
}

/// Waits until `viewer` has played all that the source has sent so far.
fn wait_for_live_edge(harness: &Harness, viewer: &LocalViewer) -> Result<()> {
    let position = harness.feed.count_packets();
    wait_until("the viewer plays from the cache", || {
        viewer.get_output_check().get_position() >= position
    })
    .with_context(|| format!("{:?}", viewer.get_status()))?;
    assert_eq!(viewer.get_output_check().foreign_packet_count, 0);
    Ok(())
}

fn format_tickets_table() -> String {
    format!("[tickets]\nalgorithm = 'HS256'\nsecret = '{TICKET_SECRET}'")
}

#[test]
fn nginx_fetches_each_block_once_and_follows_a_failover() -> Result<()> {
    let mut harness = Harness::new(2)?;
    let nginx = Nginx::start(&mut harness)?;
    harness.start_nodes(0)?;
    let live = nginx.wait_for_live_document(CachePath::Live, |_| true)?;
    let initial_count = count_all_responses(&harness, 200)?;
    std::thread::scope(|scope| {
        for _ in 0..CLIENT_COUNT {
            scope.spawn(|| wait_for_blocks(&nginx, live.next_block).unwrap());
        }
    });
    let response =
        nginx.send_request(CachePath::Block(live.next_block), &[("Range", "bytes=2-6")])?;
    assert_eq!(
        (response.status().as_u16(), &response.body()[..]),
        (206, &b"BLOCK"[..])
    );
    assert_eq!(
        response.headers()["cache-control"],
        "public, max-age=60, immutable"
    );
    assert_eq!(response.headers()["access-control-allow-origin"], "*");
    let response = nginx.send_request(
        CachePath::Block(live.next_block),
        &[("Range", "bytes=999999-")],
    )?;
    assert_eq!(response.status(), 416);
    assert!((response.headers().get_all("cache-control").iter()).any(|value| value == "no-store"));
    assert_eq!(
        count_all_responses(&harness, 200)? - initial_count,
        BLOCK_COUNT
    );

    let viewer = harness.start_cache_only_viewer()?;
    wait_for_live_edge(&harness, &viewer)?;

    let sealed_count = harness.splitters[0]
        .get_status()?
        .group
        .counters
        .sealed_block_count;
    let inherited_block = BlockId(live.first_block.0 + sealed_count);
    wait_until("the standby has had time to learn of the block", || {
        nginx.verify_block(inherited_block.get_next()).is_ok()
    })?;
    harness.signal_splitter(0, Signal::SIGKILL)?;
    let path = CachePath::LiveOfLineage(live.certificate.lineage);
    let successor =
        nginx.wait_for_live_document(path, |document| document.first_block > live.next_block)?;
    let url = format!(
        "http://{}/{}",
        harness.splitters[1].origin_address.unwrap(),
        CachePath::Block(inherited_block).to_path(live.epoch().stream())
    );
    ureq::get(url).config().proxy(None).build().call()?;
    wait_for_blocks(&nginx, successor.first_block)?;
    wait_for_live_edge(&harness, &viewer)?;
    assert!(
        viewer.get_output_check().is_identical(),
        "{:?}",
        viewer.get_status()
    );

    harness.run_command("match end --config splitter.toml")?;
    let last = nginx.wait_for_live_document(path, |document| document.end_position.is_some())?;
    assert!(nginx.verify_block(last.next_block).is_err());
    Ok(())
}

#[test]
fn cache_viewers_lose_nothing_with_40_distant_origins_and_a_lost_sealer() -> Result<()> {
    let mut harness = Harness::new(2)?;
    harness.add_edge_group("edge", 2)?;
    let _nginx = Nginx::start_with(&mut harness, |origins| {
        // The first process is not listed, so that its crash is only the loss of the sealer.
        (origins[1..].iter().cycle().take(40))
            .map(|origin| spawn_distant_origin(*origin, Duration::from_millis(70)))
            .collect()
    })?;
    (0..4).try_for_each(|index| harness.start_splitter(index))?;
    for _ in 0..3 {
        let viewer = harness.start_cache_only_viewer()?;
        harness.viewers.push(viewer);
    }
    harness.wait_for_playback(1)?;
    let initial_count = count_all_responses(&harness, 404)?;
    harness.assert_identical_output(8)?;
    // One search of all origins would give 39.
    let miss_count = count_all_responses(&harness, 404)? - initial_count;
    assert!(miss_count < 39, "{miss_count} responses with status 404");

    harness.signal_splitter(0, Signal::SIGKILL)?;
    harness.assert_identical_output(4)
}

/// A standby without members becomes active only after 1.1 s, which is too late for the viewers of a cache.
#[test]
fn standby_whose_origin_is_in_use_seals_before_it_becomes_active() -> Result<()> {
    let mut harness = Harness::new(2)?;
    let _nginx = Nginx::start_with(&mut harness, |origins| Ok(origins[1..].to_vec()))?;
    harness.start_nodes(0)?;
    let viewer = harness.start_cache_only_viewer()?;
    harness.viewers.push(viewer);
    harness.assert_identical_output(2)?;
    harness.signal_splitter(0, Signal::SIGSTOP)?;
    let standby = harness.get_splitter_process(1);
    standby.wait_for_log("serves its group")?;
    let log = standby.read_log();
    let (before_activation, _) = log.split_once("serves its group").unwrap();
    assert!(before_activation.contains("the sealer is active"));
    harness.assert_identical_output(3)
}

#[test]
fn nginx_skips_a_silent_standby_but_never_a_slow_active_origin() -> Result<()> {
    let mut harness = Harness::new(2)?;
    let nginx = Nginx::start(&mut harness)?;
    harness.start_nodes(0)?;
    let live =
        nginx.wait_for_live_document(CachePath::Live, |live| live.next_block.sequence() > 2)?;
    let count_timeouts = || nginx.read_log().matches("upstream timed out").count();

    harness.signal_splitter(1, Signal::SIGSTOP)?;
    wait_for_blocks(&nginx, live.next_block)?;
    assert!(count_timeouts() <= 2, "{}", nginx.read_log());

    let unread_block = BlockId(live.next_block.0 + BLOCK_COUNT);
    nginx.wait_for_live_document(CachePath::Live, |live| {
        live.next_block.0 > unread_block.0 + 1
    })?;
    harness.signal_splitter(1, Signal::SIGKILL)?;
    harness.signal_splitter(0, Signal::SIGSTOP)?;
    std::thread::scope(|scope| {
        let request = scope.spawn(|| nginx.verify_block(unread_block));
        std::thread::sleep(Duration::from_millis(1_400));
        harness.signal_splitter(0, Signal::SIGCONT)?;
        request.join().unwrap()
    })?;
    nginx.verify_block(unread_block.get_next())
}

#[test]
fn requests_for_what_no_origin_has_reach_the_origins_at_a_fixed_rate() -> Result<()> {
    let mut harness = Harness::new(1)?;
    let nginx = Nginx::start(&mut harness)?;
    harness.start_nodes(0)?;
    let live = nginx.wait_for_live_document(CachePath::Live, |_| true)?;
    harness.run_command("match end --config splitter.toml")?;
    nginx.wait_for_live_document(CachePath::Live, |last| last.end_position.is_some())?;
    wait_until("the origin publishes nothing", || {
        (nginx.send_request(CachePath::Live, &[])).is_ok_and(|response| response.status() == 404)
    })?;
    let unsealed_block = BlockId(live.next_block.0 + 10_000);
    for (path, max_scans_per_second) in [
        (CachePath::Live, 2),
        (CachePath::LiveOfLineage(live.certificate.lineage), 3),
        (CachePath::Block(unsealed_block), 3),
    ] {
        let (started_at, initial_count) =
            (Instant::now(), count_responses(&harness.splitters[0], 404)?);
        let send_requests = || {
            for _ in 0..25 {
                let response = nginx.send_request(path, &[]).unwrap();
                assert!([404, 503].contains(&response.status().as_u16()));
                assert_eq!(response.headers()["cache-control"], "no-store");
                assert_eq!(response.headers()["access-control-allow-origin"], "*");
            }
        };
        std::thread::scope(|scope| (0..CLIENT_COUNT).for_each(|_| _ = scope.spawn(send_requests)));
        // A scan asks the origin under both of its lines.
        let scan_count = (count_responses(&harness.splitters[0], 404)? - initial_count) / 2;
        let max_count = (started_at.elapsed().as_secs() + 2) * max_scans_per_second;
        assert!(scan_count <= max_count, "{scan_count} scans for {path:?}");
    }
    Ok(())
}

#[test]
fn cache_viewer_loses_nothing_in_a_rolling_restart_behind_nginx() -> Result<()> {
    let mut harness = Harness::new(2)?;
    let _nginx = Nginx::start(&mut harness)?;
    harness.start_nodes(0)?;
    let viewer = harness.start_cache_only_viewer()?;
    wait_for_live_edge(&harness, &viewer)?;
    for index in [1, 0] {
        harness.signal_splitter(index, Signal::SIGTERM)?;
        harness.get_splitter_process(index).wait_for_exit()?;
        wait_for_live_edge(&harness, &viewer)?;
        harness.start_splitter(index)?;
        harness.splitters[1 - index].wait_for_standbys(1)?;
    }
    wait_for_live_edge(&harness, &viewer)?;
    assert!(
        viewer.get_output_check().is_identical(),
        "{:?}",
        viewer.get_status()
    );
    Ok(())
}

#[test]
fn ticketed_stream_is_ciphertext_in_nginx_and_only_members_play_it() -> Result<()> {
    let mut harness = Harness::new(1)?;
    edit_config(&harness, "# [tickets]", &format_tickets_table())?;
    let nginx = Nginx::start(&mut harness)?;
    harness.start_splitter(0)?;
    let (path, mut body) = (
        CachePath::Block(BlockId::new(harness.splitters[0].get_status()?.epoch, 6)),
        Vec::new(),
    );
    wait_until("the block is served", || {
        let response = nginx.send_request(path, &[]).unwrap();
        body = response.body().clone();
        response.status() == 200
    })?;
    let mut link: StreamLink = std::fs::read_to_string(harness.get_path("stream.link"))?.parse()?;
    let body = body.into();
    let manifest = BlockObject::parse(&body)?.manifest().clone();
    let fetch = BlockFetch::for_whole_block(manifest.header().block);
    let chunks = &fetch.decode_response(link.stream, &body, false)?[1..];
    assert_eq!(
        chunks[0].payload().len(),
        manifest.get_data_size(0) + BlockKey::TAG_SIZE
    );
    assert!(!(chunks.iter()).any(|chunk| {
        DEMO_CLIP
            .windows(64)
            .any(|bytes| chunk.payload().starts_with(bytes))
    }));
    assert_eq!(nginx.send_request(CachePath::Live, &[])?.status(), 404);
    let outsider = harness.start_cache_only_viewer()?;

    link.cdn_url = Some(nginx.format_https_url().parse()?);
    let (ticket, address) = (format_ticket_argument("honest", 3_600), allocate_address()?);
    // A member with UDP gets every block pushed, so it asks the cache only if its start is slow.
    let mut command = harness.build_command(&format!(
        "watch {link} --no-peers --http {address} {ticket}"
    ));
    let log_path = harness.get_path("https.log");
    Process::spawn(&mut command, log_path.clone())?.wait_for_log("UnknownIssuer")?;
    let https_viewer = Process::spawn(command.env("SSL_CERT_FILE", "cache.pem"), log_path)?;
    wait_until(
        "the viewer fetches blocks over HTTPS and decrypts them",
        || {
            let request = ureq::get(format!("http://{address}/api/status"));
            (request.config().proxy(None).build().call())
                .and_then(|response| response.into_body().read_json::<ViewerStatus>())
                .is_ok_and(|status| status.counters.fetched_chunk_count > MIN_FETCHED_CHUNK_COUNT)
        },
    )?;

    assert_eq!(outsider.get_status()?.counters.verified_chunk_count, 0);
    let logs =
        nginx.read_log() + &harness.get_splitter_process(0).read_log() + &https_viewer.read_log();
    assert!(!logs.contains("eyJ"), "{logs}");
    Ok(())
}

#[test]
fn stale_truncated_and_forged_blocks_neither_pollute_nor_stall_a_viewer() -> Result<()> {
    let mut harness = Harness::new(1)?;
    let fault_index = Arc::new(AtomicUsize::new(0));
    let (shared_index, responses) = (fault_index.clone(), Mutex::new(Vec::new()));
    let _cache =
        harness.start_cache(
            move |path, body| match shared_index.load(Ordering::Relaxed) {
                _ if !path.ends_with(".block.bin") => {}
                0 => {
                    let mut responses = responses.lock().unwrap();
                    responses.push(body.clone());
                    *body = responses
                        .iter()
                        .find(|other| *other != body)
                        .cloned()
                        .unwrap_or_default();
                }
                1 => body.truncate(body.len() / 2),
                2 => {
                    let length = BlockObject::parse(&body.clone().into())
                        .unwrap()
                        .manifest()
                        .length();
                    body.iter_mut()
                        .rev()
                        .take(length)
                        .for_each(|byte| *byte ^= 1);
                }
                _ => {}
            },
        )?;
    harness.start_splitter(0)?;
    let cache_only_viewer = harness.start_cache_only_viewer()?;
    let count_failures = || {
        cache_only_viewer
            .get_status()
            .unwrap()
            .counters
            .failed_fetch_count
    };
    for _ in 0..3 {
        let initial_count = count_failures();
        harness.start_viewer("")?;
        harness.assert_identical_output(1)?;
        wait_until("invalid blocks are rejected", || {
            count_failures() > initial_count + 1
        })?;
        assert_eq!(
            cache_only_viewer.get_status()?.counters.fetched_chunk_count,
            0
        );
        fault_index.fetch_add(1, Ordering::Relaxed);
    }
    wait_for_live_edge(&harness, &cache_only_viewer)
}

#[test]
fn cdn_url_reaches_the_link_and_may_be_plain_http_with_tickets() -> Result<()> {
    let broadcast = create_broadcast(1)?;
    let link = broadcast
        .run_command("init other --splitter 127.0.0.1:7000 --cdn-url http://cdn.example.com/")?;
    assert!(link.ends_with("#cdn=http://cdn.example.com\n"), "{link}");
    std::fs::copy(
        broadcast.get_path("other/splitter.toml"),
        broadcast.get_path("splitter.toml"),
    )?;
    edit_config(&broadcast, "# [tickets]", &format_tickets_table())?;
    assert_eq!(broadcast.run_command("link --config splitter.toml")?, link);
    Ok(())
}

#[test]
fn ticket_that_expires_while_its_viewer_waits_for_the_match_still_admits_it() -> Result<()> {
    let mut harness = Harness::new(1)?;
    edit_config(&harness, "# [tickets]", &format_tickets_table())?;
    harness.start_nodes(0)?;
    wait_until("the match has ended", || {
        harness
            .run_command("match end --config splitter.toml")
            .is_ok()
    })?;
    // A splitter allows 60 s of clock skew, so the ticket has 5 s left.
    let command = format!(
        "watch stream.link --http 127.0.0.1:0 {}",
        format_ticket_argument("early", -55)
    );
    let viewer = harness.spawn_command(&command)?;
    viewer.wait_for_log("the next has not started")?;
    std::thread::sleep(Duration::from_secs(7));
    harness.run_command("match start --config splitter.toml")?;
    viewer.wait_for_log("joined at splitter")?;
    assert!(
        viewer
            .read_log()
            .contains("nothing is playing: the last match has ended")
    );
    crate::harness::assert_failure(&mut harness, &command, "the ticket has expired")
}
