//! Whether a staged version can be written as it is, or what must be pulled first. Nothing here does I/O, or touches
//! the arrays: [`prepare`](super::prepare) finds the facts, and acts on the answers.

use reshard_plan::Sum;
use reshard_wire::Relapse;

use super::state::{Contents, State};
use crate::memory::PatchSet;

/// The arrays count as overwritten if more than one in this many of the view's bytes are in changed pieces.
const OVERWRITTEN_FROM_ONE_IN: u64 = 16;

/// What is to be filled.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Target {
    /// A part with no element.
    Nothing,
    /// Any arrays, with a part of the view.
    Part,
    /// Arrays that hold each byte of the view once.
    Patchable,
    /// Arrays that cast, overlap or are mapped twice.
    Unpatchable,
}

/// What a reader has learnt from earlier versions.
#[derive(Clone, Copy, Default)]
pub(super) struct Habits {
    pub has_mirror: bool,
    pub wants_mirror: bool,
    /// Whether its host has no room for a mirror.
    pub is_live: bool,
    pub was_overwritten_lately: bool,
    /// Whether its base was only assumed, and the arrays differed from it.
    pub has_misassumed: bool,
}

/// What the checks since the last write have found.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Findings {
    pub was_overwritten: bool,
    /// Whether patches from another base have been pulled already.
    pub has_rebased: bool,
}

/// Verified patches, with the versions that they lead from and to.
#[derive(Clone, Copy)]
pub(super) struct Hop<'a> {
    pub from: &'a Contents,
    pub to: &'a Contents,
    pub set: &'a PatchSet,
}

#[derive(Debug, PartialEq)]
pub(super) enum Decision {
    Write,
    /// Pull these pieces whole.
    PullPieces(Vec<usize>, Relapse),
    /// Pull patches from the reader's base, which has moved since the version was staged.
    PullPatches,
    PullEverything(Relapse),
}

impl Habits {
    /// Whether patches are added to the arrays themselves. Otherwise they go to the mirror.
    pub fn patches_in_place(self, target: Target) -> bool {
        target == Target::Patchable && !self.has_mirror
    }

    /// Whether a whole version fills the mirror.
    pub fn fills_mirror(self, target: Target, findings: Findings) -> bool {
        match target {
            _ if self.is_live => false,
            Target::Nothing => false,
            Target::Part | Target::Unpatchable => true,
            Target::Patchable => self.has_mirror || self.wants_mirror || self.is_overwritten_again(findings),
        }
    }

    fn is_overwritten_again(self, findings: Findings) -> bool {
        findings.was_overwritten && self.was_overwritten_lately && !self.is_live
    }

    /// For arrays whose pieces have the `found` sums, and which the reader left as `base`.
    pub fn for_arrays(
        self,
        hop: Hop<'_>,
        (found, base): (&[Sum], Option<&State>),
        bytes_of: impl Fn(usize) -> u64,
        findings: &mut Findings,
    ) -> Decision {
        let lacking = hop.set.lacking(found);
        if lacking.is_empty() {
            return Decision::Write;
        }
        let Some(base) = base.filter(|it| it.contents.basis.layout == hop.to.basis.layout) else {
            let why = if hop.from.basis.publish.is_origin() { Relapse::Unbridged } else { Relapse::MovedOn };
            return Decision::PullPieces(lacking, why);
        };
        let changed = lacking.iter().copied().filter(|&piece| found[piece] != base.sums[piece]);
        let view_bytes: u64 = (0..found.len()).map(&bytes_of).sum();
        findings.was_overwritten |=
            changed.map(&bytes_of).sum::<u64>() > view_bytes / OVERWRITTEN_FROM_ONE_IN;
        match findings.was_overwritten {
            // A mirror is filled from a whole version.
            true if self.is_overwritten_again(*findings) => Decision::PullEverything(Relapse::Overwritten),
            true => Decision::PullPieces(lacking, Relapse::Overwritten),
            false => self.rebase_or_mend(hop, base, lacking, findings),
        }
    }

    /// For a mirror in the patches' layout, if the reader has one.
    pub fn for_mirror(self, hop: Hop<'_>, mirror: Option<&State>, findings: &mut Findings) -> Decision {
        let Some(mirror) = mirror else { return Decision::PullEverything(Relapse::NeedsMirror) };
        let lacking = if mirror.contents == *hop.to { Vec::new() } else { hop.set.lacking(&mirror.sums) };
        if lacking.is_empty() { Decision::Write } else { self.rebase_or_mend(hop, mirror, lacking, findings) }
    }

    fn rebase_or_mend(
        self,
        hop: Hop<'_>,
        base: &State,
        lacking: Vec<usize>,
        findings: &mut Findings,
    ) -> Decision {
        if base.contents == *hop.from {
            Decision::PullPieces(
                lacking,
                if self.has_misassumed { Relapse::Misassumed } else { Relapse::Overwritten },
            )
        } else if std::mem::replace(&mut findings.has_rebased, true) {
            Decision::PullPieces(lacking, Relapse::MovedOn)
        } else {
            Decision::PullPatches
        }
    }
}

#[cfg(test)]
mod tests {
    use reshard_base::Hash;
    use reshard_wire::{
        PublishId,
        message::{Basis, Patch},
    };

    use super::{Decision::*, *};

    const PIECES: usize = 32;
    const PLAIN: Habits = Habits {
        has_mirror: false,
        wants_mirror: false,
        is_live: false,
        was_overwritten_lately: false,
        has_misassumed: false,
    };
    const OVERWRITTEN: Findings = Findings { was_overwritten: true, has_rebased: false };
    const REBASED: Findings = Findings { was_overwritten: false, has_rebased: true };

    fn sum(version: u64, piece: usize) -> Sum {
        Sum::of_bytes(&[version as u8, piece as u8], 0)
    }

    /// Every piece differs from version to version.
    fn state(version: u64) -> State {
        let basis = Basis { publish: PublishId { group: 1, sequence: version }, layout: Hash::of(b"layout") };
        let sums = (0..PIECES).map(|piece| sum(version, piece)).collect();
        State { contents: Contents { basis, digests: [].into() }, sums }
    }

    /// Decides for patches from version 2 to 3, whose last piece has come whole.
    fn decide(
        how: impl FnOnce(Hop<'_>, &mut Findings) -> Decision,
        mut findings: Findings,
    ) -> (Decision, Findings) {
        let (from, to, mut pieces) = (state(2), state(3), vec![Patch::Cuts(Vec::new()); PIECES]);
        pieces[PIECES - 1] = Patch::Whole(Default::default());
        let set = PatchSet { base: from.sums.clone(), target: to.sums.clone(), pieces, lists: Vec::new() };
        (how(Hop { from: &from.contents, to: &to.contents, set: &set }, &mut findings), findings)
    }

    /// The arrays were left as `base`, and the caller has since changed the `spoilt` pieces.
    fn arrays(habits: Habits, base: u64, spoilt: &[usize], findings: Findings) -> (Decision, Findings) {
        let found =
            Vec::from_iter((0..PIECES).map(|it| sum(if spoilt.contains(&it) { 9 } else { base }, it)));
        decide(
            |hop, findings| habits.for_arrays(hop, (&found, Some(&state(base))), |_| 100, findings),
            findings,
        )
    }

    fn all_cut() -> Vec<usize> {
        (0..PIECES - 1).collect()
    }

    #[test]
    fn arrays_of_either_version_are_written_and_a_whole_piece_needs_neither() {
        let none = Findings::default();
        assert_eq!(arrays(PLAIN, 2, &[], none), (Write, none));
        assert_eq!(arrays(PLAIN, 3, &[], none), (Write, none));
        assert_eq!(arrays(PLAIN, 2, &[PIECES - 1], none), (Write, none));
    }

    #[test]
    fn changed_pieces_are_pulled_and_over_a_sixteenth_counts_as_an_overwrite() {
        let (none, assumed) = (Findings::default(), Habits { has_misassumed: true, ..PLAIN });
        assert_eq!(arrays(PLAIN, 2, &[1, 4], none), (PullPieces(vec![1, 4], Relapse::Overwritten), none));
        assert_eq!(arrays(assumed, 2, &[1], none), (PullPieces(vec![1], Relapse::Misassumed), none));
        assert_eq!(
            arrays(PLAIN, 2, &[1, 4, 5], none),
            (PullPieces(vec![1, 4, 5], Relapse::Overwritten), OVERWRITTEN)
        );
    }

    #[test]
    fn a_second_overwrite_takes_the_whole_version_for_a_mirror() {
        let (none, lately) = (Findings::default(), Habits { was_overwritten_lately: true, ..PLAIN });
        assert_eq!(arrays(lately, 2, &[1], none), (PullPieces(vec![1], Relapse::Overwritten), none));
        assert_eq!(arrays(lately, 2, &[1, 4, 5], none), (PullEverything(Relapse::Overwritten), OVERWRITTEN));
        assert!(lately.fills_mirror(Target::Patchable, OVERWRITTEN));
        assert!(
            !lately.fills_mirror(Target::Patchable, none)
                && !PLAIN.fills_mirror(Target::Patchable, OVERWRITTEN)
        );
    }

    #[test]
    fn a_base_that_has_moved_gets_new_patches_once() {
        assert_eq!(arrays(PLAIN, 1, &[], Findings::default()), (PullPatches, REBASED));
        assert_eq!(arrays(PLAIN, 1, &[], REBASED), (PullPieces(all_cut(), Relapse::MovedOn), REBASED));
    }

    #[test]
    fn a_base_in_another_layout_says_nothing_of_overwrites() {
        let (none, mut other) = (Findings::default(), state(1));
        other.contents.basis.layout = Hash::of(b"other");
        for base in [None, Some(&other)] {
            let found = decide(|hop, it| PLAIN.for_arrays(hop, (&state(9).sums, base), |_| 100, it), none);
            assert_eq!(found, (PullPieces(all_cut(), Relapse::MovedOn), none));
        }
    }

    #[test]
    fn a_mirror_is_patched_or_rebased_and_a_missing_one_takes_the_whole_version() {
        let none = Findings::default();
        let mirror =
            |at: Option<u64>| decide(|hop, it| PLAIN.for_mirror(hop, at.map(state).as_ref(), it), none);
        assert_eq!([2, 3].map(|at| mirror(Some(at))), [(Write, none), (Write, none)]);
        assert_eq!(mirror(Some(1)), (PullPatches, REBASED));
        assert_eq!(mirror(None), (PullEverything(Relapse::NeedsMirror), none));
    }

    #[test]
    fn only_patchable_arrays_do_without_a_mirror() {
        let targets = [Target::Nothing, Target::Part, Target::Patchable, Target::Unpatchable];
        let routes = |it: Habits| {
            targets.map(|to| (it.patches_in_place(to), it.fills_mirror(to, Findings::default())))
        };
        let (nothing, mirror) = ((false, false), (false, true));
        assert_eq!(routes(PLAIN), [nothing, mirror, (true, false), mirror]);
        assert_eq!(routes(Habits { wants_mirror: true, ..PLAIN }), [nothing, mirror, (true, true), mirror]);
        assert_eq!(routes(Habits { is_live: true, ..PLAIN }), [nothing, nothing, (true, false), nothing]);
        assert_eq!(routes(Habits { has_mirror: true, ..PLAIN }), [nothing, mirror, mirror, mirror]);
    }
}
