//! The node's web server: health and readiness for anyone, and metrics and a status page for a status token.

mod access;
mod archives;
mod charts;
mod fleets;
mod listener;
mod metrics;
mod model;
mod page;
mod readiness;
mod sites;
mod syncs;

use std::{path::PathBuf, sync::Arc, time::Duration};

use http_body_util::Full;
use hyper::{Method, Request, StatusCode, body::Bytes, header};
pub(crate) use listener::Server;
use reshard_base::{Error, ErrorKind, Result};
use reshard_session::expect;
use reshard_wire::{
    ClusterStatus, PublishId,
    message::{CatalogRequest, CatalogResponse, TraceQuery},
};

use crate::Node;

/// How long the catalog has to answer: less than Prometheus's default of 10 s for a scrape.
const CATALOG_DEADLINE: Duration = Duration::from_secs(4);
/// The page runs no script and loads nothing, so a name that got past the escaping could do nothing either.
const CONTENT_POLICY: &str =
    "default-src 'none'; style-src 'unsafe-inline'; img-src data:; frame-ancestors 'none'";
const TEXT: &str = "text/plain; charset=utf-8";

/// Where and how a node serves HTTP.
#[derive(Clone, Debug)]
pub struct HttpConfig {
    /// The `host:port` to listen on.
    pub listen: String,
    /// PEM files with a certificate chain and its key, for HTTPS.
    pub tls: Option<(PathBuf, PathBuf)>,
}

/// What the server tells of.
#[derive(Clone)]
pub(crate) enum Subject {
    /// A node that waits for its disk or for an operator.
    Waiting,
    Node(Arc<Node>),
}

type Response = hyper::Response<Full<Bytes>>;

fn response(status: StatusCode, content_type: &'static str, body: impl Into<Bytes>) -> Response {
    let mut response = hyper::Response::builder()
        .status(status)
        .header(header::CONTENT_TYPE, content_type)
        .header(header::CONTENT_SECURITY_POLICY, CONTENT_POLICY)
        .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
        .header(header::CACHE_CONTROL, "no-store");
    if status == StatusCode::UNAUTHORIZED {
        response = response.header(header::WWW_AUTHENTICATE, "Basic realm=\"reshard\"");
    }
    response.body(Full::new(body.into())).expect("the headers are constants")
}

fn text(status: StatusCode, line: &str) -> Response {
    response(status, TEXT, format!("{line}\n"))
}

/// `private` tells whether the connection may carry a token.
async fn route<B>(subject: &Subject, request: Request<B>, private: bool) -> Response {
    // hyper applies the limit only between reads, so a head that arrives at once can be somewhat longer.
    let head: usize = request.headers().iter().map(|(name, value)| name.as_str().len() + value.len()).sum();
    if head > listener::MAX_HEAD_BYTES {
        return text(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE, "the headers are too long");
    }
    let path = request.uri().path();
    let node = match (subject, path) {
        (Subject::Node(node), _) => node,
        (Subject::Waiting, "/healthz") => return text(StatusCode::OK, "ok"),
        (Subject::Waiting, _) => {
            return text(StatusCode::SERVICE_UNAVAILABLE, "waiting for its disk or for `reshard format`");
        }
    };
    match (request.method(), path) {
        (&Method::GET | &Method::HEAD, "/healthz") => return text(StatusCode::OK, "ok"),
        (&Method::GET | &Method::HEAD, "/readyz") if readiness::is_ready(node).await => {
            return text(StatusCode::OK, "ready");
        }
        (&Method::GET | &Method::HEAD, "/readyz") => {
            return text(StatusCode::SERVICE_UNAVAILABLE, "not ready");
        }
        (&Method::GET | &Method::HEAD, "/" | "/metrics") => {}
        (&Method::GET | &Method::HEAD, _) => return text(StatusCode::NOT_FOUND, "there is no such page"),
        _ => return text(StatusCode::METHOD_NOT_ALLOWED, "only GET is served"),
    }
    if let Err((status, reason)) = access::check(&node.session.endpoint, request.headers(), private) {
        return text(status, &reason);
    }
    if path == "/metrics" {
        return response(StatusCode::OK, metrics::CONTENT_TYPE, metrics::render(node).await);
    }
    let query = request.uri().query().unwrap_or_default();
    let page = match model::parse(query) {
        Some(wanted) => model_view(node, wanted).await,
        None => overview(node, parse_sync(query)).await.map(|overview| page::render(&node.host, &overview)),
    };
    let (status, html) = page.map(|html| (StatusCode::OK, html)).unwrap_or_else(|error| {
        let (status, word) = match error.kind {
            ErrorKind::InvalidArgument => (StatusCode::BAD_REQUEST, "invalid"),
            ErrorKind::NotFound | ErrorKind::Lost => (StatusCode::NOT_FOUND, "not found"),
            ErrorKind::Denied => (StatusCode::FORBIDDEN, "denied"),
            _ => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
        };
        (status, page::render_failure(&node.host, word, &error))
    });
    response(status, "text/html; charset=utf-8", html)
}

async fn model_view(node: &Node, wanted: Result<TraceQuery>) -> Result<String> {
    let response = ask(node, CatalogRequest::Trace(wanted?)).await?;
    let trace = expect!(response, CatalogResponse::Traces(traces) => traces)?.pop();
    Ok(model::render(&node.host, &trace.ok_or_else(reshard_session::unexpected_answer)?))
}

/// `sync=GROUP.SEQUENCE` chooses the version that the page explains.
fn parse_sync(query: &str) -> Option<PublishId> {
    let (group, sequence) = query.strip_prefix("sync=")?.split_once('.')?;
    Some(PublishId { group: group.parse().ok()?, sequence: sequence.parse().ok()? })
}

async fn overview(node: &Node, chosen: Option<PublishId>) -> Result<page::Overview> {
    let (status, models, fleets, syncs) = tokio::try_join!(
        cluster_status(node),
        ask(node, CatalogRequest::Models),
        ask(node, CatalogRequest::Fleets),
        ask(node, CatalogRequest::Timeline { detail: chosen })
    )?;
    Ok(page::Overview {
        status,
        models: expect!(models, CatalogResponse::Models(models) => models)?,
        fleets: expect!(fleets, CatalogResponse::Fleets(fleets) => fleets)?,
        syncs: expect!(syncs, CatalogResponse::Timeline(syncs) => syncs)?,
        chosen,
    })
}

async fn cluster_status(node: &Node) -> Result<ClusterStatus> {
    expect!(ask(node, CatalogRequest::Status).await?, CatalogResponse::Status(status) => status)
}

async fn ask(node: &Node, request: CatalogRequest) -> Result<CatalogResponse> {
    let answer = tokio::time::timeout(CATALOG_DEADLINE, node.session.call(&request)).await;
    answer.unwrap_or_else(|_| Err(Error::timeout("the catalog has no leader that this node can reach")))
}
