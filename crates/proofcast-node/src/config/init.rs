//! Creates the files of a new broadcaster.

use std::path::Path;

use proofcast_proto::cache::CdnUrl;
use proofcast_proto::{Role, StreamId, StreamLink, StreamName};

use super::{ConfigFile, ConfigFileError};
use crate::key_file::{
    KeyKind, create_key, create_private_file, generate_key, load_or_create_key, write_certificate,
};
use crate::trust::{DEFAULT_VALIDITY, issue_splitter_certificate};

pub const CONFIG_FILE_NAME: &str = "splitter.toml";
pub const LINK_FILE_NAME: &str = "stream.link";
pub const ROOT_KEY_FILE_NAME: &str = "root.key";

const DEFAULT_STORE_URL: &str = "sqlite://store.sqlite";

/// Writes keys, a config and a stream link to `directory`, and changes nothing if any of them is
/// there. Only a root key may be: a broadcaster can set up another named stream with it.
pub fn initialize_directory(
    directory: &Path,
    stream_name: StreamName,
    splitters: &[String],
    store_url: Option<&str>,
    cdn_url: Option<&CdnUrl>,
) -> Result<StreamLink, ConfigFileError> {
    let [config_path, link_path, root_key_path] =
        [CONFIG_FILE_NAME, LINK_FILE_NAME, ROOT_KEY_FILE_NAME].map(|name| directory.join(name));
    let render = |stream| {
        render_config(
            stream,
            splitters,
            store_url.unwrap_or(DEFAULT_STORE_URL),
            cdn_url,
        )
    };
    // The arguments are validated, with a temporary key, before any file is written.
    let temporary_stream = StreamId::new(generate_key().public_key(), stream_name);
    let mut config = ConfigFile::parse(&config_path, &render(temporary_stream))?;
    let paths = [
        &config_path,
        &link_path,
        &config.key_file,
        &config.certificate_file,
        &config.placement_key_file,
    ];
    if let Some(path) = paths
        .into_iter()
        .find(|path| path.symlink_metadata().is_ok())
    {
        let cause = "the file already exists, and `init` only sets up a new directory; to change \
            addresses, edit splitter.toml and run `proofcast link`; restore a missing file from a splitter host";
        return Err(ConfigFileError::new_invalid(path, cause));
    }
    if root_key_path.exists() && stream_name.is_default() {
        let cause = "the file already exists, so its default stream may be in use; name the new stream with --stream";
        return Err(ConfigFileError::new_invalid(&root_key_path, cause));
    }

    let root_key = load_or_create_key(&root_key_path, KeyKind::Root)?;
    let splitter_key = create_key(&config.key_file, KeyKind::Splitter)?;
    create_key(&config.placement_key_file, KeyKind::Placement)?;
    let certificate = issue_splitter_certificate(
        &root_key,
        Role::Splitter,
        splitter_key.public_key(),
        DEFAULT_VALIDITY,
    );
    write_certificate(&config.certificate_file, &certificate)?;
    config.stream = StreamId::new(root_key.public_key(), stream_name);
    let link = config.create_link()?;
    let convert_error = |path| |cause| ConfigFileError::Io { path, cause };
    std::fs::write(&link_path, format!("{link}\n")).map_err(convert_error(link_path))?;
    create_private_file(&config_path, &render(link.stream)).map_err(convert_error(config_path))?;
    Ok(link)
}

fn render_config(
    stream: StreamId,
    splitters: &[String],
    store_url: &str,
    cdn_url: Option<&CdnUrl>,
) -> String {
    format!(
        include_str!("splitter.toml"),
        stream = toml::Value::from(stream.root_key().to_string()),
        stream_name = toml::Value::from(stream.name().as_str()),
        splitters = toml::Value::from(splitters.to_vec()),
        store = toml::Value::from(store_url),
        cdn_url_line = match cdn_url {
            Some(url) => format!("cdn_url = \"{url}\""),
            None => "# cdn_url = \"https://cdn.example.com\"".to_owned(),
        },
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn link_has_an_address_of_every_group_even_if_not_all_addresses_fit() {
        let stream = StreamId::new(generate_key().public_key(), "final".parse().unwrap());
        let text = render_config(stream, &["main:1".to_owned()], DEFAULT_STORE_URL, None);
        let mut config = ConfigFile::parse(Path::new("splitter.toml"), &text).unwrap();
        for index in 0..40 {
            let addresses = (1..=3).map(|port| format!("host{index}:{port}"));
            config.groups.insert(index.to_string(), addresses.collect());
        }
        let link = config.create_link().unwrap();
        assert_eq!(link.stream, stream);
        assert!(
            config
                .groups
                .values()
                .all(|group| link.splitters.contains(&group[0]))
        );
    }

    #[test]
    fn commented_values_are_valid_and_equal_the_defaults() {
        let stream = StreamId::from_root_key(generate_key().public_key());
        let text = render_config(
            stream,
            &["splitter1.example.com:7000".to_owned()],
            "etcd://127.0.0.1:2379",
            None,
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
