//! TLS 1.3 gives a private channel, but no identities: the server shows a throwaway key.
//!
//! Both sides then sign the channel's exporter value with their credentials (see `handshake`). Someone in
//! the middle has two channels with two values, so neither signature is of use on the other channel.

use std::{
    io,
    net::{IpAddr, Ipv4Addr},
    sync::{Arc, OnceLock},
};

use aws_lc_rs::{rand::SystemRandom, signature::Ed25519KeyPair};
use rustls::{
    ClientConfig, ClientConnection, DigitallySignedStruct, ServerConfig, ServerConnection, SignatureScheme,
    client::{
        Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{
        CryptoProvider, WebPkiSupportedAlgorithms,
        aws_lc_rs::{cipher_suite, kx_group, sign::any_eddsa_type},
        verify_tls13_signature_with_raw_key,
    },
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::AlwaysResolvesServerRawPublicKeys,
    sign::CertifiedKey,
};

/// Makes TLS sessions. Each configuration is built on first use, as many processes never need it.
#[derive(Default)]
pub(crate) struct Tls {
    client: OnceLock<Arc<ClientConfig>>,
    server: OnceLock<Arc<ServerConfig>>,
}

impl Tls {
    pub fn client(&self) -> io::Result<rustls::Connection> {
        let config = self.client.get_or_init(|| client_config().expect("the provider supports TLS 1.3"));
        // rustls wants a name, and leaves an IP address out of its hello.
        let name = ServerName::from(IpAddr::from(Ipv4Addr::UNSPECIFIED));
        Ok(ClientConnection::new(config.clone(), name).map_err(io::Error::other)?.into())
    }

    pub fn server(&self) -> io::Result<rustls::Connection> {
        let config = self.server.get_or_init(|| server_config().expect("the provider supports Ed25519"));
        Ok(ServerConnection::new(config.clone()).map_err(io::Error::other)?.into())
    }
}

fn provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![kx_group::X25519],
        ..rustls::crypto::aws_lc_rs::default_provider()
    })
}

/// rustls allocates each record, and frees it once it is sent. A batch of them is more than the 128 KiB that glibc leaves
/// at the end of its heap at first, so each batch would fault its pages in anew. Freeing one long block raises that limit to
/// twice the block, unless the program has set a limit of its own. See `journal/near-the-roofline.md`.
fn keep_records_on_the_heap() {
    drop(std::hint::black_box(Vec::<u8>::with_capacity(2 << 20)));
}

fn client_config() -> Result<Arc<ClientConfig>, rustls::Error> {
    keep_records_on_the_heap();
    let provider = provider();
    let verifier = AnyKey(provider.signature_verification_algorithms);
    let mut config = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_no_client_auth();
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config))
}

fn server_config() -> Result<Arc<ServerConfig>, rustls::Error> {
    let document = Ed25519KeyPair::generate_pkcs8(&SystemRandom::new())
        .map_err(|_| rustls::Error::FailedToGetRandomBytes)?;
    let key = any_eddsa_type(&document.as_ref().into())?;
    let public = key.public_key().expect("an Ed25519 key has a public half").to_vec();
    let resolver =
        AlwaysResolvesServerRawPublicKeys::new(Arc::new(CertifiedKey::new(vec![public.into()], key)));
    let mut config = ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(resolver));
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config))
}

/// Accepts any raw public key (RFC 7250) that the server holds.
#[derive(Debug)]
struct AnyKey(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for AnyKey {
    fn verify_server_cert(
        &self,
        _key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _name: &ServerName<'_>,
        _ocsp: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _message: &[u8],
        _key: &CertificateDer<'_>,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        key: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}
