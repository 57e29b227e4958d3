//! The command lines of `bench`, `plan` and `bench-worker`.

use std::{ffi::OsString, path::PathBuf};

use clap::{Args, ValueEnum, value_parser};

/// Which workload to take, and how to spread it over hosts.
#[derive(Args, Clone, Debug)]
pub(crate) struct JobArgs {
    /// A workload file, or the name of a built-in one [default: halvard-small]
    pub workload: Option<PathBuf>,
    /// Take a workload small enough for a laptop
    #[arg(long, conflicts_with = "workload")]
    pub quick: bool,
    /// Change one key of the workload, as in readers.0.shuffled=true; may be repeated
    #[arg(long, value_name = "KEY=JSON")]
    pub set: Vec<String>,
    /// Use N storage hosts of their own, and no node on trainer hosts
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(2..=4096))]
    pub stores: Option<u32>,
    /// Run no node on reader hosts: every reader pulls for itself
    #[arg(long)]
    pub no_stagers: bool,
    /// Let every reader host pull straight from the stores
    #[arg(long)]
    pub no_relay: bool,
}

/// Where a committed version's two copies are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum DurabilityArg {
    Disk,
    Memory,
}

/// Starts a cluster and one process per rank, runs a workload and checks every byte.
#[derive(Args, Clone, Debug)]
pub struct BenchArgs {
    #[command(flatten)]
    pub(crate) job: JobArgs,
    /// Print the report as JSON
    #[arg(long)]
    pub(crate) json: bool,
    /// Write the report so far to FILE as JSON, after every version
    #[arg(long, value_name = "FILE")]
    pub(crate) report: Option<PathBuf>,
    /// Publish N versions, whatever the workload says
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..))]
    pub(crate) versions: Option<u64>,
    /// Give each host its own network namespace, capped at M Mbit/s each way (needs root)
    #[arg(long, value_name = "M", value_parser = mbit, conflicts_with = "machines")]
    pub(crate) link_mbit: Option<f64>,
    /// Work out the bound for links of M Mbit/s, without capping them
    #[arg(long, value_name = "M", value_parser = mbit, conflicts_with = "link_mbit")]
    pub(crate) bound_mbit: Option<f64>,
    /// Where the two copies of a version are when it commits
    #[arg(long, value_enum, default_value = "disk")]
    pub(crate) durability: DurabilityArg,
    /// Always send whole parcels
    #[arg(long)]
    pub(crate) no_delta: bool,
    /// Use TLS on loopback too
    #[arg(long, conflicts_with = "plain")]
    pub(crate) tls: bool,
    /// Use no TLS between hosts
    #[arg(long)]
    pub(crate) plain: bool,
    /// Draw where each host's time went in the last version, as SVG
    #[arg(long, value_name = "FILE")]
    pub(crate) timeline: Option<PathBuf>,
    /// Write when each rank ended each phase, as one line of JSON for each version
    #[arg(long, value_name = "FILE")]
    pub(crate) times: Option<PathBuf>,
    /// Make the run's folder, with the nodes' data and all logs, inside DIR [default: the temporary folder]
    #[arg(long)]
    pub(crate) dir: Option<PathBuf>,
    /// First measure each machine's memory, disk and link rates, and report them too
    #[arg(long)]
    pub(crate) probe: bool,
    /// Keep the run's folder
    #[arg(long)]
    pub(crate) keep: bool,
    /// Run even if the machine seems to have too little memory or disk
    #[arg(long)]
    pub(crate) no_room_check: bool,
    /// Give up on a rank or a node after this long [default: 180, and 100 more for each GB of the largest host]
    #[arg(long, value_name = "SECONDS", value_parser = value_parser!(u64).range(1..=86_400))]
    pub(crate) timeout: Option<u64>,
    /// Pass ARG on to every `reshard node`; may be repeated
    #[arg(long, value_name = "ARG", allow_hyphen_values = true)]
    pub(crate) node_arg: Vec<OsString>,
    /// Run this program, with arguments split at spaces, as each rank
    #[arg(long, value_name = "COMMAND")]
    pub(crate) rank_command: Option<String>,
    /// After a `restart` fault, run this other `reshard`, with arguments split at spaces, as that node
    #[arg(long, value_name = "COMMAND")]
    pub(crate) upgrade_command: Option<String>,
    /// Spread the hosts over these machines, each of which runs this same command
    #[arg(long, value_name = "HOST[:PORT],...", value_delimiter = ',', requires = "machine")]
    pub(crate) machines: Vec<String>,
    /// This machine's place in --machines, from 0. Machine 0 coordinates and reports
    #[arg(long, value_name = "INDEX", requires = "machines")]
    pub(crate) machine: Option<usize>,
    /// A file with the secret that the machines share [default: $RESHARD_BENCH_SECRET]
    #[arg(long, value_name = "FILE", requires = "machines")]
    pub(crate) secret_file: Option<PathBuf>,
}

/// Plans a workload of any size without moving bytes.
#[derive(Args, Clone, Debug)]
pub struct PlanArgs {
    #[command(flatten)]
    pub(crate) job: JobArgs,
    /// Print the report as JSON
    #[arg(long)]
    pub(crate) json: bool,
    /// The links' rate in Mbit/s, for the bound
    #[arg(long, value_name = "M", value_parser = mbit, default_value = "200000")]
    pub(crate) link_mbit: f64,
    /// How many versions are retained, for the size of the disks [default: 4, or more for readers that lag]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub(crate) retain: Option<u32>,
    /// How many stores hold each byte
    #[arg(long, value_name = "2|3", default_value_t = 2)]
    pub(crate) copies: u32,
    /// The model's --archive-every, if it has an archive. The disks then have room for what waits for a dead bucket
    #[arg(long, value_name = "N")]
    pub(crate) archive_every: Option<u32>,
}

/// Runs one rank of a benchmark, which gives it orders on standard input.
#[derive(Args, Clone, Debug)]
pub struct WorkerArgs {}

fn mbit(text: &str) -> Result<f64, String> {
    let rate = text.parse().ok().filter(|rate| (1.0..=1e7).contains(rate));
    rate.ok_or_else(|| "a rate in Mbit/s lies between 1 and 10000000".to_owned())
}
