//! Encoders, their URLs and their logs, with real processes.

use std::io::{Read, Write};
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;

use anyhow::Result;
use nix::sys::signal::Signal;
use proofcast_local::{LocalBroadcast, Process, allocate_address, wait_until};
use proofcast_media::{DEMO_CLIP, PACKET_SIZE};

use crate::harness::{create_broadcast, send_signal};

fn start_splitter(broadcast: &mut LocalBroadcast, input: &str) -> Result<Process> {
    std::fs::write(broadcast.get_path("clip.ts"), DEMO_CLIP)?;
    let splitter = &broadcast.splitters[0];
    let process = broadcast.spawn_command(&format!(
        "splitter --config splitter.toml --listen {} --admin {} --input {input}",
        splitter.listen_address, splitter.admin_address
    ))?;
    process.wait_for_log("dashboard:")?;
    Ok(process)
}

fn spawn_ffmpeg(broadcast: &LocalBroadcast, log_name: &str, arguments: &str) -> Result<Process> {
    let mut command = Command::new("ffmpeg");
    command
        .args(["-nostdin", "-v", "error"])
        .args(arguments.split(' '))
        .current_dir(broadcast.get_path(""));
    Process::spawn(&mut command, broadcast.get_path(log_name))
}

/// Starts a viewer after 3 s of the clip, and decodes 25 frames of its output.
fn assert_late_viewer_decodes(broadcast: &mut LocalBroadcast) -> Result<()> {
    broadcast.splitters[0].wait_for_status("the second GOP has begun", |status| {
        status.group.counters.ingested_byte_count > DEMO_CLIP.len() as u64 * 3 / 8
    })?;
    broadcast.start_viewer("")?;
    let mut recording = vec![0; 1_500 * PACKET_SIZE];
    broadcast.viewers[0]
        .open_output()?
        .read_exact(&mut recording)?;
    std::fs::write(broadcast.get_path("recording.ts"), recording)?;
    let arguments =
        "-xerror -threads 1 -i recording.ts -map 0:v -frames:v 25 -f framecrc frames.txt";
    let mut decoder = spawn_ffmpeg(broadcast, "decoder.log", arguments)?;
    assert_eq!(
        (decoder.wait_for_exit()?, decoder.read_log()),
        (Some(0), String::new())
    );
    let report = std::fs::read_to_string(broadcast.get_path("frames.txt"))?;
    assert_eq!(
        report.lines().filter(|line| !line.starts_with('#')).count(),
        25
    );
    Ok(())
}

fn start_udp_splitter(broadcast: &mut LocalBroadcast) -> Result<(Process, SocketAddr)> {
    let address = broadcast.splitters[0].input_address;
    Ok((
        start_splitter(broadcast, &format!("udp://{address}"))?,
        address,
    ))
}

#[test]
fn late_viewer_receives_parameter_sets_that_were_sent_once() -> Result<()> {
    let mut broadcast = create_broadcast(1)?;
    let (_splitter, address) = start_udp_splitter(&mut broadcast)?;
    let mut feed = DEMO_CLIP.repeat(16);
    for offset in 10 * PACKET_SIZE..feed.len() {
        if let [0, 0, 1, header @ (0x67 | 0x68), ..] = &mut feed[offset..] {
            // An unspecified NAL unit type, which decoders ignore.
            *header = 0x1e;
        }
    }
    std::fs::write(broadcast.get_path("clip.ts"), feed)?;
    // The data format passes the bytes on unchanged.
    let arguments = format!(
        "-f data -i clip.ts -map 0 -c copy -f data udp://{address}?bitrate=900000&fifo_size=200000"
    );
    let _encoder = spawn_ffmpeg(&broadcast, "encoder.log", &arguments)?;
    assert_late_viewer_decodes(&mut broadcast)
}

/// The commands are those of docs/inputs.md.
#[test]
fn rtmp_plays_through_ffmpeg() -> Result<()> {
    let mut broadcast = create_broadcast(1)?;
    let (_splitter, address) = start_udp_splitter(&mut broadcast)?;
    let url = format!("rtmp://{}/live/match", allocate_address()?);
    let arguments = format!("-listen 1 -i {url} -c copy -f mpegts udp://{address}?pkt_size=1316");
    let _gateway = spawn_ffmpeg(&broadcast, "gateway.log", &arguments)?;
    let arguments = format!("-re -stream_loop -1 -i clip.ts -c copy -f flv {url}");
    let mut encoder = spawn_ffmpeg(&broadcast, "encoder.log", &arguments)?;
    wait_until("the encoder has connected", || {
        // It exits if the gateway does not listen yet.
        if encoder.child.try_wait().unwrap().is_some() {
            encoder = spawn_ffmpeg(&broadcast, "encoder.log", &arguments).unwrap();
        }
        broadcast.splitters[0]
            .get_status()
            .is_ok_and(|status| status.group.counters.ingested_byte_count > 0)
    })?;
    assert_late_viewer_decodes(&mut broadcast)
}

#[test]
fn srt_listener_logs_each_rejection_and_no_secret() -> Result<()> {
    let mut broadcast = create_broadcast(1)?;
    let url = format!("srt://{}", broadcast.splitters[0].input_address);
    let parameters =
        "passphrase=secret-phrase&streamid=secret-key&latency=1000000&pbkeylen=32&transtype=live";
    let splitter = start_splitter(&mut broadcast, &format!("{url}?mode=listener&{parameters}"))?;
    splitter.wait_for_log("the SRT latency is 1000 ms")?;
    let spawn_encoder = |parameters| {
        let arguments =
            format!("-re -stream_loop -1 -i clip.ts -c copy -f mpegts {url}?{parameters}");
        spawn_ffmpeg(&broadcast, "encoder.log", &arguments)
    };
    let rejections = [
        ("passphrase=secret-other&streamid=secret-key", "passphrase"),
        ("streamid=secret-key", "passphrase"),
        (
            "passphrase=secret-phrase&streamid=secret-other",
            "stream ID",
        ),
        ("passphrase=secret-phrase", "stream ID"),
    ];
    let list_rejections = || {
        Vec::from_iter(
            splitter
                .read_log()
                .lines()
                .filter(|line| line.contains("rejected caller 127.0.0.1:"))
                .map(String::from),
        )
    };
    for (parameters, expected) in rejections {
        let previous_count = list_rejections().len();
        assert_ne!(spawn_encoder(parameters)?.wait_for_exit()?, Some(0));
        wait_until(&format!("the rejection of {parameters} is logged"), || {
            list_rejections()[previous_count..]
                .iter()
                .any(|line| line.contains(expected))
        })?;
    }
    let _encoder = spawn_encoder(parameters)?;
    assert_late_viewer_decodes(&mut broadcast)?;
    assert!(
        !splitter.read_log().contains("secret"),
        "{}",
        splitter.read_log()
    );
    Ok(())
}

#[test]
fn errors_quote_no_secret() -> Result<()> {
    let mut broadcast = create_broadcast(1)?;
    let splitter = format!(
        "splitter --config splitter.toml --listen {}",
        broadcast.splitters[0].listen_address
    );
    for (arguments, expected_exit_code) in [
        (
            format!("{splitter} --input srt://127.0.0.1:9000?passphrase=secret-phrase&unknown=1"),
            2,
        ),
        (
            format!("{splitter} --input=http://user:secret@127.0.0.1:port/"),
            2,
        ),
        (
            format!("{splitter} --input rtmp://127.0.0.1/live/secret"),
            2,
        ),
        (
            format!("{splitter} srt://127.0.0.1:9000?passphrase=secret-phrase"),
            2,
        ),
        (
            format!("{splitter} --input 127.0.0.1:9000?passphrase=secret-phrase"),
            1,
        ),
        (
            "watch stream.link --output srt://127.0.0.1:9000?passphrase=secret-phrase".into(),
            2,
        ),
    ] {
        let mut process = broadcast.spawn_command(&arguments)?;
        assert_eq!(
            process.wait_for_exit()?,
            Some(expected_exit_code),
            "{arguments}"
        );
        let log = process.read_log();
        assert!(log.contains("error") && !log.contains("secret"), "{log}");
    }
    Ok(())
}

fn build_splitter_command(broadcast: &LocalBroadcast, input: &str) -> Command {
    let splitter = &broadcast.splitters[0];
    broadcast.build_command(&format!(
        "splitter --config splitter.toml --listen {} --admin {} --input {input}",
        splitter.listen_address, splitter.admin_address
    ))
}

#[test]
fn splitter_waits_for_a_nonblocking_stdin() -> Result<()> {
    let broadcast = create_broadcast(1)?;
    let (reader, mut writer) = UnixStream::pair()?;
    reader.set_nonblocking(true)?;
    let mut command = build_splitter_command(&broadcast, "-");
    let splitter = Process::spawn(
        command.stdin(OwnedFd::from(reader)),
        broadcast.get_path("splitter.log"),
    )?;
    splitter.wait_for_log("active in")?;
    writer.write_all(&DEMO_CLIP[..300 * PACKET_SIZE])?;
    broadcast.splitters[0].wait_for_status("the splitter ingests the feed", |status| {
        status.group.counters.ingested_byte_count > 0
    })
}

#[test]
fn socks_proxy_is_refused_at_the_start() -> Result<()> {
    let (broadcast, address) = (create_broadcast(1)?, allocate_address()?);
    let mut command = build_splitter_command(&broadcast, &format!("http://{address}/live.ts"));
    command
        .env_clear()
        .env("ALL_PROXY", format!("socks5://user:secret@{address}"));
    let mut splitter = Process::spawn(&mut command, broadcast.get_path("splitter.log"))?;
    assert_eq!(splitter.wait_for_exit()?, Some(1));
    let log = splitter.read_log();
    assert!(
        log.contains("ALL_PROXY") && !log.contains("secret"),
        "{log}"
    );
    Ok(())
}

/// A viewer that took the file for a lagging copy would wait, and then continue without a discontinuity.
#[test]
fn viewer_plays_a_file_again_that_a_restarted_splitter_opens() -> Result<()> {
    let mut broadcast = create_broadcast(1)?;
    let mut splitter = start_splitter(&mut broadcast, "clip.ts?loop")?;
    broadcast.start_viewer("")?;
    wait_until("the viewer plays", || {
        (broadcast.viewers[0].get_status()).is_ok_and(|status| status.error_free_second_count >= 2)
    })?;
    send_signal(&splitter, Signal::SIGKILL)?;
    splitter.wait_for_exit()?;
    let _splitter = start_splitter(&mut broadcast, "clip.ts?loop")?;
    wait_until("the viewer plays the file again", || {
        (broadcast.viewers[0].get_status())
            .is_ok_and(|status| status.counters.discontinuity_count > 0)
    })
}
