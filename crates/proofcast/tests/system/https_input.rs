//! An HTTPS origin whose certificate comes from a private authority.

use std::process::{Command, Stdio};

use anyhow::Result;
use proofcast_local::{Process, allocate_address};

use crate::harness::create_broadcast;

#[test]
fn https_origin_is_read_only_if_the_system_trusts_its_authority() -> Result<()> {
    let broadcast = create_broadcast(1)?;
    std::fs::write(broadcast.get_path("live.ts"), proofcast_media::DEMO_CLIP)?;
    let spawn_openssl = |arguments: String| {
        let mut command = Command::new("openssl");
        command
            .args(arguments.split_whitespace())
            .current_dir(broadcast.get_path(""))
            .stdout(Stdio::null());
        Process::spawn(&mut command, broadcast.get_path("openssl.log"))
    };
    let leaf_flags = "-CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE \
                      -addext subjectAltName=IP:127.0.0.1";
    for (name, flags) in [("ca", ""), ("other-ca", ""), ("origin", leaf_flags)] {
        let mut process = spawn_openssl(format!(
            "req -x509 -newkey ed25519 -noenc -subj /O={name} -keyout {name}.key -out {name}.pem {flags}"
        ))?;
        assert_eq!(process.wait_for_exit()?, Some(0), "{}", process.read_log());
    }
    let origin_address = allocate_address()?;
    let _origin = spawn_openssl(format!(
        "s_server -WWW -accept {origin_address} -cert origin.pem -key origin.key"
    ))?;

    let splitter = &broadcast.splitters[0];
    let spawn_splitter = |ca_file: &str| {
        let mut command = broadcast.build_command(&format!(
            "splitter --config splitter.toml --listen {} --admin {} --input https://{origin_address}/live.ts",
            splitter.listen_address, splitter.admin_address
        ));
        command.env_clear().env("SSL_CERT_FILE", ca_file);
        Process::spawn(&mut command, broadcast.get_path("splitter.log"))
    };
    spawn_splitter("other-ca.pem")?.wait_for_log("UnknownIssuer")?;
    let _process = spawn_splitter("ca.pem")?;
    splitter.wait_for_status("the splitter ingests the clip", |status| {
        status.group.counters.ingested_byte_count > 0
    })
}
