//! Creates the files of a new stream.

use std::path::Path;

use proofcast_proto::{Certificate, Role, StreamId, StreamLink};

use super::{ConfigFile, ConfigFileError};
use crate::key_file::{
    KeyKind, create_private_file, generate_key, load_or_create_key, write_certificate,
};

pub const CONFIG_FILE_NAME: &str = "splitter.toml";
pub const LINK_FILE_NAME: &str = "stream.link";
pub const ROOT_KEY_FILE_NAME: &str = "root.key";

const DEFAULT_STORE_URL: &str = "sqlite://store.sqlite";

/// Writes keys, a config and a stream link to `directory`. It reuses the keys that are there, and
/// changes nothing if a config is there.
pub fn initialize_directory(
    directory: &Path,
    splitters: &[String],
    store_url: Option<&str>,
) -> Result<StreamLink, ConfigFileError> {
    let config_path = directory.join(CONFIG_FILE_NAME);
    if config_path.exists() {
        let cause = "the file already exists; edit it, or remove it to generate it again with the same keys";
        return Err(ConfigFileError::new_invalid(&config_path, cause));
    }
    let render = |stream| render_config(stream, splitters, store_url.unwrap_or(DEFAULT_STORE_URL));
    // The arguments are validated, with a temporary key, before any file is written.
    let config = ConfigFile::parse(&config_path, &render(StreamId(generate_key().public_key())))?;

    let root_key = load_or_create_key(&directory.join(ROOT_KEY_FILE_NAME), KeyKind::Root)?;
    let splitter_key = load_or_create_key(&config.key_file, KeyKind::Splitter)?;
    load_or_create_key(&config.placement_key_file, KeyKind::Placement)?;
    if !config.certificate_file.exists() {
        let certificate = Certificate::issue(&root_key, Role::Splitter, splitter_key.public_key());
        write_certificate(&config.certificate_file, &certificate)?;
    }
    let link = StreamLink::new(StreamId(root_key.public_key()), splitters.to_vec())?;
    let link_path = directory.join(LINK_FILE_NAME);
    std::fs::write(&link_path, format!("{link}\n")).map_err(|cause| ConfigFileError::Io {
        path: link_path,
        cause,
    })?;
    create_private_file(&config_path, &render(link.stream)).map_err(|cause| {
        ConfigFileError::Io {
            path: config_path,
            cause,
        }
    })?;
    Ok(link)
}

fn render_config(stream: StreamId, splitters: &[String], store_url: &str) -> String {
    format!(
        include_str!("splitter.toml"),
        stream = toml::Value::from(stream.0.to_string()),
        splitters = toml::Value::from(splitters.to_vec()),
        store = toml::Value::from(store_url),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commented_values_are_valid_and_equal_the_defaults() {
        let stream = StreamId(generate_key().public_key());
        let text = render_config(
            stream,
            &["splitter1.example.com:7000".to_owned()],
            "etcd://127.0.0.1:2379",
        );
        let lines: Vec<_> = text
            .lines()
            .map(|line| {
                line.strip_prefix("# ")
                    .filter(|rest| rest.contains(" = ") || rest.starts_with('['))
                    .unwrap_or(line)
            })
            .collect();
        let config = ConfigFile::parse(Path::new("etc/splitter.toml"), &lines.join("\n")).unwrap();
        assert_eq!((config.limits, config.delivery), Default::default());
        assert_eq!(
            config.tickets.unwrap().public_key_files,
            [Path::new("etc/login.pem")]
        );
    }
}
