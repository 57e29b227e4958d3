//! The stable names of errors' causes.

use serde::{Deserialize, Serialize};

macro_rules! codes {
    ($($(#[$doc:meta])* $variant:ident = $name:literal,)*) => {
        /// An error's cause, for programs. Its message is only for people, and may change in any release.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
        pub enum ErrorCode {
            $($(#[$doc])* #[serde(rename = $name)] $variant,)*
            /// Nothing is known beyond the kind. A later release's code reads as this.
            #[default]
            #[serde(other, rename = "")]
            General,
        }

        impl ErrorCode {
            /// The code with this name, or [`Self::General`].
            pub fn named(name: &str) -> Self {
                match name {
                    $($name => Self::$variant,)*
                    _ => Self::General,
                }
            }

            pub(crate) fn name(self) -> Option<&'static str> {
                match self {
                    $(Self::$variant => Some($name),)*
                    Self::General => None,
                }
            }
        }
    };
}

// In the order of the alphabet. A released name never changes.
codes! {
    /// An object of an archive is wrong or missing.
    DamagedArchive = "damaged_archive",
    /// What a store was sent doesn't agree with its seal.
    DamagedPut = "damaged_put",
    /// A publish has a NaN, or a weight that has become infinite. The other ranks of its group get this code too.
    Diverged = "diverged",
    /// A change was answered so late that the catalog can't tell whether it has made it.
    ForgottenRequest = "forgotten_request",
    /// A rank's own tensors were refused, before it joined its writer group.
    InvalidShards = "invalid_shards",
    /// The system reported an I/O error, as it does for a failing disk.
    IoError = "io_error",
    /// The trainer doesn't have the model's claim, so it may open no writer.
    LaunchReplaced = "launch_replaced",
    /// A message or a record is damaged.
    MalformedMessage = "malformed_message",
    /// The peer's release and this one have no version of the protocol in common.
    NoCommonProtocol = "no_common_protocol",
    /// A node serves no calls until its disk, an operator or other nodes have come.
    NodeWaiting = "node_waiting",
    /// The version was skipped by its archive, or was never due.
    NotArchived = "not_archived",
    /// The catalog is older than one that this process has seen, or has forked from it.
    OlderCatalog = "older_catalog",
    /// The version would take its models over their quota.
    OverQuota = "over_quota",
    /// A rank's tensors are no longer those that it declared. The other ranks of its group get this code too.
    TensorsChanged = "tensors_changed",
    /// A message or a record is sound, but needs a later release.
    UnknownMessage = "unknown_message",
    /// The process's release can't run at the cluster's feature level, or the call takes a higher level.
    UnsupportedFeatureLevel = "unsupported_feature_level",
    /// No store gives the version now, and the pin or the latest number that led to it has moved on.
    VersionLeft = "version_left",
    /// The version can't be read, since it was lost between its commit and its saving.
    VersionLost = "version_lost",
}
