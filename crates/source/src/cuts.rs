//! One extent's deltas, and the cuts that have been made of them.
#![expect(clippy::disallowed_types, reason = "the cuts are only looked up, and dropping them wakes nobody")]

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use parking_lot::Mutex;
use reshard_base::{Error, Hash, Result};
use reshard_plan::{Cutter, Delta, Stencil};
use reshard_wire::{
    Seal,
    message::{Head, Hop, Patch},
};

use crate::Parcel;

/// The deltas that lead an extent from a base to a publish. Each stencil is cut from them once, and its one cut
/// has all their changes merged.
pub struct Deltas {
    /// Oldest first.
    hops: Vec<(Hop, Bytes)>,
    outline: OnceLock<Result<Option<Outline>>>,
    cuts: Mutex<HashMap<Stencil, Bytes>>,
    /// The stencils that hosts wait for. Whoever cuts next cuts them all.
    asked: Mutex<Vec<Arc<[Stencil]>>>,
    /// Held while they are being cut. It tells whether the stencils on notice have been.
    pub(crate) cutting: Arc<tokio::sync::Mutex<bool>>,
}

/// What deltas tell without being decoded.
pub(crate) struct Outline {
    pub extent_len: u64,
    /// If they change nothing, the cut of every stencil.
    pub only_cut: Option<Bytes>,
}

impl Deltas {
    /// Takes the deltas, oldest first.
    pub fn new(hops: Vec<(Hop, Bytes)>) -> Self {
        Self {
            hops,
            outline: OnceLock::new(),
            cuts: Mutex::default(),
            asked: Mutex::default(),
            cutting: Arc::default(),
        }
    }

    /// The bytes of the deltas.
    pub fn bytes(&self) -> u64 {
        self.hops.iter().map(|(_, delta)| delta.len() as u64).sum()
    }

    /// The digest of the state that they start from, unless there are none.
    pub fn start(&self) -> Option<Hash> {
        self.hops.first().map(|(hop, _)| hop.from)
    }

    /// The deltas as a parcel for an owner or a keeper, with the seals that they lead to.
    pub fn uncut(&self, seals: Vec<Seal>) -> Parcel {
        let (hops, deltas) = self.hops.iter().cloned().unzip();
        Parcel::new(Head::Hops(hops, seals), deltas)
    }

    /// Checks each delta against its writer's checksum.
    pub fn check(&self) -> Result<()> {
        match self.hops.iter().all(|(hop, delta)| hop.matches(delta)) {
            true => Ok(()),
            false => Err(Error::not_found("a delta is not what its writer sent")),
        }
    }

    fn path(&self) -> Result<Vec<(Delta<'_>, Hash, Hash)>> {
        self.hops.iter().map(|(hop, delta)| Ok((Delta::parse(delta)?, hop.from, hop.to))).collect()
    }

    /// It is `None` if there are no deltas.
    pub(crate) fn outline(&self) -> Result<Option<&Outline>> {
        let read = || {
            let path = self.path()?;
            let Some((first, ..)) = path.first() else { return Ok(None) };
            let only_cut = Cutter::cut_of_unchanged(&path).map(Bytes::from);
            if only_cut.is_some() {
                self.check()?;
            }
            Ok(Some(Outline { extent_len: first.extent_len() as u64, only_cut }))
        };
        self.outline.get_or_init(read).as_ref().map(Option::as_ref).map_err(Error::clone)
    }

    /// The patches of these stencils, if all have been cut.
    pub(crate) fn patches(&self, stencils: &[Stencil]) -> Option<Vec<Patch>> {
        let cuts = self.cuts.lock();
        stencils.iter().map(|stencil| Some(Patch::Cuts(vec![cuts.get(stencil)?.clone()]))).collect()
    }

    pub(crate) fn ask(&self, stencils: Arc<[Stencil]>) {
        self.asked.lock().push(stencils);
    }

    /// The packed bytes of the stencils that hosts wait for.
    pub(crate) fn asked_bytes(&self) -> u64 {
        self.asked.lock().iter().flat_map(|list| list.iter()).map(Stencil::bytes).sum()
    }

    pub(crate) fn take_asked(&self) -> Vec<Arc<[Stencil]>> {
        std::mem::take(&mut self.asked.lock())
    }

    /// Cuts those of the stencils that have no cut yet. The deltas must have just passed [`Self::check`], and are checked
    /// again before a cut counts. From then on its sum guards it, which the reader verifies.
    pub(crate) fn cut<'a>(
        &self,
        cutter: &mut Cutter,
        stencils: impl Iterator<Item = &'a Stencil>,
    ) -> Result<()> {
        let (mut places, mut new) = (HashMap::new(), Vec::new());
        let made = self.cuts.lock();
        for stencil in stencils.filter(|stencil| !made.contains_key(*stencil)) {
            places.entry(stencil).or_insert_with(|| new.push(stencil));
        }
        drop(made);
        if new.is_empty() {
            return Ok(());
        }
        cutter.load_path(&self.path()?)?;
        let mut all = Vec::with_capacity(2 * self.hops[0].1.len());
        let ranges = cutter.cut_all(&new, &mut all)?;
        self.check()?;
        all.shrink_to_fit();
        let all = Bytes::from(all);
        self.cuts
            .lock()
            .extend(new.into_iter().cloned().zip(ranges.into_iter().map(|range| all.slice(range))));
        Ok(())
    }
}
