//! Accepting HTTP connections, within bounds.

use std::{convert::Infallible, io, net::SocketAddr, path::Path, sync::Arc, time::Duration};

use hyper::{server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use reshard_base::{Context, Error, Result};
use reshard_net::Lobby;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    },
};

use super::{HttpConfig, Subject, route};
use crate::server::ACCEPT_PAUSE;

/// With more connections than this, the address that has the most loses its oldest.
const MAX_CONNECTIONS: usize = 256;
/// A connection carries one request, and lasts no longer than this.
const CONNECTION_TIME: Duration = Duration::from_secs(15);
/// The longest request line with its headers. Browsers send the cookies of every port on the host.
pub(super) const MAX_HEAD_BYTES: usize = 32 << 10;

pub(crate) struct Server {
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
}

impl Server {
    pub async fn bind(config: &HttpConfig) -> Result<Self> {
        let tls = config.tls.as_ref().map(|(chain, key)| acceptor(chain, key)).transpose()?;
        let listener = TcpListener::bind(&config.listen).await.map_err(|error| match error.kind() {
            io::ErrorKind::AddrInUse => Error::conflict("another process is listening there"),
            _ => Error::invalid(error.to_string()),
        });
        let listener = listener.context(|| format!("cannot serve HTTP on {:?}", config.listen))?;
        tracing::info!(address = %listener.local_addr()?, tls = tls.is_some(), "serving HTTP");
        Ok(Self { listener, tls })
    }

    pub async fn run(&self, subject: Subject) {
        let lobby = Lobby::new();
        loop {
            let door = lobby.door().await;
            let Ok((stream, peer)) = self.listener.accept().await else {
                sleep(ACCEPT_PAUSE).await;
                continue;
            };
            let mut seat = door.enter(Some(peer.ip()), MAX_CONNECTIONS);
            let served = admit(subject.clone(), stream, peer, self.tls.clone());
            tokio::spawn(async move {
                let served = seat.unless_evicted(async { Ok(served.await?) });
                if let Ok(Err(error)) = timeout(CONNECTION_TIME, served).await {
                    tracing::debug!(%peer, %error, "an HTTP connection failed");
                }
            });
        }
    }
}

async fn admit(
    subject: Subject,
    stream: TcpStream,
    peer: SocketAddr,
    tls: Option<TlsAcceptor>,
) -> io::Result<()> {
    let trusted = peer.ip().to_canonical().is_loopback()
        || matches!(&subject, Subject::Node(node) if node.session.endpoint.url().is_plain());
    match tls {
        Some(tls) => serve(&subject, tls.accept(stream).await?, true).await,
        None => serve(&subject, stream, trusted).await,
    }
}

async fn serve(
    subject: &Subject,
    stream: impl AsyncRead + AsyncWrite + Unpin,
    private: bool,
) -> io::Result<()> {
    let service =
        service_fn(|request| async move { Ok::<_, Infallible>(route(subject, request, private).await) });
    let mut builder = http1::Builder::new();
    builder.keep_alive(false).max_buf_size(MAX_HEAD_BYTES);
    builder.serve_connection(TokioIo::new(stream), service).await.map_err(io::Error::other)
}

#[allow(
    deprecated,
    reason = "this provider has no post-quantum key exchange, which docs/operations/security.md states"
)]
fn acceptor(chain: &Path, key: &Path) -> Result<TlsAcceptor> {
    let certificates = CertificateDer::pem_file_iter(chain).and_then(Iterator::collect);
    let certificates =
        certificates.map_err(|error| Error::invalid(format!("cannot read {chain:?}: {error}")))?;
    // The parser's own error may quote a line of the key.
    let secret = PrivateKeyDer::from_pem_file(key)
        .map_err(|_| Error::invalid(format!("cannot read a private key in PEM form from {key:?}")))?;
    let builder = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions();
    let config =
        builder.and_then(|builder| builder.with_no_client_auth().with_single_cert(certificates, secret));
    let config =
        config.map_err(|error| Error::invalid(format!("cannot use {chain:?} with {key:?}: {error}")))?;
    Ok(Arc::new(config).into())
}
