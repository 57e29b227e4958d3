//! The reshard client: publish a model's tensors cut one way, and read them cut another.
//!
//! ```no_run
//! # async fn example() -> reshard_client::Result<()> {
//! use reshard_client::*;
//! let timeout = std::time::Duration::from_secs(60);
//! let store = Store::connect(ConnectOptions::default(), timeout).await?;
//!
//! let shards = vec![Shard::whole("w", DType::U8, &[2, 2])];
//! let mut writer = store.writer("policy", shards, WriterOptions::default(), timeout).await?;
//! let commit = writer.publish(&Sources::contiguous([&[1, 2, 3, 4][..]]), Default::default(), timeout).await?;
//! let version = commit.wait(timeout).await?;
//!
//! let column = vec![Shard::part("w", DType::U8, &[2, 2], &[0, 1], &[2, 1])];
//! let reader = store.reader("policy", column, timeout).await?;
//! let mut out = [0; 2];
//! reader.fetch(Selector::Number(version), &mut Destinations::contiguous([&mut out[..]]), timeout).await?;
//! assert_eq!(out, [2, 4]);
//! # Ok(()) }
//! ```
//!
//! Calls run on the caller's Tokio runtime. Publishes, transfers and lease renewals run on the runtime that called
//! [`Store::connect`], so that must go on running. Once it has ended, holding, reading and opening a writer are refused.

#![forbid(unsafe_code)]
#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod archive;
mod claim;
mod diff;
mod errands;
mod fleet;
mod hold;
mod job;
mod keeper;
mod local;
mod lost_versions;
mod memory;
mod moving_on;
mod pin;
mod quota;
mod reader;
mod replica;
mod rescue;
mod revert;
mod silence;
mod store;
mod turns;
mod upgrade;
mod writer;

pub use archive::ArchiveOptions;
pub use claim::Succession;
pub use diff::{Diff, TensorDiff};
pub use fleet::{BeingWritten, Listing, ListingOptions, NotApplied, Point, Tracer};
pub use hold::{Held, Tensor};
pub use memory::{Device, DeviceMemory, PatchSet, Patched, Pieces, Prior, ViewMemory, Window, WriteError};
pub use reader::{Checked, LastRead, Reader, Staged, Writing};
pub use replica::{Ballot, Move, Vote};
pub use reshard_base::{Error, ErrorCode, ErrorKind, NodeId, Result};
pub use reshard_memory::Sharing;
pub use reshard_net::{Address, Traffic, Url};
pub use reshard_plan::{DType, Destinations, Layout, RawArray, Shard, Sources, Sum, TensorInfo, View};
pub use reshard_wire::{
    Among, ArchiveSettings, ArchiveState, ArchiveStatus, ClusterStatus, Durability, Fleet, Footprint,
    GroupPhase, GroupStatus, HoldStatus, Manifest, ModelSummary, ModelTrace, NodeStats, NodeStatus,
    PublishOptions, Quota, ReaderState, ReaderStatus, Selector, Settings, SyncReport, Tenure, UpgradeStatus,
    Usage, VersionInfo, VersionState, VoterStatus,
};
pub use reshard_wire::{
    launch::{ClaimId, LaunchId},
    limits::check_pin,
};
pub use store::{ConnectOptions, Info, Store};
pub use writer::{
    Commit, Compared, Comparer, DeviceSnapshot, DeviceSource, ExtentSource, HostMemory, Inlet, LaunchState,
    Pages, RankLayout, StepLog, WholeBytes, Writer, WriterMemory, WriterOptions,
};

/// A timeout that never comes.
pub const FOREVER: std::time::Duration = std::time::Duration::MAX;
