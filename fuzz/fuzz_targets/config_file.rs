//! A config file is valid, or refused with a message that names it. Nothing that it names is opened.

#![no_main]

use proofcast_fuzz::create_temporary_file;
use proofcast_node::config::ConfigFile;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let file = create_temporary_file(bytes);
    match ConfigFile::load(file.path()) {
        Ok(config) => assert!(config.limits.team_capacity * config.limits.max_team_count > 0),
        Err(error) => assert!(error.to_string().contains(&*file.path().to_string_lossy())),
    }
});
