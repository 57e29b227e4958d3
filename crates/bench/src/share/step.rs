//! The fixed steps that the coordinator asks of each machine. None carries a path or a command.

use std::{collections::BTreeMap, ops::Add};

use reshard_client::LaunchId;
use reshard_client::NodeStats;
use reshard_lab::Usage;
use serde::{Deserialize, Serialize};

use super::rates::Rates;
use crate::{
    rank::protocol::{Order, Reply},
    topology::Team,
    workload::Action,
};

#[derive(Clone, Serialize, Deserialize)]
pub enum Step {
    /// Read the clock.
    Clock,
    /// Start the nodes of the cluster that has this administrator's URL.
    StartNodes { url: String },
    /// Start the ranks, and wait until they have connected.
    StartRanks { launch: LaunchId },
    /// Kill the writers, and start those that publish this version.
    RelaunchWriters { launch: LaunchId, version: u64 },
    /// Before this version, end the reader hosts that leave, and replace the readers that turn over.
    Churn { version: u64 },
    /// Measure the rates of memory and disk, and get ready for the next step.
    ProbeMachine,
    /// Measure the link, with all machines sending in a ring. Gives all of the machine's rates.
    ProbeLink,
    /// Give each rank of a team an order.
    Tell { team: Team, order: Order },
    /// Wait for one reply from each rank of a team.
    Hear { team: Team },
    /// Read the counters of the nodes on these hosts.
    Count { hosts: Vec<usize> },
    /// Measure what the processes have used.
    Measure,
    /// Measure what the stores' folders take on disk.
    MeasureDisks,
    /// Begin or undo a fault.
    Fault { host: usize, action: Action, undo: bool },
}

/// What a step found. Each step fills at most one field, and the machines' outcomes add up to the cluster's.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Outcome {
    pub clock_ns: u64,
    /// Each with the rank's host.
    pub replies: Vec<(usize, Reply)>,
    pub counters: BTreeMap<usize, Counters>,
    /// One entry for each process.
    pub usage: Vec<Used>,
    pub disk_used_bytes: u64,
    pub rates: Vec<Rates>,
}

impl Outcome {
    pub fn absorb(&mut self, other: Self) {
        self.replies.extend(other.replies);
        self.counters.extend(other.counters);
        self.usage.extend(other.usage);
        self.disk_used_bytes += other.disk_used_bytes;
        self.rates.extend(other.rates);
    }
}

/// The kinds of process that costs are reported for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Writer,
    Store,
    /// Any node that votes, even if it also stores.
    Voter,
    Stager,
    Reader,
}

/// What one process has used so far.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Used {
    pub kind: Kind,
    pub host: usize,
    pub usage: Usage,
}

/// A host's counters since the run began, across restarts of its node.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    pub received_bytes: u64,
    pub stored_bytes: u64,
    pub staged_bytes: u64,
    pub store_sent_bytes: u64,
    pub relay_sent_bytes: u64,
    pub keep_memory_bytes: u64,
    pub keep_busy_us: u64,
    pub catalog_messages: u64,
    pub catalog_bytes: u64,
    pub leader: bool,
}

impl From<NodeStats> for Counters {
    fn from(stats: NodeStats) -> Self {
        Self {
            received_bytes: stats.received_bytes,
            stored_bytes: stats.stored_bytes,
            staged_bytes: stats.staged_bytes,
            store_sent_bytes: stats.store_sent_bytes,
            relay_sent_bytes: stats.relay_sent_bytes,
            keep_memory_bytes: stats.usage.keep_memory_bytes,
            keep_busy_us: stats.keep_busy_us,
            catalog_messages: stats.catalog_messages,
            catalog_bytes: stats.catalog_bytes,
            leader: stats.leader,
        }
    }
}

impl Add for Counters {
    type Output = Self;

    /// Adds what a later process of the node has counted.
    fn add(self, later: Self) -> Self {
        Self {
            received_bytes: self.received_bytes + later.received_bytes,
            stored_bytes: self.stored_bytes + later.stored_bytes,
            staged_bytes: self.staged_bytes + later.staged_bytes,
            store_sent_bytes: self.store_sent_bytes + later.store_sent_bytes,
            relay_sent_bytes: self.relay_sent_bytes + later.relay_sent_bytes,
            keep_memory_bytes: later.keep_memory_bytes,
            keep_busy_us: self.keep_busy_us + later.keep_busy_us,
            catalog_messages: self.catalog_messages + later.catalog_messages,
            catalog_bytes: self.catalog_bytes + later.catalog_bytes,
            leader: later.leader,
        }
    }
}
