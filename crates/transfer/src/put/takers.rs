//! Which stores have taken one extent of a publish.

use std::time::Duration;

use reshard_base::NodeId;
use reshard_wire::{
    Copies, Holders, Peer, StandIn,
    placement::{Racks, StoreEntry},
};

/// How a store has kept an extent.
#[derive(Clone, Copy, Debug)]
pub struct Kept {
    /// Whether it has a delta from the base that was offered.
    pub is_delta: bool,
    /// What its file takes on the disk.
    pub file_bytes: u64,
    /// How long the put took.
    pub took: Duration,
}

/// A store that has taken an extent.
pub struct Taker {
    /// The store.
    pub store: StoreEntry,
    /// How it has kept the extent.
    pub kept: Kept,
}

/// The stores that have taken an extent.
#[derive(Default)]
pub struct Takers {
    /// Those with the whole chain, each on a host of its own.
    pub holders: Vec<Taker>,
    /// The holders that keep their places, although they lack the delta.
    pub absent: Vec<Peer>,
    /// The store that has only the delta.
    pub stand_in: Option<Taker>,
    /// Whether they are enough for a commit.
    pub are_enough: bool,
}

impl Takers {
    /// Each store that has the extent or its delta.
    pub fn all(&self) -> impl Iterator<Item = &Taker> {
        self.holders.iter().chain(&self.stand_in)
    }

    /// The stores that the chain stays with.
    pub fn of_chain(&self) -> impl Iterator<Item = &Peer> {
        self.holders.iter().map(|holder| &holder.store.peer).chain(&self.absent)
    }

    /// The holders and the stand-in, as a manifest names them.
    pub fn ids(&self) -> (Holders, Option<StandIn>) {
        let absent = self.absent.iter().map(|holder| holder.id);
        let stand_in = self.all().last().and_then(|last| StandIn::new(last.store.peer.id, absent));
        (self.of_chain().map(|holder| holder.id).collect(), stand_in)
    }

    /// Forgets a store that the leader won't accept. A stand-in counts only together with all holders of its chain.
    pub fn forget(&mut self, lost: NodeId) {
        if self.all().map(|taker| &taker.store.peer).chain(&self.absent).any(|store| store.id == lost) {
            self.reopen();
            self.holders.retain(|holder| holder.store.peer.id != lost);
        }
    }

    /// Keeps only what a version can be saved with, without repair.
    pub fn keep_chains(&mut self, copies: Copies, racks: &Racks) {
        if !self.absent.is_empty() || self.holders.len() < copies.count() {
            self.reopen();
        }
        while let Some([_, second]) = racks.crowded(&self.ids().0) {
            self.forget(second);
        }
    }

    fn reopen(&mut self) {
        *self = Self { holders: std::mem::take(&mut self.holders), ..Self::default() };
    }
}
