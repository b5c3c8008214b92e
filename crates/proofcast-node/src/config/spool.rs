//! Selects the directory of the spool.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use proofcast_proto::StreamId;
use proofcast_store::Spool;

const DIRECTORY_NAME: &str = "spool";

/// Fails if `configured_directory` is not writable. Without one, a host that has no writable
/// directory still starts, because a splitter needs no disk to serve.
pub fn open_spool(
    config_path: &Path,
    configured_directory: Option<&Path>,
    stream: StreamId,
    is_core: bool,
) -> Result<Spool, String> {
    let directories = match configured_directory {
        Some(directory) => vec![directory.to_owned()],
        None => list_default_directories(config_path, std::env::var_os),
    };
    let spool = match is_core {
        true => Spool::open(&directories, super::create_scope(stream)),
        false => Spool::open_for_edge(&directories, super::create_scope(stream)),
    };
    match spool.check_writable() {
        Ok(()) => {}
        Err(error) if configured_directory.is_some() => {
            return Err(format!("spool_directory is not writable: {error}"));
        }
        Err(error) => tracing::warn!(
            "no default spool is writable, so a restart during a store outage can lose bans; \
             set spool_directory: {error}"
        ),
    }
    Ok(spool)
}

/// In order of preference: in systemd's `StateDirectory`, beside the config file, and in the user's
/// XDG state directory.
fn list_default_directories(
    config_path: &Path,
    get_variable: impl Fn(&'static str) -> Option<OsString>,
) -> Vec<PathBuf> {
    // systemd separates several state directories with colons.
    let get_path = |name| {
        let path = std::env::split_paths(&get_variable(name)?).next()?;
        path.is_absolute().then_some(path)
    };
    let user_directory =
        get_path("XDG_STATE_HOME").or_else(|| Some(get_path("HOME")?.join(".local/state")));
    let config_directory = config_path.parent().map(Path::to_owned);
    let parents = match get_path("STATE_DIRECTORY") {
        // A service's home directory is usually inaccessible.
        Some(directory) => [Some(directory), config_directory],
        None => [
            config_directory,
            user_directory.map(|path| path.join("proofcast")),
        ],
    };
    Vec::from_iter(
        parents
            .iter()
            .flatten()
            .map(|path| path.join(DIRECTORY_NAME)),
    )
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn default_directories_follow_the_environment() {
        for (environment, expected_directories) in [
            ("", "/etc/pc/spool"),
            ("STATE_DIRECTORY=/a:/b HOME=/h", "/a/spool /etc/pc/spool"),
            (
                "XDG_STATE_HOME=/x HOME=/h",
                "/etc/pc/spool /x/proofcast/spool",
            ),
            (
                "STATE_DIRECTORY= XDG_STATE_HOME=x HOME=/h",
                "/etc/pc/spool /h/.local/state/proofcast/spool",
            ),
        ] {
            let get_variable = |name: &str| {
                let mut assignments = environment.split(' ');
                assignments.find_map(|text| Some(text.strip_prefix(name)?[1..].into()))
            };
            assert_eq!(
                list_default_directories(Path::new("/etc/pc/splitter.toml"), get_variable),
                Vec::from_iter(expected_directories.split(' ').map(PathBuf::from))
            );
        }
    }

    #[test]
    fn unwritable_configured_directory_is_an_error() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let stream = StreamId::from_root_key(crate::key_file::generate_key().public_key());
        let error = open_spool(file.path(), Some(file.path()), stream, true).unwrap_err();
        assert!(
            error.starts_with("spool_directory is not writable"),
            "{error}"
        );
    }
}
