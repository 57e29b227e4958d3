//! What rests on what: finding an extent's chain, and freeing the copies that no chain needs.
//!
//! A delta names its parent, and points at no copy of it. So a base that is mended, or made by compaction, serves
//! every later state at once.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::successors,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use reshard_wire::{
    ExtentId, PublishId,
    chain::{Ancestor, Condition, State},
    sizing::{DELTAS_KEPT_FOR_READERS, MAX_DELTAS_FOR_FAR_SITES},
};

use super::{Index, Scope};
use crate::{
    chain::{Chain, MAX_CHAIN_LENGTH},
    copy::ExtentCopy,
};

/// The most states that are described to a peer at once. A chain of an earlier release may be longer.
const MAX_ANCESTORS: usize = 2 * MAX_CHAIN_LENGTH;

/// Keeps an extent's chain from being freed, until it is dropped.
pub(crate) struct Anchor {
    _hold: Arc<()>,
}

impl Index {
    /// The shortest chain of sound copies that gives a state.
    pub fn chain(&self, mut state: State) -> Option<Chain> {
        let mut deltas = Vec::new();
        loop {
            let copy = self.sound(state.id).next().filter(|copy| copy.digest == state.digest)?.clone();
            let Some(parent) = copy.parent() else {
                deltas.reverse();
                return Some(Chain { base: copy, deltas });
            };
            deltas.push(copy);
            state = parent;
        }
    }

    /// The sound copies that versions may rest on, chain by chain and each after its parent. Every group's newest version
    /// comes first, since older ones may have been deleted since the last heartbeat.
    pub fn committed_copies(&self) -> Vec<Arc<ExtentCopy>> {
        let newest = BTreeMap::from_iter(self.confirmed.iter().map(|it| (it.group, it.sequence)));
        let mut heads = Vec::from_iter(self.confirmed().rev());
        heads.sort_by_key(|id| newest[&id.publish.group].wrapping_sub(id.publish.sequence));
        let (mut copies, mut seen) = (Vec::new(), BTreeSet::new());
        for head in heads {
            let chain = successors(self.sound(head).next(), |copy| self.sound(copy.parent()?.id).next());
            let start = copies.len();
            copies.extend(chain.take_while(|copy| seen.insert(copy.seal.id)).cloned());
            copies[start..].reverse();
        }
        copies
    }

    /// Every chain that may give some of a state's chunks, through copies in quarantine too. The shortest comes first.
    pub fn routes(&self, state: State) -> Vec<Chain> {
        let (mut routes, mut deltas) = (Vec::new(), Vec::new());
        for state in self.ancestors(state) {
            let wholes = self.candidates(state).filter(|copy| copy.link.is_none());
            routes.extend(wholes.map(|base| Chain { base: base.clone(), deltas: deltas.clone() }));
            match self.best_delta(state) {
                Some(delta) if !self.has_base(state.id) => deltas.insert(0, delta.clone()),
                _ => break,
            }
        }
        routes
    }

    /// The deltas that lead from the extent's state in `base` to `state`, in that order. They need no base. If `base` is
    /// the later of the two, each must be undone.
    pub fn deltas_since(&self, state: State, base: PublishId) -> Option<Vec<Arc<ExtentCopy>>> {
        if base > state.id.publish {
            let later = self.deltas.get(&ExtentId { publish: base, ..state.id })?.state();
            let deltas = self.deltas_since(later, state.id.publish)?;
            return (deltas.first()?.parent() == Some(state)).then(|| deltas.into_iter().rev().collect());
        }
        let mut deltas = Vec::new();
        for state in
            self.ancestors(state).take(MAX_DELTAS_FOR_FAR_SITES + 1).take_while(|it| it.id.publish >= base)
        {
            if state.id.publish == base {
                deltas.reverse();
                return Some(deltas);
            }
            deltas.push(self.delta(state)?.clone());
        }
        None
    }

    /// What this store has of a state and of those before it, newest first.
    pub fn ancestry(&self, state: State) -> Vec<Ancestor> {
        self.ancestors(state).take(MAX_ANCESTORS).map(|state| self.ancestor(state)).collect()
    }

    /// What this store has of a state.
    pub fn ancestor(&self, state: State) -> Ancestor {
        let condition = |copy: Option<&Arc<ExtentCopy>>| match copy {
            None => Condition::Missing,
            Some(copy) if copy.quarantined.load(Relaxed) => Condition::Damaged,
            Some(_) => Condition::Sound,
        };
        let (whole, delta) =
            (self.candidates(state).find(|copy| copy.link.is_none()), self.best_delta(state));
        Ancestor {
            state,
            whole: condition(whole),
            is_coded: whole.and_then(|whole| whole.file.get()).map(|file| file.form().is_some()),
            delta: condition(delta),
            link: delta.and_then(|delta| delta.link.clone()),
            is_sound: self.chain(state).is_some(),
        }
    }

    /// The extents that have a sound chain, each with its newest copy. A file never counts on top of mere memory.
    pub(super) fn rebuildable(&self) -> BTreeMap<ExtentId, &ExtentCopy> {
        let mut found: BTreeMap<_, &ExtentCopy> = BTreeMap::new();
        for copy in self.all_sound() {
            let bears = |parent: State| {
                let below = found.get(&parent.id).filter(|below| below.digest == parent.digest);
                below.is_some_and(|below| below.is_on_disk() || !copy.is_on_disk())
            };
            if copy.parent().is_none_or(bears) {
                found.entry(copy.seal.id).or_insert(copy);
            }
        }
        found
    }

    /// Each of these bases that is sound, with the listed extents whose chains start from it, oldest first.
    pub fn resting_on(&self, bases: &BTreeSet<ExtentId>) -> Vec<(&ExtentCopy, Vec<ExtentId>)> {
        if bases.is_empty() {
            return Vec::new();
        }
        let scope = Scope::Only(bases.iter().map(|id| id.index).collect());
        let (mut base_of, mut found) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for copy in self.sound_in(&scope) {
            let base = copy.parent().map_or(Some(copy.seal.id), |parent| base_of.get(&parent.id).copied());
            base.map(|base| base_of.entry(copy.seal.id).or_insert(base));
        }
        for (id, base) in base_of.into_iter().filter(|(id, base)| self.is_listed(*id) && bases.contains(base))
        {
            found.entry(base).or_default().push(id);
        }
        found.into_iter().map(|(base, extents)| (&*self.wholes[&base], extents)).collect()
    }

    /// Whether a listed extent, or work in progress, rests on this one.
    pub fn is_needed(&self, id: ExtentId) -> bool {
        self.needed(&Scope::Only([id.index].into())).contains(&id)
    }

    /// The whole copies of an extent in its group's [origin](PublishId::origin).
    pub fn origins_of(&self, id: ExtentId) -> impl Iterator<Item = &Arc<ExtentCopy>> {
        let [first, end] = [i64::MIN, 0].map(|it| ExtentId::from((id.publish.group, it.cast_unsigned(), 0)));
        self.wholes.range(first..end).filter(move |(it, _)| it.index == id.index).map(|(_, copy)| copy)
    }

    /// Gives the room of an extent's origin to the whole extent that is about to come in its place.
    pub fn forgo_origin(&mut self, id: ExtentId) {
        for origin in Vec::from_iter(self.origins_of(id).map(|copy| copy.seal.id)) {
            if origin != id && self.listed.remove(&origin) {
                self.note_change(origin);
                self.collect();
            }
        }
    }

    pub fn anchor(&mut self, id: ExtentId) -> Anchor {
        let hold = Arc::new(());
        // Only a full list is swept, so that adding stays cheap on average.
        if self.anchors.len() == self.anchors.capacity() {
            self.sweep_anchors();
        }
        self.anchors.push((id, Arc::downgrade(&hold)));
        self.touch(id);
        Anchor { _hold: hold }
    }

    /// Frees the copies that no listed extent, no work in progress and no reader that skips has a use for.
    pub fn collect(&mut self) {
        self.sweep_anchors();
        if !self.may_have_garbage {
            return;
        }
        let replaced: Vec<_> = self.damaged.keys().filter_map(|id| self.sound(*id).next()).collect();
        let replaced: Vec<_> = replaced.into_iter().map(|copy| copy.state()).collect();
        replaced.into_iter().for_each(|state| self.free_replaced(state));

        let scope = self.uncollected.take();
        let (needed, useful_deltas) = self.in_use(&scope);
        let is_needless = |id: &ExtentId| scope.contains(id) && !needed.contains(id);
        let wholes = self.wholes.extract_if(.., |id, _| is_needless(id));
        let deltas = self.deltas.extract_if(.., |id, _| scope.contains(id) && !useful_deltas.contains(id));
        wholes.chain(deltas).for_each(|(_, copy)| self.leaving.add(&copy));
        let damaged = self.damaged.extract_if(.., |id, _| is_needless(id));
        damaged.flat_map(|(_, copies)| copies).for_each(|copy| self.leaving.add(&copy));
        self.unlisted.retain(|id| !is_needless(id));
        self.heirlooms.retain(|id| !is_needless(id));
        self.uncounted.add_all(scope);
        self.may_have_garbage = false;
    }

    /// The extents whose whole copies stay, and those whose deltas do. It says nothing of those out of scope.
    fn in_use(&self, scope: &Scope) -> (BTreeSet<ExtentId>, BTreeSet<ExtentId>) {
        let mut needed = self.needed(scope);
        if !self.heirlooms.is_empty() {
            let gaps = Vec::from_iter(needed.iter().copied().filter(|id| self.is_a_gap(*id)));
            needed.extend(self.heirlooms.below(gaps).filter(|id| scope.contains(id)));
        }
        let in_chains = needed.iter().copied().filter(|id| !self.has_base(*id));
        let useful_deltas = in_chains.chain(self.recent_deltas(scope)).collect();
        (needed, useful_deltas)
    }

    /// The index of a tight store, once these publishes were freed, and all work in progress had ended. It is only to look
    /// at, since it shares its files with this one.
    pub fn without(&self, dead: &[PublishId]) -> Self {
        let dead = BTreeSet::from_iter(dead);
        let mut rest = Self {
            wholes: self.wholes.clone(),
            deltas: self.deltas.clone(),
            damaged: self.damaged.clone(),
            nameless: self.nameless.clone(),
            listed: self.listed().filter(|id| !dead.contains(&id.publish)).collect(),
            heirlooms: self.heirlooms.clone(),
            open_groups: self.open_groups.clone(),
            is_tight: true,
            ..Self::new(Vec::new(), false, 0)
        };
        rest.forget_unused();
        rest
    }

    /// Has an index from [`Self::without`] take these chains for compacted. Each old base stands for the new one.
    pub fn suppose_folded(&mut self, chains: Vec<Chain>) {
        self.wholes.extend(chains.into_iter().map(|chain| (chain.head().seal.id, chain.base)));
        self.forget_unused();
    }

    fn forget_unused(&mut self) {
        let (needed, useful_deltas) = self.in_use(&Scope::All);
        self.wholes.retain(|id, _| needed.contains(id));
        self.deltas.retain(|id, _| useful_deltas.contains(id));
        self.damaged.retain(|id, _| needed.contains(id));
    }

    pub(super) fn sweep_anchors(&mut self) {
        for (id, _) in Vec::from_iter(self.anchors.extract_if(.., |(_, hold)| hold.strong_count() == 0)) {
            self.may_have_garbage = true;
            self.touch(id);
        }
    }

    /// The listed and anchored extents, and all that they rest on. Damaged deltas lead to their parents too.
    fn needed(&self, scope: &Scope) -> BTreeSet<ExtentId> {
        let anchored = self.anchors.iter().filter(|(_, hold)| hold.strong_count() > 0).map(|(id, _)| *id);
        let heads = self.listed().chain(anchored).filter(|id| scope.contains(id));
        let (mut needed, mut pending) = (BTreeSet::new(), Vec::from_iter(heads));
        while let Some(id) = pending.pop() {
            if needed.insert(id) && !self.has_base(id) {
                let copies = self.sound(id).chain(self.damaged.get(&id).into_iter().flatten());
                pending.extend(copies.filter_map(|copy| copy.parent()).map(|parent| parent.id));
            }
        }
        #[cfg(test)]
        self.walked.update(|walked| walked + needed.len());
        needed
    }

    /// Whether the extent needs an ancestor, and no file says which.
    fn is_a_gap(&self, id: ExtentId) -> bool {
        let mut copies = self.sound(id).chain(self.damaged.get(&id).into_iter().flatten());
        !self.has_base(id) && copies.all(|copy| copy.link.is_none() && copy.quarantined.load(Relaxed))
    }

    /// While the store `is_tight`, only each chain's newest delta outlasts the base that has replaced it.
    pub fn set_tight(&mut self, is_tight: bool) {
        if std::mem::replace(&mut self.is_tight, is_tight) != is_tight {
            self.uncollected = Scope::All;
            if is_tight {
                self.may_have_garbage = true;
                self.collect();
            }
        }
    }

    /// The deltas that no listed extent rests on, and that a store which is tight would therefore let go.
    pub fn kept_for_readers(&self, scope: &Scope) -> impl Iterator<Item = &Arc<ExtentCopy>> {
        let needed = self.needed(scope);
        self.deltas.iter().filter(move |(id, _)| scope.contains(id) && !needed.contains(id)).map(|(_, it)| it)
    }

    pub fn is_tight(&self) -> bool {
        self.is_tight
    }

    /// The deltas behind each newest state that readers which skip may ask for, even if a base has replaced them.
    fn recent_deltas(&self, scope: &Scope) -> BTreeSet<ExtentId> {
        let (mut recent, mut superseded) = (BTreeSet::new(), BTreeSet::new());
        let is_open = |id: &ExtentId| self.open_groups.contains(&id.publish.group);
        let oldest_base = self.far_bases.first().copied().filter(|_| !self.is_tight);
        for newest in self.listed_in(scope).rev().filter(|id| is_open(id) || oldest_base.is_some()) {
            superseded.extend(self.deltas.get(&newest).and_then(|delta| Some(delta.parent()?.id)));
            if !recent.contains(&newest) && !superseded.contains(&newest) {
                let usual = if is_open(&newest) { DELTAS_KEPT_FOR_READERS } else { 0 };
                let (mut deltas, mut count) = (Vec::new(), usual);
                for (place, delta) in self.worth_keeping(newest).enumerate().take(MAX_DELTAS_FOR_FAR_SITES) {
                    let from = delta.parent().map(|parent| parent.id.publish);
                    if place >= usual && oldest_base.is_none_or(|oldest| from < Some(oldest)) {
                        break;
                    }
                    deltas.push(delta.seal.id);
                    // Those that stop short of a base are of no use to it.
                    if from.is_some_and(|from| self.far_bases.contains(&from)) {
                        count = count.max(deltas.len());
                    }
                }
                recent.extend(deltas.into_iter().take(count));
            }
        }
        recent
    }

    /// The deltas that lead to an extent, newest first. Those that add up to more than it save no reader anything.
    fn worth_keeping(&self, newest: ExtentId) -> impl Iterator<Item = &Arc<ExtentCopy>> {
        let mut bytes = 0;
        successors(self.deltas.get(&newest), |delta| self.delta(delta.parent()?)).take_while(move |delta| {
            let is_newest = bytes == 0;
            bytes += delta.link.as_ref().map_or(0, |link| link.len.max(1));
            is_newest || !self.is_tight && bytes <= delta.seal.len
        })
    }

    /// Whether the extent needs no ancestor. A whole file that isn't checked may be a compaction that a crash tore.
    fn has_base(&self, id: ExtentId) -> bool {
        self.wholes.get(&id).is_some_and(|whole| whole.checked.load(Relaxed))
    }

    fn best_delta(&self, state: State) -> Option<&Arc<ExtentCopy>> {
        self.candidates(state).find(|copy| copy.link.is_some())
    }

    /// The state, its parent, and so on.
    fn ancestors(&self, state: State) -> impl Iterator<Item = State> {
        successors(Some(state), |state| self.best_delta(*state)?.parent())
    }
}
