//! Which failures are worth another try, how long to wait for it, and what the user is told.

use std::{error::Error as StdError, iter, num::NonZeroU32, time::Duration};

use http::StatusCode;
use object_store::{
    RetryError,
    client::{HttpError, HttpErrorKind},
};
use reshard_base::{Error, ErrorKind, Result, random_u64};
use serde::Deserialize;

/// The pauses between these add up to about 40 s, which outlasts a server's restart.
const DEFAULT_ATTEMPTS: u32 = 12;
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
/// S3 answers 400 or 409 with these codes, though the same request may well succeed.
const PASSING_CODES: [&str; 5] =
    ["BadDigest", "IncompleteBody", "RequestTimeout", "OperationAborted", "ConditionalRequestConflict"];
const MOST_QUOTED_CHARS: usize = 300;

/// Repeats requests, and keeps secrets out of their errors.
pub struct Retries {
    attempts: u32,
    secrets: Vec<String>,
}

impl Retries {
    pub fn new<'a>(attempts: Option<NonZeroU32>, secrets: impl IntoIterator<Item = &'a str>) -> Self {
        let secrets = secrets.into_iter().map(str::to_owned).collect();
        Self { attempts: attempts.map_or(DEFAULT_ATTEMPTS, NonZeroU32::get), secrets }
    }

    /// Calls `attempt` until it succeeds, fails for good, or has used up the attempts.
    pub async fn run<T, F: Future<Output = Result<T>>>(&self, attempt: impl Fn() -> F) -> Result<T> {
        let (mut made, mut pause) = (1, FIRST_PAUSE);
        loop {
            let error = match attempt().await {
                Ok(value) => return Ok(value),
                Err(error) => self.without_secrets(error),
            };
            if !error.is_transient() {
                return Err(error);
            }
            if made == self.attempts {
                return Err(Error { message: format!("{error} (attempts: {made})"), ..error });
            }
            tracing::debug!("trying a request again: {error}");
            // Requests that were refused together must not come back together.
            tokio::time::sleep(pause.mul_f64(0.5 + (random_u64() % 500) as f64 / 1000.0)).await;
            (made, pause) = (made + 1, LONGEST_PAUSE.min(pause * 2));
        }
    }

    /// A server may quote the request that it refuses.
    fn without_secrets(&self, error: Error) -> Error {
        let message = self.secrets.iter().fold(error.message, |text, secret| text.replace(secret, "***"));
        Error { message, ..error }
    }
}

pub fn kind_of(status: StatusCode) -> ErrorKind {
    match status.as_u16() {
        401 | 403 => ErrorKind::Denied,
        404 => ErrorKind::NotFound,
        409 | 412 => ErrorKind::Conflict,
        507 => ErrorKind::Full,
        // S3 may report a failure after it has begun to answer with 200.
        200 | 408 | 429 | 500 | 502.. => ErrorKind::Unavailable,
        _ => ErrorKind::InvalidArgument,
    }
}

fn causes<'a>(error: &'a (dyn StdError + 'static)) -> impl Iterator<Item = &'a (dyn StdError + 'static)> {
    iter::successors(Some(error), |&error| error.source())
}

/// The error for a failure of `object_store` or of the transport.
pub fn failure(error: impl StdError + 'static) -> Error {
    let request = causes(&error).find_map(|cause| cause.downcast_ref::<RetryError>());
    if let Some((request, status)) = request.and_then(|request| Some((request, request.status()?))) {
        return refusal(status, request.body().unwrap_or_default());
    }
    let transport = causes(&error).find_map(|cause| cause.downcast_ref::<HttpError>());
    let root = root_cause(&error);
    match transport.map(HttpError::kind) {
        Some(HttpErrorKind::InvalidRequest) => Error::invalid(root),
        _ => Error::unavailable(root),
    }
}

/// Makes an answer with this status or this code of S3's an inner error, so that it ends the attempts and can be told from
/// all others.
pub fn set_apart<T>(
    (status, code): (StatusCode, &str),
    answer: object_store::Result<T>,
) -> object_store::Result<Result<()>> {
    let Err(error) = answer else { return Ok(Ok(())) };
    let request = causes(&error).find_map(|cause| cause.downcast_ref::<RetryError>());
    let fits = request.is_some_and(|it| {
        it.status() == Some(status) || Answer::read(it.body().unwrap_or_default()).code == code
    });
    if fits { Ok(Err(refusal(status, ""))) } else { Err(error) }
}

/// The innermost cause, which is the one that says what happened.
pub fn root_cause(error: &(dyn StdError + 'static)) -> String {
    causes(error).last().unwrap_or(error).to_string()
}

/// Only the code and the message of a refusal. Its other fields repeat the request, with its token.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Answer {
    code: String,
    message: String,
}

impl Answer {
    fn read(body: &str) -> Self {
        quick_xml::de::from_str(body).unwrap_or_default()
    }
}

fn refusal(status: StatusCode, body: &str) -> Error {
    let Answer { code, message } = Answer::read(body);
    let kind = match &*code {
        "ExpiredToken" | "InvalidToken" => ErrorKind::Denied,
        code if PASSING_CODES.contains(&code) => ErrorKind::Unavailable,
        // Only S3's own word shows that something is absent. A gateway may answer 404 while it has no server.
        "NoSuchKey" | "NoSuchUpload" => ErrorKind::NotFound,
        "NoSuchBucket" => ErrorKind::InvalidArgument,
        _ if status == StatusCode::NOT_FOUND => ErrorKind::Unavailable,
        _ => kind_of(status),
    };
    let detail = match format!("{code}: {message}") {
        _ if status.is_redirection() => "; set AWS_REGION to the bucket's region".to_owned(),
        quoted if code.is_empty() || quoted.len() > MOST_QUOTED_CHARS => String::new(),
        quoted => format!(", {quoted:?}"),
    };
    Error::new(kind, format!("the server answered {status}{detail}"))
}
