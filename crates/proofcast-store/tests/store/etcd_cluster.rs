//! Real etcd processes on loopback ports, from Debian's `etcd-server` and `etcd-client`.

use std::fmt::Debug;
use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use proofcast_store::{Id, Store, StoreConfig, open_store};
use serde_json::Value;
use socket2::{Domain, Socket, Type};
use tempfile::TempDir;

pub struct EtcdCluster {
    members: Vec<Member>,
    directory: TempDir,
    has_tls: bool,
    server_flags: String,
}

struct Member {
    client_port: ReservedPort,
    peer_port: ReservedPort,
    process: Mutex<Option<Process>>,
}

/// Killed with SIGKILL on drop.
struct Process(Child);

/// A socket that is bound but not listening. The kernel assigns its port to no other socket, while
/// `SO_REUSEADDR` lets etcd listen on it across restarts.
struct ReservedPort {
    address: SocketAddr,
    _socket: Socket,
}

impl EtcdCluster {
    pub fn start(member_count: usize, server_flags: &str) -> Self {
        let cluster = Self::new(member_count, false, server_flags.to_owned());
        cluster.start_members();
        cluster
    }

    /// Starts one member that requires a client certificate.
    pub fn start_with_tls() -> Self {
        let server_flags = "--cert-file=server.pem --key-file=server.key --trusted-ca-file=ca.pem --client-cert-auth";
        let cluster = Self::new(1, true, server_flags.to_owned());
        let leaf_flags = "-CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE \
                          -addext subjectAltName=IP:127.0.0.1";
        for (name, flags) in [
            ("ca", ""),
            ("other-ca", ""),
            ("server", leaf_flags),
            ("client", leaf_flags),
        ] {
            let command_line = format!(
                "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc \
                 -subj /O={name} -keyout {name}.key -out {name}.pem {flags}"
            );
            cluster.run_command(&command_line).unwrap();
        }
        cluster.start_members();
        cluster
    }

    pub fn get_address(&self, member_index: usize) -> SocketAddr {
        self.members[member_index].client_port.address
    }

    pub fn get_path(&self, file_name: &str) -> PathBuf {
        self.directory.path().join(file_name)
    }

    /// Lists all members, starting with `first_index`.
    pub fn build_config(&self, first_index: usize) -> StoreConfig {
        let mut endpoints = Vec::from_iter(
            (0..self.members.len()).map(|index| self.get_address(index).to_string()),
        );
        endpoints.rotate_left(first_index);
        let get_tls_path = |file_name| self.has_tls.then(|| self.get_path(file_name));
        StoreConfig {
            ca_file: get_tls_path("ca.pem"),
            certificate_file: get_tls_path("client.pem"),
            key_file: get_tls_path("client.key"),
            ..StoreConfig::new(format!("etcd://{}", endpoints.join(",")))
        }
    }

    pub fn open_stream(&self, stream_id: Id) -> Box<dyn Store> {
        open_store(&self.build_config(0), stream_id).unwrap()
    }

    pub fn run_etcdctl(&self, arguments: &str) -> String {
        self.try_etcdctl(0, arguments).unwrap()
    }

    pub fn get_status(&self, member_index: usize) -> Value {
        let output = self
            .try_etcdctl(member_index, "endpoint status -w json")
            .unwrap();
        serde_json::from_str::<Value>(&output).unwrap()[0]["Status"].take()
    }

    /// Follows the steps of `docs/store.md` for a full store.
    pub fn reclaim_space(&self) {
        let revision = &self.get_status(0)["header"]["revision"];
        for arguments in [
            &format!("compact --physical {revision}"),
            "defrag",
            "alarm disarm",
        ] {
            self.run_etcdctl(arguments);
        }
    }

    pub fn find_leader(&self) -> usize {
        let is_leader = |index: &usize| {
            let status = self.get_status(*index);
            status["leader"] == status["header"]["member_id"]
        };
        wait_until_ok(|| (0..self.members.len()).find(is_leader).ok_or("no leader"))
    }

    pub fn kill_member(&self, member_index: usize) {
        *self.members[member_index].process.lock().unwrap() = None;
    }

    pub fn signal_member(&self, member_index: usize, signal_name: &str) {
        let process = self.members[member_index].process.lock().unwrap();
        let id = process.as_ref().unwrap().0.id();
        self.run_command(&format!("kill -{signal_name} {id}"))
            .unwrap();
        // Each thread stops only when it is next scheduled, and may answer a request until then.
        wait_until_ok(|| {
            let tasks = std::fs::read_dir(format!("/proc/{id}/task"))
                .unwrap()
                .flatten();
            let is_running = tasks
                .filter_map(|task| std::fs::read_to_string(task.path().join("stat")).ok())
                .any(|stat| !stat.contains(") T "));
            match signal_name == "STOP" && is_running {
                true => Err("the member has not stopped"),
                false => Ok(()),
            }
        });
    }

    /// Starts each member that is not running, and waits until all of them answer.
    pub fn start_members(&self) {
        self.start_cluster(&Vec::from_iter(0..self.members.len()), "");
    }

    /// Deletes the data of a member that is not running.
    pub fn wipe_member(&self, member_index: usize) {
        fs::remove_dir_all(self.get_path(&format!("member{member_index}"))).unwrap();
    }

    /// As [`Self::start_members`], with a peer list of only `member_indices`.
    pub fn start_cluster(&self, member_indices: &[usize], extra_flags: &str) {
        for &index in member_indices {
            let member = &self.members[index];
            let client_url = self.format_client_url(index);
            let mut command = self.build_command(&format!(
                "etcd {} {} --listen-peer-urls=http://{} --listen-client-urls={client_url} \
                 --advertise-client-urls={client_url} {extra_flags}",
                self.format_member_flags(index, member_indices),
                self.server_flags,
                member.peer_port.address,
            ));
            let mut process = member.process.lock().unwrap();
            process.get_or_insert_with(|| {
                Process(
                    command
                        .stderr(Stdio::null())
                        .spawn()
                        .expect("etcd is installed"),
                )
            });
        }
        for &index in member_indices {
            wait_until_ok(|| match self.try_etcdctl(index, "get key") {
                Err(error)
                    if error.contains("user name is empty")
                        || error.contains("permission denied") =>
                {
                    Ok(error)
                }
                result => result,
            });
        }
    }

    /// Rebuilds all members from a snapshot, as etcd's disaster recovery does.
    pub fn restore_snapshot(&self, file_name: &str) {
        let member_indices = Vec::from_iter(0..self.members.len());
        for &index in &member_indices {
            self.kill_member(index);
            self.wipe_member(index);
            self.run_etcdctl(&format!(
                "snapshot restore {file_name} {}",
                self.format_member_flags(index, &member_indices)
            ));
        }
        self.start_members();
    }

    fn new(member_count: usize, has_tls: bool, server_flags: String) -> Self {
        let build_member = |_| Member {
            client_port: ReservedPort::new(),
            peer_port: ReservedPort::new(),
            process: Mutex::default(),
        };
        Self {
            members: (0..member_count).map(build_member).collect(),
            directory: TempDir::new().unwrap(),
            has_tls,
            server_flags,
        }
    }

    fn format_client_url(&self, member_index: usize) -> String {
        let scheme = if self.has_tls { "https" } else { "http" };
        format!("{scheme}://{}", self.get_address(member_index))
    }

    fn format_member_flags(&self, member_index: usize, peer_indices: &[usize]) -> String {
        let format_peer_url =
            |index: usize| format!("http://{}", self.members[index].peer_port.address);
        let peers = Vec::from_iter(
            peer_indices
                .iter()
                .map(|&index| format!("member{index}={}", format_peer_url(index))),
        );
        format!(
            "--name=member{member_index} --data-dir=member{member_index} --initial-cluster={} \
             --initial-advertise-peer-urls={}",
            peers.join(","),
            format_peer_url(member_index),
        )
    }

    fn try_etcdctl(&self, member_index: usize, arguments: &str) -> Result<String, String> {
        let tls_flags = if self.has_tls {
            "--cacert=ca.pem --cert=client.pem --key=client.key"
        } else {
            ""
        };
        let url = self.format_client_url(member_index);
        self.run_command(&format!(
            "etcdctl --endpoints={url} --command-timeout=20s {tls_flags} {arguments}"
        ))
    }

    pub fn run_command(&self, command_line: &str) -> Result<String, String> {
        let output = self
            .build_command(command_line)
            .output()
            .expect(command_line);
        if !output.status.success() {
            return Err(format!(
                "{command_line}: {}",
                String::from_utf8_lossy(&output.stderr)
            ));
        }
        Ok(String::from_utf8_lossy(&output.stdout).into_owned())
    }

    fn build_command(&self, command_line: &str) -> Command {
        let mut words = command_line.split_whitespace();
        let mut command = Command::new(words.next().unwrap());
        command.args(words).current_dir(&self.directory);
        // Proxy and ETCD_* variables must not redirect or reconfigure the cluster.
        command
            .env_clear()
            .env("PATH", std::env::var_os("PATH").unwrap());
        command
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

impl ReservedPort {
    fn new() -> Self {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.set_reuse_address(true).unwrap();
        socket
            .bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into())
            .unwrap();
        Self {
            address: socket.local_addr().unwrap().as_socket().unwrap(),
            _socket: socket,
        }
    }
}

#[track_caller]
pub fn wait_until_ok<T, E: Debug>(mut attempt: impl FnMut() -> Result<T, E>) -> T {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        match attempt() {
            Ok(value) => return value,
            Err(error) => assert!(Instant::now() < deadline, "timed out: {error:?}"),
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}
