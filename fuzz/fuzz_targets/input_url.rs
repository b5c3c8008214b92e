//! The displayed form of a network input has no parameters, and a UDP output survives a round
//! trip. No URL is opened.

#![no_main]

use proofcast_node::input::InputUrl;
use proofcast_node::output::OutputUrl;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let text = String::from_utf8_lossy(bytes);
    if let Ok(url) = text.parse::<InputUrl>()
        && let Some((scheme, _)) = text.split_once("://")
    {
        assert!(scheme.eq_ignore_ascii_case("file") || !url.to_string().contains('?'));
    }
    if let Ok(url) = text.parse::<OutputUrl>()
        && text != "-"
    {
        assert_eq!(url.to_string().parse().ok(), Some(url));
    }
});
