//! Versions that are committed and not yet saved.

use super::*;

impl Record {
    /// Version 3 is committed at 300, and is still unsaved at 500.
    fn unsaved() -> Self {
        Self::good().commit_only(300, edition(1, 2), 3).call(500, Call::Unsaved(3))
    }

    /// Each node has these steps intact, and only the deltas of those.
    fn survey_steps(self, at: Time, nodes: &[(&[u32], &[u32])]) -> Self {
        let extents = |&step: &u32| ALL.iter().map(move |index| extent(edition(1, step), *index));
        let delta = |extent: Extent| Loose { extent, parent: (1, extent.publish.1 - 1) };
        nodes.iter().enumerate().fold(self, |record, (node, (intact, loose))| {
            let loose = loose.iter().flat_map(extents).map(delta).collect();
            record.listing(at, node, intact.iter().flat_map(extents).collect(), loose)
        })
    }

    fn lost(self, at: Time, version: u64) -> Self {
        self.call(at, Call::Saved { version, result: Err(Error::lost("both copies are damaged")) })
    }
}

const HOLDER: (&[u32], &[u32]) = (&[1, 2], &[]);
const ABSENT_HOLDER: (&[u32], &[u32]) = (&[1], &[]);
const STAND_IN: (&[u32], &[u32]) = (&[], &[2]);

#[test]
fn a_stand_in_is_enough_until_anybody_is_told_that_the_version_is_saved() {
    let broken = |record: Record| record.survey_steps(600, &[HOLDER, ABSENT_HOLDER, STAND_IN]).broken();
    assert_eq!(broken(Record::unsaved()), []);
    assert_eq!(broken(Record::unsaved().saved(700, 3)), []);
    assert_eq!(broken(Record::unsaved().saved(550, 3)), [Rule::Copies]);
    assert_eq!(broken(Record::unsaved().found(550, Selector::Latest, 3, edition(1, 2))), [Rule::Copies]);
    assert_eq!(
        broken(Record::unsaved().call(550, Call::Pinned { name: "p".into(), version: 3 })),
        [Rule::Copies]
    );
}

#[test]
fn an_unsaved_version_must_outlive_any_one_node() {
    assert_eq!(Record::unsaved().survey_steps(600, &[HOLDER, ABSENT_HOLDER]).broken(), [Rule::Copies]);
    assert_eq!(Record::unsaved().survey_steps(600, &[HOLDER, STAND_IN]).broken(), [Rule::Copies]);
    assert_eq!(
        Record::unsaved().survey_steps(600, &[ABSENT_HOLDER, STAND_IN, STAND_IN]).broken(),
        [Rule::Copies]
    );
    let fourth = || Record::unsaved().commit_only(510, edition(1, 3), 4);
    let (holder, second_stand_in) = ((&[1, 2, 3][..], &[][..]), (&[][..], &[3][..]));
    assert_eq!(fourth().survey_steps(600, &[holder, ABSENT_HOLDER, STAND_IN, second_stand_in]).broken(), []);
    assert_eq!(
        fourth().survey_steps(600, &[holder, ABSENT_HOLDER, second_stand_in]).broken(),
        [Rule::Copies]
    );
}

#[test]
fn after_one_harm_the_files_must_join_and_later_bytes_must_be_on_two_nodes() {
    let harmed = |at, nodes| Record::unsaved().event(at, Event::Harm).survey_steps(600, nodes).broken();
    assert_eq!(harmed(350, &[ABSENT_HOLDER, STAND_IN]), []);
    assert_eq!(harmed(350, &[ABSENT_HOLDER]), [Rule::Copies]);
    assert_eq!(harmed(250, &[HOLDER, STAND_IN]), []);
    assert_eq!(harmed(250, &[HOLDER]), [Rule::Copies]);
}

#[test]
fn no_version_is_lost_or_unsaved_again() {
    assert_eq!(Record::unsaved().lost(600, 3).broken(), [Rule::Copies]);
    assert_eq!(Record::unsaved().event(350, Event::Harm).lost(600, 3).broken(), [Rule::Copies]);
    assert_eq!(Record::unsaved().call(550, Call::Removing(3)).lost(600, 3).broken(), []);
    assert_eq!(Record::unsaved().forced(520, 550).lost(600, 3).broken(), []);
    assert_eq!(Record::unsaved().saved(700, 3).lost(600, 3).broken(), [Rule::Commits]);
    assert_eq!(Record::unsaved().saved(400, 3).broken(), [Rule::Commits]);
    assert_eq!(Record::unsaved().saved(498, 3).broken(), []);
    let denied = Call::Saved { version: 3, result: Err(Error::not_found("gone")) };
    assert_eq!(Record::unsaved().call(600, denied).broken(), [Rule::Kept]);
}

#[test]
fn nothing_from_the_newest_saved_version_on_may_go() {
    let (second, third) = (|| Selector::Number(2), || Selector::Number(3));
    assert_eq!(Record::unsaved().missing(400, second()).broken(), [Rule::Kept]);
    assert_eq!(Record::unsaved().missing(400, Selector::Number(1)).missing(600, second()).broken(), []);
    assert_eq!(Record::unsaved().survey_steps(400, &[(&[2], &[]), (&[2], &[])]).broken(), [Rule::Copies]);
    // Version 4 may be whole, and saved before version 3.
    let fourth = || Record::unsaved().commit_only(350, edition(1, 3), 4);
    assert_eq!(fourth().missing(400, second()).missing(400, third()).broken(), []);
    for selector in [second(), third()] {
        assert_eq!(fourth().call(450, Call::Unsaved(4)).missing(400, selector).broken(), [Rule::Kept]);
    }
}

#[test]
fn a_publishs_pin_comes_with_the_saving() {
    let pin = || Selector::Pin("p".into());
    let asked = Call::Publishing { edition: edition(1, 2), rank: 0, version: None, pin: Some("p".into()) };
    let pinned = || Record::unsaved().call(300, asked.clone());
    assert_eq!(pinned().missing(400, pin()).saved(550, 3).found(600, pin(), 3, edition(1, 2)).broken(), []);
    assert_eq!(pinned().saved(550, 3).missing(600, pin()).broken(), [Rule::Kept]);
    assert_eq!(pinned().found(400, pin(), 3, edition(1, 2)).broken(), [Rule::Commits]);
    let early = pinned().found(600, pin(), 3, edition(1, 2));
    assert_eq!(early.amend(|origin| origin.state = VersionState::Committed).broken(), [Rule::Commits]);
}
