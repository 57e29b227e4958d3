//! Which version a replica's ranks take. Nothing here waits or does I/O: the caller stages, and carries the ballots from
//! every rank to every other. See `journal/one-vote-for-replicas.md`.

use std::collections::{BTreeMap, BTreeSet};

use reshard_base::{Error, Result};

/// What one rank has staged.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ballot {
    /// The version's number.
    pub version: u64,
    /// The number or the pin that the rank asked for, if it takes only what a rank that asked the same has found.
    pub asked: Option<String>,
    /// Ranks of one vote may read several models. Those that give the same here must have the same version.
    pub model: u64,
}

/// One rank's part in choosing one version. Each rank resolves and stages by itself, so that none waits for another before
/// it pulls, and then they exchange ballots until they agree.
///
/// All ranks [count](Self::count) the same ballots, so they all end in the same round, and in the same way.
#[derive(Debug)]
pub struct Vote {
    rank: usize,
    /// By model, the version that the last round has told the ranks to catch up with.
    tried: BTreeMap<u64, u64>,
}

/// What a rank does after a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Move {
    /// All ranks have their versions, and may write them.
    Write,
    /// It keeps its version, which stays held for the others, and votes again.
    Stay,
    /// It stages again, [preferring](crate::Reader::stage_preferring) this version, and votes again.
    CatchUp(u64),
}

impl Vote {
    /// For the rank whose ballots come at this place.
    pub fn new(rank: usize) -> Self {
        Self { rank, tried: BTreeMap::new() }
    }

    /// Takes all ranks' ballots of one round.
    ///
    /// # Panics
    /// If it has none of this rank.
    pub fn count(&mut self, ballots: &[Ballot]) -> Result<Move> {
        let mut leaders = BTreeMap::new();
        for model in BTreeSet::from_iter(ballots.iter().map(|it| it.model)) {
            let peers = || ballots.iter().filter(|it| it.model == model);
            let newest = peers().max_by_key(|it| it.version).expect("some rank reads it");
            if peers().any(|it| it.version != newest.version) {
                // A rank that didn't get the version which was tried has moved on, and the others follow.
                let untried = peers().rev().filter(|it| Some(&it.version) != self.tried.get(&model));
                leaders.insert(model, untried.max_by_key(|it| it.version).expect("they have two versions"));
            }
        }
        let ahead_of = |ballot: &Ballot| leaders.get(&ballot.model).filter(|it| it.version != ballot.version);
        for (rank, ballot) in ballots.iter().enumerate() {
            if let (Some(asked), Some(leader)) = (&ballot.asked, ahead_of(ballot))
                && leader.asked != ballot.asked
            {
                let other = leader.version;
                return Err(Error::invalid(format!(
                    "rank {rank} asked for version {asked}, and another for {other}; ask for the same on every rank"
                )));
            }
        }
        self.tried = leaders.iter().map(|(model, leader)| (*model, leader.version)).collect();
        Ok(match ahead_of(&ballots[self.rank]) {
            Some(leader) => Move::CatchUp(leader.version),
            None if leaders.is_empty() => Move::Write,
            None => Move::Stay,
        })
    }

    /// For ranks that were each given their version, and so can't catch up. It refuses unless all have the same.
    pub fn confirm(versions: &[u64]) -> Result<()> {
        if versions.iter().all(|version| *version == versions[0]) {
            return Ok(());
        }
        Err(Error::invalid(format!("the ranks were given different versions, so none went on: {versions:?}")))
    }
}

#[cfg(test)]
mod tests {
    use super::{Move::*, *};

    /// Every rank's moves, round by round. A ballot is a version, what was asked for, and a model.
    fn rounds<const RANKS: usize>(
        rounds: &[[(u64, Option<&str>, u64); RANKS]],
    ) -> Vec<[Result<Move>; RANKS]> {
        let mut votes: [_; RANKS] = std::array::from_fn(Vote::new);
        let ballot = |(version, asked, model): (_, Option<&str>, _)| Ballot {
            version,
            asked: asked.map(Into::into),
            model,
        };
        rounds.iter().map(|round| votes.each_mut().map(|vote| vote.count(&round.map(ballot)))).collect()
    }

    fn moves<const RANKS: usize>(versions: &[[u64; RANKS]]) -> Vec<[Move; RANKS]> {
        let ballots = Vec::from_iter(versions.iter().map(|round| round.map(|version| (version, None, 0))));
        rounds(&ballots).into_iter().map(|round| round.map(Result::unwrap)).collect()
    }

    #[test]
    fn ranks_that_are_behind_catch_up_with_the_newest() {
        assert_eq!(moves(&[[4]]), [[Write]]);
        assert_eq!(moves(&[[4, 6, 5], [6, 6, 6]]), [[CatchUp(6), Stay, CatchUp(6)], [Write; 3]]);
    }

    #[test]
    fn all_follow_a_rank_that_could_not_get_the_version_whether_up_or_down() {
        for other in [3, 7] {
            let expected = [[CatchUp(6), Stay], [Stay, CatchUp(other)], [Write; 2]];
            assert_eq!(moves(&[[4, 6], [other, 6], [other, other]]), expected);
        }
    }

    #[test]
    fn ranks_of_another_model_vote_on_until_all_agree() {
        let round = |first| [(first, None, 0), (2, None, 0), (9, None, 1)];
        assert_eq!(rounds(&[round(1), round(2)]), [[CatchUp(2), Stay, Stay].map(Ok), [Write; 3].map(Ok)]);
    }

    #[test]
    fn a_rank_that_named_a_version_follows_only_one_that_named_the_same() {
        let refusal = "rank 1 asked for version prod, and another for 2; ask for the same on every rank";
        let refused = [(); 2].map(|()| Err(Error::invalid(refusal)));
        let behind = |ahead, behind| rounds(&[[(2, ahead, 0), (1, behind, 0)]]).remove(0);
        assert_eq!([behind(None, Some("prod")), behind(Some("2"), Some("prod"))], [refused.clone(), refused]);
        for (ahead, asked) in [(Some("prod"), Some("prod")), (Some("2"), None)] {
            assert_eq!(behind(ahead, asked), [Ok(Stay), Ok(CatchUp(2))]);
        }
        assert_eq!(rounds(&[[(2, Some("2"), 0), (2, Some("prod"), 0)]]), [[Ok(Write), Ok(Write)]]);
    }

    #[test]
    fn ranks_that_were_given_their_versions_must_have_the_same() {
        assert_eq!(Vote::confirm(&[3, 3]), Ok(()));
        assert!(Vote::confirm(&[3, 3, 4]).unwrap_err().message.ends_with("[3, 3, 4]"));
    }
}
