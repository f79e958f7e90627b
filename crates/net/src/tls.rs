//! Mutual TLS 1.3 from one secret.
//!
//! Every node derives the same Ed25519 key pair from the secret, presents the public half as a raw key
//! (RFC 7250), and accepts only a peer that signs the handshake with it. There is no certificate to issue
//! or to expire. Session keys come from an ephemeral exchange, so recorded traffic stays private even if
//! the secret leaks later.
//!
//! While the secret is changed, a node has two keys. Each side names its keys as the authorities that it trusts, and
//! presents the first of its own that the other has named.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ResolvesClientCert, Resumption};
use rustls::crypto::{WebPkiSupportedAlgorithms, ring, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible,
    ServerConfig, SignatureScheme,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::handshake::Way;

/// An Ed25519 key in PKCS #8 is these bytes and then its seed (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub struct Tls {
    pub connector: TlsConnector,
    pub acceptor: TlsAcceptor,
}

impl Tls {
    pub fn new(secret: &[u8], accepted: Option<&[u8]>) -> Tls {
        Tls::presenting([secret].into_iter().chain(accepted).map(cluster_key))
    }

    fn presenting(keys: impl IntoIterator<Item = CertifiedKey>) -> Tls {
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, and builds with cc alone")]
        let mut provider = ring::default_provider();
        provider.cipher_suites = vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
        let (names, keys) = keys.into_iter().map(|key| (name_of(&key), Arc::new(key))).unzip();
        let keys = Arc::new(OwnKeys { keys, names, algorithms: provider.signature_verification_algorithms });
        let provider = Arc::new(provider);

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the cipher suite is one of TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(keys.clone())
            .with_client_cert_resolver(keys.clone());
        client.resumption = Resumption::disabled();

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the cipher suite is one of TLS 1.3")
            .with_client_cert_verifier(keys.clone())
            .with_cert_resolver(keys);
        server.alpn_protocols = Way::ALL.map(Way::protocol).into();
        server.send_tls13_tickets = 0;

        Tls { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() }
    }
}

fn cluster_key(secret: &[u8]) -> CertifiedKey {
    let seed = blake3::derive_key("tidewell transport key 1", secret);
    let pkcs8 = PrivatePkcs8KeyDer::from([PKCS8_PREFIX, &seed].concat());
    let key = ring::sign::any_eddsa_type(&pkcs8).expect("any 32 bytes are an Ed25519 seed");
    let public_key = key.public_key().expect("an Ed25519 key has a public half").to_vec();
    CertifiedKey::new(vec![public_key.into()], key)
}

fn name_of(key: &CertifiedKey) -> DistinguishedName {
    blake3::hash(&key.cert[0]).as_bytes().to_vec().into()
}

/// Whether a handshake failed because the peer presented a key that this node lacks.
pub fn is_of_another_secret(error: &std::io::Error) -> bool {
    let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
    matches!(cause, Some(Error::InvalidCertificate(CertificateError::UnknownIssuer)))
}

/// Presents one of this node's keys, and accepts a peer that holds one of them.
#[derive(Debug)]
struct OwnKeys {
    keys: Vec<Arc<CertifiedKey>>,
    names: Vec<DistinguishedName>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl OwnKeys {
    fn check<'a>(&self, presented: &'a CertificateDer<'_>) -> Result<SubjectPublicKeyInfoDer<'a>, Error> {
        let is_own = self.keys.iter().any(|key| key.cert[0].as_ref() == presented.as_ref());
        if is_own { Ok(presented.as_ref().into()) } else { Err(CertificateError::UnknownIssuer.into()) }
    }

    /// A peer that has named none is still shown one, so that it can tell why it is refused.
    fn choose(&self, named: &[impl AsRef<[u8]>]) -> Arc<CertifiedKey> {
        let is_named = |name: &DistinguishedName| named.iter().any(|it| it.as_ref() == name.as_ref());
        self.keys[self.names.iter().position(is_named).unwrap_or(0)].clone()
    }
}

impl ResolvesServerCert for OwnKeys {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.choose(hello.certificate_authorities().unwrap_or_default()))
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }
}

impl ResolvesClientCert for OwnKeys {
    fn resolve(&self, named: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.choose(named))
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }

    fn has_certs(&self) -> bool {
        true
    }
}

/// The methods that rustls's two verifier traits have in common.
macro_rules! verify_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            presented: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature_with_raw_key(message, &self.check(presented)?, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for OwnKeys {
    fn root_hint_subjects(&self) -> Option<&[DistinguishedName]> {
        Some(&self.names)
    }

    fn verify_server_cert(
        &self,
        presented: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(presented).map(|_| ServerCertVerified::assertion())
    }

    verify_signatures!();
}

impl ClientCertVerifier for OwnKeys {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &self.names
    }

    fn verify_client_cert(
        &self,
        presented: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(presented).map(|_| ClientCertVerified::assertion())
    }

    verify_signatures!();
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the client, and whether the server, completed the handshake.
    async fn shake_hands(client: &Tls, server: &Tls) -> (bool, bool) {
        let (near, far) = tokio::io::duplex(1 << 16);
        let name = ServerName::try_from("node").unwrap();
        let (near, far) = tokio::join!(client.connector.connect(name, near), server.acceptor.accept(far));
        (near.is_ok(), far.is_ok())
    }

    #[tokio::test]
    async fn two_nodes_link_if_and_only_if_they_share_a_secret() {
        let all = [
            ("a", None),
            ("b", None),
            ("a", Some("b")),
            ("b", Some("a")),
            ("c", Some("a")),
            ("c", Some("d")),
        ];
        let tls =
            |(own, accepted): (&str, Option<&str>)| Tls::new(own.as_bytes(), accepted.map(str::as_bytes));
        for client in all {
            for server in all {
                let has = |secret| server.0 == secret || server.1 == Some(secret);
                let share = has(client.0) || client.1.is_some_and(has);
                assert_eq!(
                    shake_hands(&tls(client), &tls(server)).await,
                    (share, share),
                    "{client:?} {server:?}"
                );
            }
        }
    }

    #[tokio::test]
    async fn knowing_the_public_key_is_not_enough_on_either_side() {
        let member = Tls::new(b"ours", None);
        let copycat =
            Tls::presenting([CertifiedKey::new(cluster_key(b"ours").cert, cluster_key(b"other").key)]);
        assert_eq!(shake_hands(&member, &member).await, (true, true));
        assert!(!shake_hands(&copycat, &member).await.1);
        assert!(!shake_hands(&member, &copycat).await.0);
    }
}
