//! The command lines.

use std::{path::PathBuf, str::FromStr};

use clap::{Args, builder::TypedValueParser};
use reshard_base::{Error, Result};

use crate::record::FaultKind;

/// The longest run: a week.
const MAX_SECONDS: u64 = 7 * 24 * 3600;
/// The most that two machines' clocks may differ: an hour.
const MAX_SKEW_MS: i64 = 3_600_000;

/// The arguments of `reshard-chaos`.
#[derive(Args, Debug)]
pub struct ChaosArgs {
    /// Picks the faults and the clients' choices, but not their timing [default: random]
    #[arg(long)]
    pub(crate) seed: Option<u64>,
    /// How long to go on starting faults
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..=MAX_SECONDS))]
    pub(crate) seconds: u64,
    /// How many nodes vote
    #[arg(long, default_value = "5", value_parser = voter_counts())]
    pub(crate) voters: usize,
    /// Put the stores in three racks, which also fail as a whole, and keep three copies of one model
    #[arg(long)]
    pub(crate) racks: bool,
    /// Put the reader hosts at a far site, which also fails as a whole (needs root)
    #[arg(long)]
    pub(crate) sites: bool,
    /// Use only these kinds of fault [default: all that this machine can do]
    #[arg(long, value_delimiter = ',', value_name = "KIND,...")]
    pub(crate) faults: Vec<FaultKind>,
    /// Where to put the nodes' disks [default: a temporary folder]
    #[arg(long, value_name = "DIR")]
    pub(crate) dir: Option<PathBuf>,
    /// Where to write the record and the logs [default: a temporary folder, kept after a violation]
    #[arg(long, value_name = "DIR")]
    pub(crate) out: Option<PathBuf>,
    /// Print the report as JSON
    #[arg(long)]
    pub(crate) json: bool,

    /// Only run the recorded clients, against the cluster at --url. They publish models named chaos-*
    #[arg(long, group = "mode", requires_all = ["out", "url"], help_heading = "On separate machines")]
    pub(crate) load: bool,
    /// With --load: an administrator's URL
    #[arg(long, env = "RESHARD_URL", hide_env_values = true, help_heading = "On separate machines")]
    pub(crate) url: Option<String>,
    /// With --load: this machine's share of the clients, counted from 0
    #[arg(long, default_value = "0/1", value_name = "I/N", help_heading = "On separate machines")]
    pub(crate) part: Share,
    /// Only add the intact extents in a node's folder to the record
    #[arg(long, group = "mode", requires = "out", value_name = "DIR", help_heading = "On separate machines")]
    pub(crate) list_extents: Option<PathBuf>,
    /// With --list-extents: listings with one name are judged together, so list every store under it
    #[arg(long, default_value = "final", value_name = "NAME", help_heading = "On separate machines")]
    pub(crate) survey: String,
    /// Only judge the records in these folders and below
    #[arg(long, group = "mode", num_args = 1.., value_name = "DIR", help_heading = "On separate machines")]
    pub(crate) check: Vec<PathBuf>,
    /// With --check: the most that two machines' clocks differed
    #[arg(long, default_value_t = 0, value_name = "MS", help_heading = "On separate machines")]
    #[arg(value_parser = clap::value_parser!(i64).range(0..=MAX_SKEW_MS))]
    pub(crate) skew_ms: i64,
}

fn voter_counts() -> impl TypedValueParser<Value = usize> {
    clap::builder::PossibleValuesParser::new(["3", "5"]).try_map(|count| count.parse::<usize>())
}

/// The arguments of one client.
#[derive(Args, Debug)]
pub struct WorkerArgs {
    /// What to do, as JSON
    pub(crate) job: String,
}

/// Which of several machines this is, and so which of the clients it runs.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Share {
    pub index: usize,
    pub count: usize,
}

impl FromStr for Share {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let numbers =
            text.split_once('/').and_then(|(index, count)| index.parse().ok().zip(count.parse().ok()));
        match numbers {
            Some((index, count)) if index < count => Ok(Self { index, count }),
            _ => Err(Error::invalid(format!("{text:?} is not I/N with I below N, such as 0/3"))),
        }
    }
}
