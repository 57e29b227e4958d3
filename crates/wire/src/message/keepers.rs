//! How the reader hosts of one site learn which of them keeps each extent. See `journal/keepers.md`.

use std::collections::BTreeSet;

use bytes::Bytes;
use reshard_base::{Hash, checksum, wire::is_default};
use serde::{Deserialize, Serialize};

use super::Spares;
use crate::PublishId;

/// Extents are dealt to keepers in this many buckets, so that a table fits every layout.
pub const BUCKETS: usize = 1024;
/// At a site that has stores, fewer hosts than this keep nothing. Each would hold much of the model, to spare the stores little.
const MIN_KEEPERS_BESIDE_STORES: usize = 4;

/// The bucket of an extent.
pub fn bucket_of(extent: u32) -> usize {
    extent as usize % BUCKETS
}

/// A set of buckets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Buckets(Bytes);

impl Buckets {
    /// Whether it has this one.
    pub fn has(&self, bucket: usize) -> bool {
        self.0.get(bucket / 8).is_some_and(|bits| bits >> (bucket % 8) & 1 == 1)
    }

    /// The buckets of these extents.
    pub fn of(extents: impl IntoIterator<Item = u32>) -> Self {
        let mut bits = Vec::new();
        for bucket in extents.into_iter().map(bucket_of) {
            bits.resize(bits.len().max(bucket / 8 + 1), 0);
            bits[bucket / 8] |= 1 << (bucket % 8);
        }
        Self(bits.into())
    }
}

/// What a node tells the leader about one model that its host reads or keeps.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keeping {
    /// Whether it has memory for keeping. Without that it only asks the others.
    pub has_memory: bool,
    /// The buckets of which it has something, or is fetching something.
    pub buckets: Buckets,
    /// The publishes of which it has something.
    pub publishes: Vec<PublishId>,
    /// The epoch of the table that it has.
    pub epoch: Option<u64>,
    /// Only if it reads from stores at another site.
    #[serde(default, skip_serializing_if = "is_default")]
    pub far: Option<Box<FarKeeping>>,
}

/// What a host behind a link between sites tells besides.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FarKeeping {
    /// Those of its buckets that have another keeper.
    pub spare_buckets: Buckets,
    /// The publishes that its readers have, or are loading. Stores keep the deltas that lead on from them.
    pub bases: BTreeSet<PublishId>,
    /// The keepers that it has left in its last transfer, for spares that were quicker.
    #[serde(default, skip_serializing_if = "is_default")]
    pub slow: Vec<String>,
}

/// The leader's answer to a [`Keeping`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeeperNews {
    /// The table, if it has changed.
    #[serde(rename = "new_table", default, skip_serializing_if = "Option::is_none")]
    pub table: Option<super::Update<Keepers, super::KeeperChanges>>,
    /// Those of the node's publishes that were aborted, deleted or lost.
    pub gone: Vec<PublishId>,
    /// The latest publish among the model's versions. It may rest on earlier ones that are gone.
    pub newest: Option<PublishId>,
    /// Those of the `gone` on which no version rests, since the next one is stored whole.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub needless: Vec<PublishId>,
}

/// The keepers of one model at one site.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keepers {
    /// Changes with anything else in it.
    pub epoch: u64,
    /// The keepers' addresses.
    pub hosts: Vec<String>,
    /// For each bucket, the place of its keeper in `hosts`.
    pub firsts: Bytes,
    /// For each bucket, the place of the host that kept it before and may still have it, or else of its keeper.
    pub formers: Bytes,
    /// At a far site, what each bucket's spare keepers follow from.
    #[serde(default, skip_serializing_if = "is_default")]
    pub spares: Option<Spares>,
    /// The [profile](super::Interest::profile) of each distinct demand at the site, unless they are too many to list.
    pub profiles: Option<Vec<Option<(Hash, Bytes)>>>,
}

impl Keepers {
    /// With the checksum of its contents as its epoch.
    pub fn with_its_epoch(self) -> Self {
        let table = Self { epoch: 0, ..self };
        Self { epoch: checksum(&reshard_base::wire::encode(&table)), ..table }
    }

    /// Whether they serve an extent, which `is_far` if the site has none of its holders.
    pub fn serve(&self, is_far: bool) -> bool {
        self.hosts.len() >= if is_far { 1 } else { MIN_KEEPERS_BESIDE_STORES }
    }

    /// An extent's keeper.
    pub fn first(&self, extent: u32) -> Option<&str> {
        self.host(&self.firsts, extent)
    }

    /// The host that may still have the extent from before its bucket was moved.
    pub fn former(&self, extent: u32) -> Option<&str> {
        self.host(&self.formers, extent).filter(|former| Some(*former) != self.first(extent))
    }

    /// The hosts that keep a spare copy of the extent, and are asked in turn if its keeper fails.
    pub fn spares(&self, extent: u32) -> impl Iterator<Item = &str> {
        let places = self.spares.iter().flat_map(move |spares| spares.of(self, bucket_of(extent)));
        places.map(|place| self.hosts[place].as_str())
    }

    /// Whether a host of a far site is passed over, since it has held up a sync.
    pub fn is_slow(&self, address: &str) -> bool {
        self.spares
            .iter()
            .flat_map(Spares::slow)
            .any(|place| self.hosts.get(place).is_some_and(|it| it == address))
    }

    fn host(&self, places: &[u8], extent: u32) -> Option<&str> {
        self.hosts.get(usize::from(*places.get(bucket_of(extent))?)).map(String::as_str)
    }
}
