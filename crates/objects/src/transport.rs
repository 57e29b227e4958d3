//! HTTP requests that may take any time, as long as their bytes keep moving.

use std::{convert::Infallible, fmt, io, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, future::BoxFuture, stream};
use http_body_util::{BodyExt, StreamBody};
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse,
        HttpResponseBody, HttpService,
    },
};
use reqwest::{Certificate, redirect::Policy};
use reshard_base::{Error, Result};
use tokio::{sync::Notify, time::timeout};

use crate::{pages, retry::root_cause};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A request fails when none of its bytes has moved for this long.
const LONGEST_SILENCE: Duration = Duration::from_secs(60);
const SLICE_BYTES: usize = 128 << 10;

/// What is awaited before each slice of a body is sent.
pub type Pace = Arc<dyn Fn() -> BoxFuture<'static, ()> + Send + Sync>;

/// A pool of connections. It follows no redirect, so a credential goes only where it was addressed.
#[derive(Clone)]
pub struct Transport {
    client: reqwest::Client,
    pace: Option<Pace>,
}

impl Transport {
    /// Trusts `roots`, or else what the machine trusts.
    pub fn new(roots: Option<Vec<Certificate>>) -> Result<Self> {
        let mut builder = (reqwest::Client::builder().redirect(Policy::none()))
            .connect_timeout(CONNECT_TIMEOUT)
            .user_agent(concat!("reshard/", env!("CARGO_PKG_VERSION")));
        if let Some(roots) = roots {
            builder = builder.tls_certs_only(roots);
        }
        let client = (builder.build())
            .map_err(|error| Error::invalid(format!("cannot set up HTTPS: {}", root_cause(&error))))?;
        Ok(Self { client, pace: None })
    }

    /// One with the same connections.
    pub fn paced(&self, pace: Option<Pace>) -> Self {
        Self { client: self.client.clone(), pace }
    }

    pub async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let server = request.uri().authority().map(|server| server.as_str().to_owned()).unwrap_or_default();
        let ((mut head, body), moved) = (request.into_parts(), Arc::new(Notify::new()));
        // In object_store 0.14.3, `is_empty` gives the opposite for a payload.
        let body = if body.content_length() == 0 {
            reqwest::Body::from(Bytes::new())
        } else {
            head.headers.insert(http::header::CONTENT_LENGTH, body.content_length().into());
            self.in_slices(body, moved.clone()).await
        };
        let request =
            http::Request::from_parts(head, body).try_into().map_err(|error| broken(&server, error))?;
        let mut sending = pin!(self.client.execute(request));
        let response = loop {
            tokio::select! {
                biased;
                response = &mut sending => break response.map_err(|error| broken(&server, error))?,
                heard = timeout(LONGEST_SILENCE, moved.notified()) => heard.map_err(|_| silent(&server))?,
            }
        };
        let (head, body) = http::Response::<reqwest::Body>::from(response).into_parts();
        let frames = stream::try_unfold((body, server), |(mut body, server)| async move {
            let frame = timeout(LONGEST_SILENCE, body.frame()).await.map_err(|_| silent(&server))?;
            Ok(frame
                .transpose()
                .map_err(|error| broken(&server, error))?
                .map(|frame| (frame, (body, server))))
        });
        Ok(HttpResponse::from_parts(head, HttpResponseBody::new(StreamBody::new(frames))))
    }

    /// A body that tells `moved` whenever the connection takes more of it.
    async fn in_slices(&self, mut body: HttpRequestBody, moved: Arc<Notify>) -> reqwest::Body {
        let mut slices = Vec::new();
        while let Some(Ok(frame)) = body.frame().await {
            let bytes = frame.into_data().unwrap_or_default();
            slices.extend(bytes.chunks(SLICE_BYTES).map(|slice| bytes.slice_ref(slice)));
        }
        let pace = self.pace.clone();
        let frames = stream::iter(slices).then(move |slice| {
            let (turn, moved) = (pace.as_ref().map(|pace| pace()), moved.clone());
            async move {
                if let Some(turn) = turn {
                    turn.await;
                }
                moved.notify_one();
                Ok::<_, Infallible>(slice)
            }
        });
        reqwest::Body::wrap_stream(frames)
    }
}

/// Leaves out the URL, whose query may be a signature.
fn broken(server: &str, error: reqwest::Error) -> HttpError {
    let kind = if error.is_builder() { HttpErrorKind::InvalidRequest } else { HttpErrorKind::Request };
    let what =
        if error.is_connect() { "cannot connect to" } else { "a request failed on its way to or from" };
    HttpError::new(kind, io::Error::other(format!("{what} {server}: {}", root_cause(&error.without_url()))))
}

fn silent(server: &str) -> HttpError {
    let message = format!("{server} has been silent for {} s", LONGEST_SILENCE.as_secs());
    HttpError::new(HttpErrorKind::Timeout, io::Error::other(message))
}

impl fmt::Debug for Transport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Transport")
    }
}

#[async_trait::async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        match pages::is_asked_for(&request) {
            true => pages::check(self.send(request).await?).await,
            false => self.send(request).await,
        }
    }
}

impl HttpConnector for Transport {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[cfg(test)]
mod tests {
    use tokio::{io::AsyncReadExt, net::TcpListener};

    use super::*;
    use crate::retry::failure;

    #[tokio::test]
    async fn a_server_that_never_answers_is_given_up() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let server = listener.local_addr().unwrap();
        let request = http::Request::get(format!("http://{server}/")).body(HttpRequestBody::empty()).unwrap();
        let transport =
            Transport { client: reqwest::Client::builder().no_proxy().build().unwrap(), pace: None };
        let sending = tokio::spawn(async move { transport.send(request).await });
        let (mut connection, _) = listener.accept().await.unwrap();
        connection.read_u8().await.unwrap();
        tokio::time::pause();
        let error = failure(sending.await.unwrap().unwrap_err());
        assert_eq!(error, Error::unavailable(format!("{server} has been silent for 60 s")));
    }
}
