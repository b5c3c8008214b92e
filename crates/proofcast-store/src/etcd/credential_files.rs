//! Reads the password, certificates and key that the configuration names.

use std::fmt::Display;
use std::path::Path;

use rustls::crypto::ring::sign::any_supported_type;
use ureq::tls::{Certificate, ClientCert, PemItem, PrivateKey, RootCerts, TlsConfig, parse_pem};

use super::key_provider::OpaqueKeyProvider;
use crate::{StoreConfig, StoreError};

pub fn load_tls_config(config: &StoreConfig) -> Result<TlsConfig, StoreError> {
    #[allow(
        deprecated,
        reason = "rustls deprecates ring for its lack of post-quantum algorithms"
    )]
    let mut provider = rustls::crypto::ring::default_provider();
    provider.key_provider = &OpaqueKeyProvider;
    let mut builder = TlsConfig::builder().unversioned_rustls_crypto_provider(provider.into());
    if let Some(path) = &config.ca_file {
        builder = builder.root_certs(RootCerts::new_with_certs(&read_certificates(path)?));
    }
    if let (Some(certificate_path), Some(key_path)) = (&config.certificate_file, &config.key_file) {
        let chain = read_certificates(certificate_path)?;
        let key = read_private_key(key_path, &chain[0])?;
        builder = builder.client_cert(Some(ClientCert::new_with_certs(&chain, key)));
    }
    Ok(builder.build())
}

fn read_certificates(path: &Path) -> Result<Vec<Certificate<'static>>, StoreError> {
    let mut certificates = Vec::new();
    for item in parse_pem(read_text(path)?.as_bytes()) {
        if let PemItem::Certificate(certificate) =
            item.map_err(|error| build_file_error(path, error))?
        {
            certificates.push(certificate);
        }
    }
    if certificates.is_empty() {
        return Err(build_file_error(path, "no PEM certificate found"));
    }
    Ok(certificates)
}

fn read_private_key(
    path: &Path,
    certificate: &Certificate,
) -> Result<PrivateKey<'static>, StoreError> {
    let key = PrivateKey::from_pem(read_text(path)?.as_bytes())
        .map_err(|error| build_file_error(path, error))?;
    // ureq panics on its first connection if rustls refuses the key, so ask rustls now.
    let key_der = key
        .der()
        .to_vec()
        .try_into()
        .map_err(|error| build_file_error(path, error))?;
    let build_key_error = |cause: &dyn Display| {
        build_file_error(
            path,
            format!("not a usable key for certificate_file: {cause}"),
        )
    };
    let signer = any_supported_type(&key_der).map_err(|error| build_key_error(&error))?;
    // DER has one encoding of a public key, in a certificate of any version.
    if let Some(public_key) = signer.public_key()
        && !(certificate.der().windows(public_key.len())).any(|bytes| bytes == &public_key[..])
    {
        return Err(build_key_error(&"the certificate has another public key"));
    }
    Ok(key)
}

pub fn read_password(path: &Path) -> Result<String, StoreError> {
    match read_text(path)?.lines().next() {
        None | Some("") => Err(build_file_error(path, "the first line holds no password")),
        Some(password) => Ok(password.to_owned()),
    }
}

fn read_text(path: &Path) -> Result<String, StoreError> {
    let text = std::fs::read_to_string(path).map_err(|error| build_file_error(path, error))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

fn build_file_error(path: &Path, cause: impl Display) -> StoreError {
    StoreError::InvalidConfig(format!("{}: {cause}", path.display()))
}
