use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc;
use std::{fs, thread};

use data_encoding::HEXLOWER;
use proofcast_store::{Scope, Store, StoreConfig, StoreError, Synchronizer, open_store};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::contract::{check_contract, check_restore, check_version_1_content};
use crate::etcd_cluster::{EtcdCluster, wait_until_ok};
use crate::{OTHER_STREAM_ID, STREAM_ID, assert_stored, build_ban, build_bans};

#[test]
fn three_member_cluster_meets_the_contract_and_a_restored_snapshot_is_repaired() {
    let cluster = EtcdCluster::start(3, "");
    check_restore(
        cluster.open_stream(STREAM_ID).as_mut(),
        || cluster.run_etcdctl("snapshot save snapshot.db"),
        |_| cluster.restore_snapshot("snapshot.db"),
    );
    check_contract(|stream_id| cluster.open_stream(stream_id));
    crate::contract::check_stream_scopes(&cluster.build_config(0));
}

#[test]
fn leader_crash_under_load_loses_no_ban_and_repeats_no_epoch() {
    let cluster = EtcdCluster::start(3, "");
    let leader_index = cluster.find_leader();
    let open_handle = || open_store(&cluster.build_config(leader_index), STREAM_ID).unwrap();
    let mut epochs = Vec::new();
    thread::scope(|scope| {
        let (sender, receiver) = mpsc::channel();
        for numbers in [0..30, 30..60, 60..90] {
            let (mut store, sender) = (open_handle(), sender.clone());
            scope.spawn(move || {
                for number in numbers {
                    wait_until_ok(|| store.insert_bans(&[build_ban(number)]));
                    sender
                        .send(wait_until_ok(|| store.reserve_epoch(0)))
                        .unwrap();
                }
            });
        }
        drop(sender);
        epochs.extend(receiver.iter().take(20));
        cluster.kill_member(leader_index);
        epochs.extend(receiver);
    });
    epochs.sort();
    epochs.dedup();
    assert_eq!(epochs.len(), 90);
    let mut store = open_handle();
    assert_stored(store.as_mut(), &build_bans(0..90));

    // The last member has no quorum, so it must not answer from its own copy.
    cluster.kill_member((leader_index + 1) % 3);
    assert!(matches!(
        store.count_bans(),
        Err(StoreError::Unavailable(_))
    ));
    cluster.start_members();
    assert_stored(store.as_mut(), &build_bans(0..90));
}

#[test]
fn member_that_forms_its_own_cluster_hides_no_ban_and_repeats_no_epoch() {
    let cluster = EtcdCluster::start(3, "");
    let open_handles =
        || [0, 1, 2].map(|index| open_store(&cluster.build_config(index), STREAM_ID).unwrap());
    let mut old_handles = open_handles();
    let mut write_count = 0;
    let mut assert_consistent = |handles: &mut [Box<dyn Store>]| {
        for store in handles {
            wait_until_ok(|| store.insert_bans(&[build_ban(write_count)]));
            write_count += 1;
            assert!(wait_until_ok(|| store.reserve_epoch(0)) >= write_count);
            assert_stored(store.as_mut(), &build_bans(0..write_count));
        }
    };
    assert_consistent(&mut old_handles);

    // The member keeps the cluster ID and an outdated copy of the data. It gets another peer port,
    // because the others exit when it tells them that it has removed them.
    cluster.kill_member(0);
    cluster.start_cluster(
        &[0],
        "--force-new-cluster --listen-peer-urls=http://127.0.0.1:0",
    );
    assert_consistent(&mut open_handles());
    assert_consistent(&mut old_handles);

    cluster.kill_member(0);
    cluster.wipe_member(0);
    cluster.start_cluster(&[0], "");
    assert_consistent(&mut old_handles);
    assert_consistent(&mut open_handles());

    // The empty member is no substitute for a quorum that is down.
    cluster.kill_member(1);
    cluster.kill_member(2);
    for store in old_handles.iter_mut().chain(&mut open_handles()) {
        assert!(matches!(
            store.count_bans(),
            Err(StoreError::Unavailable(_))
        ));
        assert!(matches!(
            store.reserve_epoch(0),
            Err(StoreError::Unavailable(_))
        ));
    }

    // A new cluster of most endpoints replaces the store.
    cluster.wipe_member(1);
    cluster.wipe_member(2);
    cluster.start_cluster(&[1, 2], "");
    wait_until_ok(|| old_handles[0].insert_bans(&[build_ban(0)]));
    assert_stored(open_handles()[1].as_mut(), &[build_ban(0)]);
}

#[test]
fn last_member_that_is_recovered_as_a_new_cluster_serves_under_the_same_url() {
    let cluster = EtcdCluster::start(3, "");
    let mut store = cluster.open_stream(STREAM_ID);
    store.insert_bans(&[build_ban(0)]).unwrap();
    // A member's disk records that an entry is committed only together with a later entry.
    cluster.run_etcdctl("put key value");
    (0..3).for_each(|index| cluster.kill_member(index));
    cluster.start_cluster(&[0], "--force-new-cluster");
    wait_until_ok(|| store.insert_bans(&[build_ban(1)]));
    assert_stored(cluster.open_stream(STREAM_ID).as_mut(), &build_bans(0..2));
}

#[test]
fn write_that_is_applied_but_times_out_is_not_repeated() {
    let cluster = EtcdCluster::start(1, "");
    let member_address = cluster.get_address(0);
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let config = StoreConfig::new(format!(
        "etcd://{},{member_address}",
        proxy.local_addr().unwrap()
    ));
    thread::spawn(move || {
        proxy
            .incoming()
            .try_for_each(|stream| forward_request(&stream?, member_address))
    });
    let open_handle = || open_store(&config, STREAM_ID).unwrap();

    // The client cannot tell whether it or another process drew epoch 1, so it must skip it.
    assert_eq!(open_handle().reserve_epoch(0), Ok(2));
    open_handle().insert_bans(&build_bans(0..3)).unwrap();
    assert_stored(open_handle().as_mut(), &build_bans(0..3));
}

/// Forwards one request to etcd. It withholds the response to a write until the client disconnects.
fn forward_request(mut stream: &TcpStream, member_address: SocketAddr) -> io::Result<()> {
    let mut reader = BufReader::new(stream);
    let (mut body_length, mut request_line) = (0, String::new());
    reader.read_line(&mut request_line)?;
    let path = request_line.split(' ').nth(1).unwrap_or_default();
    for line in reader
        .by_ref()
        .lines()
        .map_while(Result::ok)
        .take_while(|line| !line.is_empty())
    {
        if let Some(length) = line.strip_prefix("content-length: ") {
            body_length = length.parse().unwrap();
        }
    }
    let body = io::read_to_string(reader.by_ref().take(body_length))?;
    let request = ureq::post(format!("http://{member_address}{path}"))
        .config()
        .proxy(None);
    let response = request
        .build()
        .send(&body)
        .unwrap()
        .body_mut()
        .read_to_string()
        .unwrap();
    if body.contains("request_put") {
        return io::read_to_string(reader).map(drop);
    }
    write!(
        stream,
        "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{response}"
    )
}

#[test]
fn writers_of_shared_and_own_bans_store_each_once_and_repair_a_restore() {
    let cluster = EtcdCluster::start(1, "");
    let mut writers = [(); 3].map(|()| (Synchronizer::new(), cluster.open_stream(STREAM_ID), 0));
    let mut random = StdRng::seed_from_u64(1);
    let (mut records, mut input_counts) = (Vec::new(), [0; 3]);
    let run_writer =
        |(synchronizer, store, committed_count): &mut (Synchronizer, Box<dyn Store>, u64)| {
            let output = synchronizer.run_once(store.as_mut());
            *committed_count = output.committed_ban_count.unwrap_or(*committed_count);
            output.has_more_work || output.error.is_some()
        };
    for round in 0..40 {
        if round == 10 {
            cluster.run_etcdctl("snapshot save snapshot.db");
        }
        // A batch crosses segments, and its proofs may reach only one writer.
        let first_number = records.len() as u32;
        let batch = build_bans(first_number..first_number + random.random_range(1..200));
        let origin = random.random_range(0..3);
        for (index, (synchronizer, ..)) in writers.iter_mut().enumerate() {
            let has_proofs = index == origin || random.random_bool(0.7);
            if has_proofs || random.random() {
                for record in &batch {
                    let proof = record.proof.clone();
                    synchronizer.add_ban(record.key().with_proof(if has_proofs {
                        proof
                    } else {
                        vec![]
                    }));
                }
                input_counts[index] += batch.len() as u64;
            }
        }
        records.extend(batch);
        run_writer(&mut writers[random.random_range(0..3)]);
    }
    for is_restored in [false, true] {
        if is_restored {
            cluster.restore_snapshot("snapshot.db");
        }
        wait_until_ok(|| match writers.each_mut().map(run_writer) {
            [false, false, false] => Ok(()),
            has_more_work => Err(has_more_work),
        });
        assert_stored(writers[0].1.as_mut(), &records);
        assert_eq!(writers.each_ref().map(|writer| writer.2), input_counts);
    }
}

#[test]
fn largest_batches_fit_the_limit_of_a_request() {
    let cluster = EtcdCluster::start(1, "");
    let mut store = cluster.open_stream(STREAM_ID);
    for (numbers, has_account) in [(0..2_500, false), (2_500..5_000, true)] {
        let mut records = build_bans(numbers);
        for record in &mut records {
            record.account = has_account.then_some(record.peer_id);
            record.proof = vec![1; 1_400];
        }
        // A timeout on a busy machine is retried, and a refusal is not.
        let result = wait_until_ok(|| match store.insert_bans(&records) {
            Err(StoreError::Unavailable(cause)) => Err(cause),
            result => Ok(result),
        });
        assert_eq!(result, Ok(()));
    }
}

#[test]
fn full_store_serves_reads_and_recovers_after_compaction() {
    let cluster = EtcdCluster::start(1, "--quota-backend-bytes=2000000");
    let mut store = cluster.open_stream(STREAM_ID);
    store.insert_bans(&[build_ban(0)]).unwrap();
    let mut other_stream = cluster.open_stream(OTHER_STREAM_ID);
    wait_until_ok(|| match other_stream.put_group("east", &[0; 200_000]) {
        Err(StoreError::Full(_)) => Ok(()),
        result => Err(result),
    });

    let mut synchronizer = Synchronizer::new();
    synchronizer.add_ban(build_ban(1));
    let output = synchronizer.run_once(store.as_mut());
    assert!(
        matches!(output.error, Some(StoreError::Full(_))),
        "{output:?}"
    );
    assert!(output.is_loaded && output.groups.is_empty());
    assert_eq!(output.durable_bans, [build_ban(0).key()]);

    cluster.reclaim_space();
    let output = synchronizer.run_once(store.as_mut());
    assert_eq!((output.error, output.is_restore_detected), (None, false));
    assert_stored(store.as_mut(), &build_bans(0..2));
}

/// The fixture is the output of `etcdctl get --prefix proofcast/ --write-out json`.
fn start_version_1_cluster() -> EtcdCluster {
    let cluster = EtcdCluster::start(1, "");
    let path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/fixtures/version-1.etcd.json"
    );
    let fixture: Value = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    for pair in fixture["kvs"].as_array().unwrap() {
        let request = ureq::post(format!("http://{}/v3/kv/put", cluster.get_address(0)));
        let body = json!({ "key": pair["key"], "value": pair["value"] });
        request
            .config()
            .proxy(None)
            .build()
            .send_json(body)
            .unwrap();
    }
    cluster
}

#[test]
fn first_ban_and_first_named_stream_keep_version_1() {
    let cluster = start_version_1_cluster();
    let prefix = format!("proofcast/{}", HEXLOWER.encode(&STREAM_ID));
    let delete_log = || cluster.run_etcdctl(&format!("del --prefix {prefix}/log"));
    let read_version =
        || cluster.run_etcdctl(&format!("get --print-value-only {prefix}/schema_version"));
    let scope = Scope {
        broadcaster_id: STREAM_ID,
        stream_id: OTHER_STREAM_ID,
    };
    let mut store = open_store(&cluster.build_config(0), scope).unwrap();
    store.reserve_epoch(0).unwrap();
    assert_eq!(read_version(), "1\n");
    delete_log();
    store.insert_bans(&[build_ban(5)]).unwrap();
    assert_eq!(read_version(), "1\n");
    delete_log();
    store.insert_bans(&[crate::build_pardon(5)]).unwrap();
    assert_eq!(read_version(), "2\n");
}

#[test]
fn version_1_keys_are_readable() {
    let cluster = start_version_1_cluster();
    let mut store = cluster.open_stream(STREAM_ID);
    check_version_1_content(store.as_mut());
    let command = format!(
        "get --print-value-only proofcast/{}/schema_version",
        HEXLOWER.encode(&STREAM_ID)
    );
    assert_eq!(cluster.run_etcdctl(&command), "1\n");
    store.insert_bans(&[crate::build_pardon(1)]).unwrap();
    assert_eq!(cluster.run_etcdctl(&command), "2\n");
}

#[test]
fn newer_schema_is_refused() {
    let cluster = EtcdCluster::start(1, "");
    let mut store = cluster.open_stream(STREAM_ID);
    store.reserve_epoch(0).unwrap();
    let key = format!("proofcast/{}/schema_version", HEXLOWER.encode(&STREAM_ID));
    assert_eq!(
        cluster.run_etcdctl(&format!("get --print-value-only {key}")),
        "2\n"
    );
    cluster.run_etcdctl(&format!("put {key} 3"));
    let expected_error = Some(StoreError::NewerSchema {
        found: 3,
        supported: 2,
    });
    assert_eq!(store.count_bans().err(), expected_error);
    assert_eq!(store.put_group("east", &[]).err(), expected_error);
}

#[test]
fn disabled_gateway_is_named_in_the_error() {
    let cluster = EtcdCluster::start(1, "--enable-grpc-gateway=false");
    let error = cluster.open_stream(STREAM_ID).count_bans().unwrap_err();
    assert!(error.to_string().contains("enable-grpc-gateway"), "{error}");
}

/// Returns the configuration of a user whose password is in the file `password`.
fn enable_authentication(cluster: &EtcdCluster) -> StoreConfig {
    for arguments in [
        "user add root:root-password",
        "user add splitter:splitter-password",
        "role add splitter",
        "role grant-permission splitter --prefix readwrite proofcast/",
        "user grant-role splitter splitter",
        "auth enable",
    ] {
        cluster.run_etcdctl(arguments);
    }
    let password_path = cluster.get_path("password");
    fs::write(&password_path, "\u{feff}splitter-password\r\n\r\n").unwrap();
    StoreConfig {
        user: Some("splitter".to_owned()),
        password_file: Some(password_path),
        ..cluster.build_config(0)
    }
}

#[test]
fn token_from_before_a_restore_is_replaced() {
    let cluster = EtcdCluster::start(1, "");
    // The token then names a Raft index that the restored member does not reach.
    let mut store = cluster.open_stream(STREAM_ID);
    (0..50).for_each(|_| store.put_group("east", &[]).unwrap());
    let mut store = open_store(&enable_authentication(&cluster), STREAM_ID).unwrap();
    cluster.run_etcdctl("--user=root:root-password snapshot save snapshot.db");
    wait_until_ok(|| store.insert_bans(&[build_ban(0)]));
    cluster.restore_snapshot("snapshot.db");
    assert_eq!((0..15).find_map(|_| store.count_bans().ok()), Some(0));
}

/// Returns the count of logins that the first member has started.
fn count_logins(cluster: &EtcdCluster) -> u32 {
    let command = format!(
        "curl --silent --noproxy * http://{}/metrics",
        cluster.get_address(0)
    );
    let metrics = cluster.run_command(&command).unwrap();
    let line = (metrics.lines())
        .find(|line| line.starts_with("grpc_server_started_total{grpc_method=\"Authenticate\""));
    line.unwrap().rsplit(' ').next().unwrap().parse().unwrap()
}

#[test]
fn pause_of_the_member_causes_no_login() {
    let cluster = EtcdCluster::start(1, "");
    let mut store = open_store(&enable_authentication(&cluster), STREAM_ID).unwrap();
    wait_until_ok(|| store.count_bans());
    let login_count = count_logins(&cluster);
    cluster.signal_member(0, "STOP");
    for _ in 0..3 {
        assert!(matches!(
            store.count_bans(),
            Err(StoreError::Unavailable(_))
        ));
    }
    cluster.signal_member(0, "CONT");
    wait_until_ok(|| store.count_bans());
    assert_eq!(count_logins(&cluster), login_count);
}

#[test]
fn wrong_password_backs_off_and_a_corrected_file_is_used() {
    let cluster = EtcdCluster::start(1, "");
    let config = enable_authentication(&cluster);
    fs::write(cluster.get_path("password"), "wrong-password").unwrap();
    let mut store = open_store(&config, STREAM_ID).unwrap();
    let (login_count, started_at) = (count_logins(&cluster), std::time::Instant::now());
    for _ in 0..50 {
        assert!(
            matches!(store.count_bans(), Err(StoreError::Rejected(cause)) if cause.contains("password"))
        );
    }
    assert!(u64::from(count_logins(&cluster) - login_count) <= 1 + started_at.elapsed().as_secs());
    fs::write(cluster.get_path("password"), "splitter-password").unwrap();
    wait_until_ok(|| store.count_bans());
}

#[test]
fn user_works_before_and_after_authentication_is_enabled() {
    let cluster = EtcdCluster::start(1, "");
    let config = enable_authentication(&cluster);
    cluster.run_etcdctl("--user=root:root-password auth disable");
    let mut store = open_store(&config, STREAM_ID).unwrap();
    store.insert_bans(&build_bans(0..1)).unwrap();
    cluster.run_etcdctl("auth enable");
    store.insert_bans(&build_bans(1..2)).unwrap();
    assert_stored(store.as_mut(), &build_bans(0..2));
}

#[test]
fn renewed_certificate_file_is_used_without_a_new_store() {
    let cluster = EtcdCluster::start_with_tls();
    let ca_path = cluster.get_path("renewed-ca.pem");
    fs::copy(cluster.get_path("other-ca.pem"), &ca_path).unwrap();
    let config = StoreConfig {
        ca_file: Some(ca_path.clone()),
        ..cluster.build_config(0)
    };
    let mut store = open_store(&config, STREAM_ID).unwrap();
    assert!(matches!(
        store.count_bans(),
        Err(StoreError::Unavailable(_))
    ));
    fs::copy(cluster.get_path("ca.pem"), &ca_path).unwrap();
    assert_eq!((0..2).find_map(|_| store.count_bans().ok()), Some(0));
}

#[test]
fn tls_and_authentication_are_enforced_and_the_token_is_renewed() {
    let cluster = EtcdCluster::start_with_tls();
    let config = enable_authentication(&cluster);
    let password_path = cluster.get_path("password");
    let mut store = open_store(&config, STREAM_ID).unwrap();
    store.insert_bans(&build_bans(0..3)).unwrap();

    let count_bans = |config| open_store(&config, STREAM_ID)?.count_bans();
    for config in [
        StoreConfig {
            ca_file: Some(cluster.get_path("other-ca.pem")),
            ..config.clone()
        },
        StoreConfig {
            certificate_file: None,
            key_file: None,
            ..config.clone()
        },
    ] {
        assert!(matches!(
            count_bans(config),
            Err(StoreError::Unavailable(_))
        ));
    }
    for key_name in ["server.key", "client.pem", "absent.key"] {
        let config = StoreConfig {
            key_file: Some(cluster.get_path(key_name)),
            ..config.clone()
        };
        assert!(
            matches!(count_bans(config), Err(StoreError::InvalidConfig(cause)) if cause.contains(key_name))
        );
    }
    assert!(matches!(
        count_bans(cluster.build_config(0)),
        Err(StoreError::Rejected(_))
    ));
    fs::write(&password_path, "wrong-password").unwrap();
    assert!(matches!(count_bans(config), Err(StoreError::Rejected(_))));

    // Deleting a user revokes its tokens, and the next login reads the file again.
    fs::write(&password_path, "splitter-password").unwrap();
    for arguments in [
        "user delete splitter",
        "user add splitter:splitter-password",
        "user grant-role splitter splitter",
    ] {
        cluster.run_etcdctl(&format!("--user=root:root-password {arguments}"));
    }
    assert_stored(store.as_mut(), &build_bans(0..3));
    assert_eq!(store.list_newest_bans(Some(0), 10).unwrap().bans, []);
}

#[test]
fn version_1_client_certificate_is_accepted() {
    let cluster = EtcdCluster::start_with_tls();
    // Since 3.2, OpenSSL writes version 3 unless it gets `-x509v1`, which earlier versions lack.
    let [request, issue] = [
        "openssl req -new -key client.key -subj /O=client -out client.csr",
        "openssl x509 -req -in client.csr -CA ca.pem -CAkey ca.key -out client.pem",
    ];
    cluster.run_command(request).unwrap();
    let version_1_issue = "openssl req -x509v1 -config /dev/null -in client.csr -CA ca.pem -CAkey ca.key -out client.pem";
    (cluster.run_command(version_1_issue))
        .or_else(|_| cluster.run_command(issue))
        .unwrap();
    let text = cluster.run_command("openssl x509 -in client.pem -noout -text");
    assert!(text.unwrap().contains("Version: 1 "));
    assert_eq!(cluster.open_stream(STREAM_ID).count_bans().unwrap(), 0);
    let config = StoreConfig {
        key_file: Some(cluster.get_path("server.key")),
        ..cluster.build_config(0)
    };
    assert!(matches!(
        open_store(&config, STREAM_ID),
        Err(StoreError::InvalidConfig(cause)) if cause.contains("server.key")
    ));
}
