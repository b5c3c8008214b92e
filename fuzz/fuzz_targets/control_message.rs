//! Any control message that decodes survives a round trip.

#![no_main]

use proofcast_proto::wire::{
    BrowserMessage, GatewayMessage, Introduction, MemberMessage, Notice, SplitterMessage,
    ViewerMessage, decode_message, encode_message,
};

macro_rules! check_round_trips {
    ($bytes:expr, $($message_type:ty),+) => {$(
        if let Ok(message) = decode_message::<$message_type>($bytes) {
            assert_eq!(decode_message(&encode_message(&message)), Ok(message));
        }
    )+};
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    check_round_trips!(bytes, ViewerMessage, SplitterMessage, MemberMessage, Notice);
    check_round_trips!(
        bytes,
        Vec<BrowserMessage>,
        Vec<GatewayMessage>,
        Introduction
    );
});
