//! What a rank knows of the stores and of its last version's holders, and so where an extent goes.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use reshard_base::NodeId;
use reshard_wire::{
    Copies, Durability, Holders, Peer, Place, PublishId,
    message::{Base, Predecessor},
    placement::{Fit, Sender, Shift, StoreEntry, Stores},
};
use tokio::time::Instant;

use super::pace::Pace;

/// How many of an extent's stand-ins a holder is told of.
const STAND_INS_REMEMBERED: usize = 4;

/// An extent of the last version, on whose chain the next one can be put.
#[derive(Clone, Debug)]
pub struct Parent {
    /// Its publish and digest.
    pub base: Base,
    /// The stores that have its chain.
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

/// Where a rank runs.
pub struct WriterHost {
    /// Its failure domain.
    pub name: String,
    /// Where it was when the rank opened.
    pub place: Place,
    /// How many hosts have extents of the group.
    pub hosts: u32,
    /// Shifts the model round the ring of stores, so that small models don't all land on the first.
    pub spread: u32,
}

/// What a rank knows of the stores and of its last version's holders.
pub struct Outlook {
    /// Where the rank runs.
    pub host: WriterHost,
    /// The stores that take new extents.
    pub stores: Arc<Stores>,
    /// How safe the model's copies must be.
    pub durability: Durability,
    /// How many it needs.
    pub copies: Copies,
    /// How the rank's puts have gone.
    pub pace: Pace,
    /// Whether the leader accepts no stand-in for this publish.
    pub needs_chains: bool,
    /// Where the leader wants chains to go on, by the extent's index.
    pub shifts: BTreeMap<u32, Shift>,
    parents: BTreeMap<u32, Parent>,
    /// The last publish that this rank has seen commit.
    committed: Option<PublishId>,
}

impl Outlook {
    /// What a rank knows when it opens.
    pub fn new(
        host: WriterHost,
        stores: Stores,
        durability: Durability,
        copies: Copies,
        predecessor: Option<Predecessor>,
    ) -> Self {
        let mut outlook = Self {
            host,
            stores: Arc::new(stores),
            durability,
            copies,
            pace: Pace::default(),
            needs_chains: false,
            shifts: BTreeMap::new(),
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

    /// Makes a publish that has committed the base of the next.
    pub fn note_commit(&mut self, publish: PublishId, parents: BTreeMap<u32, Parent>) {
        (self.committed, self.needs_chains) = (Some(publish), false);
        self.parents = parents;
    }

    /// Notes an extent of the group's origin.
    pub fn begin_chain(&mut self, index: u32, origin: Parent) {
        self.parents.entry(index).or_insert(origin);
    }

    /// The rank's host, as placement sees it. A store there knows best where that is now.
    pub fn sender(&self) -> Sender<'_> {
        let place = self.stores.on_host(&self.host.name).map_or(&self.host.place, |own| &own.place);
        Sender { host: &self.host.name, place, hosts: self.host.hosts }
    }

    /// What the extent with this index continues.
    pub fn parent(&self, index: u32) -> Option<&Parent> {
        self.parents.get(&index)
    }

    /// A store that has restarted, or has come back into the leader's reach, gets a fresh chance. But one that has restarted
    /// reads each chain back before it takes a delta, and isn't waited for meanwhile.
    pub fn set_stores(&mut self, stores: Stores) {
        let has_returned = |store: &&StoreEntry| store.alive && !self.stores.0.contains(store);
        for store in stores.0.iter().filter(has_returned) {
            self.pace.stores.pardon(&store.peer.id);
            // A new leader gives 0 for a process that it has yet to hear from.
            let was_another =
                |old: &StoreEntry| old.peer.id == store.peer.id && ![0, store.process].contains(&old.process);
            if store.process != 0 && self.stores.0.iter().any(was_another) {
                self.pace.stores.set_late(store.peer.id, true);
            }
        }
        self.stores = Arc::new(stores);
    }

    /// The stores on which a chain goes on, whether or not they answer, if they may have a stand-in. They may be fewer
    /// than the model asks for, or share a rack: repair mends that without holding up a sync.
    pub(super) fn holders_of_chain(&self, index: u32, parent: &Parent) -> Option<Vec<StoreEntry>> {
        let holders = self.next_holders(index, parent);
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
    pub(super) fn preferred_for_chain(&self, index: u32, parent: &Parent) -> Vec<NodeId> {
        let former = parent.holders.iter().map(|holder| holder.id);
        self.next_holders(index, parent).into_iter().chain(former).collect()
    }

    /// The parent's holders after the leader's shift, and no more than the model asks for.
    fn next_holders(&self, index: u32, parent: &Parent) -> Holders {
        let holders = Holders::from_iter(parent.holders.iter().map(|holder| holder.id));
        let holders = match self.shifts.get(&index).filter(|shift| !holders.contains(&shift.to)) {
            Some(&Shift { from, to }) if from != to => holders.replaced(from, to),
            Some(shift) if holders.len() < self.copies.count() => holders.with(shift.to),
            _ => holders,
        };
        if holders.len() <= self.copies.count() {
            return holders;
        }
        let sender = self.sender();
        let worth = |id: &NodeId| {
            let store = self.stores.get(*id).filter(|store| store.alive)?;
            let others = holders.without(*id).into_iter().filter_map(|id| Some(&self.stores.get(id)?.place));
            Some((Reverse(Fit::of(&store.place, sender.place, others)), store.host == sender.host))
        };
        holders.into_iter().min_by_key(worth).map_or(holders, |least| holders.without(least))
    }

    /// The addresses of those of these stores from which `taker` can take a chain, best first.
    /// A draining store isn't listed, but serves.
    pub fn sources(&self, now: Instant, stores: &[Peer], taker: NodeId) -> Vec<String> {
        let entry = |id| self.stores.get(id);
        let mut holders: Vec<_> = stores.iter().filter(|store| store.id != taker).collect();
        holders.retain(|holder| entry(holder.id).is_none_or(|store| store.alive));
        holders.sort_by_key(|holder| self.pace.stores.has_failed(now, &holder.id));
        holders
            .iter()
            .map(|&holder| entry(holder.id).map_or(holder, |store| &store.peer).address.clone())
            .collect()
    }
}
