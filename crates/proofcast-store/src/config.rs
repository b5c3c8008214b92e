//! Selects and opens a backend.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use ureq::http::uri::Authority;

use crate::etcd::EtcdStore;
use crate::sqlite::SqliteStore;
use crate::{Scope, Store, StoreError};

/// The `[store]` table of a splitter's configuration. All fields but `url` are for etcd only.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreConfig {
    /// `sqlite://PATH` or `etcd://HOST:PORT,HOST:PORT,...`.
    pub url: String,
    /// The PEM certificates of the authorities that sign etcd's certificates. It enables TLS.
    pub ca_file: Option<PathBuf>,
    /// The PEM certificate chain that this process presents.
    pub certificate_file: Option<PathBuf>,
    /// The PEM private key of `certificate_file`.
    pub key_file: Option<PathBuf>,
    pub user: Option<String>,
    /// A file whose first line is the password of `user`.
    pub password_file: Option<PathBuf>,
}

enum Location<'a> {
    Sqlite(&'a Path),
    Etcd(Vec<Authority>),
}

/// Opens the state of the stream that `scope` selects.
///
/// A SQLite file is created if it is absent. etcd is first contacted by the first call, so a
/// splitter can start while it is down.
pub fn open_store(
    config: &StoreConfig,
    scope: impl Into<Scope>,
) -> Result<Box<dyn Store>, StoreError> {
    config.validate()?;
    Ok(match config.parse_url()? {
        Location::Sqlite(path) => Box::new(SqliteStore::open(path, scope.into())?),
        Location::Etcd(endpoints) => Box::new(EtcdStore::new(config, &endpoints, scope.into())?),
    })
}

/// As [`open_store`], but for a command: an absent SQLite file is an error instead of an empty store,
/// and a read of the groups waits for a splitter's commit.
pub fn open_existing_store(
    config: &StoreConfig,
    scope: impl Into<Scope>,
) -> Result<Box<dyn Store>, StoreError> {
    let Location::Sqlite(path) = config.parse_url()? else {
        return open_store(config, scope);
    };
    if matches!(path.try_exists(), Ok(false)) {
        return Err(StoreError::InvalidConfig(format!(
            "{} does not exist; run this command on the splitters' machine, after their first start",
            path.display()
        )));
    }
    config.validate()?;
    let store = SqliteStore::open(path, scope.into())?;
    Ok(Box::new(store.with_long_directory_timeout()))
}

impl StoreConfig {
    pub fn new(url: impl Into<String>) -> Self {
        Self {
            url: url.into(),
            ..Self::default()
        }
    }

    /// Prefixes each relative path with `base_directory`, the directory of the configuration file.
    pub fn resolve_paths(&mut self, base_directory: &Path) {
        if let Ok(Location::Sqlite(path)) = self.parse_url() {
            self.url = format!("sqlite://{}", base_directory.join(path).display());
        }
        let paths = [
            &mut self.ca_file,
            &mut self.certificate_file,
            &mut self.key_file,
            &mut self.password_file,
        ];
        for path in paths.into_iter().flatten() {
            *path = base_directory.join(&path);
        }
    }

    /// Checks the URL and the combination of fields, without I/O.
    pub fn validate(&self) -> Result<(), StoreError> {
        let is_sqlite = matches!(self.parse_url()?, Location::Sqlite(_));
        let cause = if is_sqlite && *self != Self::new(&self.url) {
            "TLS and authentication settings need an etcd:// url"
        } else if self.certificate_file.is_some() != self.key_file.is_some() {
            "certificate_file and key_file must be set together"
        } else if self.certificate_file.is_some() && self.ca_file.is_none() {
            "certificate_file needs ca_file, which enables TLS"
        } else if self.user.is_some() != self.password_file.is_some() {
            "user and password_file must be set together"
        } else {
            return Ok(());
        };
        Err(StoreError::InvalidConfig(cause.to_owned()))
    }

    fn parse_url(&self) -> Result<Location<'_>, StoreError> {
        let location = match self.url.split_once("://") {
            Some(("sqlite", "" | ":memory:")) => Err(format!("url {:?} names no file", self.url)),
            Some(("sqlite", path)) => Ok(Location::Sqlite(Path::new(path))),
            // The message omits the URL to keep the password out of logs.
            _ if self.url.contains('@') => {
                Err("url must not contain credentials; set user and password_file".to_owned())
            }
            Some(("etcd", endpoints)) => {
                let endpoints = endpoints
                    .trim_end_matches('/')
                    .split(',')
                    .map(parse_endpoint);
                endpoints.collect::<Result<_, _>>().map(Location::Etcd)
            }
            _ => Err(format!(
                "url {:?} is neither sqlite://PATH nor etcd://HOST:PORT,...",
                self.url
            )),
        };
        location.map_err(StoreError::InvalidConfig)
    }
}

fn parse_endpoint(text: &str) -> Result<Authority, String> {
    text.trim()
        .parse::<Authority>()
        .ok()
        .filter(|endpoint| !endpoint.host().is_empty() && endpoint.port().is_some())
        .ok_or_else(|| format!("etcd endpoint {text:?} is not HOST:PORT"))
}
