//! What the standard AWS variables say.

use std::{collections::BTreeMap, env, fs};

use object_store::{RetryConfig, aws::AmazonS3Builder};
use reqwest::{Certificate, Url};
use reshard_base::{Error, Result};

use crate::{retry::Retries, transport::Transport};

pub const HOW_TO_GIVE_CREDENTIALS: &str = "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY (`aws configure \
    export-credentials --format env` prints a profile's), or AWS_SKIP_SIGNATURE=true for a public bucket";
/// With none of these, the credentials come from the cloud's metadata service.
const CREDENTIAL_SOURCES: [&str; 5] = [
    "AWS_ACCESS_KEY_ID",
    "AWS_SECRET_ACCESS_KEY",
    "AWS_WEB_IDENTITY_TOKEN_FILE",
    "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
    "AWS_CONTAINER_CREDENTIALS_FULL_URI",
];
const SECRETS: [&str; 3] = ["AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN", "AWS_SSE_CUSTOMER_KEY_BASE64"];

/// Environment variables. An empty one counts as unset.
#[derive(Clone)]
pub struct Variables(BTreeMap<String, String>);

impl<N: Into<String>, V: Into<String>> FromIterator<(N, V)> for Variables {
    fn from_iter<I: IntoIterator<Item = (N, V)>>(pairs: I) -> Self {
        let mut all: BTreeMap<String, String> =
            pairs.into_iter().map(|(name, value)| (name.into(), value.into())).collect();
        all.retain(|_, value| !value.trim().is_empty());
        Self(all)
    }
}

impl Variables {
    /// Those of this process.
    pub fn of_process() -> Self {
        env::vars_os()
            .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()))
            .collect()
    }

    /// The same, with a default for one variable.
    pub fn or(mut self, name: &str, default: &str) -> Self {
        self.0.entry(name.to_owned()).or_insert_with(|| default.to_owned());
        self
    }

    /// A value that was read from a file often ends with a newline, which is dropped.
    pub(crate) fn get(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(|value| value.trim())
    }

    fn is_true(&self, name: &str) -> bool {
        self.get(name).is_some_and(|value| ["1", "true", "on", "yes", "y"].contains(&&*value.to_lowercase()))
    }

    /// A server's address.
    pub(crate) fn url(&self, name: &str) -> Result<Option<Url>> {
        let Some(text) = self.get(name) else { return Ok(None) };
        let is_plain = |url: &Url| {
            ["http", "https"].contains(&url.scheme())
                && (url.username(), url.password(), url.query(), url.fragment()) == ("", None, None, None)
        };
        Url::parse(text).ok().filter(is_plain).map(Some).ok_or_else(|| {
            Error::invalid(format!("{name} must be like https://HOST:PORT, with no password and no query"))
        })
    }
}

/// How to reach a bucket.
pub struct Settings {
    pub builder: AmazonS3Builder,
    pub transport: Transport,
    pub retries: Retries,
    pub is_anonymous: bool,
    pub has_tls: bool,
}

impl Settings {
    pub fn new(bucket: &str, variables: &Variables) -> Result<Self> {
        let is_anonymous = variables.is_true("AWS_SKIP_SIGNATURE");
        let asks_the_machine =
            !is_anonymous && CREDENTIAL_SOURCES.iter().all(|name| variables.get(name).is_none());
        // Whoever names a profile doesn't want to act as the machine.
        if asks_the_machine
            && (variables.is_true("AWS_EC2_METADATA_DISABLED") || variables.get("AWS_PROFILE").is_some())
        {
            return Err(Error::denied(format!("there are no credentials for S3; {HOW_TO_GIVE_CREDENTIALS}")));
        }
        let endpoint = variables.url("AWS_ENDPOINT_URL_S3")?.or(variables.url("AWS_ENDPOINT_URL")?);
        let is_plain = endpoint.or(variables.url("AWS_ENDPOINT")?).is_some_and(|url| url.scheme() == "http");
        let roots = match variables.get("AWS_CA_BUNDLE") {
            // A machine that needs no certificates may have none.
            _ if is_plain && variables.get("AWS_WEB_IDENTITY_TOKEN_FILE").is_none() => Some(Vec::new()),
            path => path.map(read_certificates).transpose()?,
        };
        let transport = Transport::new(roots)?;

        let mut builder = AmazonS3Builder::new();
        for (name, value) in variables.0.iter().filter(|(name, _)| name.starts_with("AWS_")) {
            if let Ok(key) = name.to_lowercase().parse() {
                builder = builder.with_config(key, value.trim());
            }
        }
        if let Some(url) = variables.get("AWS_EC2_METADATA_SERVICE_ENDPOINT") {
            builder = builder.with_metadata_endpoint(url.trim_end_matches('/'));
        }
        let builder = (builder.with_bucket_name(bucket).with_http_connector(transport.clone()))
            // The signature covers the body's MD5, so a second hash would only cost time.
            .with_unsigned_payload(true)
            // The library would retry neither a damaged upload nor a listing that is cut off. `Retries` does it all.
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });

        let attempts = (variables.get("AWS_MAX_ATTEMPTS").map(str::parse).transpose())
            .map_err(|_| Error::invalid("AWS_MAX_ATTEMPTS must be a whole number above 0"))?;
        let retries = Retries::new(attempts, SECRETS.iter().filter_map(|name| variables.get(name)));
        Ok(Self { builder, transport, retries, is_anonymous, has_tls: !is_plain })
    }
}

fn read_certificates(path: &str) -> Result<Vec<Certificate>> {
    let refuse = |why: String| Error::invalid(format!("cannot use AWS_CA_BUNDLE, {path:?}: {why}"));
    let text = fs::read(path).map_err(|error| refuse(error.to_string()))?;
    let roots = Certificate::from_pem_bundle(&text).ok().filter(|roots| !roots.is_empty());
    roots.ok_or_else(|| refuse("it is not a list of certificates in PEM form".into()))
}
