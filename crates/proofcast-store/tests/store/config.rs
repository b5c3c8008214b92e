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
