//! Files, arguments and error messages.

use std::fs;
use std::net::{TcpListener, UdpSocket};
use std::os::unix::fs::PermissionsExt;

use anyhow::Result;

use crate::harness::{assert_failure, create_broadcast, edit_config};

const KEY_FILE_NAMES: [&str; 3] = ["root.key", "splitter.key", "placement.key"];

#[test]
fn keys_are_private_and_never_overwritten() -> Result<()> {
    let mut broadcast = create_broadcast(1)?;
    let paths = KEY_FILE_NAMES.map(|name| broadcast.get_path(name));
    let read_keys = || paths.each_ref().map(|path| fs::read(path).unwrap());
    let expected = read_keys();
    let arguments = format!(
        "init . --splitter {}",
        broadcast.splitters[0].listen_address
    );
    assert_failure(&mut broadcast, &arguments, "already exists")?;
    fs::remove_file(broadcast.get_path("splitter.toml"))?;
    assert_failure(&mut broadcast, &arguments, "proofcast link")?;
    assert_eq!(read_keys(), expected);

    broadcast.start_viewer("--identity new/identity.key")?;
    for path in paths
        .iter()
        .chain([&broadcast.get_path("new/identity.key")])
    {
        assert_eq!(
            path.metadata()?.permissions().mode() & 0o777,
            0o600,
            "{path:?}"
        );
    }
    Ok(())
}

#[test]
fn closed_standard_output_changes_neither_the_effect_nor_the_exit_status() -> Result<()> {
    let broadcast = create_broadcast(1)?;
    for arguments in [
        "init other --splitter 127.0.0.1:7000",
        "link --config other/splitter.toml",
    ] {
        let (_, writer) = std::io::pipe()?;
        let output = broadcast.build_command(arguments).stdout(writer).output()?;
        assert!(output.status.success(), "{arguments}: {output:?}");
    }
    Ok(())
}

#[test]
fn version_1_files_work_even_with_a_byte_order_mark_and_crlf() -> Result<()> {
    let mut broadcast = create_broadcast(1)?;
    for entry in fs::read_dir(concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/fixtures/version-1"
    ))? {
        let entry = entry?;
        let text = fs::read_to_string(entry.path())?.replace(
            "127.0.0.1:17411",
            &broadcast.splitters[0].listen_address.to_string(),
        );
        fs::write(
            broadcast.get_path("").join(entry.file_name()),
            format!("\u{feff}{text}\n\n").replace('\n', "\r\n"),
        )?;
    }
    broadcast.run_command(
        "issue-monitor --root-key root.key --identity identity.key --output new.cert",
    )?;
    let certificate = fs::read_to_string(broadcast.get_path("new.cert"))?;
    assert!(fs::read_to_string(broadcast.get_path("monitor.cert"))?.contains(certificate.trim()));
    broadcast.start_splitter(0)?;
    broadcast.start_viewer("--identity identity.key --monitor-credential monitor.cert")?;
    broadcast.viewers[0].process.wait_for_log("joined")
}

#[test]
fn several_viewers_run_with_the_defaults_on_loopback() -> Result<()> {
    let mut broadcast = create_broadcast(1)?;
    broadcast.start_splitter(0)?;
    let viewers = [
        broadcast.spawn_command("watch stream.link")?,
        broadcast.spawn_command("watch stream.link")?,
    ];
    viewers
        .iter()
        .try_for_each(|viewer| viewer.wait_for_log("http://127.0.0.1:"))?;
    broadcast.splitters[0].wait_for_status("both have joined", |status| status.viewer_count == 2)
}

#[test]
fn bad_argument_gets_one_message_that_names_the_cause() -> Result<()> {
    let mut broadcast = create_broadcast(1)?;
    let address = broadcast.splitters[0].listen_address;
    fs::write(
        broadcast.get_path("future.key"),
        "proofcast identity-key 2 00",
    )?;
    fs::write(
        broadcast.get_path("short.key"),
        "proofcast identity-key 1 00",
    )?;
    fs::write(
        broadcast.get_path("video.mp4"),
        [&b"\0\0\0\x20ftypisom"[..], &[0; 100_000]].concat(),
    )?;
    fs::write(broadcast.get_path("future.proof"), b"PCPROOF\x09")?;
    let splitter = format!("splitter --config splitter.toml --listen {address}");
    for (arguments, expected) in [
        ("watch missing.link", "neither a stream link"),
        (
            &format!("watch proofcast://{address}/abcd"),
            "64 hexadecimal digits",
        ),
        (
            "watch stream.link --identity root.key",
            "expected \"identity-key\"",
        ),
        ("watch stream.link --identity future.key", "format version"),
        (
            "verify-proof future.proof --link stream.link",
            "format version 9",
        ),
        ("watch stream.link --identity short.key", "truncated"),
        (
            "watch stream.link --identity new.key --monitor-credential splitter.cert",
            "not a monitor credential",
        ),
        ("init other --splitter no-port", "not HOST:PORT"),
        (
            &format!("init other --splitter {address} --splitter {address}"),
            "listed twice",
        ),
        (
            &format!("init other --splitter {address} --store redis://x"),
            "neither sqlite",
        ),
        (&format!("{splitter} --input missing.ts"), "missing.ts"),
        (&format!("{splitter} --input video.mp4"), "MP4"),
        (
            &format!("{splitter} --input video.mp4 --advertise other:1"),
            "not in [groups]",
        ),
        (
            &format!("splitter --config missing.toml --listen {address} --input video.mp4"),
            "missing.toml",
        ),
    ] {
        assert_failure(&mut broadcast, arguments, expected)?;
    }
    assert!(!broadcast.get_path("other").exists());
    for arguments in [
        "",
        "watch",
        "watch stream.link --max-peers 7",
        "watch stream.link --max-upload fast",
    ] {
        assert_eq!(
            broadcast.build_command(arguments).output()?.status.code(),
            Some(2),
            "{arguments}"
        );
    }
    Ok(())
}

#[test]
fn bad_config_value_gets_one_message_that_names_it() -> Result<()> {
    for (pattern, replacement, expected) in [
        (
            "# team_capacity = 500",
            "team_size = 500",
            "unknown field `team_size`",
        ),
        (
            "# team_capacity = 500",
            "team_capacity = 0",
            "team_capacity is 0",
        ),
        (
            "# team_capacity = 500",
            "team_capacity = 'many'",
            "limits.team_capacity",
        ),
        ("\"splitter.key\"", "\"missing.key\"", "missing.key"),
        (
            "# [tickets]",
            "[tickets]\nalgorithm = 'none'",
            "unknown variant `none`",
        ),
        (
            "# [tickets]",
            "[tickets]\nalgorithm = 'HS256'\nsecret = 'short'",
            "at least 32 bytes",
        ),
    ] {
        let mut broadcast = create_broadcast(1)?;
        edit_config(&broadcast, pattern, replacement)?;
        let arguments = format!(
            "splitter --config splitter.toml --input unused.ts --listen {}",
            broadcast.splitters[0].listen_address
        );
        assert_failure(&mut broadcast, &arguments, expected)?;
    }
    Ok(())
}

#[test]
fn port_in_use_gets_one_message_that_names_it() -> Result<()> {
    let mut broadcast = create_broadcast(1)?;
    let address = broadcast.splitters[0].listen_address;
    let splitter = format!(
        "splitter --config splitter.toml --listen {address} --input udp://{}",
        broadcast.splitters[0].input_address
    );
    let _socket = UdpSocket::bind(address)?;
    assert_failure(
        &mut broadcast,
        &splitter,
        &format!("UDP address {address}: Address already in use"),
    )?;
    let _listener = TcpListener::bind(address)?;
    assert_failure(&mut broadcast, &splitter, &format!("TCP address {address}"))?;
    assert_failure(
        &mut broadcast,
        &format!("{splitter} --admin {address}"),
        &format!("admin address {address}"),
    )?;
    assert_failure(
        &mut broadcast,
        &format!("watch stream.link --http {address}"),
        &format!("HTTP address {address}"),
    )
}
