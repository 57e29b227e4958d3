//! The three routes that reshard's plugin adds to an engine's HTTP server. `python/reshard/serving.py` serves them for
//! every kind of engine, so nothing here knows one kind from another.

use std::{error::Error as _, time::Duration};

use http_body_util::{BodyExt, Full, Limited};
use hyper::{
    Request, StatusCode, Uri,
    body::Bytes,
    header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue},
};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};
use reshard_base::{Error, Result, timing::ENGINE_PATIENCE};
use reshard_client::{Selector, VersionInfo};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};

use crate::Options;

const MAX_ANSWER_BYTES: usize = 1 << 20;
const TOKEN_VARIABLE: &str = "RESHARD_ENGINE_TOKEN";
/// By how much an engine may overrun its own timeout, whose error says more than ours.
const OVERRUN: Duration = Duration::from_secs(30);

/// What an engine says of itself.
#[derive(Deserialize)]
pub struct Sighting {
    /// It lives, but can't tell its version now, as during a long load.
    pub busy: bool,
    /// The version of the model that all its ranks have.
    pub version: Option<u64>,
}

#[derive(Deserialize)]
pub struct Staged {
    pub received_bytes: u64,
}

#[derive(Deserialize)]
pub struct Applied {
    pub pause_s: f64,
}

#[derive(Deserialize)]
struct Failure {
    reshard_error: String,
}

pub struct Engine {
    client: Client<HttpConnector, Full<Bytes>>,
    url: String,
    token: Option<HeaderValue>,
    options: Options,
}

impl Engine {
    pub fn new(options: &Options) -> Result<Self> {
        let url = options.engine.trim_end_matches('/').to_owned();
        let is_http = url.parse::<Uri>().is_ok_and(|uri| uri.scheme_str() == Some("http"));
        if !is_http || url.contains(['?', '#', '@']) {
            return Err(Error::invalid(
                "the engine's URL must be a replica's own plain HTTP address, such as http://127.0.0.1:8000",
            ));
        }
        let token = std::env::var(TOKEN_VARIABLE).ok().map(|token| format!("Bearer {token}").parse());
        let token =
            token.transpose().map_err(|_| Error::invalid(format!("${TOKEN_VARIABLE} must be printable")))?;
        // A server may close an idle connection just as a request takes it, so none is kept.
        let client = Client::builder(TokioExecutor::new()).pool_max_idle_per_host(0).build_http();
        Ok(Self { client, url, token, options: options.clone() })
    }

    /// Shows the engine that its follower lives, and tells it which version is too old to be ready with.
    pub async fn status(&self, stale: Option<u64>) -> Result<Sighting> {
        self.call("status", json!({"stale": stale, "leaving": false}), ENGINE_PATIENCE).await
    }

    /// Has the engine keep its readiness without a follower.
    pub async fn leave(&self, stale: Option<u64>) -> Result<Sighting> {
        self.call("status", json!({"stale": stale, "leaving": true}), ENGINE_PATIENCE).await
    }

    pub async fn stage(&self, version: &VersionInfo) -> Result<Staged> {
        self.update("stage", version).await
    }

    pub async fn apply(&self, version: &VersionInfo) -> Result<Applied> {
        self.update("apply", version).await
    }

    async fn update<T: DeserializeOwned>(&self, route: &str, version: &VersionInfo) -> Result<T> {
        let Options { name, timeout, assume, .. } = &self.options;
        let assume = match assume {
            Some(Selector::Number(number)) => json!(number),
            Some(Selector::Pin(pin)) => json!(pin),
            _ => Value::Null,
        };
        let body = json!({
            "version": version.number, "step": version.step, "run": version.run, "time_ms": version.time_ms,
            "name": name, "assume": assume, "timeout": timeout.as_secs_f64(),
        });
        self.call(route, body, timeout.saturating_add(OVERRUN)).await
    }

    async fn call<T: DeserializeOwned>(&self, route: &str, mut body: Value, patience: Duration) -> Result<T> {
        (body["model"], body["pin"]) = (json!(self.options.model), json!(self.options.pin));
        let url = &self.url;
        let (status, answer) = tokio::time::timeout(patience, self.post(route, &body))
            .await
            .map_err(|_| Error::timeout(format!("{url} hasn't answered in {} s", patience.as_secs())))?
            .map_err(|cause| Error::unavailable(format!("cannot reach the engine at {url}: {cause}")))?;
        let stranger = || {
            Error::invalid(format!(
                "{url} lacks reshard's routes, or has those of another release; install reshard beside the engine, \
                 and start it as docs/guides/fleet.md says"
            ))
        };
        match (status, serde_json::from_slice::<Failure>(&answer).map(|it| it.reshard_error)) {
            (StatusCode::OK, _) => serde_json::from_slice(&answer).map_err(|_| stranger()),
            (StatusCode::FORBIDDEN, Ok(reason)) => Err(Error::denied(reason)),
            (StatusCode::BAD_REQUEST, Ok(reason)) => Err(Error::invalid(reason)),
            (_, Ok(reason)) => Err(Error::unavailable(reason)),
            (StatusCode::NOT_FOUND, Err(_)) => Err(stranger()),
            (_, Err(_)) => Err(Error::unavailable(format!("{url} answers {status}"))),
        }
    }

    async fn post(&self, route: &str, body: &Value) -> Result<(StatusCode, Bytes), String> {
        let mut request = Request::post(format!("{}/reshard/{route}", self.url))
            .header(CONTENT_TYPE, "application/json")
            .body(Full::from(body.to_string()))
            .map_err(|error| error.to_string())?;
        request.headers_mut().extend(self.token.clone().map(|token| (AUTHORIZATION, token)));
        let response = self.client.request(request).await;
        let (head, answer) = response.map_err(|it| it.source().unwrap_or(&it).to_string())?.into_parts();
        let answer = Limited::new(answer, MAX_ANSWER_BYTES).collect().await;
        Ok((head.status, answer.map_err(|error| error.to_string())?.to_bytes()))
    }
}
