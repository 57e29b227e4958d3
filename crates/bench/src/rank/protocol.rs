//! What the benchmark and a rank say to each other: one JSON value a line, on the rank's standard input and
//! output.
//!
//! Times are nanoseconds of the rank's `CLOCK_MONOTONIC`.

use serde::{Deserialize, Serialize};

use super::data::Data;
use crate::workload::Part;

/// The first line that a rank reads. It answers [`Reply::Ready`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Setup {
    pub model: String,
    /// Absent for a reader.
    pub writer: Option<WriterSetup>,
    /// Absent for a writer.
    pub reader: Option<ReaderSetup>,
    pub no_node: bool,
    pub no_delta: bool,
    pub timeout_s: u64,
    pub data: Data,
    pub parts: Vec<Part>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct WriterSetup {
    pub rank: u32,
    pub world_size: u32,
    pub launch: String,
    pub run: String,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ReaderSetup {
    /// Its rank in its group.
    pub rank: u32,
    /// For each part, whether it counts towards `changed_bytes`. Of a host's equal parts, only one does.
    pub counted: Vec<bool>,
    /// The version to fill the arrays with before opening, and to assume.
    pub starts_with: Option<u64>,
}

/// Every later line.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    /// Open the writer or the reader. Answer [`Reply::Ready`].
    Open,
    /// Make this version's data, or spoil the destinations if they are due. Answer [`Reply::Ready`].
    Prepare { version: u64 },
    /// Publish at this time, and wait for the commit but not for the saving. Answer [`Reply::Published`].
    Publish { at_ns: u64 },
    /// Answer [`Reply::Ready`]; stage this version and apply it; answer [`Reply::Read`] or
    /// [`Reply::ReadFailed`]. With `wait`, ask for whatever comes after the version before.
    Read { version: u64, wait: bool },
    /// Compare the destinations with this version, unless the read failed. Answer [`Reply::Checked`].
    Check { version: u64 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply {
    Ready,
    Published(Published),
    Read(Read),
    ReadFailed { error: String },
    Checked(Checked),
}

impl Reply {
    /// The readings of the rank's clock.
    pub fn times(&mut self) -> Vec<&mut u64> {
        match self {
            Self::Published(Published { called_ns, returned_ns, committed_ns, .. }) => {
                vec![called_ns, returned_ns, committed_ns]
            }
            Self::Read(Read { called_ns, staged_ns, applied_ns, .. }) => {
                vec![called_ns, staged_ns, applied_ns]
            }
            _ => Vec::new(),
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Published {
    pub version: u64,
    pub called_ns: u64,
    pub returned_ns: u64,
    pub committed_ns: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Read {
    pub called_ns: u64,
    pub staged_ns: u64,
    pub applied_ns: u64,
    /// Whether this process had read nothing before. The benchmark fills it in.
    #[serde(default)]
    pub is_first: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Checked {
    pub verified_bytes: u64,
    pub wrong_bytes: u64,
    /// The bytes of the counted parts' elements that differ from the version that the rank read before.
    #[serde(default)]
    pub changed_bytes: u64,
    #[serde(default)]
    pub changed_elements: u64,
    /// What came to the rank's own process over TCP since its last check.
    pub received_bytes: u64,
}
