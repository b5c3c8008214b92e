use proofcast_node::input::{InputError, InputUrl};

use crate::support::open_url;

#[test]
fn public_listener_needs_an_allow_list_or_a_passphrase() {
    // The port is held, so that a broken check fails to bind instead of opening a public listener.
    let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let port = socket.local_addr().unwrap().port();
    for prefix in [
        "udp://0.0.0.0",
        "udp://@",
        "rtp://[::]",
        "srt://",
        "SRT://0.0.0.0",
    ] {
        let error = open_url(&format!("{prefix}:{port}")).unwrap_err();
        assert!(
            matches!(error, InputError::UnprotectedListener(_)),
            "{prefix}: {error}"
        );
    }
    let error = open_url(&format!("srt://:{port}?passphrase=")).unwrap_err();
    assert!(matches!(error, InputError::PassphraseLength(0)), "{error}");
}

#[test]
fn formatting_omits_secrets() {
    for (text, expected) in [
        (
            "srt://encoder.example:9000?passphrase=secret-phrase",
            "srt://encoder.example:9000",
        ),
        (
            "https://user:secret@origin.example:8443/live.ts?token=secret",
            "https://origin.example:8443/live.ts",
        ),
    ] {
        let url: InputUrl = text.parse().unwrap();
        assert_eq!(url.to_string(), expected);
        assert!(!format!("{url:?}").contains("secret"));
    }
}

#[test]
fn file_url_equals_its_path() {
    assert_eq!(
        "file:///srv/a%20b.ts?loop=true".parse(),
        Ok(InputUrl::from_path("/srv/a b.ts", true))
    );
}

#[test]
fn malformed_url_names_its_cause() {
    for (text, expected) in [
        ("rtmp://origin.example/live", "unsupported input `rtmp://`"),
        ("udp://127.0.0.1", "HOST:PORT"),
        ("udp://127.0.0.1:70000", "HOST:PORT"),
        ("udp://:5000?allow=", "`allow` must be"),
        (
            "udp://:5000?alow=10.0.0.1",
            "unknown input parameter `alow`",
        ),
        ("srt://:5000?latency=120000", "latency_ms"),
        ("srt://:5000?mode=rendezvous", "listener or caller"),
        ("file://match.ts", "absolute path"),
        ("match.ts?loop=often", "true or false"),
    ] {
        let message = text.parse::<InputUrl>().unwrap_err().to_string();
        assert!(message.contains(expected), "{text}: {message}");
    }
}
