//! A mock SRT peer that lacks the passphrase and sends unencrypted media.

use std::time::{Duration, Instant};

use proofcast_node::input::Input;
use tokio::net::UdpSocket;

use crate::support::*;

const PASSPHRASE: &str = "passphrase=correct-horse";
const LISTENER_URL: &str = "srt://127.0.0.1:PORT?mode=listener";

const HANDSHAKE: u32 = 0x8000_0000;
const EXTENSION_MESSAGE: u32 = 0xffff_0000;
const INDUCTION: u32 = 1;
const CONCLUSION: u32 = u32::MAX;
const OPTIONS_REQUEST: u32 = 1;
const OPTIONS_RESPONSE: u32 = 2;
const KEY_RESPONSE: u32 = 4;
const OWN_SOCKET_ID: u32 = 77;

/// Indices into the 32-bit words of a handshake packet.
const DESTINATION_INDEX: usize = 3;
const VERSION_INDEX: usize = 4;
const FLAGS_INDEX: usize = 5;
const SEQUENCE_INDEX: usize = 6;
const TYPE_INDEX: usize = 9;
const SOCKET_ID_INDEX: usize = 10;
const COOKIE_INDEX: usize = 11;
const OPTIONS_INDEX: usize = 16;
const KEY_INDEX: usize = 20;

/// Several times the delay from a handshake to the first delivery.
const SEND_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Caller {
    /// The handshake of SRT 1.2, which has no key.
    Version4,
    /// A version 5 handshake that has a status report in place of the key.
    StatusForKey,
    /// The same, and then an empty key response.
    EmptyKeyResponse,
}

#[tokio::test]
async fn listener_without_a_passphrase_accepts_a_version_4_caller() {
    assert!(is_caller_accepted(LISTENER_URL, Caller::Version4).await);
}

#[tokio::test]
async fn listener_refuses_a_version_4_caller() {
    assert_caller_is_refused(Caller::Version4).await;
}

#[tokio::test]
async fn listener_refuses_a_caller_that_sends_no_key() {
    assert_caller_is_refused(Caller::StatusForKey).await;
}

#[tokio::test]
async fn listener_refuses_a_caller_that_confirms_an_empty_key() {
    assert_caller_is_refused(Caller::EmptyKeyResponse).await;
}

#[tokio::test]
async fn caller_refuses_a_version_4_listener_only_with_a_passphrase() {
    assert!(is_listener_accepted("mode=caller", None).await);
    assert!(!is_listener_accepted(PASSPHRASE, None).await);
}

#[tokio::test]
async fn caller_refuses_a_listener_that_confirms_no_key() {
    assert!(!is_listener_accepted(PASSPHRASE, Some(|_| vec![0])).await);
}

#[tokio::test]
async fn caller_refuses_a_listener_that_only_echoes_its_key() {
    assert!(
        !is_listener_accepted(PASSPHRASE, Some(|key| key)).await,
        "unencrypted media was accepted"
    );
}

async fn assert_caller_is_refused(caller: Caller) {
    let url = format!("{LISTENER_URL}&{PASSPHRASE}");
    assert!(
        !is_caller_accepted(&url, caller).await,
        "unencrypted media was accepted"
    );
}

async fn is_caller_accepted(url: &str, caller: Caller) -> bool {
    let (mut input, port) = open_listener(url);
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    socket.connect(("127.0.0.1", port)).await.unwrap();
    let mut request = vec![
        HANDSHAKE,
        0,
        0,
        0,
        4,
        2,
        1_000,
        1_500,
        8_192,
        INDUCTION,
        OWN_SOCKET_ID,
    ];
    request.resize(OPTIONS_INDEX, 0);
    send_packet(&socket, &request, &[]).await;
    request[COOKIE_INDEX] = receive_handshake(&socket).await[COOKIE_INDEX];
    request[TYPE_INDEX] = CONCLUSION;
    if caller != Caller::Version4 {
        (request[VERSION_INDEX], request[FLAGS_INDEX]) = (5, 3);
        request.extend([OPTIONS_REQUEST << 16 | 3, 0x01_05_01, 0x3f, 120 << 16 | 120]);
        request.extend([KEY_RESPONSE << 16 | 1, 0]);
    }
    send_packet(&socket, &request, &[]).await;
    // libsrt does not answer a version 4 caller that it rejects.
    let response = match tokio::time::timeout(SEND_DURATION, receive_handshake(&socket)).await {
        Ok(response) if response[TYPE_INDEX] == CONCLUSION => response,
        _ => return false,
    };
    let socket_id = response[SOCKET_ID_INDEX];
    let create_header = |kind| [EXTENSION_MESSAGE | kind, 0, 0, socket_id];
    match caller {
        Caller::Version4 => {
            let words = [&create_header(OPTIONS_REQUEST)[..], &[0x01_02_00, 1, 120]].concat();
            send_packet(&socket, &words, &[]).await
        }
        Caller::EmptyKeyResponse => send_packet(&socket, &create_header(KEY_RESPONSE), &[]).await,
        Caller::StatusForKey => {}
    }
    is_media_accepted(&mut input, &socket, socket_id, request[SEQUENCE_INDEX]).await
}

/// It gets the caller's encrypted key.
type CreateKeyResponse = fn(Vec<u32>) -> Vec<u32>;

/// Without `create_key_response`, the listener has version 4.
async fn is_listener_accepted(query: &str, create_key_response: Option<CreateKeyResponse>) -> bool {
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let address = socket.local_addr().unwrap();
    let mut input = open_url(&format!("srt://{address}?{query}")).unwrap();
    let caller_address = await_with_timeout(socket.peek_sender()).await.unwrap();
    socket.connect(caller_address).await.unwrap();
    loop {
        let mut words = receive_handshake(&socket).await;
        let socket_id = std::mem::replace(&mut words[SOCKET_ID_INDEX], OWN_SOCKET_ID);
        words[DESTINATION_INDEX] = socket_id;
        match create_key_response {
            None => {}
            Some(_) if words[TYPE_INDEX] == INDUCTION => {
                (words[VERSION_INDEX], words[FLAGS_INDEX]) = (5, 0x4a17)
            }
            Some(create_key_response) => {
                words[OPTIONS_INDEX] = OPTIONS_RESPONSE << 16 | 3;
                let key_response = create_key_response(words.split_off(KEY_INDEX + 1));
                words[KEY_INDEX] = KEY_RESPONSE << 16 | key_response.len() as u32;
                words.extend(key_response);
            }
        }
        send_packet(&socket, &words, &[]).await;
        if words[TYPE_INDEX] == CONCLUSION {
            return is_media_accepted(&mut input, &socket, socket_id, words[SEQUENCE_INDEX]).await;
        }
    }
}

async fn is_media_accepted(
    input: &mut Input,
    socket: &UdpSocket,
    socket_id: u32,
    first_sequence: u32,
) -> bool {
    let (clip, started_at) = (std::fs::read(CLIP_PATH).unwrap(), Instant::now());
    for (index, payload) in (0..).zip(clip.chunks(DATAGRAM_SIZE)) {
        let elapsed = started_at.elapsed();
        let header = [
            first_sequence + index,
            0xc000_0001 + index,
            elapsed.as_micros() as u32,
            socket_id,
        ];
        send_packet(socket, &header, payload).await;
        match tokio::time::timeout(Duration::from_millis(10), input.receive()).await {
            Ok(result) => return result.unwrap().is_some(),
            Err(_) if elapsed > SEND_DURATION => break,
            Err(_) => {}
        }
    }
    false
}

async fn send_packet(socket: &UdpSocket, words: &[u32], payload: &[u8]) {
    let mut bytes = Vec::from_iter(words.iter().flat_map(|word| word.to_be_bytes()));
    bytes.extend(payload);
    // It fails once the input has closed its port.
    let _ = socket.send(&bytes).await;
}

async fn receive_handshake(socket: &UdpSocket) -> Vec<u32> {
    let mut buffer = [0; 1_500];
    loop {
        let size = await_with_timeout(socket.recv(&mut buffer)).await.unwrap();
        let words = buffer[..size].as_chunks().0.iter().copied();
        if buffer.starts_with(&HANDSHAKE.to_be_bytes()) {
            return words.map(u32::from_be_bytes).collect();
        }
    }
}
