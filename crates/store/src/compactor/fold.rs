//! Which part of a chain to replace with a base, and what that frees. `journal/chain-length.md` has the measurements.
//!
//! There are two reasons to fold. One is length: every so many deltas of a chain, one is a *mark*, and the chain is
//! folded once a mark is among the deltas that may be folded. Marks follow from what the files say, so a restart or a
//! hand-over neither misses nor bunches them. The other is room, where the deltas of deleted versions take it.

use std::{collections::BTreeSet, sync::Arc};

use reshard_wire::{
    ExtentId,
    chain::{Link, State},
    message::Pass,
};

use crate::{
    chain::{CHAIN_LENGTH, Chain, MAX_CHAIN_LENGTH, RECENT_DELTAS},
    copy::ExtentCopy,
    header::COUNT_MODULUS,
    index::{Index, Scope},
};

const _: () = assert!(COUNT_MODULUS.is_multiple_of(CHAIN_LENGTH), "marks stay evenly spaced as counts wrap");
/// The fewest deltas between two marks. Long deltas have marks closer together, but never so close that the new bases
/// add more than an eighth of the extent to each version's writes.
const MIN_CHAIN_LENGTH: u32 = 8;
/// 2³² over the golden ratio. Its multiples spread evenly, whichever indices a store holds.
const GOLDEN: u32 = 0x9e37_79b9;

/// A fold is overdue once the chain has gone on for one part in this many of the way to its next mark.
const OVERDUE_AFTER_ONE_IN: u32 = 4;

/// So many deltas of deleted versions may stay on a new base, so that it is the mark's.
const MARK_REACH: usize = RECENT_DELTAS / 2;

/// How many deltas like this one lie between two marks.
fn period(link: &Link) -> u32 {
    1 << (link.seal.len / link.len.max(1)).clamp(MIN_CHAIN_LENGTH, CHAIN_LENGTH).ilog2()
}

fn is_mark_of(period: u32, link: &Link) -> bool {
    let phase = link.seal.id.index.wrapping_mul(GOLDEN) >> (u32::BITS - CHAIN_LENGTH.ilog2());
    link.count.wrapping_add(phase).is_multiple_of(period)
}

fn is_mark(link: &Link) -> bool {
    is_mark_of(period(link), link)
}

/// Whether the chain takes no further delta until it is folded. A chain that has missed its fold is full at a later mark,
/// so that each publish finds only a few chains full.
pub(super) fn is_full(chain: &Chain) -> bool {
    let is_at_a_mark = chain.head().link.as_ref().is_some_and(|link| is_mark_of(CHAIN_LENGTH, link));
    chain.deltas.len() >= MAX_CHAIN_LENGTH || is_at_a_mark && chain.deltas.len() > CHAIN_LENGTH as usize
}

/// The state that a pass which reads this chain back makes a base of, if any is due. It is the oldest that retention keeps
/// once the head is saved, so that the old base goes as soon as that is logged. The leader names the same head to each holder,
/// and nothing that came since counts, so they write the same file.
pub(super) fn due_in_pass(chain: &Chain, pass: Pass) -> Option<Arc<ExtentCopy>> {
    let kept = (pass.retain.saturating_sub(1) as usize).clamp(1, RECENT_DELTAS);
    let folded = &chain.deltas[..chain.deltas.len().checked_sub(kept)?];
    let is_due = |(after, link): (u32, &Link)| {
        is_mark(link) && (!pass.is_awaited || after >= period(link) / OVERDUE_AFTER_ONE_IN)
    };
    (0..)
        .zip(folded.iter().rev().filter_map(|delta| delta.link.as_ref()))
        .any(is_due)
        .then(|| folded.last())?
        .cloned()
}

pub(super) fn has_mark(deltas: &[Arc<ExtentCopy>]) -> bool {
    deltas.iter().filter_map(|delta| delta.link.as_ref()).any(is_mark)
}

/// The part of a chain to make a base of.
pub(super) struct Fold {
    pub chain: Chain,
    /// The bytes of the copies that the new base makes needless.
    pub freed_bytes: u64,
    /// The form of the new base, if a twin's has settled that.
    pub is_coded: Option<bool>,
}

impl Fold {
    /// What lies between the chain's head and the last listed state before it goes.
    fn of(index: &Index, chain: Chain) -> Self {
        let below = chain.copies().rev().skip(1).take_while(|copy| !index.is_listed(copy.seal.id));
        Self { freed_bytes: below.map(|copy| copy.bytes()).sum(), chain, is_coded: None }
    }

    /// The fold that makes a base of this state.
    pub fn at(index: &Index, state: State) -> Option<Self> {
        Some(Self::of(index, index.chain(state)?))
    }

    /// The fold that gives this store the file which a twin has, unless it has that or no use for it.
    pub fn to_match(index: &Index, base: ExtentId, is_coded: bool) -> Option<Self> {
        let own = index.sound(base).next()?;
        let file = own.file.get()?;
        let is_in_line = own.link.is_none() && (file.form().is_some() || !is_coded);
        if is_in_line || !index.is_needed(base) {
            return None;
        }
        let mut fold = Self::at(index, own.state())?;
        fold.freed_bytes += if own.link.is_none() { own.bytes() } else { 0 };
        Some(Self { is_coded: Some(is_coded), ..fold })
    }

    /// Whether the store has its new base already.
    pub fn is_done(&self, index: &Index) -> bool {
        let has_its_form = |base: &ExtentCopy| {
            self.is_coded != Some(true) || base.file.get().is_none_or(|it| it.form().is_some())
        };
        index
            .chain(self.chain.head().state())
            .is_none_or(|now| now.deltas.is_empty() && has_its_form(&now.base))
    }

    /// The fold that keeps the chain of `head` short, if it has a mark or is at its limit.
    ///
    /// The new base is the oldest recent state that is still listed, so that one base serves all retained versions.
    /// It is never the head, whose publish may not be committed. The holders come to this at different moments, so a
    /// store with room takes the mark itself if that is just below.
    pub fn for_length(index: &Index, head: State) -> Option<Self> {
        let mut chain = index.chain(head)?;
        let length = chain.deltas.len();
        let is_listed: Vec<_> = chain.copies().map(|copy| index.is_listed(copy.seal.id)).collect();
        let mut recent = length.saturating_sub(RECENT_DELTAS)..length;
        let folded = recent.find(|place| is_listed[*place]).or(length.checked_sub(1))?;
        chain.deltas.truncate(folded);
        let is_a_mark = |delta: &Arc<ExtentCopy>| delta.link.as_ref().is_some_and(is_mark);
        let above_mark = chain.deltas.iter().rev().take(MARK_REACH + 1).position(is_a_mark);
        if let Some(above) = above_mark.filter(|_| !index.is_tight() && length < MAX_CHAIN_LENGTH) {
            chain.deltas.truncate(folded - above);
        }
        let fold = Self::of(index, chain);
        // Above a pinned version the new base is one more, and a store that is tight needs the room for deltas.
        let is_affordable = !index.is_tight() || fold.gain_bytes() > 0;
        (has_mark(&fold.chain.deltas) && is_affordable || length >= MAX_CHAIN_LENGTH).then_some(fold)
    }

    /// Every fold that frees more than it writes.
    pub fn for_room(index: &Index) -> impl Iterator<Item = Self> {
        Self::all(index).filter(|fold| fold.gain_bytes() > 0)
    }

    /// Every fold that makes a base of a listed state whose parent is no longer listed.
    pub fn all(index: &Index) -> impl Iterator<Item = Self> {
        Self::all_in(index, &Scope::All)
    }

    pub fn all_in(index: &Index, scope: &Scope) -> impl Iterator<Item = Self> {
        let listed = || index.listed_in(scope).filter_map(|id| index.sound(id).next());
        let parents: BTreeSet<_> = listed().filter_map(|copy| copy.parent()).collect();
        let oldest = listed().filter(|copy| copy.parent().is_some_and(|parent| !index.is_listed(parent.id)));
        oldest.filter_map(move |copy| {
            let mut fold = Self::at(index, copy.state())?;
            // A chain's newest delta stays for its readers, and any other goes.
            fold.freed_bytes += if parents.contains(&copy.state()) { copy.bytes() } else { 0 };
            Some(fold)
        })
    }

    /// How much more it frees than it writes.
    pub fn gain_bytes(&self) -> u64 {
        self.freed_bytes.saturating_sub(self.chain.base.bytes())
    }

    /// A chain that is only in memory stays there, if its new base fits.
    pub fn is_on_disk(&self) -> bool {
        self.chain.head().is_on_disk()
    }
}

#[cfg(test)]
mod tests {
    use reshard_base::Hash;
    use reshard_wire::Seal;

    use super::*;

    fn link(index: u32, count: u32, percent: u32) -> Link {
        let id = ExtentId { publish: Default::default(), index };
        let seal = Seal { id, len: 100 << 10, sums: Vec::new(), linear_sum: None };
        Link { seal, parent: State { id, digest: Hash::of(&[]) }, count, len: percent << 10, sum: 0 }
    }

    #[test]
    fn each_version_marks_a_small_part_of_a_stores_extents() {
        // A store holds runs of neighbours, or one extent in so many.
        for stride in [1, 2, 16, 17, 32] {
            for count in 1..=CHAIN_LENGTH {
                let marks = (0..272).filter(|place| is_mark(&link(place * stride, count, 1))).count();
                assert!(marks <= 2 * 272 / CHAIN_LENGTH as usize, "{marks} at {count}, stride {stride}");
            }
        }
    }

    #[test]
    fn long_deltas_are_folded_sooner_but_at_most_every_eighth_version() {
        for (percent, marks) in [(0, 2), (2, 2), (5, 4), (10, 8), (50, 8), (100, 8)] {
            assert_eq!((1..=64).filter(|count| is_mark(&link(7, *count, percent))).count(), marks);
        }
    }
}
