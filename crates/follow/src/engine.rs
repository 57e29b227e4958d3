//! The three routes that reshard's plugin adds to an engine's HTTP server. `python/reshard/serving.py` serves them for
//! every kind of engine, so nothing here knows one kind from another.

use std::{
    error::Error as _,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, SystemTime},
};

use http_body_util::{BodyExt, Full, Limited};
use hyper::{Request, StatusCode, Uri, body::Bytes, header::CONTENT_TYPE};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};
use parking_lot::Mutex;
use reshard_base::{Error, ErrorKind, Result, timing::ENGINE_PATIENCE};
use reshard_client::{Selector, VersionInfo};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};

use crate::{Options, proof::proof, state::Verdict};

const MAX_ANSWER_BYTES: usize = 1 << 20;
/// How often a call is signed, if the engine wants another challenge each time.
const MAX_SIGNINGS: usize = 3;
/// By how much an engine may overrun its own timeout, whose error says more than ours.
const OVERRUN: Duration = Duration::from_secs(30);

/// What an engine says of itself.
#[derive(Deserialize)]
pub struct Sighting {
    /// The version of the model that all its ranks had when they last answered.
    pub version: Option<u64>,
    /// When that was committed, which tells it from another cluster's of that number.
    pub time_ms: Option<u64>,
    /// How long before this call the ranks were asked, if they have ever answered. A step or a load may take long.
    pub age_ms: Option<u64>,
    /// For how long they have left a question unanswered.
    pub silent_ms: u64,
    /// Whether that is so long that the replica is unready.
    pub is_hung: bool,
    /// The version that it is unready with, by this follower's word or an earlier one's.
    pub stale: Option<u64>,
    /// Its host's monotonic clock.
    pub clock_ms: u64,
    /// The last versions that it has given tokens with, and how long ago it gave the first.
    #[serde(default)]
    pub first_tokens: Vec<(u64, u64)>,
}

#[derive(Deserialize)]
pub struct Staged {
    pub received_bytes: u64,
}

#[derive(Deserialize)]
pub struct Applied {
    pub pause_s: f64,
    pub recomputed_tokens: u64,
}

#[derive(Deserialize)]
struct Failure {
    reshard_error: String,
    /// The later version that the servers which share this one's experts are waiting to load.
    instead: Option<u64>,
}

#[derive(Deserialize)]
struct Challenged {
    challenge: String,
}

pub struct Engine {
    client: Client<HttpConnector, Full<Bytes>>,
    url: String,
    options: Options,
    /// Of two followers with one aim, the engine heeds the one that has started last.
    started_us: u64,
    /// Whether the engine had another follower when it last said. It forgets that one if it restarts.
    is_second: AtomicBool,
    /// What the engine has asked for in place of a version that it refused.
    instead: Mutex<Option<u64>>,
    /// The last that the engine has given.
    challenge: Mutex<String>,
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
        // A server may close an idle connection just as a request takes it, so none is kept.
        let client = Client::builder(TokioExecutor::new()).pool_max_idle_per_host(0).build_http();
        Ok(Self {
            client,
            url,
            options: options.clone(),
            started_us: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64,
            is_second: AtomicBool::new(false),
            instead: Mutex::default(),
            challenge: Mutex::default(),
        })
    }

    /// Shows the engine that its follower lives, or has it keep its readiness without one.
    pub async fn status(&self, verdict: Verdict, leaving: bool) -> Result<Sighting> {
        let stale = if let Verdict::Stale(version) = verdict { Some(version) } else { None };
        let body = json!({
            "stale": stale, "judged": verdict != Verdict::Unknown, "leaving": leaving, "is_second": self.is_second(),
            "started_us": self.started_us,
        });
        let sighting = self.call("status", body, ENGINE_PATIENCE).await;
        match &sighting {
            Ok(_) => self.is_second.store(false, Relaxed),
            Err(error) if error.kind == ErrorKind::Conflict => self.is_second.store(true, Relaxed),
            Err(_) => {}
        }
        sighting
    }

    pub fn is_second(&self) -> bool {
        self.is_second.load(Relaxed)
    }

    pub fn take_instead(&self) -> Option<u64> {
        self.instead.lock().take()
    }

    pub async fn stage(&self, cluster: u64, version: &VersionInfo) -> Result<Staged> {
        self.update("stage", cluster, version, None).await
    }

    /// The engine refuses a call that reaches it after `start_by_ms` on its own clock.
    pub async fn apply(
        &self,
        cluster: u64,
        version: &VersionInfo,
        start_by_ms: Option<u64>,
    ) -> Result<Applied> {
        self.update("apply", cluster, version, start_by_ms).await
    }

    async fn update<T: DeserializeOwned>(
        &self,
        route: &str,
        cluster: u64,
        version: &VersionInfo,
        start_by_ms: Option<u64>,
    ) -> Result<T> {
        let Options { timeout, assume, running, .. } = &self.options;
        let assume = match assume {
            Some(Selector::Number(number)) => json!(number),
            Some(Selector::Pin(pin)) => json!(pin),
            Some(Selector::Step(step)) => json!(format!("{}{step}", reshard_wire::limits::STEP_PREFIX)),
            _ => Value::Null,
        };
        let body = json!({
            "version": version.number, "step": version.step, "run": version.run, "time_ms": version.time_ms,
            "cluster": format!("{cluster:016x}"), "assume": assume, "timeout": timeout.as_secs_f64(),
            "running": running, "start_by_ms": start_by_ms,
        });
        self.call(route, body, timeout.saturating_add(OVERRUN)).await
    }

    async fn call<T: DeserializeOwned>(&self, route: &str, mut body: Value, patience: Duration) -> Result<T> {
        (body["model"], body["pin"]) = (json!(self.options.model), json!(self.options.pin));
        body["name"] = json!(self.options.name);
        let url = &self.url;
        let (status, answer) = tokio::time::timeout(patience, self.post_signed(route, body))
            .await
            .map_err(|_| Error::timeout(format!("{url} hasn't answered in {} s", patience.as_secs())))??;
        let stranger = || {
            Error::invalid(format!(
                "{url} lacks reshard's routes, or has those of another release; install reshard beside the engine, \
                 and start it as docs/guides/fleet.md says"
            ))
        };
        let failure = serde_json::from_slice::<Failure>(&answer);
        if let Ok(Failure { instead: Some(version), .. }) = failure {
            *self.instead.lock() = Some(version);
        }
        match (status, failure.map(|it| it.reshard_error)) {
            (StatusCode::OK, _) => serde_json::from_slice(&answer).map_err(|_| stranger()),
            (StatusCode::FORBIDDEN, Ok(reason)) => Err(Error::denied(reason)),
            (StatusCode::CONFLICT, Ok(reason)) => Err(Error::conflict(reason)),
            (StatusCode::BAD_REQUEST, Ok(reason)) => Err(Error::invalid(reason)),
            (_, Ok(reason)) => Err(Error::unavailable(reason)),
            (StatusCode::NOT_FOUND, Err(_)) => Err(stranger()),
            (_, Err(_)) => Err(Error::unavailable(format!("{url} answers {status}"))),
        }
    }

    async fn post_signed(&self, route: &str, mut body: Value) -> Result<(StatusCode, Bytes)> {
        let (fields, url, mut signings) = (body.to_string(), &self.url, 0);
        let unreachable = |cause| Error::unavailable(format!("cannot reach the engine at {url}: {cause}"));
        loop {
            body["proof"] = json!(proof(&format!("/reshard/{route}"), &fields, &self.challenge.lock())?);
            signings += 1;
            let (status, answer) = self.post(route, &body).await.map_err(unreachable)?;
            match serde_json::from_slice(&answer) {
                Ok(Challenged { challenge }) if signings < MAX_SIGNINGS => *self.challenge.lock() = challenge,
                _ => return Ok((status, answer)),
            }
        }
    }

    async fn post(&self, route: &str, body: &Value) -> Result<(StatusCode, Bytes), String> {
        let request = Request::post(format!("{}/reshard/{route}", self.url))
            .header(CONTENT_TYPE, "application/json")
            .body(Full::from(body.to_string()))
            .map_err(|error| error.to_string())?;
        let response = self.client.request(request).await;
        let (head, answer) = response.map_err(|it| it.source().unwrap_or(&it).to_string())?.into_parts();
        let answer = Limited::new(answer, MAX_ANSWER_BYTES).collect().await;
        Ok((head.status, answer.map_err(|error| error.to_string())?.to_bytes()))
    }
}
