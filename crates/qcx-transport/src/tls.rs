//! TLS 1.3 with pinned Ed25519 keys. Session resumption is off, so every connection proves
//! possession of a current key.

use qcx_protocol::PublicKey;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{NoClientAuth, NoServerSessionStorage, ParsedCertificate};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::TLS13;
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, Error, ServerConfig};
use std::sync::{Arc, LazyLock};

/// The DER that precedes an Ed25519 seed in PKCS #8 (RFC 8410, section 7).
const PRIVATE_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// The DER that precedes an Ed25519 key in a SubjectPublicKeyInfo (RFC 8410, section 4).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

pub(crate) const KEY_MISMATCH: Error =
    Error::InvalidCertificate(CertificateError::ApplicationVerificationFailure);

static PROVIDER: LazyLock<Arc<CryptoProvider>> =
    LazyLock::new(|| aws_lc_rs::default_provider().into());

/// A private key with its self-signed certificate.
#[derive(Clone, Debug)]
pub struct TlsIdentity(Arc<SingleCertAndKey>);

impl TlsIdentity {
    /// The certificate's key equals `SecretKey::from_seed(seed).public_key()`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let private_key = PrivatePkcs8KeyDer::from([PRIVATE_KEY_PREFIX, seed].concat());
        let certificate = create_certificate(&private_key).expect("any seed is an Ed25519 key");
        let certified = CertifiedKey::from_der(vec![certificate], private_key.into(), &PROVIDER);
        Self(Arc::new(certified.expect("the certificate matches its key").into()))
    }
}

fn create_certificate(key: &PrivatePkcs8KeyDer) -> Result<CertificateDer<'static>, rcgen::Error> {
    let key_pair = rcgen::KeyPair::from_pkcs8_der_and_sign_algo(key, &rcgen::PKCS_ED25519)?;
    Ok(rcgen::CertificateParams::new(["qcx".to_owned()])?.self_signed(&key_pair)?.into())
}

/// The TLS configuration of the connecting side.
#[derive(Clone, Debug)]
pub struct TlsConnector(pub(crate) Arc<ClientConfig>);

impl TlsConnector {
    /// Accepts only a server that holds `server_key`. Peers pass their `identity`; clients do not.
    pub fn new(server_key: PublicKey, identity: Option<&TlsIdentity>) -> Self {
        Self::from_keys(AcceptedKeys::Pinned(vec![server_key]), identity)
    }

    /// Accepts a server that holds any Ed25519 key. The caller must check
    /// `Connection::get_remote_key` before it sends or trusts a message.
    pub fn with_deferred_key_check() -> Self {
        Self::from_keys(AcceptedKeys::Any, None)
    }

    /// Like `with_deferred_key_check`, for a peer that proves its `identity`.
    pub fn for_any_peer(identity: &TlsIdentity) -> Self {
        Self::from_keys(AcceptedKeys::Any, Some(identity))
    }

    fn from_keys(keys: AcceptedKeys, identity: Option<&TlsIdentity>) -> Self {
        let builder = ClientConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider supports TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(keys));
        let mut config = match identity {
            Some(identity) => builder.with_client_cert_resolver(identity.0.clone()),
            None => builder.with_no_client_auth(),
        };
        config.resumption = rustls::client::Resumption::disabled();
        Self(Arc::new(config))
    }
}

/// The TLS configuration of the listening side.
#[derive(Clone, Debug)]
pub struct TlsAcceptor(pub(crate) Arc<ServerConfig>);

impl TlsAcceptor {
    /// Requests no client certificate.
    pub fn for_clients(identity: &TlsIdentity) -> Self {
        Self::new(identity, Arc::new(NoClientAuth))
    }

    /// Requires the remote side to hold one of `peer_keys`.
    pub fn for_peers(identity: &TlsIdentity, peer_keys: Vec<PublicKey>) -> Self {
        Self::new(identity, Arc::new(AcceptedKeys::Pinned(peer_keys)))
    }

    fn new(identity: &TlsIdentity, verifier: Arc<dyn ClientCertVerifier>) -> Self {
        let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider supports TLS 1.3")
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(identity.0.clone());
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Self(Arc::new(config))
    }
}

pub(crate) fn extract_key(certificate: &CertificateDer) -> Option<PublicKey> {
    let key_info = ParsedCertificate::try_from(certificate).ok()?.subject_public_key_info();
    key_info.strip_prefix(PUBLIC_KEY_PREFIX)?.try_into().ok().map(PublicKey)
}

#[derive(Debug)]
enum AcceptedKeys {
    Pinned(Vec<PublicKey>),
    Any,
}

impl AcceptedKeys {
    fn check_certificate(&self, certificate: &CertificateDer) -> Result<(), Error> {
        let is_accepted = extract_key(certificate).is_some_and(|key| match self {
            Self::Pinned(keys) => keys.contains(&key),
            Self::Any => true,
        });
        is_accepted.then_some(()).ok_or(KEY_MISMATCH)
    }
}

/// The methods, equal in both verifier traits, that check possession of the certificate's key.
macro_rules! implement_signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _certificate: &CertificateDer,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            rustls::crypto::verify_tls13_signature(message, certificate, signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<rustls::SignatureScheme> {
            vec![rustls::SignatureScheme::ED25519]
        }
    };
}

impl ServerCertVerifier for AcceptedKeys {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        _intermediates: &[CertificateDer],
        _server_name: &ServerName,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_certificate(certificate).map(|()| ServerCertVerified::assertion())
    }

    implement_signature_checks!();
}

impl ClientCertVerifier for AcceptedKeys {
    fn root_hint_subjects(&self) -> &[rustls::DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer,
        _intermediates: &[CertificateDer],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_certificate(certificate).map(|()| ClientCertVerified::assertion())
    }

    implement_signature_checks!();
}
