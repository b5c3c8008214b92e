//! Tests of inputs and outputs on real sockets. They need `ffmpeg`, libsrt and `chromium`.

#![cfg(unix)]

mod browser;
mod ffmpeg;
mod hls_output;
mod http_input;
mod http_output;
mod input_urls;
mod late_start;
mod mapped_addresses;
mod playback;
mod player_page;
mod srt_input;
mod srt_passphrase;
mod stream_input;
mod support;
mod udp_input;
