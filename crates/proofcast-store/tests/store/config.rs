use proofcast_store::StoreConfig;

#[test]
fn invalid_configuration_names_its_cause() {
    let etcd = StoreConfig::new("etcd://a.example:2379, [::1]:2379/");
    assert_eq!(etcd.validate(), Ok(()));
    for (config, expected_cause) in [
        (StoreConfig::new("store.sqlite"), "neither sqlite://PATH"),
        (StoreConfig::new("sqlite://"), "names no file"),
        (StoreConfig::new("etcd://a.example"), "not HOST:PORT"),
        (StoreConfig::new("etcd://a.example:70000"), "not HOST:PORT"),
        (
            StoreConfig::new("etcd://user:secret@a.example:1"),
            "password_file",
        ),
        (
            StoreConfig {
                user: Some("user".into()),
                ..etcd.clone()
            },
            "password_file",
        ),
        (
            StoreConfig {
                key_file: Some("key".into()),
                ..etcd
            },
            "certificate_file",
        ),
        (
            StoreConfig {
                ca_file: Some("ca".into()),
                ..StoreConfig::new("sqlite://a")
            },
            "etcd://",
        ),
    ] {
        let message = config.validate().unwrap_err().to_string();
        assert!(
            message.contains(expected_cause) && !message.contains("secret"),
            "{message}"
        );
    }
}

#[test]
fn version_1_client_certificate_is_named_in_the_error() {
    let path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/store/x509_version_1.pem"
    );
    let config = StoreConfig {
        ca_file: Some(path.into()),
        certificate_file: Some(path.into()),
        key_file: Some("client.key".into()),
        ..StoreConfig::new("etcd://127.0.0.1:1")
    };
    let error = proofcast_store::open_store(&config, crate::STREAM_ID)
        .err()
        .unwrap();
    let expected = "x509_version_1.pem: expected an X.509 version 3 certificate";
    assert!(error.to_string().contains(expected), "{error}");
}
