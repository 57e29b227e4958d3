//! One round of getting an extent onto two stores, in which each store is tried at most once.
//!
//! A delta goes to the two holders of its chain. If one of them is away or late, a *stand-in* takes the delta for it, and the
//! holder keeps its place. A holder is replaced here only if it refuses for good, or if no stand-in can help.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use reshard_base::{Error, ErrorKind, NodeId, Result};
use reshard_proto::{Durability, placement::StoreEntry};
use tokio::time::{Instant, timeout_at};

use super::{
    extent::{Extent, Holder},
    pace::LATE_FACTOR,
    put::{Kept, Role},
    waiting::Shortfall,
};

/// How far the search for a stand-in is.
enum Cover {
    Unsought,
    Trying(StoreEntry),
    Found(Holder),
}

pub(super) struct Round<'a> {
    extent: &'a Extent,
    holders: &'a mut Vec<Holder>,
    durability: Durability,
    patience: Duration,
    puts: FuturesUnordered<BoxFuture<'static, (StoreEntry, Role, Result<Kept>)>>,
    /// The stores that are being offered the extent as holders.
    trying: Vec<StoreEntry>,
    failed: BTreeMap<NodeId, (String, Error)>,
    /// The holders of the delta's chain, for as long as a stand-in may help one of them.
    chain: Option<[StoreEntry; 2]>,
    cover: Cover,
    /// When the chain's second holder is late, once the first has answered.
    late_at: Option<Instant>,
}

impl<'a> Round<'a> {
    pub fn new(
        extent: &'a Extent,
        holders: &'a mut Vec<Holder>,
        durability: Durability,
        patience: Duration,
    ) -> Self {
        let (puts, trying, failed, late_at) = Default::default();
        let (chain, cover) = (extent.holders_of_chain(), Cover::Unsought);
        Self { extent, holders, durability, patience, puts, trying, failed, chain, cover, late_at }
    }

    /// Adds to the holders until there are two. A slow store isn't cancelled but raced, since the delay may be ours.
    pub async fn run(mut self) -> Result<(), Shortfall> {
        let (mut wanted, mut slow_after, mut raced) = (2, self.extent.slow_after(), Vec::new());
        self.offer_to_chain();
        loop {
            self.seek_cover();
            if self.holders.len() >= 2 {
                self.leave(&raced);
                return Ok(());
            }
            self.offer_to_others(wanted);
            let deadline = self.late_at.unwrap_or_else(|| Instant::now() + slow_after);
            match timeout_at(deadline, self.puts.next()).await {
                Ok(Some((store, role, result))) => self.note(store, role, result),
                Ok(None) => {
                    let holder = self.holders.first().map(|holder| holder.store.host.clone());
                    return Err(Shortfall { holder, failures: self.failed.into_values().collect() });
                }
                Err(_) if self.late_at.take().is_some() => {
                    let mut outlook = self.extent.rank().outlook.lock();
                    self.trying.iter().for_each(|store| outlook.pace.note_late(store.peer.id));
                }
                Err(_) => {
                    (wanted, slow_after) = (wanted + 1, slow_after * 2);
                    raced.clone_from(&self.trying);
                }
            }
        }
    }

    fn has(&self, store: &StoreEntry) -> bool {
        self.holders.iter().any(|holder| holder.store.peer.id == store.peer.id)
    }

    fn offer(&mut self, store: StoreEntry, role: Role) {
        match role {
            Role::Holder => self.trying.push(store.clone()),
            Role::StandIn => self.cover = Cover::Trying(store.clone()),
        }
        let (offer, durability, patience) = (Arc::clone(&self.extent.offer), self.durability, self.patience);
        let put = async move {
            let result = offer.put(&store, role, durability, patience).await;
            (store, role, result)
        };
        self.puts.push(put.boxed());
    }

    /// A holder's put has a task of its own, so that it goes on after a stand-in has won.
    fn offer_to_chain(&mut self) {
        let (rank, index) = (self.extent.rank(), self.extent.index());
        for store in self.chain.clone().into_iter().flatten() {
            if !self.has(&store) && store.alive && rank.outlook.lock().pace.begin_put(store.peer.id, index) {
                self.trying.push(store.clone());
                let put = self.extent.offer.put_on_chain(
                    store.clone(),
                    self.durability,
                    self.patience,
                    self.extent.late_after(),
                );
                self.puts.push(put.map(|result| (store, Role::Holder, result)).boxed());
            }
        }
    }

    /// Offers the extent to further stores, until so many have it or are being offered it.
    fn offer_to_others(&mut self, wanted: usize) {
        let is_out = |store: &&StoreEntry| !self.has(store) && !self.trying.contains(store);
        let covered = self.chain.iter().flatten().filter(is_out).count();
        while self.holders.len() + self.trying.len() + covered < wanted {
            let is_free = |store: &StoreEntry| {
                let mut others = self.holders.iter().map(|holder| &holder.store).chain(&self.trying);
                others.all(|other| other.host != store.host) && !self.failed.contains_key(&store.peer.id)
            };
            let Some(store) = self.extent.best_store(is_free) else { break };
            self.offer(store, Role::Holder);
        }
    }

    /// The holder of the chain that is relied on, and the one that needs a stand-in, if one does.
    fn absence(&mut self) -> Option<[StoreEntry; 2]> {
        let mut chain = self.chain.clone()?;
        let outlook = self.extent.rank().outlook.lock();
        let standing = |store: &StoreEntry| match self.failed.get(&store.peer.id) {
            _ if self.has(store) => Standing::Done,
            _ if self.trying.contains(store) && outlook.pace.lags(store.peer.id) => Standing::Late,
            _ if self.trying.contains(store) => Standing::InTime,
            Some((_, error)) if !error.is_transient() => Standing::Refused,
            None if store.alive && !outlook.pace.is_unconfirmed(store.peer.id) => Standing::Busy,
            _ => Standing::Away,
        };
        chain.sort_by_key(standing);
        let [better, worse] = chain.each_ref().map(standing);
        drop(outlook);
        // A holder that took the extent whole had no base, and then the absent one may have none either.
        let is_on_the_chain =
            |it: &Holder| it.kept.is_delta && chain.iter().any(|store| store.peer.id == it.store.peer.id);
        if better >= Standing::Away || worse == Standing::Refused || !self.holders.iter().all(is_on_the_chain)
        {
            self.chain = None;
        } else if better == Standing::Busy {
            self.offer(chain[0].clone(), Role::Holder);
        }
        // A holder that has been in time with another extent meanwhile may still be late with this one.
        let is_late = worse >= Standing::Late || !matches!(self.cover, Cover::Unsought);
        (self.chain.is_some() && better < worse && is_late).then_some(chain)
    }

    /// Starts a stand-in's put if one is needed, and counts the stand-in once the other holder has the delta.
    fn seek_cover(&mut self) {
        let Some([present, absent]) = self.absence() else { return };
        self.late_at = None;
        match std::mem::replace(&mut self.cover, Cover::Unsought) {
            Cover::Trying(store) => self.cover = Cover::Trying(store),
            Cover::Found(stand_in) if !self.has(&present) => self.cover = Cover::Found(stand_in),
            Cover::Found(stand_in) if stand_in.store.host != present.host => {
                self.holders.push(Holder { stands_in_for: Some(absent.peer), ..stand_in })
            }
            Cover::Found(_) | Cover::Unsought => {
                let fits = |store: &StoreEntry| {
                    let is_untried =
                        store.peer.id != absent.peer.id && !self.failed.contains_key(&store.peer.id);
                    store.alive && store.host != present.host && is_untried
                };
                // The absent holder's whole host may be away.
                let elsewhere = self.extent.best_store(|store| fits(store) && store.host != absent.host);
                match elsewhere.or_else(|| self.extent.best_store(fits)) {
                    Some(store) => self.offer(store, Role::StandIn),
                    None => self.chain = None,
                }
            }
        }
    }

    fn note(&mut self, store: StoreEntry, role: Role, result: Result<Kept>) {
        match role {
            Role::Holder => self.trying.retain(|other| *other != store),
            Role::StandIn => self.cover = Cover::Unsought,
        }
        let kept = match result {
            Ok(kept) => kept,
            Err(error) => {
                // A store with no room for one more chain still has room for the deltas of those that it has.
                if error.kind != ErrorKind::Full || self.extent.is_whole() {
                    self.extent.rank().outlook.lock().shun(store.peer.id);
                }
                self.failed.insert(store.peer.id, (store.host, error));
                return;
            }
        };
        let holder = Holder { store, kept, stands_in_for: None };
        if role == Role::StandIn && kept.is_delta {
            self.cover = Cover::Found(holder);
        } else if self.holders.is_empty() {
            self.extent.report_first_copy(&holder);
            let late_after = self.extent.late_after().max(kept.took * LATE_FACTOR);
            self.late_at = self.chain.is_some().then(|| Instant::now() + (late_after - kept.took));
            self.holders.push(holder);
        } else if self.holders[0].store.host != holder.store.host {
            self.holders.push(holder);
        }
    }

    /// A race for a whole extent is over before the loser can tell that its disk is slow, and the next publish shouldn't
    /// repeat it.
    fn leave(&self, raced: &[StoreEntry]) {
        for loser in
            raced.iter().filter(|store| self.extent.offer.link.is_none() && self.trying.contains(store))
        {
            self.extent.rank().outlook.lock().shun(loser.peer.id);
        }
    }
}

/// How a holder of the chain is doing in this round, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    Done,
    InTime,
    Late,
    /// It hasn't been offered the delta, since it is still taking earlier ones.
    Busy,
    Away,
    Refused,
}
