//! What the commands that talk to a cluster share: their flags, and how they connect.

use std::{path::PathBuf, time::Duration};

use reshard_base::{Error, Result};
use reshard_client::{ConnectOptions, Selector, Store, Url};

use crate::{files, output::Format};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(15);
const DEFAULT_BULK_TIMEOUT: Duration = Duration::from_secs(1800);

/// The flags of every client command.
#[derive(clap::Args, Clone)]
#[command(next_help_heading = "Client options")]
pub struct Client {
    /// The cluster's URL; other users can see flags [default: $RESHARD_URL, else your running `reshard up`]
    #[arg(long)]
    url: Option<String>,
    /// A file that holds the cluster's URL
    #[arg(long, value_name = "FILE", conflicts_with = "url")]
    url_file: Option<PathBuf>,
    /// The longest wait for any one step [default: 15; 1800 to move or read back a model's bytes]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    timeout: Option<Duration>,
    #[command(flatten)]
    pub format: Format,
}

impl Client {
    pub fn timeout(&self) -> Duration {
        self.timeout.unwrap_or(DEFAULT_TIMEOUT)
    }

    /// The timeout of a step that takes longer for a larger model.
    pub fn bulk_timeout(&self) -> Duration {
        self.timeout.unwrap_or(DEFAULT_BULK_TIMEOUT)
    }

    /// A command that reads does so once, and has no use for a base.
    pub async fn connect(&self) -> Result<Store> {
        self.connect_with(ConnectOptions { no_delta: true, ..Default::default() }).await
    }

    /// [`Self::connect`], for a command that `reshard upgrade` should list under this word.
    pub async fn connect_as(&self, purpose: &'static str) -> Result<Store> {
        self.connect_with(ConnectOptions { no_delta: true, purpose: Some(purpose), ..Default::default() })
            .await
    }

    /// Lets the stores keep what is published as deltas from the last version.
    pub async fn connect_to_publish(&self) -> Result<Store> {
        self.connect_with(ConnectOptions::default()).await
    }

    /// The URL that a flag or the environment gives.
    pub fn url(&self) -> Option<Result<Url>> {
        let from_file = || self.url_file.as_deref().map(files::read_url);
        self.url.as_deref().map(str::parse).or_else(from_file).or_else(Url::from_environment)
    }

    async fn connect_with(&self, options: ConnectOptions) -> Result<Store> {
        let from_file = self.url_file.as_deref().map(files::read_url).transpose()?.map(|url| url.reveal());
        let options = ConnectOptions { url: self.url.clone().or(from_file), ..options };
        Store::connect(options, self.timeout()).await
    }
}

pub fn parse_seconds(text: &str) -> Result<Duration> {
    let seconds = text.parse::<f64>().ok().filter(|seconds| *seconds > 0.0);
    let seconds = seconds.ok_or_else(|| Error::invalid("expected a number of seconds above 0"))?;
    Ok(Duration::try_from_secs_f64(seconds).unwrap_or(reshard_client::FOREVER))
}

/// A version's number, a pin's name, or `step:N`.
pub fn parse_selector(text: &str) -> Result<Selector> {
    text.parse()
}

/// A version that may be left out, given by position or, as `export` takes it, by a flag.
#[derive(clap::Args)]
pub struct VersionArg {
    #[arg(value_parser = parse_selector)]
    version: Option<Selector>,
    #[arg(long = "version", hide = true, conflicts_with = "version", value_parser = parse_selector)]
    version_flag: Option<Selector>,
}

impl VersionArg {
    pub fn selector(self) -> Option<Selector> {
        self.version.or(self.version_flag)
    }
}
