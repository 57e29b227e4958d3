//! Which sets of voters are enough, when one of them may have forgotten its promises.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::types::{Id, Membership};

/// How far a voter's memory of its promises can be trusted, from most to least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Doubt {
    None,
    /// It has started, and not yet caught up with a leader. At most one such voter has forgotten anything.
    Suspect,
    /// It is a suspect that has lost its log. All such voters may have forgotten.
    Blank,
    /// It is a suspect that runs on a copy of its folder. All such voters may have forgotten.
    Copy,
}

pub(crate) type Witnesses = BTreeMap<Id, Doubt>;

/// Whether `witnesses` are a quorum that shares a voter with every other quorum, even after any one
/// suspect, or every copy and every voter that has lost its log, is left out.
/// A sole voter has nobody to check it, and is believed.
pub(crate) fn suffices(membership: &Membership, witnesses: &Witnesses) -> bool {
    let configs = membership.get_joint_config();
    !configs.is_empty()
        && configs.iter().all(|voters| {
            let majority = voters.len() / 2 + 1;
            let present: Vec<Doubt> = voters.iter().filter_map(|id| witnesses.get(id).copied()).collect();
            let copies = present.iter().filter(|doubt| **doubt >= Doubt::Blank).count();
            let suspects = usize::from(present.contains(&Doubt::Suspect));
            let forgetful = if voters.len() > 1 { copies.max(suspects) } else { 0 };
            present.len() >= majority && voters.len() - present.len() + forgetful < majority
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn group(configs: &[&[Id]]) -> Membership {
        Membership::new_with_defaults(configs.iter().map(|ids| ids.iter().copied().collect()).collect(), [])
    }

    #[test]
    fn a_suspect_costs_one_more_voter_in_groups_of_odd_size() {
        let needed = |size: Id, doubt: Doubt| {
            let group = group(&[&Vec::from_iter(0..size)]);
            (0..=size).find(|&count| suffices(&group, &(0..count).map(|id| (id, doubt)).collect())).unwrap()
        };
        assert_eq!([1, 2, 3, 4, 5].map(|size| needed(size, Doubt::None)), [1, 2, 2, 3, 3]);
        assert_eq!([1, 2, 3, 4, 5].map(|size| needed(size, Doubt::Suspect)), [1, 2, 3, 3, 4]);
    }

    #[test]
    fn no_quorum_may_lie_among_the_copies_and_the_absent() {
        let elects = |size: Id, present: Id, copies: Id| {
            let doubt = |id| (id, if id < copies { Doubt::Copy } else { Doubt::Suspect });
            suffices(&group(&[&Vec::from_iter(0..size)]), &(0..present).map(doubt).collect())
        };
        assert!(elects(2, 2, 1) && elects(3, 3, 1) && elects(5, 4, 1) && elects(5, 5, 2));
        assert!(!elects(2, 2, 2) && !elects(3, 3, 2) && !elects(5, 4, 2) && !elects(5, 5, 3));
    }

    #[test]
    fn both_halves_of_a_joint_membership_must_agree() {
        let joint = group(&[&[1, 2, 3], &[1, 2, 4]]);
        assert!(suffices(&joint, &[(1, Doubt::None), (2, Doubt::None), (4, Doubt::Suspect)].into()));
        assert!(!suffices(&joint, &[(1, Doubt::None), (4, Doubt::None)].into()));
        assert!(!suffices(&joint, &[(1, Doubt::Suspect), (2, Doubt::None), (4, Doubt::None)].into()));
    }

    #[test]
    fn strangers_and_empty_groups_count_for_nothing() {
        assert!(!suffices(&group(&[&[1, 2, 3]]), &[(1, Doubt::None), (9, Doubt::None)].into()));
        assert!(!suffices(&Membership::default(), &[(1, Doubt::None)].into()));
    }
}
