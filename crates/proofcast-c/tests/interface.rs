//! The header, and the calls that need no broadcast. `crates/proofcast/tests/system` plays one.

#![allow(unsafe_code, reason = "the functions under test take raw pointers")]

use std::ffi::{CStr, CString};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::ptr::{null, null_mut};

use proofcast::*;
use proofcast_node::key_file::generate_key;

#[test]
fn header_is_current() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    let bindings = cbindgen::Builder::new()
        .with_config(cbindgen::Config::from_file(directory.join("cbindgen.toml")).unwrap())
        .with_src(directory.join("src/lib.rs"))
        .generate()
        .unwrap();
    let path = directory.join("../../include/proofcast.h");
    if std::env::var_os("UPDATE_HEADER").is_some() {
        bindings.write_to_file(&path);
    }
    let mut expected = Vec::new();
    bindings.write(&mut expected);
    let is_current = std::fs::read(&path).unwrap() == expected;
    assert!(is_current, "run this test with UPDATE_HEADER=1");
}

#[test]
fn invalid_arguments_are_named() {
    let (_splitter, link) = create_silent_splitter();
    let long_ticket = CString::new("x".repeat(100_000)).unwrap();
    for (link, ticket, expected) in [
        (null(), null(), "`link` is invalid: the pointer is null"),
        (c"\xff".as_ptr(), null(), "`link` is invalid: invalid utf-8"),
        (c"".as_ptr(), null(), "`link` is invalid: "),
        (c"https://example.com".as_ptr(), null(), "proofcast://"),
        (link.as_ptr(), c"\xff".as_ptr(), "`ticket` is invalid"),
        (link.as_ptr(), long_ticket.as_ptr(), "has 100000 bytes"),
    ] {
        let mut viewer = std::ptr::dangling_mut();
        assert_invalid(
            unsafe { proofcast_start(link, ticket, 0, &mut viewer) },
            expected,
        );
        assert!(viewer.is_null());
    }
    unsafe {
        for result in [
            proofcast_start(link.as_ptr(), null(), 0, null_mut()),
            proofcast_get_url(null(), &mut null()),
            proofcast_get_status(null(), null_mut(), null_mut()),
            proofcast_renew_ticket(null(), c"ticket".as_ptr()),
            proofcast_set_max_upload(null(), 0),
            proofcast_set_max_rendition(null(), null()),
            proofcast_report_network_change(null()),
        ] {
            assert_invalid(result, "`viewer` is invalid: the pointer is null");
        }
        proofcast_stop(null_mut());
        proofcast_free_string(null_mut());
    }
}

#[test]
fn viewer_without_a_splitter_starts_reports_and_stops() {
    let (_splitter, link) = create_silent_splitter();
    let (mut viewer, mut url, mut json) = (null_mut(), null(), null_mut());
    let mut state = ProofcastState::Ended;
    unsafe {
        let results = [
            proofcast_start(link.as_ptr(), c"".as_ptr(), 0, &mut viewer),
            proofcast_get_url(viewer, &mut url),
            proofcast_get_status(viewer, &mut state, &mut json),
        ];
        assert_eq!(results, [ProofcastResult::Ok; 3]);
        assert_eq!(state, ProofcastState::Connecting);
        assert!(
            CStr::from_ptr(json)
                .to_str()
                .unwrap()
                .contains("\"peer_id\"")
        );
        proofcast_free_string(json);
        assert_invalid(proofcast_get_url(viewer, null_mut()), "`url` is invalid");
        assert_invalid(
            proofcast_renew_ticket(viewer, null()),
            "`ticket` is invalid",
        );
        assert_invalid(proofcast_renew_ticket(viewer, c" ".as_ptr()), "has 0 bytes");

        let url = CStr::from_ptr(url).to_str().unwrap();
        let address = url.split('/').nth(2).unwrap().to_owned();
        let _player = TcpStream::connect(&address).unwrap();
        proofcast_stop(viewer);
        assert!(TcpStream::connect(&address).is_err());
    }
}

/// Returns a listener that answers no handshake, and the link of a stream at its address.
fn create_silent_splitter() -> (TcpListener, CString) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, key) = (listener.local_addr().unwrap(), generate_key().public_key());
    (
        listener,
        CString::new(format!("proofcast://{address}/{key}")).unwrap(),
    )
}

fn assert_invalid(result: ProofcastResult, expected: &str) {
    assert_eq!(result, ProofcastResult::InvalidArgument);
    let message = unsafe { CStr::from_ptr(proofcast_get_last_error()) };
    assert!(message.to_str().unwrap().contains(expected), "{message:?}");
}
