//! `reshard node`: gathers a node's settings from flags, the environment and a file, in that order.

use std::{
    ffi::OsString,
    io,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::Command,
};

use bytesize::ByteSize;
use clap::builder::BoolishValueParser;
use futures::FutureExt;
use reshard_base::{Context, Error, Result};
use reshard_net::{Role, Url};
use reshard_node::{Ending, HttpConfig, NodeConfig};
use serde::Deserialize;

use crate::{files, init::url_file, logs, runtime};

const DEFAULT_LISTEN: &str = "127.0.0.1:7400";

#[derive(clap::Args)]
pub struct NodeArgs {
    /// A TOML file of settings, named like the flags but with underscores
    #[arg(long, env = "RESHARD_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// Ignore the signals that a scheduler sends to a whole job, and stop when standard input ends
    #[arg(long)]
    until_input_ends: bool,
    /// For the nodes of a job that has named no archive
    #[arg(long, hide = true)]
    refuse_archives: bool,
    /// For the voters of a job that is over
    #[arg(long, hide = true)]
    trust_log: bool,
    #[command(flatten)]
    settings: Settings,
}

/// Makes a flag a switch that can also be turned off, to override the environment or the file.
trait Switch {
    fn switch(self) -> Self;
}

impl Switch for clap::Arg {
    fn switch(self) -> Self {
        self.num_args(0..=1)
            .require_equals(true)
            .default_missing_value("true")
            .value_name("BOOL")
            .hide_possible_values(true)
            .value_parser(BoolishValueParser::new())
    }
}

#[derive(clap::Args, Deserialize, Default)]
#[serde(deny_unknown_fields)]
struct Settings {
    /// The node's folder
    #[arg(long, env = "RESHARD_DIR")]
    dir: Option<PathBuf>,
    /// The cluster's URL; other users can see flags, so prefer a file [default: $RESHARD_URL, else DIR/node.url]
    #[arg(long)]
    url: Option<String>,
    /// A file that holds the cluster's URL
    #[arg(long, env = "RESHARD_URL_FILE", value_name = "FILE")]
    url_file: Option<PathBuf>,
    /// Where to listen [default: 127.0.0.1:7400]
    #[arg(long, env = "RESHARD_LISTEN", value_name = "HOST:PORT")]
    listen: Option<String>,
    /// Where other hosts reach this node [default: where it listens, with the machine's name for 0.0.0.0]
    #[arg(long, env = "RESHARD_ADVERTISE", value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// The failure domain; one never holds both copies [default: this machine, whatever container the node is in]
    #[arg(long, env = "RESHARD_HOST_ID")]
    host_id: Option<String>,
    /// The site that this node is at, such as a region or a data centre
    #[arg(long, env = "RESHARD_SITE", value_name = "NAME")]
    site: Option<String>,
    /// Its rack at that site
    #[arg(long, env = "RESHARD_RACK", value_name = "NAME")]
    rack: Option<String>,
    /// The Unix socket for this host's clients [default: where clients look by themselves]
    #[arg(long, env = "RESHARD_SOCKET", value_name = "PATH")]
    socket: Option<PathBuf>,
    /// Its permissions, such as 660, for clients that run as other users [default: 600]
    #[arg(long, env = "RESHARD_SOCKET_MODE", value_name = "OCTAL")]
    socket_mode: Option<String>,
    /// Vote in the catalog
    #[arg(long, env = "RESHARD_VOTER", switch())]
    voter: Option<bool>,
    /// Only refused, with what to do instead
    #[arg(long, env = "RESHARD_VOTER_ID", hide = true)]
    voter_id: Option<String>,
    /// Keep copies of versions
    #[arg(long, env = "RESHARD_STORE", switch())]
    store: Option<bool>,
    /// The store's disk is scratch space: an empty one formats itself, as a new store
    #[arg(long, env = "RESHARD_SCRATCH", switch())]
    scratch: Option<bool>,
    /// Confirm deltas without reading back what they rest on; for disks that mend their own damage
    // It saves reading a store's share of the model before each sparse commit. It is off since silent damage then
    // passes into new versions. See journal/bugs/damage-beyond-parity-is-inherited.md.
    #[arg(long, env = "RESHARD_TRUST_DISK", switch())]
    trust_disk: Option<bool>,
    /// Pull straight from the stores, not from other hosts
    #[arg(long, env = "RESHARD_NO_RELAY", switch())]
    no_relay: Option<bool>,
    /// Always pull whole parcels, not changes
    #[arg(long, env = "RESHARD_NO_DELTA", switch())]
    no_delta: Option<bool>,
    /// Memory for stored versions, such as 4GiB [default: a quarter of the cgroup's or the machine's]
    #[arg(long, env = "RESHARD_STORE_MEMORY", value_name = "SIZE")]
    store_memory: Option<ByteSize>,
    /// Memory for staging whole versions [default: half of the cgroup's or the machine's, while it is free]
    #[arg(long, env = "RESHARD_STAGE_MEMORY", value_name = "SIZE")]
    stage_memory: Option<ByteSize>,
    /// Memory for this host's share of its site's copy of the models; 0 keeps nothing [default: a quarter of --stage-memory]
    #[arg(long, env = "RESHARD_KEEP_MEMORY", value_name = "SIZE")]
    keep_memory: Option<ByteSize>,
    /// Disk space for staging what doesn't fit in memory [default: nearly the whole disk]
    #[arg(long, env = "RESHARD_SPILL_DISK", value_name = "SIZE")]
    spill_disk: Option<ByteSize>,
    /// Disk space for stored versions [default: nearly the whole disk]
    #[arg(long, env = "RESHARD_DISK", value_name = "SIZE")]
    disk: Option<ByteSize>,
    /// Threads that move data [default: follows the cores]
    #[arg(long, env = "RESHARD_THREADS")]
    threads: Option<std::num::NonZeroU16>,
    /// Serve the status page, /metrics, /healthz and /readyz here; a port alone is on loopback
    #[arg(long, env = "RESHARD_HTTP", value_name = "[HOST:]PORT")]
    http: Option<String>,
    /// A PEM certificate chain for HTTPS, which other hosts need for the page and the metrics
    #[arg(long, env = "RESHARD_HTTP_CERT", value_name = "FILE")]
    http_cert: Option<PathBuf>,
    /// Its PEM private key
    #[arg(long, env = "RESHARD_HTTP_KEY", value_name = "FILE")]
    http_key: Option<PathBuf>,
    /// Log lines of JSON
    #[arg(long, env = "RESHARD_LOG_JSON", switch())]
    log_json: Option<bool>,
}

impl Settings {
    fn read(path: &Path) -> Result<Self> {
        let text = files::read_text(path)?;
        toml::from_str(&text).map_err(|error| {
            // The parser's own report quotes the line, which may hold the credential.
            let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
            Error::invalid(format!("{path:?}, line {}: {}", before.split('\n').count(), error.message()))
        })
    }

    fn url(&self) -> Option<Result<Url>> {
        match (&self.url, &self.url_file) {
            (Some(url), _) => Some(url.parse()),
            (None, file) => file.as_deref().map(files::read_url),
        }
    }
}

/// `command` is the program with all its arguments, for a node that has to start again.
pub fn node(args: NodeArgs, command: &[OsString]) -> Result<()> {
    let given = args.settings;
    let file = args.config.as_deref().map(Settings::read).transpose()?.unwrap_or_default();
    logs::start("info,openraft=off", given.log_json.or(file.log_json).unwrap_or(false));
    let config = NodeConfig {
        refuses_archives: args.refuse_archives,
        trusts_log: args.trust_log,
        ..merge(given, file)?
    };
    let ending = if args.until_input_ends {
        runtime::ignore_warnings();
        reshard_node::run(config, || Ok(end_of_input()))?
    } else {
        let ending = reshard_node::run(config, runtime::stop_signal)?;
        runtime::note_stop_signals()?;
        ending
    };
    match ending {
        Ending::Stopped => Ok(()),
        Ending::NeedsRestart => restart(command),
    }
}

fn end_of_input() -> impl Future<Output = ()> {
    tokio::task::spawn_blocking(|| io::copy(&mut io::stdin(), &mut io::sink())).map(drop)
}

/// The process keeps its id, so whatever started it can still stop it.
fn restart(command: &[OsString]) -> Result<()> {
    logs::flush();
    if runtime::is_stopped() {
        return Ok(());
    }
    Err(Command::new(&command[0]).args(&command[1..]).exec()).context(|| "cannot start the node again")
}

/// A port alone means loopback.
pub fn http_address(given: &str) -> String {
    given.parse::<u16>().map_or_else(|_| given.to_owned(), |port| format!("127.0.0.1:{port}"))
}

fn parse_mode(text: &str) -> Result<u32> {
    let mode = u32::from_str_radix(text, 8).ok().filter(|mode| *mode <= 0o777);
    mode.ok_or_else(|| Error::invalid(format!("--socket-mode takes three octal digits, not {text:?}")))
}

/// A relative path would go on leading below a disk that is mounted over the working folder. It stays relative only if this
/// user can't reach the folder by its full path.
fn anchored(dir: PathBuf) -> PathBuf {
    std::path::absolute(&dir).ok().filter(|full| full.try_exists().is_ok()).unwrap_or(dir)
}

fn merge(given: Settings, file: Settings) -> Result<NodeConfig> {
    let Some(dir) = given.dir.clone().or(file.dir.clone()) else {
        return Err(Error::invalid("a node needs a folder: give --dir, $RESHARD_DIR or `dir` in --config"));
    };
    if given.voter_id.is_some() || file.voter_id.is_some() {
        return Err(Error::invalid(
            "a node takes no voter_id; give a lost voter's id to `reshard format --voter-id`",
        ));
    }
    let dir = anchored(dir);
    let url = given.url().or_else(Url::from_environment).or_else(|| file.url()).unwrap_or_else(|| {
        files::read_url(&url_file(&dir, Role::Node))
            .context(|| "a node needs the cluster's URL in --url-file, $RESHARD_URL or its folder")
    })?;
    let tls = match (given.http_cert.or(file.http_cert), given.http_key.or(file.http_key)) {
        (Some(_), None) | (None, Some(_)) => {
            return Err(Error::invalid("HTTPS needs both --http-cert and --http-key"));
        }
        (chain, key) => chain.zip(key),
    };
    let bytes = |size: Option<ByteSize>| size.map(|size| size.as_u64());
    Ok(NodeConfig {
        dir,
        url,
        listen: given.listen.or(file.listen).unwrap_or_else(|| DEFAULT_LISTEN.into()),
        advertise: given.advertise.or(file.advertise),
        host_id: given.host_id.or(file.host_id),
        place: reshard_wire::Place::new(
            given.site.or(file.site).as_deref(),
            given.rack.or(file.rack).as_deref(),
        )?,
        socket: given.socket.or(file.socket),
        socket_mode: given.socket_mode.or(file.socket_mode).as_deref().map(parse_mode).transpose()?,
        voter: given.voter.or(file.voter).unwrap_or(false),
        scratch: given.scratch.or(file.scratch).unwrap_or(false),
        store: given.store.or(file.store).unwrap_or(false),
        trust_disk: given.trust_disk.or(file.trust_disk).unwrap_or(false),
        refuses_archives: false,
        trusts_log: false,
        relay: !given.no_relay.or(file.no_relay).unwrap_or(false),
        delta: !given.no_delta.or(file.no_delta).unwrap_or(false),
        store_memory: bytes(given.store_memory.or(file.store_memory)),
        stage_memory: bytes(given.stage_memory.or(file.stage_memory)),
        keep_memory: bytes(given.keep_memory.or(file.keep_memory)),
        spill_disk: bytes(given.spill_disk.or(file.spill_disk)),
        disk: bytes(given.disk.or(file.disk)),
        threads: given.threads.or(file.threads).map(|threads| threads.get().into()),
        http: given.http.or(file.http).map(|given| HttpConfig { listen: http_address(&given), tls }),
    })
}
