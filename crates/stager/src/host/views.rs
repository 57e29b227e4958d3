//! The views of one model's readers on this host, and their union.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshard_base::Hash;
use reshard_plan::Demand;
use reshard_proto::message::Basis;
use tokio::time::Instant;

use crate::Audience;

/// How long after a reader has opened the host waits for more. Readers that start together then share one
/// demand, and their hosts one cohort.
const SETTLE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Views {
    /// Each view, with the number of its readers.
    views: BTreeMap<Hash, (Demand, u64)>,
    union: Option<Demand>,
    /// The state that a reader last said it can be patched from.
    basis: Option<Basis>,
    /// The views whose readers had such a state when they last staged.
    with_basis: BTreeSet<Hash>,
    added: Option<Instant>,
    opened: u64,
}

impl Views {
    /// Returns the reader's number.
    pub fn add(&mut self, view: Demand) -> u64 {
        let (_, readers) = self.views.entry(view.hash()).or_insert_with(|| {
            (self.union, self.added) = (None, Some(Instant::now()));
            (view, 0)
        });
        *readers += 1;
        self.opened += 1;
        self.opened
    }

    pub fn is_newest(&self, reader: u64) -> bool {
        self.opened == reader
    }

    pub fn remove(&mut self, view: Hash) {
        let (_, readers) = self.views.get_mut(&view).expect("added before");
        *readers -= 1;
        if *readers == 0 {
            self.views.remove(&view);
            self.with_basis.remove(&view);
            self.union = None;
        }
    }

    pub fn get(&self, view: Hash) -> Option<Demand> {
        self.views.get(&view).map(|(view, _)| view.clone())
    }

    pub fn all(&self) -> impl Iterator<Item = &Demand> {
        self.views.values().map(|(view, _)| view)
    }

    pub fn readers(&self) -> u64 {
        self.views.values().map(|(_, readers)| readers).sum()
    }

    /// The host's demand, if it has a reader.
    pub fn demand(&mut self) -> Option<Demand> {
        if self.union.is_none() && !self.views.is_empty() {
            self.union = Some(Demand::of_host(self.all()));
        }
        self.union.clone()
    }

    /// All the views, with the state that they are likeliest to be patched from.
    pub fn audience(&mut self) -> Option<Audience> {
        let demand = self.demand()?;
        Some(Audience { views: self.all().cloned().collect(), demand, basis: self.basis })
    }

    /// Notes the state of a reader that asks for a version.
    pub fn note_basis(&mut self, basis: Option<Basis>) {
        self.basis = basis.or(self.basis);
    }

    /// Notes whether the reader of a view has a state to be patched from.
    pub fn note_staging(&mut self, view: Hash, has_basis: bool) {
        if has_basis {
            self.with_basis.insert(view);
        } else {
            self.with_basis.remove(&view);
        }
    }

    /// Whether the view's reader had a state to be patched from when it last staged.
    pub fn has_basis(&self, view: &Demand) -> bool {
        self.with_basis.contains(&view.hash())
    }

    /// How much longer to wait for more readers.
    pub fn unsettled_for(&self) -> Option<Duration> {
        SETTLE.checked_sub(self.added?.elapsed())
    }
}
