//! The views of one model's readers on this host, and where each reader stands.
//!
//! Readers that stand in the same place share a transfer, which begins when the first of them asks. Any other reader
//! pulls for itself, so that none makes the host pull what its neighbour doesn't want.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshard_base::Hash;
use reshard_plan::Demand;
use reshard_wire::{
    PublishId,
    message::{Basis, Waiter},
};
use tokio::time::Instant;

/// How long after a reader has opened the host waits for more. Readers that start together then share one
/// demand, and their hosts are twins.
const SETTLE: Duration = Duration::from_millis(50);

/// Where a reader stands.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Standing {
    basis: Option<Basis>,
    /// How many versions behind the newest it reads.
    lag: u64,
}

struct View {
    demand: Demand,
    readers: u64,
    /// At most one for each reader, the newest last. It is empty until one of them has staged a version.
    standings: Vec<Standing>,
    /// The publish that was staged for it although it had never asked for one. That is guessed only once.
    guessed_for: Option<PublishId>,
    /// The publish that was last begun to be staged for it.
    coming: Option<PublishId>,
}

#[derive(Default)]
pub(super) struct Views {
    views: BTreeMap<Hash, View>,
    union: Option<Demand>,
    added: Option<Instant>,
    opened: u64,
}

impl Views {
    /// Returns the reader's number.
    pub fn add(&mut self, demand: Demand) -> u64 {
        let view = self.views.entry(demand.hash()).or_insert_with(|| {
            (self.union, self.added) = (None, Some(Instant::now()));
            View { demand, readers: 0, standings: Vec::new(), guessed_for: None, coming: None }
        });
        view.readers += 1;
        self.opened += 1;
        self.opened
    }

    pub fn is_newest(&self, reader: u64) -> bool {
        self.opened == reader
    }

    pub fn remove(&mut self, hash: Hash) {
        let view = self.views.get_mut(&hash).expect("added before");
        view.readers -= 1;
        if view.readers == 0 {
            self.views.remove(&hash);
            self.union = None;
        }
    }

    pub fn get(&self, view: Hash) -> Option<Demand> {
        self.views.get(&view).map(|view| view.demand.clone())
    }

    pub fn all(&self) -> impl Iterator<Item = &Demand> {
        self.views.values().map(|view| &view.demand)
    }

    pub fn readers(&self) -> u64 {
        self.views.values().map(|view| view.readers).sum()
    }

    /// The host's demand, if it has a reader.
    pub fn demand(&mut self) -> Option<Demand> {
        if self.union.is_none() && !self.views.is_empty() {
            self.union = Some(Demand::of_host(self.all()));
        }
        self.union.clone()
    }

    /// The demand of some of the views.
    pub fn demand_of(&mut self, views: &[Demand]) -> Option<Demand> {
        if views.len() == self.views.len() {
            self.demand()
        } else {
            (!views.is_empty()).then(|| Demand::of_host(views))
        }
    }

    /// Notes a reader that asks for the version `lag` behind the newest.
    pub fn note_asking(&mut self, Waiter { view, basis }: Waiter, lag: u64) {
        let Some(view) = self.views.get_mut(&view) else { return };
        view.guessed_for = None;
        if basis.is_some() || !view.standings.is_empty() {
            view.stand(basis, Standing { basis, lag });
        }
    }

    /// Notes a reader for which a publish is being staged.
    pub fn note_coming(&mut self, view: Hash, publish: PublishId) {
        self.views.entry(view).and_modify(|view| view.coming = Some(publish));
    }

    /// The publishes from which readers will want patches.
    pub fn bases(&self) -> BTreeSet<PublishId> {
        let standings = self.views.values().flat_map(|view| &view.standings);
        let coming = self.views.values().filter_map(|view| view.coming);
        standings.filter_map(|standing| Some(standing.basis?.publish)).chain(coming).collect()
    }

    /// Notes a reader that has been given a version, which will probably be its next base.
    pub fn note_staged(&mut self, Waiter { view, basis }: Waiter, staged: Basis, lag: u64) {
        if let Some(view) = self.views.get_mut(&view) {
            view.stand(basis, Standing { basis: Some(staged), lag });
        }
    }

    /// The readers that have last read the newest version, or none yet.
    pub fn prompt_readers(&self) -> Vec<Waiter> {
        let readers = |(hash, view): (&Hash, &View)| {
            let bases =
                view.standings.iter().filter(|standing| standing.lag == 0).map(|standing| standing.basis);
            let bases = bases.chain(view.standings.is_empty().then_some(None));
            Vec::from_iter(bases.map(|basis| Waiter { view: *hash, basis }))
        };
        self.views.iter().flat_map(readers).collect()
    }

    /// The waiter's view, and those whose readers will want the same patches.
    pub fn patched_with(&self, waiter: Waiter, lag: u64) -> Vec<Demand> {
        self.select(waiter, |view| view.standings.contains(&Standing { basis: waiter.basis, lag }))
    }

    /// The waiter's view, and those whose readers will also take the version whole. If it `is_dense`, a base is of no use.
    pub fn whole_with(
        &mut self,
        waiter: Waiter,
        lag: u64,
        publish: PublishId,
        is_dense: bool,
    ) -> Vec<Demand> {
        let is_new = self.views.get(&waiter.view).is_some_and(|view| view.standings.is_empty());
        // Readers that open together ask for their first version together, a moment apart.
        for view in self.views.values_mut().filter(|view| view.standings.is_empty() && (is_new || lag == 0)) {
            view.guessed_for.get_or_insert(publish);
        }
        let lacks_it = |Standing { basis, lag: own }: &Standing| {
            let cannot_patch = |own: Basis| own.publish != publish && (is_dense || *basis == waiter.basis);
            *own == lag && basis.is_none_or(cannot_patch)
        };
        self.select(waiter, |view| view.guessed_for == Some(publish) || view.standings.iter().any(lacks_it))
    }

    fn select(&self, waiter: Waiter, joins: impl Fn(&View) -> bool) -> Vec<Demand> {
        let joining = self.views.iter().filter(|(hash, view)| **hash == waiter.view || joins(view));
        joining.map(|(_, view)| view.demand.clone()).collect()
    }

    /// How much longer to wait for more readers.
    pub fn unsettled_for(&self) -> Option<Duration> {
        SETTLE.checked_sub(self.added?.elapsed())
    }
}

impl View {
    /// Moves a reader that had `basis`.
    fn stand(&mut self, basis: Option<Basis>, standing: Standing) {
        self.standings.retain(|other| other.basis != basis && *other != standing);
        self.standings.push(standing);
        self.standings.drain(..self.standings.len().saturating_sub(self.readers as usize));
    }
}
