//! What a rank knows of the stores and of its last version's holders, and so where an extent goes.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use reshard_base::NodeId;
use reshard_proto::{
    Durability, Peer, PublishId,
    message::{Base, Predecessor},
    placement::{Shift, StoreEntry, Stores},
};
use tokio::time::Instant;

use super::pace::Pace;

/// How long a store that failed is tried last.
const SHUN_FOR: Duration = Duration::from_secs(10);
/// How many of an extent's stand-ins a holder is told of.
const STAND_INS_REMEMBERED: usize = 4;

/// An extent of the last version, on whose chain the next one can be put.
#[derive(Clone, Debug)]
pub(super) struct Parent {
    pub base: Base,
    pub holders: Vec<Peer>,
    /// The stores that have stood in since both holders last had the whole chain, the latest first.
    pub stand_ins: Vec<Peer>,
}

impl Parent {
    /// `before` is what was known of the extent until now.
    pub fn new(base: Base, holders: Vec<Peer>, stand_in: Option<Peer>, before: Option<&Parent>) -> Self {
        let earlier = before.filter(|_| stand_in.is_some()).into_iter().flat_map(|it| &it.stand_ins);
        let stand_ins = stand_in.iter().chain(earlier.filter(|it| Some(*it) != stand_in.as_ref()));
        Self { base, holders, stand_ins: stand_ins.take(STAND_INS_REMEMBERED).cloned().collect() }
    }
}

pub(super) struct Outlook {
    pub stores: Arc<Stores>,
    pub durability: Durability,
    /// How long the slowest extent took in the last publish that sent any whole.
    pub slowest_whole: Option<Duration>,
    pub pace: Pace,
    /// Whether the leader accepts no stand-in for this publish.
    pub needs_chains: bool,
    /// Where the leader wants chains to go on, by the extent's index.
    pub shifts: BTreeMap<u32, Shift>,
    /// How many versions in a row have equalled the one before, until that has been warned of.
    pub unchanged_versions: u32,
    /// When each store last failed this rank.
    failed: BTreeMap<NodeId, Instant>,
    parents: BTreeMap<u32, Parent>,
    /// The last publish that this rank has seen commit.
    committed: Option<PublishId>,
}

impl Outlook {
    pub fn new(stores: Stores, durability: Durability, predecessor: Option<Predecessor>) -> Self {
        let mut outlook = Self {
            stores: Arc::new(stores),
            durability,
            slowest_whole: None,
            pace: Pace::default(),
            needs_chains: false,
            shifts: BTreeMap::new(),
            unchanged_versions: 0,
            failed: BTreeMap::new(),
            parents: BTreeMap::new(),
            committed: None,
        };
        outlook.follow(predecessor);
        outlook
    }

    /// Takes the leader's word for where the chains are, unless it speaks of another publish than this rank's last.
    pub fn follow(&mut self, predecessor: Option<Predecessor>) {
        let Some(Predecessor { publish, manifest }) = predecessor else { return };
        if self.committed.is_some_and(|committed| committed != publish) {
            return;
        }
        let peer = |at: u32| {
            manifest
                .stores
                .get(at as usize)
                .map(|store| Peer { id: store.id, address: store.address.clone() })
        };
        let parents = manifest.extents.iter().filter_map(|entry| {
            let holders = entry.holders.into_iter().map(peer).collect::<Option<_>>()?;
            let (base, stand_in) =
                (Base { publish, digest: entry.digest }, entry.stand_in.and_then(|it| peer(it.store)));
            Some((entry.index, Parent::new(base, holders, stand_in, self.parent(entry.index))))
        });
        self.parents = parents.collect();
    }

    pub fn note_commit(&mut self, publish: PublishId, parents: BTreeMap<u32, Parent>) {
        (self.committed, self.needs_chains) = (Some(publish), false);
        self.parents = parents;
    }

    /// Notes an extent of the group's origin.
    pub fn begin_chain(&mut self, index: u32, origin: Parent) {
        self.parents.entry(index).or_insert(origin);
    }

    pub fn parent(&self, index: u32) -> Option<&Parent> {
        self.parents.get(&index)
    }

    /// A store that has restarted, or has come back into the leader's reach, gets a fresh chance. But one that has restarted
    /// reads each chain back before it takes a delta, and isn't waited for meanwhile.
    pub fn set_stores(&mut self, stores: Stores) {
        let has_returned = |store: &&StoreEntry| store.alive && !self.stores.0.contains(store);
        for store in stores.0.iter().filter(has_returned) {
            self.failed.remove(&store.peer.id);
            // A new leader gives 0 for a process that it has yet to hear from.
            let was_another =
                |old: &StoreEntry| old.peer.id == store.peer.id && ![0, store.process].contains(&old.process);
            if store.process != 0 && self.stores.0.iter().any(was_another) {
                self.pace.note_late(store.peer.id);
            }
        }
        self.stores = Arc::new(stores);
    }

    /// The two stores on which a chain goes on, whether or not they answer, if either may have a stand-in.
    pub fn holders_of_chain(&self, index: u32, parent: &Parent) -> Option<[StoreEntry; 2]> {
        let [first, second] = &parent.holders[..] else { return None };
        let entry = |holder: &Peer| {
            let id = self.shifts.get(&index).filter(|it| it.from == holder.id).map_or(holder.id, |it| it.to);
            self.stores.0.iter().find(|store| store.peer.id == id).cloned()
        };
        Some([entry(first)?, entry(second)?])
            .filter(|[first, second]| first.host != second.host && !self.needs_chains)
    }

    /// All stores, best first, for the next delta on a chain. `spread_index` picks those that replace a holder.
    pub fn ranked_for_chain(&self, index: u32, parent: &Parent, spread_index: u32) -> Vec<&StoreEntry> {
        let holders = Vec::from_iter(parent.holders.iter().map(|holder| holder.id));
        let mut ranked = self.stores.ranked_for_chain(&holders, spread_index);
        // The old holder stays next in line, in case the new one fails.
        if let Some(Shift { from, to }) = self.shifts.get(&index).filter(|it| holders.contains(&it.from)) {
            ranked.sort_by_key(|store| match store.peer.id {
                id if id == *from => 1,
                id if id == *to || holders.contains(&id) => 0,
                _ => 2,
            });
        }
        ranked
    }

    pub fn shun(&mut self, store: NodeId) {
        self.failed.insert(store, Instant::now());
    }

    fn is_shunned(&self, store: NodeId) -> bool {
        self.failed.get(&store).is_some_and(|when| when.elapsed() < SHUN_FOR)
    }

    /// The first of `ranked` that seems to work, or else the one that is likeliest to.
    pub fn best<'a>(&self, ranked: impl Iterator<Item = &'a StoreEntry>) -> Option<&'a StoreEntry> {
        ranked.min_by_key(|store| (!store.alive, self.is_shunned(store.peer.id)))
    }

    /// The addresses of those of these stores from which `taker` can take a chain, best first.
    /// A draining store isn't listed, but serves.
    pub fn sources(&self, stores: &[Peer], taker: NodeId) -> Vec<String> {
        let entry = |id| self.stores.0.iter().find(|store| store.peer.id == id);
        let mut holders: Vec<_> = stores.iter().filter(|store| store.id != taker).collect();
        holders.retain(|holder| entry(holder.id).is_none_or(|store| store.alive));
        holders.sort_by_key(|holder| self.is_shunned(holder.id));
        holders
            .iter()
            .map(|&holder| entry(holder.id).map_or(holder, |store| &store.peer).address.clone())
            .collect()
    }
}
