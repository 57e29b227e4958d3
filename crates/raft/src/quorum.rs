//! Which sets of voters are enough, when one of them may have forgotten its promises.

use std::collections::BTreeMap;

use crate::types::{Id, Membership};

/// Some voters, each with whether it is a suspect: started, and not yet caught up with a leader.
pub(crate) type Witnesses = BTreeMap<Id, bool>;

/// Whether `witnesses` are a quorum that shares a voter with every other quorum, even after any one
/// suspect is left out. A sole voter has nobody to check it, and is believed.
pub(crate) fn suffices(membership: &Membership, witnesses: &Witnesses) -> bool {
    let configs = membership.get_joint_config();
    !configs.is_empty()
        && configs.iter().all(|voters| {
            let majority = voters.len() / 2 + 1;
            let present: Vec<bool> = voters.iter().filter_map(|id| witnesses.get(id).copied()).collect();
            let forgetful = usize::from(voters.len() > 1 && present.contains(&true));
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
        let needed = |size: Id, suspect: bool| {
            let group = group(&[&Vec::from_iter(0..size)]);
            (0..=size).find(|&count| suffices(&group, &(0..count).map(|id| (id, suspect)).collect())).unwrap()
        };
        assert_eq!([1, 2, 3, 4, 5].map(|size| needed(size, false)), [1, 2, 2, 3, 3]);
        assert_eq!([1, 2, 3, 4, 5].map(|size| needed(size, true)), [1, 2, 3, 3, 4]);
    }

    #[test]
    fn both_halves_of_a_joint_membership_must_agree() {
        let joint = group(&[&[1, 2, 3], &[1, 2, 4]]);
        assert!(suffices(&joint, &[(1, false), (2, false), (4, true)].into()));
        assert!(!suffices(&joint, &[(1, false), (4, false)].into()));
        assert!(!suffices(&joint, &[(1, true), (2, false), (4, false)].into()));
    }

    #[test]
    fn strangers_and_empty_groups_count_for_nothing() {
        assert!(!suffices(&group(&[&[1, 2, 3]]), &[(1, false), (9, false)].into()));
        assert!(!suffices(&Membership::default(), &[(1, false)].into()));
    }
}
