//! Calls to the API server, as the pod's service account.

use std::{env, path::Path, sync::Arc, time::Duration};

use http_body_util::{BodyExt, Full, Limited};
use hyper::{
    Method, Request, StatusCode,
    body::Bytes,
    header::{AUTHORIZATION, CONTENT_TYPE, HOST},
};
use hyper_util::rt::TokioIo;
use reshard_base::{Error, ErrorKind, Result};
use serde_json::Value;
use tokio::{net::TcpStream, time::timeout};
use tokio_rustls::{
    TlsConnector,
    rustls::{
        ClientConfig, RootCertStore,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, ServerName, pem::PemObject},
    },
};

use crate::{files, runtime};

const AUTHORITY_FILE: &str = "/var/run/secrets/kubernetes.io/serviceaccount/ca.crt";
const TOKEN_FILE: &str = "/var/run/secrets/kubernetes.io/serviceaccount/token";
const PATIENCE: Duration = Duration::from_secs(60);
const MAX_ANSWER_BYTES: usize = 16 << 20;

pub struct Api {
    host: String,
    port: u16,
    tls: TlsConnector,
}

impl Api {
    pub fn of_this_pod() -> Result<Self> {
        let outside =
            || Error::invalid("this runs only in a pod, which has $KUBERNETES_SERVICE_HOST and _PORT");
        let host = env::var("KUBERNETES_SERVICE_HOST").map_err(|_| outside())?;
        let port = env::var("KUBERNETES_SERVICE_PORT").ok().and_then(|port| port.parse().ok());
        let mut roots = RootCertStore::empty();
        let authorities = files::read_text(Path::new(AUTHORITY_FILE))?;
        roots.add_parsable_certificates(CertificateDer::pem_slice_iter(authorities.as_bytes()).flatten());
        let builder = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into());
        let builder = builder.with_safe_default_protocol_versions().expect("the provider has those");
        let config = builder.with_root_certificates(roots).with_no_client_auth();
        Ok(Self { host, port: port.ok_or_else(outside)?, tls: Arc::new(config).into() })
    }

    /// The object at `path`, if there is one.
    pub async fn get(&self, path: &str) -> Result<Option<Value>> {
        unless(ErrorKind::NotFound, self.call(Method::GET, path, String::new()).await)
    }

    /// Adds an object to the collection at `path`, unless its name is taken.
    pub async fn create(&self, path: &str, object: &Value) -> Result<()> {
        unless(ErrorKind::Conflict, self.call(Method::POST, path, object.to_string()).await).map(drop)
    }

    /// Deletes the object at `path`, if there is one.
    pub async fn delete(&self, path: &str) -> Result<()> {
        unless(ErrorKind::NotFound, self.call(Method::DELETE, path, String::new()).await).map(drop)
    }

    async fn call(&self, method: Method, path: &str, body: String) -> Result<Value> {
        let unreachable =
            |cause| Error::unavailable(format!("cannot reach Kubernetes's API server: {cause}"));
        let exchanged = timeout(PATIENCE, self.exchange(method, path, body)).await;
        let (status, answer) = exchanged.unwrap_or_else(|late| Err(late.into())).map_err(unreachable)?;
        let kind = match status {
            _ if status.is_success() => return Ok(answer),
            StatusCode::NOT_FOUND => ErrorKind::NotFound,
            StatusCode::CONFLICT => ErrorKind::Conflict,
            StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN => ErrorKind::Denied,
            _ => ErrorKind::Unavailable,
        };
        Err(Error::new(kind, format!("Kubernetes answers {status} for {path}: {}", answer["message"])))
    }

    async fn exchange(
        &self,
        method: Method,
        path: &str,
        body: String,
    ) -> Result<(StatusCode, Value), Box<dyn std::error::Error + Send + Sync>> {
        // The kubelet replaces the token before it expires.
        let token = files::read_text(Path::new(TOKEN_FILE))?;
        let request = Request::builder()
            .method(method)
            .uri(path)
            .header(HOST, "kubernetes.default.svc")
            .header(AUTHORIZATION, format!("Bearer {}", token.trim()))
            .header(CONTENT_TYPE, "application/json")
            .body(Full::<Bytes>::from(body))?;
        let stream = TcpStream::connect((self.host.as_str(), self.port)).await?;
        let stream = self.tls.connect(ServerName::try_from(self.host.clone())?, stream).await?;
        let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
        let _connection = runtime::spawn(connection);
        let (head, answer) = sender.send_request(request).await?.into_parts();
        let answer = Limited::new(answer, MAX_ANSWER_BYTES).collect().await?.to_bytes();
        Ok((head.status, serde_json::from_slice(&answer)?))
    }
}

fn unless(kind: ErrorKind, outcome: Result<Value>) -> Result<Option<Value>> {
    outcome.map(Some).or_else(|error| if error.kind == kind { Ok(None) } else { Err(error) })
}
