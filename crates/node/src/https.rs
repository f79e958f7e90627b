//! TLS towards the outside: the public port's certificate, and the cryptography for clients.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use rustls_platform_verifier::BuilderVerifierExt;

use crate::clock::Clock;
use crate::files;

/// Makes ring the process's cryptography for TLS. Calling it again does nothing.
pub fn install_cryptography() {
    let _ = cryptography().install_default();
}

pub(crate) fn cryptography() -> CryptoProvider {
    #[expect(deprecated, reason = "ring lacks post-quantum key exchange, but needs no further C library")]
    rustls::crypto::ring::default_provider()
}

/// Only a secure one needs the system's certificates.
pub(crate) fn client_config(is_secure: bool, clock: Clock) -> Result<ClientConfig, rustls::Error> {
    let tls = ClientConfig::builder_with_details(cryptography().into(), Arc::new(clock))
        .with_safe_default_protocol_versions()?;
    let tls = match is_secure {
        true => tls.with_platform_verifier()?,
        false => tls.with_root_certificates(RootCertStore::empty()),
    };
    Ok(tls.with_no_client_auth())
}

pub(crate) fn server_config(chain_file: &Path, key_file: &Path) -> anyhow::Result<Arc<ServerConfig>> {
    let chain: Vec<_> =
        CertificateDer::pem_slice_iter(&files::read(chain_file)?)
            .collect::<Result<_, _>>()
            .with_context(|| format!("cannot read the certificates in {}", chain_file.display()))?;
    ensure!(!chain.is_empty(), "{} holds no certificate in PEM form", chain_file.display());
    let key = PrivateKeyDer::from_pem_slice(&files::read(key_file)?)
        .with_context(|| format!("cannot read a private key in PEM form from {}", key_file.display()))?;
    let builder =
        ServerConfig::builder_with_provider(cryptography().into()).with_safe_default_protocol_versions()?;
    let mut config = (builder.with_no_client_auth().with_single_cert(chain, key))
        .with_context(|| format!("{} is not the key of {}", key_file.display(), chain_file.display()))?;
    config.alpn_protocols = vec![b"http/1.1".into()];
    Ok(Arc::new(config))
}
