//! What a rank knows of the stores and of its last version's holders, and so where an extent goes.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use reshard_base::NodeId;
use reshard_wire::{
    Copies, Durability, Holders, Peer, PublishId,
    message::{Base, Predecessor},
    placement::{Fit, Sender, Shift, StoreEntry, Stores},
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
    /// The stores that have stood in since all holders last had the whole chain, the latest first.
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
    pub copies: Copies,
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
    pub fn new(
        stores: Stores,
        durability: Durability,
        copies: Copies,
        predecessor: Option<Predecessor>,
    ) -> Self {
        let mut outlook = Self {
            stores: Arc::new(stores),
            durability,
            copies,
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

    /// The stores on which a chain goes on, whether or not they answer, if they may have a stand-in. They may be fewer
    /// than the model asks for, or share a rack: repair mends that without holding up a sync.
    pub fn holders_of_chain(&self, index: u32, parent: &Parent, sender: &Sender) -> Option<Vec<StoreEntry>> {
        let holders = self.next_holders(index, parent, sender);
        // A holder that is being drained isn't listed. It counts as away, and repair moves its chains.
        let draining = |id| {
            let peer = parent
                .holders
                .iter()
                .find(|holder| holder.id == id && !self.pace.is_unconfirmed(id))?
                .clone();
            Some(StoreEntry {
                peer,
                host: id.to_string(),
                place: Default::default(),
                alive: false,
                process: 0,
            })
        };
        let entry = |id| self.stores.get(id).cloned().or_else(|| draining(id));
        let entries: Vec<_> = holders.into_iter().map(entry).collect::<Option<_>>()?;
        let hosts = BTreeSet::from_iter(entries.iter().map(|store| &store.host)).len();
        (hosts == entries.len() && !self.needs_chains).then_some(entries)
    }

    /// The stores that have the chain. One that it is leaving comes last, in case the others fail.
    pub fn preferred_for_chain(&self, index: u32, parent: &Parent, sender: &Sender) -> Vec<NodeId> {
        let former = parent.holders.iter().map(|holder| holder.id);
        self.next_holders(index, parent, sender).into_iter().chain(former).collect()
    }

    /// The parent's holders after the leader's shift, and no more than the model asks for.
    fn next_holders(&self, index: u32, parent: &Parent, sender: &Sender) -> Holders {
        let holders = Holders::from_iter(parent.holders.iter().map(|holder| holder.id));
        let holders = match self.shifts.get(&index).filter(|shift| !holders.contains(&shift.to)) {
            Some(&Shift { from, to }) if from != to => holders.replaced(from, to),
            Some(shift) if holders.len() < self.copies.count() => holders.with(shift.to),
            _ => holders,
        };
        if holders.len() <= self.copies.count() {
            return holders;
        }
        let worth = |id: &NodeId| {
            let store = self.stores.get(*id).filter(|store| store.alive)?;
            let others = holders.without(*id).into_iter().filter_map(|id| Some(&self.stores.get(id)?.place));
            Some((Reverse(Fit::of(&store.place, sender.place, others)), store.host == sender.host))
        };
        holders.into_iter().min_by_key(worth).map_or(holders, |least| holders.without(least))
    }

    pub fn shun(&mut self, store: NodeId) {
        self.failed.insert(store, Instant::now());
    }

    pub fn is_shunned(&self, store: NodeId) -> bool {
        self.failed.get(&store).is_some_and(|when| when.elapsed() < SHUN_FOR)
    }

    /// The addresses of those of these stores from which `taker` can take a chain, best first.
    /// A draining store isn't listed, but serves.
    pub fn sources(&self, stores: &[Peer], taker: NodeId) -> Vec<String> {
        let entry = |id| self.stores.get(id);
        let mut holders: Vec<_> = stores.iter().filter(|store| store.id != taker).collect();
        holders.retain(|holder| entry(holder.id).is_none_or(|store| store.alive));
        holders.sort_by_key(|holder| self.is_shunned(holder.id));
        holders
            .iter()
            .map(|&holder| entry(holder.id).map_or(holder, |store| &store.peer).address.clone())
            .collect()
    }
}
