//! A real nginx that runs deploy/nginx/proofcast.conf in front of a broadcast's origins.

use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jsonwebtoken::get_current_timestamp;
use nix::sys::signal::Signal;
use proofcast_local::{LocalBroadcast, Process, allocate_address, wait_until};
use proofcast_proto::cache::{BlockFetch, BlockObject, CachePath, VerifiedLiveDocument};
use proofcast_proto::{BlockId, RevocationList, StreamId, StreamLink, VerifiedManifest};
use ureq::http::Response;

use crate::harness::send_signal;

const CONFIG_PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../deploy/nginx/proofcast.conf"
);

const OPENSSL_ARGUMENTS: &str = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /O=cache \
    -keyout cache.key -out cache.pem -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1";

pub struct Nginx {
    process: Process,
    address: SocketAddr,
    tls_address: SocketAddr,
    stream: StreamId,
}

impl Nginx {
    /// Call it before the splitters start. It supplies only the files that an operator edits.
    pub fn start(broadcast: &mut LocalBroadcast) -> Result<Self> {
        Self::start_with(broadcast, Ok)
    }

    /// `select_origins` maps the splitters' origin addresses to those that nginx lists.
    pub fn start_with(
        broadcast: &mut LocalBroadcast,
        select_origins: impl FnOnce(Vec<SocketAddr>) -> Result<Vec<SocketAddr>>,
    ) -> Result<Self> {
        let (address, tls_address) = (allocate_address()?, allocate_address()?);
        let mut openssl = Command::new("openssl");
        openssl.args(OPENSSL_ARGUMENTS.split_whitespace());
        let output = openssl.current_dir(broadcast.get_path("")).output()?;
        ensure!(output.status.success(), "{output:?}");
        let listeners = format!(
            "listen {address}; listen {tls_address} ssl; ssl_certificate cache.pem; ssl_certificate_key cache.key;"
        );
        let origins = select_origins(broadcast.configure_cache(&format!("http://{address}"))?)?;
        let shipped_origins = include_str!("../../../../deploy/nginx/proofcast/origins.conf");
        let lines = shipped_origins
            .lines()
            .filter(|line| line.contains("10.0.0.2:7080"));
        let template = String::from_iter(lines);
        let format_server =
            |origin: &SocketAddr| template.replace("10.0.0.2:7080", &origin.to_string());
        let temporary_paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
            .map(|name| format!("{name}_temp_path temporary;"))
            .concat();
        // Only its owner can enter the broadcast's directory. nginx ignores `user` unless it runs as root.
        let main_config = format!(
            "daemon off; user root; worker_processes 2; pid nginx.pid; error_log stderr warn; events {{}}
             http {{ {temporary_paths} include {CONFIG_PATH:?}; }}"
        );
        std::fs::create_dir(broadcast.get_path("proofcast"))?;
        for (name, text) in [
            ("nginx.conf", main_config),
            ("proofcast/listen.conf", listeners),
            (
                "proofcast/origins.conf",
                origins.iter().map(format_server).collect(),
            ),
            (
                "proofcast/storage.conf",
                "proxy_cache_path bodies keys_zone=proofcast_bodies:1m use_temp_path=off;".into(),
            ),
        ] {
            std::fs::write(broadcast.get_path(name), text)?;
        }
        let mut command = Command::new("nginx");
        command.env("PATH", format!("{}:/usr/sbin", std::env::var("PATH")?));
        command
            .args(["-c", "nginx.conf", "-p"])
            .arg(broadcast.get_path(""));
        let link: StreamLink =
            std::fs::read_to_string(broadcast.get_path("stream.link"))?.parse()?;
        let nginx = Self {
            process: Process::spawn(&mut command, broadcast.get_path("nginx.log"))?,
            address,
            tls_address,
            stream: link.stream,
        };
        wait_until("nginx listens", || TcpStream::connect(address).is_ok())
            .with_context(|| nginx.read_log())?;
        Ok(nginx)
    }

    /// Its certificate is `cache.pem` in the broadcast's directory.
    pub fn format_https_url(&self) -> String {
        format!("https://{}", self.tls_address)
    }

    pub fn read_log(&self) -> String {
        self.process.read_log()
    }

    pub fn send_request(
        &self,
        path: CachePath,
        headers: &[(&str, &str)],
    ) -> Result<Response<Vec<u8>>> {
        let mut request = ureq::get(format!(
            "http://{}/{}",
            self.address,
            path.to_path(self.stream)
        ));
        for (name, value) in headers {
            request = request.header(*name, *value);
        }
        let config = request.config().proxy(None).http_status_as_error(false);
        let response = config
            .timeout_global(Some(Duration::from_secs(30)))
            .build()
            .call()?;
        let (head, mut body) = response.into_parts();
        Ok(Response::from_parts(head, body.read_to_vec()?))
    }

    /// Fails unless the response is the genuine `block`.
    pub fn verify_block(&self, block: BlockId) -> Result<()> {
        let response = self.send_request(CachePath::Block(block), &[])?;
        ensure!(
            response.status() == 200,
            "block {block} has status {}",
            response.status()
        );
        let body = response.into_body().into();
        let epoch = BlockObject::parse(&body)?
            .certificate()
            .verify(self.stream)?;
        let mut contents =
            BlockFetch::for_whole_block(block).decode_response(self.stream, &body, false)?;
        let manifest =
            VerifiedManifest::verify(&epoch, block, contents.remove(0).payload().clone())
                .context("the manifest is invalid")?;
        ensure!(
            contents
                .into_iter()
                .all(|chunk| manifest.verify_chunk(chunk).is_ok())
        );
        Ok(())
    }

    pub fn wait_for_live_document(
        &self,
        path: CachePath,
        is_expected: impl Fn(&VerifiedLiveDocument) -> bool,
    ) -> Result<VerifiedLiveDocument> {
        let (mut document, revocations) = (None, RevocationList::new(self.stream));
        wait_until("the expected live document is served", || {
            let body = self.send_request(path, &[]).unwrap_or_default().into_body();
            document =
                VerifiedLiveDocument::verify(&body, &revocations, get_current_timestamp()).ok();
            document.as_ref().is_some_and(&is_expected)
        })?;
        Ok(document.unwrap())
    }
}

/// SIGKILL would leave the worker processes running.
impl Drop for Nginx {
    fn drop(&mut self) {
        let _ =
            send_signal(&self.process, Signal::SIGTERM).and_then(|()| self.process.wait_for_exit());
    }
}
