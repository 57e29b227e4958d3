//! What the commands that talk to a cluster share: their flags, their runtime and their signals.

use std::{path::PathBuf, time::Duration};

use reshard_base::{Context, Error, Result};
use reshard_client::{ConnectOptions, Selector, Store};
use tokio::signal::unix::{SignalKind, signal};

use crate::{INTERRUPTED, files, output::Format};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(15);
const DEFAULT_BULK_TIMEOUT: Duration = Duration::from_secs(1800);
/// How long unfinished tasks get to drop what they own, such as half-written files.
const SHUTDOWN_TIME: Duration = Duration::from_secs(10);

/// The flags of every client command.
#[derive(clap::Args)]
#[command(next_help_heading = "Client options")]
pub struct Client {
    /// The cluster's URL; other users can see flags [default: $RESHARD_URL, else your running `reshard up`]
    #[arg(long)]
    url: Option<String>,
    /// A file that holds the cluster's URL
    #[arg(long, value_name = "FILE", conflicts_with = "url")]
    url_file: Option<PathBuf>,
    /// The longest wait for any one step [default: 15; 1800 to move a model's bytes]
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

    fn options(&self) -> Result<ConnectOptions> {
        let from_file = self.url_file.as_deref().map(files::read_url).transpose()?.map(|url| url.reveal());
        // A command publishes or reads once, so it has no use for a second snapshot to compare with.
        Ok(ConnectOptions {
            url: self.url.clone().or(from_file),
            no_delta: true,
            ..ConnectOptions::default()
        })
    }

    pub async fn connect(&self) -> Result<Store> {
        Store::connect(self.options()?, self.timeout()).await
    }
}

fn parse_seconds(text: &str) -> Result<Duration> {
    let seconds = text.parse::<f64>().ok().filter(|seconds| *seconds > 0.0);
    let seconds = seconds.ok_or_else(|| Error::invalid("expected a number of seconds above 0"))?;
    Ok(Duration::try_from_secs_f64(seconds).unwrap_or(reshard_client::FOREVER))
}

/// Digits are a version's number, and anything else is a pin's name.
pub fn parse_selector(text: &str) -> Result<Selector> {
    Ok(text.parse().map_or_else(|_| Selector::Pin(text.to_owned()), Selector::Number))
}

/// Runs a future on a runtime of its own. The future itself stays on the calling thread.
pub fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Runtime::new().context(|| "cannot start threads")?;
    let outcome = runtime.block_on(future);
    runtime.shutdown_timeout(SHUTDOWN_TIME);
    outcome
}

/// Runs a command until it ends or a signal ends it, and returns its exit code.
pub fn run(command: impl Future<Output = Result<()>>) -> Result<u8> {
    block_on(async {
        let stop = stop_signal()?;
        tokio::select! {
            outcome = command => outcome.map(|()| 0),
            () = stop => Ok(INTERRUPTED),
        }
    })
}

/// Catches SIGINT and SIGTERM from now on. The future resolves at the first.
pub fn stop_signal() -> Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Runs a future on another thread, until it ends or the result is dropped.
pub fn spawn<T: Send + 'static>(future: impl Future<Output = T> + Send + 'static) -> impl Future<Output = T> {
    let task = tokio_util::task::AbortOnDropHandle::new(tokio::spawn(future));
    async { task.await.expect("a task ends early only by a panic") }
}
