//! A workload file as it is written. Checks that span several keys are in the parent module.

use std::{collections::BTreeMap, fmt, ops::RangeInclusive, time::Duration};

use reshard_base::{Error, Result};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::Shares;

/// How many ranks share a host, unless a reader group says otherwise.
pub const RANKS_PER_HOST: u32 = 8;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct File {
    pub name: String,
    #[serde(default)]
    pub seed: u64,
    pub versions: u64,
    #[serde(default)]
    pub revert: bool,
    #[serde(default = "everything")]
    pub changed_fraction: Shares,
    #[serde(default)]
    pub interval_ms: u32,
    #[serde(default)]
    pub changes: Changes,
    pub spoiled_fraction: Option<f64>,
    pub tensors: Vec<TensorEntry>,
    pub writers: WritersEntry,
    pub readers: Vec<ReadersEntry>,
    #[serde(default)]
    pub faults: Vec<Fault>,
    #[serde(default)]
    pub events: BTreeMap<String, Vec<u64>>,
    #[serde(default)]
    pub sites: BTreeMap<String, SiteLink>,
    pub racks: Option<usize>,
}

/// The link between a far site and the trainer's.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteLink {
    pub mbit: f64,
    #[serde(default)]
    pub round_trip_ms: f64,
}

impl File {
    pub fn parse(text: &str) -> Result<Self> {
        let mut json = serde_json::Deserializer::from_str(text);
        let file = serde_path_to_error::deserialize(&mut json)
            .map_err(|error| Error::invalid(error.to_string().replace(char::is_control, "?")))?;
        json.end().map_err(|error| Error::invalid(error.to_string()))?;
        Ok(file)
    }
}

fn everything() -> Shares {
    Shares::constant(1.0)
}

fn ranks_per_host() -> u32 {
    RANKS_PER_HOST
}

fn one() -> u64 {
    1
}

/// What happens to an element that changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Changes {
    /// It is drawn anew.
    #[default]
    Random,
    /// Its bit pattern moves a little, as under an optimiser.
    Steps,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TensorEntry {
    pub name: String,
    pub shape: Vec<u64>,
    pub dtype: Element,
    pub count: Option<u64>,
    pub changed_fraction: Option<Shares>,
}

/// A workload's dtype. The checker keeps its own table, so that it owes nothing to the planner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Element {
    F64,
    F32,
    F16,
    Bf16,
    F8E4m3,
    F8E5m2,
    I64,
    I32,
    I16,
    I8,
    U8,
    Bool,
}

impl Element {
    pub fn bytes(self) -> u64 {
        match self {
            Self::F64 | Self::I64 => 8,
            Self::F32 | Self::I32 => 4,
            Self::F16 | Self::Bf16 | Self::I16 => 2,
            Self::F8E4m3 | Self::F8E5m2 | Self::I8 | Self::U8 | Self::Bool => 1,
        }
    }
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WritersEntry {
    pub mesh: Vec<u32>,
    pub rules: Vec<RuleEntry>,
    #[serde(default)]
    pub relaunch_at: Vec<u64>,
    #[serde(default)]
    pub relaunch_meshes: BTreeMap<u64, Vec<u32>>,
    #[serde(default)]
    pub relaunch_pauses_ms: BTreeMap<u64, u32>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReadersEntry {
    pub name: String,
    pub mesh: Vec<u32>,
    pub rules: Vec<RuleEntry>,
    #[serde(default = "one")]
    pub every: u64,
    #[serde(default)]
    pub lag: u16,
    #[serde(default)]
    pub start_delay_ms: u32,
    #[serde(default = "one")]
    pub from_version: u64,
    pub until_version: Option<u64>,
    pub starts_with: Option<u64>,
    #[serde(default)]
    pub turnover: f64,
    #[serde(default = "ranks_per_host")]
    pub ranks_per_host: u32,
    #[serde(default)]
    pub shuffled: bool,
    pub late: Option<Late>,
    pub site: Option<String>,
    #[serde(default)]
    pub offset: u64,
    pub loads_until: Option<u64>,
    pub replace_every: Option<u64>,
}

/// The last hosts of a reader group, which join after the others.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Late {
    pub hosts: usize,
    pub from_version: u64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RuleEntry {
    #[serde(rename = "match")]
    pub glob: String,
    pub placements: Vec<Placement>,
    #[serde(default)]
    pub only: BTreeMap<usize, Only>,
}

/// What one mesh dimension does to a tensor.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub enum Placement {
    Replicate,
    Split(usize),
}

impl TryFrom<String> for Placement {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match text.strip_prefix('S').and_then(|axis| axis.parse().ok()) {
            Some(axis) => Ok(Self::Split(axis)),
            None if text == "R" => Ok(Self::Replicate),
            None => Err(format!("{text:?} is neither \"R\" nor \"S<dimension>\"")),
        }
    }
}

/// Which coordinate of a mesh dimension holds a tensor.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "Value")]
pub enum Only {
    At(u64),
    ByIndex,
}

impl TryFrom<Value> for Only {
    type Error = String;

    fn try_from(value: Value) -> Result<Self, String> {
        match value.as_u64() {
            Some(coordinate) => Ok(Self::At(coordinate)),
            None if value == "i" => Ok(Self::ByIndex),
            None => Err(format!("{value} is neither a coordinate nor \"i\"")),
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub version: u64,
    pub phase: Phase,
    pub at: f64,
    pub action: Action,
    pub node: Target,
    pub for_ms: Option<u32>,
    /// In place of `for_ms`: the fault is undone once this version has been checked.
    pub until_version: Option<u64>,
    pub down_from: Option<u64>,
}

impl Fault {
    /// How long it lasts, unless it lasts until a version.
    pub fn length(&self) -> Duration {
        Duration::from_millis(self.for_ms.unwrap_or(0).into())
    }

    /// The versions in which it keeps a site cut off, if it lasts until a version.
    pub fn outage_of(&self, site: &str) -> Option<RangeInclusive<u64>> {
        let cuts_it =
            self.action == Action::Partition && matches!(&self.node, Target::Site(name) if name == site);
        self.until_version.filter(|_| cuts_it).map(|until| self.version..=until)
    }

    /// For a node that returns, the version before which it is killed.
    pub fn killed_before(&self) -> Option<u64> {
        (self.action == Action::Return).then(|| self.down_from.unwrap_or(self.version))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    Publish,
    Fetch,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Kill,
    KillWipe,
    /// The node stops cleanly, and starts again.
    Restart,
    Pause,
    Slow,
    Partition,
    /// The node has been killed earlier, and starts again.
    Return,
    SlowDisk,
    HangDisk,
    /// The host's node and ranks run only half of the time.
    HalfCpu,
    /// The host's node stalls again and again, for ever longer.
    Limp,
    PauseRanks,
}

impl Action {
    pub fn stops_node(self) -> bool {
        matches!(self, Self::Kill | Self::KillWipe | Self::Restart | Self::Pause | Self::Return)
    }

    pub fn hits_link(self) -> bool {
        matches!(self, Self::Slow | Self::Partition)
    }

    pub fn hits_disk(self) -> bool {
        matches!(self, Self::SlowDisk | Self::HangDisk)
    }

    /// Whether the host's ranks can go on reading under it, so that it may last for several versions.
    pub fn may_last(self) -> bool {
        self.hits_disk() || matches!(self, Self::Slow | Self::HalfCpu | Self::Limp)
    }
}

impl fmt::Display for Action {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// What a fault hits.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "Value")]
pub enum Target {
    Store(usize),
    Stager(usize),
    /// A reader host, with or without a node.
    Reader(usize),
    Leader,
    /// All of its hosts at once.
    Rack(usize),
    /// Its link, or else all of its hosts at once.
    Site(String),
}

impl TryFrom<Value> for Target {
    type Error = String;

    fn try_from(value: Value) -> Result<Self, String> {
        let store = value.as_u64().map(|index| Self::Store(index as usize));
        let index = |prefix| value.as_str()?.strip_prefix(prefix)?.parse().ok();
        let host = index("stager:").map(Self::Stager).or(index("reader:").map(Self::Reader));
        let site = value.as_str().and_then(|it| it.strip_prefix("site:")).map(|name| Self::Site(name.into()));
        let target = store
            .or(host)
            .or(index("rack:").map(Self::Rack))
            .or(site)
            .or((value == "leader").then_some(Self::Leader));
        target.ok_or_else(|| {
            format!("{value} is not a store's index, \"leader\", \"stager:K\", \"reader:K\", \"rack:K\" or \"site:NAME\"")
        })
    }
}
