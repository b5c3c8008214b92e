//! The demo's stream for browsers: two more splitters on the same feed, and a gateway with the page.

use std::path::{Path, PathBuf};

use anyhow::Result;
use proofcast_local::{LocalBroadcast, Process, allocate_address};

use crate::gateway::PAGE_FILES;

pub struct BrowserDemo {
    _gateway: Process,
    broadcast: LocalBroadcast,
}

impl BrowserDemo {
    /// Prints the page's URL. Without a built package it prints how to build one, and returns `None`.
    pub fn start(source: &LocalBroadcast) -> Result<Option<Self>> {
        let program = std::env::current_exe()?;
        let Some(directory) = find_package(&program) else {
            println!(
                "  In a browser:      run scripts/build-web.sh in Proofcast's source first, to add a page that relays by itself"
            );
            return Ok(None);
        };
        let mut broadcast = LocalBroadcast::new(program, 2)?;
        (broadcast.feed, broadcast.low_feed) = (source.feed.clone(), source.low_feed.clone());
        let address = allocate_address()?;
        let config_path = broadcast.get_path("splitter.toml");
        let config = std::fs::read_to_string(&config_path)?;
        let table = format!(
            "[browsers]\ngateway_urls = ['ws://{address}/gateway']\ngateway_networks = ['127.0.0.0/8']\n"
        );
        std::fs::write(config_path, config + &table)?;
        let link = broadcast.run_command("link --config splitter.toml")?;
        broadcast.start_splitter(0)?;
        broadcast.start_splitter(1)?;
        // The directory's path may contain white space, at which commands are split.
        copy_files(&directory, &broadcast.get_path("web"))?;
        let gateway =
            broadcast.spawn_command(&format!("gateway {link} --listen {address} --page web"))?;
        println!(
            "  In a browser:      http://{address}/ (each tab is a viewer; from 8 on, they relay)"
        );
        Ok(Some(Self {
            _gateway: gateway,
            broadcast,
        }))
    }

    pub fn kill_active_splitter(&mut self) {
        self.broadcast.splitters[0].process = None;
    }
}

/// The package is beside `program` in a release archive, or one level up in Cargo's target directory. For an installed program it is in
/// the prefix's `share/proofcast`, or in the source from which `cargo install` built it, or in the working directory's.
fn find_package(program: &Path) -> Option<PathBuf> {
    let (program_directory, prefix) = (program.parent()?, program.parent()?.join(".."));
    let source_directory = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."));
    [
        program_directory.join("web"),
        prefix.join("web"),
        prefix.join("share/proofcast/web"),
        source_directory
            .join(option_env!("CARGO_TARGET_DIR").unwrap_or("target"))
            .join("web"),
        "target/web".into(),
    ]
    .into_iter()
    .find(|directory| directory.join("proofcast.wasm").exists())
}

/// Copies only the page's files, because Cargo's `web` profile also writes to `source_directory`.
fn copy_files(source_directory: &Path, output_directory: &Path) -> std::io::Result<()> {
    std::fs::create_dir(output_directory)?;
    for (name, _) in PAGE_FILES {
        std::fs::copy(source_directory.join(name), output_directory.join(name))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn package_is_copied_without_the_build_directories_beside_it() -> Result<()> {
        let (source, output) = (tempfile::tempdir()?, tempfile::tempdir()?);
        std::fs::create_dir(source.path().join("deps"))?;
        for (name, _) in PAGE_FILES {
            std::fs::write(source.path().join(name), name)?;
        }
        let output_directory = output.path().join("web");
        copy_files(source.path(), &output_directory)?;
        assert_eq!(output_directory.read_dir()?.count(), PAGE_FILES.len());
        Ok(())
    }
}
