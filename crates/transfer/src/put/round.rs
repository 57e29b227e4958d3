//! One round of getting an extent onto its stores, in which each store is tried at most once.
//!
//! A delta goes to the holders of its chain. If one of them is away or late, a *stand-in* takes the delta for it, and the
//! holder keeps its place. A holder is replaced here only if it refuses for good, or if no stand-in can help. Its successor
//! must copy the chain from stores that are slow already, which slows them further: see `journal/slow-stores.md`.

#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, time::Duration};

use reshard_base::{Error, ErrorKind, NodeId, Result};
use reshard_wire::{
    Copies,
    placement::{StoreEntry, share_a_rack},
};
use tokio::time::Instant;

use super::{
    load::Load,
    outlook::Outlook,
    shortfall::Shortfall,
    takers::{Kept, Taker, Takers},
};
use crate::lateness::{Margin, doubled};

/// What a store is asked to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It answers once it has the whole chain.
    Holder,
    /// It keeps only the delta.
    StandIn,
}

/// What a round is told.
#[derive(Debug)]
pub enum Event {
    /// The round begins. This comes first, and once.
    Begun,
    /// An offer has ended.
    Answered(StoreEntry, Role, Result<Kept>),
    /// The time of the last [`Action::WakeAt`] has come.
    Woken,
}

/// What the caller must do. The actions of each event end with one of the last three.
#[derive(Debug, PartialEq, Eq)]
pub enum Action {
    /// Offer the extent to a store. Cancel that if the round ends first.
    Offer(StoreEntry, Role),
    /// Offer the delta to a holder of its chain, and go on even after the round has ended. Then tell
    /// [`Pace::end_put`](super::Pace::end_put) whether the holder took it within this time.
    OfferOnChain(StoreEntry, Duration),
    /// This store has the first copy, which is a delta or not.
    NoteFirstCopy(NodeId, bool),
    /// Wait for an answer, but only until then.
    WakeAt(Instant),
    /// The takers are enough.
    Stored,
    /// Every store has been tried.
    Failed(Shortfall),
}

/// How far the search for a stand-in is.
enum Cover {
    Unsought,
    Trying(StoreEntry),
    Found(Taker),
}

/// Adds to an extent's takers until they are enough. A slow store isn't cancelled but raced, since the delay may be ours.
pub struct Round<'a> {
    load: Load<'a>,
    takers: &'a mut Takers,
    copies: Copies,
    /// The time of the event that is being handled, and its actions so far.
    now: Instant,
    actions: Vec<Action>,
    /// How many offers have yet to end.
    open: usize,
    /// How many more stores than needed are asked, and how long all may be silent before another is.
    racers: usize,
    slow_after: Duration,
    /// Whether that time has passed once. A chain's holders get it twice.
    has_outwaited_holders: bool,
    /// The stores that are being offered the extent as holders.
    trying: Vec<StoreEntry>,
    failed: BTreeMap<NodeId, (StoreEntry, Error)>,
    /// The stores that were so slow that one more was asked.
    raced: Vec<StoreEntry>,
    /// The holders of the delta's chain, for as long as a stand-in may help one of them.
    chain: Option<Vec<StoreEntry>>,
    cover: Cover,
    /// When the chain's other holders are late, once the first has answered.
    late_at: Option<Instant>,
    /// Whether that time has passed.
    is_late: bool,
    /// When the stand-in is late, if another store could be one. That is sooner in the absent holder's rack, which may be away.
    cover_late_at: Option<Instant>,
}

impl<'a> Round<'a> {
    /// A round that has yet to [begin](Event::Begun).
    pub fn new(now: Instant, outlook: &Outlook, load: Load<'a>, takers: &'a mut Takers) -> Self {
        Self {
            load,
            takers,
            copies: outlook.copies,
            now,
            actions: Vec::new(),
            open: 0,
            racers: 0,
            slow_after: load.slow_after(outlook),
            has_outwaited_holders: false,
            trying: Vec::new(),
            failed: BTreeMap::new(),
            raced: Vec::new(),
            chain: load.holders_of_chain(outlook),
            cover: Cover::Unsought,
            late_at: None,
            is_late: false,
            cover_late_at: None,
        }
    }

    /// Takes one event. The rounds of a rank's other extents may change the outlook between two events.
    pub fn handle(&mut self, now: Instant, outlook: &mut Outlook, event: Event) -> Vec<Action> {
        self.now = now;
        match event {
            Event::Begun => self.offer_to_chain(outlook),
            Event::Answered(store, role, result) => self.note(outlook, store, role, result),
            Event::Woken => self.wake(outlook),
        }
        let last = self.advance(outlook);
        self.actions.push(last);
        std::mem::take(&mut self.actions)
    }

    fn advance(&mut self, outlook: &mut Outlook) -> Action {
        self.seek_cover(outlook);
        let needed = self.chain.as_ref().map_or(self.copies.count(), Vec::len);
        if self.takers.of_chain().count() >= needed {
            self.takers.are_enough = true;
            self.leave(outlook);
            return Action::Stored;
        }
        self.offer_to_others(outlook, needed + self.racers);
        if self.open > 0 {
            return Action::WakeAt(self.deadline().unwrap_or(self.now + self.slow_after));
        }
        let holders = self.takers.holders.iter().map(|holder| holder.store.host.clone()).collect();
        let failures =
            self.failed.values().map(|(store, error)| (store.host.clone(), error.clone())).collect();
        Action::Failed(Shortfall { copies: self.copies, holders, failures })
    }

    /// When a holder or a stand-in is next late.
    fn deadline(&self) -> Option<Instant> {
        self.late_at.into_iter().chain(self.cover_late_at).min()
    }

    fn wake(&mut self, outlook: &mut Outlook) {
        if self.deadline().is_none() {
            self.slow_after *= 2;
            // Once one holder has the delta, a stand-in is all that the round lacks.
            if self.chain.is_none() || self.takers.holders.is_empty() && self.has_outwaited_holders {
                self.racers += 1;
                self.raced.extend(self.trying.iter().cloned());
            }
            self.has_outwaited_holders = true;
        } else if self.deadline() == self.late_at {
            (self.late_at, self.is_late) = (None, true);
            self.trying.iter().for_each(|store| outlook.pace.stores.set_late(store.peer.id, true));
        } else if let Cover::Trying(store) = self.set_cover(Cover::Unsought) {
            self.raced.push(store);
        }
    }

    fn has(&self, store: &StoreEntry) -> bool {
        self.takers.holders.iter().any(|holder| holder.store.peer.id == store.peer.id)
    }

    fn set_cover(&mut self, cover: Cover) -> Cover {
        self.cover_late_at = None;
        std::mem::replace(&mut self.cover, cover)
    }

    /// The best store that hasn't been tried, for a copy beside those on `others`.
    fn best_store(
        &self,
        outlook: &Outlook,
        others: &[&StoreEntry],
        absent: &[StoreEntry],
        allowed: impl Fn(&StoreEntry) -> bool,
    ) -> Option<StoreEntry> {
        let silent = self.failed.values().filter(|(_, error)| error.is_transient()).map(|(store, _)| store);
        let silent =
            BTreeMap::from_iter(silent.chain(&self.raced).chain(absent).map(|it| (it.peer.id, &it.place)));
        let expected = others.iter().filter(|other| !silent.contains_key(&other.peer.id));
        let expected = Vec::from_iter(expected.map(|other| &other.place));
        let failed = Vec::from_iter(silent.values().copied());
        self.load.best_store((outlook, self.now), &expected, &failed, |store| {
            let is_untried =
                !self.failed.contains_key(&store.peer.id) && !silent.contains_key(&store.peer.id);
            is_untried && others.iter().all(|other| other.host != store.host) && allowed(store)
        })
    }

    fn offer(&mut self, store: StoreEntry, role: Role) {
        match role {
            Role::Holder => self.trying.push(store.clone()),
            Role::StandIn => self.cover = Cover::Trying(store.clone()),
        }
        self.open += 1;
        self.actions.push(Action::Offer(store, role));
    }

    fn offer_to_chain(&mut self, outlook: &mut Outlook) {
        for store in self.chain.clone().into_iter().flatten() {
            if !self.has(&store) && store.alive && outlook.pace.begin_put(store.peer.id, self.load.index) {
                self.trying.push(store.clone());
                self.open += 1;
                self.actions.push(Action::OfferOnChain(store, self.load.late_after(outlook)));
            }
        }
    }

    /// Offers the extent to further stores, until so many have it or are being offered it.
    fn offer_to_others(&mut self, outlook: &Outlook, wanted: usize) {
        let is_out = |store: &&StoreEntry| !self.has(store) && !self.trying.contains(store);
        let covered = self.chain.iter().flatten().filter(is_out).count();
        while self.takers.holders.len() + self.trying.len() + covered < wanted {
            let others = self.takers.holders.iter().map(|holder| &holder.store).chain(&self.trying);
            let Some(store) = self.best_store(outlook, &Vec::from_iter(others), &[], |_| true) else { break };
            self.offer(store, Role::Holder);
        }
    }

    /// The holders of the chain that are relied on, and those that need a stand-in, if any does.
    fn absence(&mut self, outlook: &Outlook) -> Option<[Vec<StoreEntry>; 2]> {
        let mut chain = self.chain.clone()?;
        let standing = |store: &StoreEntry| match self.failed.get(&store.peer.id) {
            _ if self.has(store) => Standing::Done,
            _ if self.trying.contains(store)
                && (self.is_late || outlook.pace.stores.is_late(&store.peer.id)) =>
            {
                Standing::Late
            }
            _ if self.trying.contains(store) => Standing::InTime,
            Some((_, error)) if !error.is_transient() => Standing::Refused,
            None if store.alive && !outlook.pace.is_unconfirmed(store.peer.id) => Standing::Busy,
            _ => Standing::Away,
        };
        chain.sort_by_key(standing);
        let standings = Vec::from_iter(chain.iter().map(standing));
        // A holder that took the extent whole had no base, and then the absent one may have none either.
        let is_on_the_chain =
            |it: &Taker| it.kept.is_delta && chain.iter().any(|store| store.peer.id == it.store.peer.id);
        let (best, is_refused) = (standings[0], standings.contains(&Standing::Refused));
        if best >= Standing::Away || is_refused || !self.takers.holders.iter().all(is_on_the_chain) {
            self.chain = None;
            return None;
        } else if best == Standing::Busy {
            self.offer(chain[0].clone(), Role::Holder);
        }
        let mut present = standings.iter().filter(|it| **it <= best.max(Standing::InTime)).count();
        // A holder that has been in time with another extent meanwhile may still be late with this one.
        if !matches!(self.cover, Cover::Unsought) && self.takers.holders.len() + 1 == chain.len() {
            present = chain.len() - 1;
        }
        let absent = chain.split_off(present);
        (!absent.is_empty()).then_some([chain, absent])
    }

    /// Starts a stand-in's put if one is needed, and counts the stand-in once the other holders have the delta.
    fn seek_cover(&mut self, outlook: &Outlook) {
        let Some([present, absent]) = self.absence(outlook) else { return };
        let are_done = present.iter().all(|store| self.has(store));
        self.late_at.take_if(|_| are_done);
        let is_covered = match &self.cover {
            Cover::Trying(_) => false,
            Cover::Found(stand_in) if present.iter().all(|it| it.host != stand_in.store.host) => true,
            Cover::Found(_) | Cover::Unsought => {
                self.set_cover(Cover::Unsought);
                let is_hopeless = !self.offer_to_a_stand_in(outlook, &present, &absent);
                // Two holders of three are enough for a commit.
                self.chain.take_if(|_| is_hopeless && present.len() < 2);
                is_hopeless && present.len() >= 2
            }
        };
        if is_covered && are_done {
            if let Cover::Found(stand_in) = self.set_cover(Cover::Unsought) {
                self.takers.stand_in = Some(stand_in);
            }
            self.takers.absent = absent.into_iter().map(|store| store.peer).collect();
        }
    }

    /// Tells whether a store is left to try.
    fn offer_to_a_stand_in(
        &mut self,
        outlook: &Outlook,
        present: &[StoreEntry],
        absent: &[StoreEntry],
    ) -> bool {
        let others = Vec::from_iter(present);
        // Only a second copy is worth waiting for another site.
        let fits = |store: &StoreEntry| {
            store.alive && (present.len() < 2 || present.iter().any(|it| it.place.site == store.place.site))
        };
        // The absent holder's whole host may be away.
        let elsewhere = self.best_store(outlook, &others, absent, |store| {
            fits(store) && absent.iter().all(|it| it.host != store.host)
        });
        let Some(store) = elsewhere.or_else(|| self.best_store(outlook, &others, absent, fits)) else {
            return false;
        };
        let is_beside = |others: &[StoreEntry]| others.iter().any(|it| share_a_rack(&it.place, &store.place));
        let has_rival = |differs: &dyn Fn(&StoreEntry) -> bool| {
            self.best_store(outlook, &others, absent, |it| fits(it) && differs(it)).is_some()
        };
        let is_in_doubt =
            is_beside(absent) && !is_beside(present) && has_rival(&|it| it.place != store.place);
        self.cover_late_at = match is_in_doubt {
            true => Some(self.now + self.load.late_after(outlook)),
            false => has_rival(&|it| *it != store)
                .then(|| self.now + doubled(self.slow_after, self.raced.len() as u32)),
        };
        self.offer(store, Role::StandIn);
        true
    }

    fn note(&mut self, outlook: &mut Outlook, store: StoreEntry, role: Role, result: Result<Kept>) {
        self.open -= 1;
        match (role, &self.cover) {
            (Role::Holder, _) => self.trying.retain(|other| *other != store),
            (Role::StandIn, Cover::Trying(last)) if *last == store => _ = self.set_cover(Cover::Unsought),
            (Role::StandIn, _) => {}
        }
        let kept = match result {
            Ok(kept) => kept,
            Err(error) => {
                // A store with no room for one more chain still has room for the deltas of those that it has.
                if error.kind != ErrorKind::Full || self.load.delta_len.is_none() {
                    outlook.pace.stores.note_failed(self.now, store.peer.id);
                }
                self.failed.insert(store.peer.id, (store, error));
                return;
            }
        };
        self.raced.retain(|other| *other != store);
        let taker = Taker { store, kept };
        if role == Role::StandIn && kept.is_delta {
            self.set_cover(Cover::Found(taker));
        } else if self.takers.holders.is_empty() {
            self.actions.push(Action::NoteFirstCopy(taker.store.peer.id, kept.is_delta));
            let late_after = self.load.late_after(outlook).max(Margin::HOLDER.over(kept.took));
            self.late_at = self.chain.is_some().then(|| self.now + (late_after - kept.took));
            self.takers.holders.push(taker);
        } else if self.takers.holders.iter().all(|holder| holder.store.host != taker.store.host) {
            self.takers.holders.push(taker);
        }
    }

    /// A race for a whole extent is over before the loser can tell that its disk is slow, and the next publish shouldn't
    /// repeat it.
    fn leave(&self, outlook: &mut Outlook) {
        for loser in
            self.raced.iter().filter(|store| self.load.parent.is_none() && self.trying.contains(store))
        {
            outlook.pace.stores.note_failed(self.now, loser.peer.id);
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
