//! The admin server over real HTTP, with `promtool` and Chromium as its clients.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::process::Command;

use proofcast_proto::{Epoch, PeerId, StreamLink};
use proofcast_splitter::{
    GroupStatus, ProcessState, ProcessStatus, Readiness, SplitterRole, SplitterStatus, StaleGroup,
    TeamStatus,
};
use proofcast_store::{BanRecord, Fault, MemoryStore, Store};
use serde_json::{Value, json};
use tokio::runtime::Runtime;
use tokio::sync::watch;
use ureq::http::{Request, Response};

use super::{AccessPolicy, AdminContext, AdminError, AdminServer};

const TOKEN: &str = "test:token-0123456789";
const BAN_COUNT: u8 = 12;
const LINK: &str = include_str!("../../../proofcast-proto/tests/fixtures/version_1.link");
const PROOF: &[u8] = include_bytes!("../../../proofcast-proto/tests/fixtures/version_1.proof");
const GUILTY_PEER: &str = "d62f016a1efd1e4fdf793eb42cd84471e1ba9f0cf04d1287b5cc71f616287cb8";

fn build_proven_ban(proof: Vec<u8>) -> BanRecord {
    BanRecord {
        peer_id: GUILTY_PEER.parse::<PeerId>().unwrap().0,
        account: Some(proofcast_proto::AccountId::from_name("a/b").0),
        proof,
        banned_at_unix_ms: 0,
        is_pardon: false,
    }
}

struct TestServer {
    url: String,
    status: watch::Sender<SplitterStatus>,
    is_draining: watch::Receiver<bool>,
    store: MemoryStore,
    _runtime: Runtime,
}

impl TestServer {
    fn start(token: Option<&str>) -> Self {
        let mut store = MemoryStore::new();
        let build_ban = |index| BanRecord {
            peer_id: [index; 32],
            account: None,
            proof: vec![index; 1_400],
            banned_at_unix_ms: index.into(),
            is_pardon: false,
        };
        store
            .insert_bans(&Vec::from_iter((0..BAN_COUNT).map(build_ban)))
            .unwrap();
        let status = watch::Sender::new(build_status());
        let (drain_sender, is_draining) = watch::channel(false);
        let runtime = Runtime::new().unwrap();
        let server = runtime
            .block_on(AdminServer::bind(
                ([127, 0, 0, 1], 0).into(),
                token.map(String::from),
            ))
            .unwrap();
        let url = format!("http://{}", server.local_address());
        runtime.spawn(server.run(AdminContext {
            stream: LINK.parse::<StreamLink>().unwrap().stream,
            origin_counters: Some(Default::default()),
            status: status.subscribe(),
            is_draining: drain_sender,
            store: Some(Box::new(store.clone())),
        }));
        Self {
            url,
            status,
            is_draining,
            store,
            _runtime: runtime,
        }
    }

    fn send_request(
        &self,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
    ) -> Response<Vec<u8>> {
        let config = ureq::Agent::config_builder()
            .http_status_as_error(false)
            .proxy(None);
        let mut request = Request::builder()
            .method(method)
            .uri(format!("{}{path}", self.url));
        for (name, value) in headers {
            request = request.header(*name, *value);
        }
        let response = config
            .build()
            .new_agent()
            .run(request.body(()).unwrap())
            .unwrap();
        response.map(|mut body| body.read_to_vec().unwrap())
    }

    fn get_path(&self, path: &str) -> Response<Vec<u8>> {
        self.send_request("GET", path, &[])
    }

    fn get_json(&self, path: &str) -> Value {
        serde_json::from_slice(self.get_path(path).body()).unwrap()
    }
}

/// Returns a healthy group with an active splitter and a standby.
fn build_group(name: &str, viewer_count: usize) -> GroupStatus {
    let build_splitter = |port, role| ProcessStatus {
        address: format!("{name}:{port}"),
        state: Some(ProcessState {
            role,
            readiness: Readiness::Ready,
            feed_idle_ms: Some(4),
            key: "ab".repeat(32),
            version: "1.2.3".to_owned(),
            feed_kbps: 3_000,
            certificate_remaining_s: Some(400 * 86_400),
            ..ProcessState::default()
        }),
    };
    GroupStatus {
        name: name.to_owned(),
        viewer_count,
        viewer_capacity: 60_000,
        stream_kbps: 3_000,
        stream_idle_ms: Some(100),
        splitters: vec![
            build_splitter(1, SplitterRole::Active),
            build_splitter(2, SplitterRole::Standby),
        ],
        ..GroupStatus::default()
    }
}

fn build_status() -> SplitterStatus {
    let mut status = SplitterStatus {
        is_core: true,
        role: SplitterRole::Active,
        is_ready: true,
        readiness: Readiness::Ready,
        is_directory_current: true,
        store_idle_ms: Some(100),
        is_unreachable: false,
        epoch: Epoch(1_800_000_001),
        viewer_count: 500,
        feed_idle_ms: Some(4),
        teams: vec![TeamStatus {
            viewer_count: 500,
            ..TeamStatus::default()
        }],
        group: build_group("east", 500),
        other_groups: vec![build_group("<b>west</b>", 1_000)],
        ..SplitterStatus::default()
    };
    status.subscription.core_group_names = ["east", "<b>west</b>"].map(str::to_owned).into();
    status
}

/// Returns the standard output of a command that must succeed.
fn run_command(command: &mut Command) -> String {
    let output = command
        .output()
        .unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    let stdout = String::from_utf8_lossy(&output.stdout).into_owned();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{command:?}: {stdout}{stderr}");
    stdout
}

#[test]
fn status_and_health_follow_the_splitter() {
    let mut server = TestServer::start(None);
    let status = server.get_json("/api/status");
    assert_eq!(status["role"], "active");
    assert_eq!(status["epoch"], 1_800_000_001);
    assert_eq!(status["viewer_count"], 500);
    assert_eq!(server.get_path("/healthz").status(), 200);

    server.status.send_replace(SplitterStatus::default());
    assert_eq!(server.get_json("/api/status")["role"], "standby");
    assert_eq!(server.get_path("/healthz").status(), 503);

    server.status.send_replace(build_status());
    drop(std::mem::take(&mut server.status));
    assert_eq!(server.get_path("/healthz").status(), 503);
}

#[test]
fn ban_pages_are_newest_first_and_proofs_download() {
    let mut server = TestServer::start(None);
    let page = server.get_json("/api/bans?limit=11");
    assert_eq!(page["bans"][0]["peer_id"], "0b".repeat(32));
    let expected_page = json!({
        "total_count": BAN_COUNT,
        "next_before": null,
        "bans": [{ "peer_id": "00".repeat(32), "account": null, "banned_at_unix_ms": 0 }],
    });
    assert_eq!(
        server.get_json(&format!("/api/bans?before={}", page["next_before"])),
        expected_page
    );
    server
        .store
        .insert_bans(&[build_proven_ban(PROOF.to_vec())])
        .unwrap();
    let proof = server.get_path(&format!("/api/bans/{}/proof", GUILTY_PEER.to_uppercase()));
    assert_eq!(proof.body(), PROOF);
    assert_eq!(proof.headers()["content-type"], "application/octet-stream");
    let unknown_path = format!("/api/bans/{}/proof", "ff".repeat(32));
    assert_eq!(server.get_path(&unknown_path).status(), 404);
    for suffix in [
        "?limit=0",
        "?limit=1001",
        "?before=-1",
        "?page=2",
        "/xyz/proof",
    ] {
        assert_eq!(server.get_path(&format!("/api/bans{suffix}")).status(), 400);
    }
}

#[test]
fn damaged_proof_is_not_exported() {
    let mut server = TestServer::start(None);
    let mut proof = PROOF.to_vec();
    proof[300] ^= 1;
    server
        .store
        .insert_bans(&[build_proven_ban(proof)])
        .unwrap();
    for path in [
        &format!("/api/bans/{GUILTY_PEER}/proof"),
        "/api/accounts/a%2Fb/proof",
    ] {
        let response = server.get_path(path);
        assert_eq!(response.status(), 500);
        assert!(String::from_utf8_lossy(response.body()).contains("is damaged"));
    }
}

#[test]
fn bans_and_proofs_are_found_by_account_and_by_peer() {
    let mut server = TestServer::start(None);
    server
        .store
        .insert_bans(&[build_proven_ban(PROOF.to_vec())])
        .unwrap();
    let records = [false, true].map(|is_pardon| BanRecord {
        peer_id: [21; 32],
        is_pardon,
        ..build_proven_ban(if is_pardon { Vec::new() } else { vec![21] })
    });
    server.store.insert_bans(&records).unwrap();
    let page = server.get_json("/api/bans?account=a%2Fb&limit=2");
    assert_eq!(
        (&page["total_count"], &page["next_before"]),
        (&json!(3), &json!(1))
    );
    assert_eq!(page["bans"][0]["is_pardon"], true);
    let oldest_bans = &server.get_json("/api/bans?account=a%2Fb&before=1")["bans"];
    let peer_id = GUILTY_PEER;
    assert_eq!(oldest_bans[0]["peer_id"], peer_id);
    assert_eq!(
        &server.get_json(&format!("/api/bans?peer_id={peer_id}"))["bans"],
        oldest_bans
    );
    assert_eq!(server.get_path("/api/accounts/a%2Fb/proof").body(), PROOF);
    assert_eq!(server.get_path("/api/accounts/other/proof").status(), 404);
    assert_eq!(server.get_path("/api/bans?peer_id=xyz").status(), 400);
}

#[test]
fn store_outage_affects_only_the_ban_routes() {
    let server = TestServer::start(None);
    server.store.set_fault(Some(Fault::Down));
    assert_eq!(server.get_path("/api/bans").status(), 503);
    for path in ["/", "/api/status", "/metrics", "/healthz"] {
        assert_eq!(server.get_path(path).status(), 200, "{path}");
    }
}

#[test]
fn drain_requires_a_same_origin_post() {
    let server = TestServer::start(None);
    for header in [
        ("origin", "http://other.example"),
        ("origin", "null"),
        ("sec-fetch-site", "same-site"),
        ("host", "other.example"),
    ] {
        let response = server.send_request("POST", "/api/drain", &[header]);
        assert_eq!(response.status(), 403, "{header:?}");
    }
    assert_eq!(server.get_path("/api/drain").status(), 405);
    assert!(!*server.is_draining.borrow());
    server.send_request("POST", "/api/drain", &[("origin", &server.url)]);
    assert!(*server.is_draining.borrow());
    server.send_request("POST", "/api/undrain", &[]);
    assert!(!*server.is_draining.borrow());
}

#[test]
fn standby_refuses_to_drain() {
    let server = TestServer::start(None);
    server.status.send_replace(SplitterStatus::default());
    assert_eq!(server.send_request("POST", "/api/drain", &[]).status(), 409);
    assert!(!*server.is_draining.borrow());
}

#[test]
fn non_loopback_address_requires_a_valid_token() {
    let build_policy =
        |token: Option<&str>| AccessPolicy::new(([0, 0, 0, 0], 0).into(), token.map(String::from));
    assert!(matches!(
        build_policy(None),
        Err(AdminError::TokenRequired(_))
    ));
    assert!(matches!(
        build_policy(Some("")),
        Err(AdminError::InvalidToken)
    ));
    assert!(build_policy(Some(&format!("{TOKEN}\r\n"))).is_ok());
}

#[test]
fn token_protects_every_path_except_health() {
    let mut server = TestServer::start(Some(TOKEN));
    server
        .store
        .insert_bans(&[build_proven_ban(PROOF.to_vec())])
        .unwrap();
    let basic_credentials = data_encoding::BASE64.encode(format!("operator:{TOKEN}").as_bytes());
    let proof_path = format!("/api/bans/{GUILTY_PEER}/proof");
    for (method, path) in [
        ("GET", "/"),
        ("GET", "/metrics"),
        ("GET", "/api/status"),
        ("GET", "/api/bans"),
        ("GET", &proof_path),
        ("POST", "/api/drain"),
    ] {
        let get_status = |value: String| {
            server
                .send_request(method, path, &[("authorization", &value)])
                .status()
        };
        assert_eq!(server.send_request(method, path, &[]).status(), 401);
        assert_eq!(get_status(format!("Bearer {TOKEN}x")), 401);
        assert_eq!(get_status(format!("Bearer {TOKEN}")), 200);
        assert_eq!(get_status(format!("Basic {basic_credentials}")), 200);
    }
    assert_eq!(server.get_path("/healthz").status(), 200);
}

#[test]
fn metrics_pass_promtool() {
    let text = String::from_utf8(TestServer::start(None).get_path("/metrics").into_body()).unwrap();
    let key = "ab".repeat(32);
    let info_line = format!("proofcast_splitter_info{{key=\"{key}\",version=\"1.2.3\"}} 1");
    for line in [
        "proofcast_epoch 1800000001",
        "proofcast_viewers 500",
        "proofcast_readiness{state=\"ready\"} 1",
        "proofcast_unmonitored_teams 1",
        &info_line,
    ] {
        assert!(text.contains(&format!("\n{line}\n")), "{line}");
    }
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, text).unwrap();
    run_command(
        Command::new("promtool")
            .args(["check", "metrics"])
            .stdin(File::open(&file).unwrap()),
    );
}

#[test]
fn alert_rules_pass_promtool_and_use_only_exported_metrics() {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/prometheus");
    for arguments in [
        ["check", "rules", "alerts.yml"],
        ["test", "rules", "alerts_test.yml"],
    ] {
        run_command(
            Command::new("promtool")
                .args(arguments)
                .current_dir(directory),
        );
    }
    let metrics = super::metrics::render_metrics(&build_status())
        + &super::metrics::render_origin_metrics(&Default::default());
    let rules = fs::read_to_string(format!("{directory}/alerts.yml")).unwrap();
    let words = rules.split(|character: char| !character.is_alphanumeric() && character != '_');
    for name in words.filter(|word| word.starts_with("proofcast_")) {
        assert!(metrics.contains(&format!("# TYPE {name} ")), "{name}");
    }
}

/// Asserts that the dashboard's DOM in Chromium contains each of `expected_parts`.
fn assert_dashboard(status: SplitterStatus, expected_parts: &[&str]) {
    let server = TestServer::start(Some(TOKEN));
    server.status.send_replace(status);
    let profile_directory = tempfile::tempdir().unwrap();
    let is_root = profile_directory.path().metadata().unwrap().uid() == 0;
    let document = run_command(
        Command::new("chromium")
            .args([
                "--headless",
                "--disable-gpu",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--disable-quic",
                "--no-proxy-server",
            ])
            .arg("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
            .args(is_root.then_some("--no-sandbox"))
            .arg(format!(
                "--user-data-dir={}",
                profile_directory.path().display()
            ))
            .args(["--virtual-time-budget=2500", "--dump-dom"])
            .arg(server.url.replace("://", &format!("://operator:{TOKEN}@"))),
    );
    for expected in expected_parts {
        assert!(document.contains(expected), "no {expected} in {document}");
    }
}

#[test]
fn dashboard_renders_all_groups_and_bans_in_chromium() {
    let proof_link = format!("href=\"api/bans/{}/proof\"", "0b".repeat(32));
    assert_dashboard(
        build_status(),
        &[
            "abababababababab",
            "1.2.3",
            "badge ok\">active<",
            "aria-label=\"Alerts\"></ul>",
            "<strong>1,500</strong>",
            "&lt;b&gt;west&lt;/b&gt;",
            "<code>east:2</code></td><td>east</td><td>core</td><td>standby</td>",
            "1–8 of 12",
            &proof_link,
        ],
    );
}

#[test]
fn dashboard_alerts_on_the_faults_of_every_group() {
    let mut status = build_status();
    let active = status.group.splitters[0].state.as_mut().unwrap();
    active.is_feed_above_limit = true;
    active.certificate_remaining_s = Some(20 * 86_400);
    let standby = status.group.splitters[1].state.as_mut().unwrap();
    (standby.readiness, standby.feed_idle_ms) = (Readiness::NoFeed, Some(7_000));
    let mut west = build_group("west", 9);
    (west.stream_idle_ms, west.splitters[1].state) = (Some(15_000), None);
    status.other_groups = vec![west];
    status.stale_groups = [("north", Some(20_000)), ("south", None), ("listed", None)]
        .map(|(name, record_age_ms)| StaleGroup {
            record_age_ms,
            last_status: build_group(name, 100),
            is_configured: name == "listed",
        })
        .to_vec();
    assert_dashboard(
        status,
        &[
            "<strong>509</strong>",
            "Group east: the feed of east:1 exceeds the 20 Mb/s limit.",
            "Group east: the feed of east:2 delivers no media.",
            "Group east: the certificate of east:1 expires in 20.0 days.",
            "Groups east, west: no standby is ready to take over.",
            "Group west: the stream has had no media for 15 s.",
            "Group west: splitter west:2 is unreachable.",
            "Group listed: no splitter has reported since this one started.",
            "Group north: no splitter has reported for 20 s.",
            ">silent for 7 s<",
            ">no feed<",
            ">no stream<",
            ">down<",
            ">not running<",
            "<code>north:2</code>",
        ],
    );
}

#[test]
fn report_adds_up_the_failovers_and_expulsions_of_all_processes() {
    const RECORD: &[u8] = b"\x01\x04main\x01\x0a\x64\x64\x04\x01\x08\x02\x01\x03";
    let mut server = TestServer::start(None);
    assert_eq!(server.get_json("/api/report"), Value::Null);
    for process_id in 0..2 {
        let key = format!("0000000001/000000000000/{process_id:016x}");
        (server.store)
            .put_record(proofcast_store::Table::Reports, &key, RECORD)
            .unwrap();
    }
    let report = server.get_json("/api/report");
    assert_eq!(report["totals"]["failover_count"], 2);
    assert_eq!(report["groups"]["main"]["expulsion_count"], 6);
}
