//! When to campaign, and which votes count.
//!
//! openraft's own timer and pre-vote are off. One setting there is the election timeout, the time
//! that a campaign may take, and the slowest round trip at which a leader still takes writes. A value
//! that fails over in a second can never elect a leader on a disk that takes a second to sync.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use openraft::raft::{VoteRequest, VoteResponse};
use parking_lot::Mutex;
use reshard_base::{Error, Result};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{
    instance::Raft,
    links::Links,
    local::Local,
    message::{Ballot, Status},
    peers::Statuses,
    quorum::{Doubt, Witnesses, suffices},
    rumours::Rumours,
    silence::TICK,
    types::{Id, Types, Vote, sole_voter, unavailable},
};

const CAMPAIGN_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a voter whose log makes it the only one waits for the leader that the others' logs led it to expect.
const UNLED_WAIT: Duration = Duration::from_secs(5);

/// Another voter, as a candidate sees it.
pub(crate) trait Elector {
    fn id(&self) -> Id;
    fn ballot(&self, request: VoteRequest<Types>) -> impl Future<Output = Result<Ballot>> + Send;
}

/// One candidacy. Every voter is asked twice, the second time only after enough have agreed once,
/// and only second answers reach openraft. So a vote counts only if a quorum already held it when it
/// was given, and a voter that forgets it will find it again when it recovers.
pub(crate) struct Campaign {
    vote: Vote,
    rounds: [watch::Sender<Tally>; 2],
}

/// The voters that agree with a candidate.
struct Tally {
    candidate: Status,
    grants: Witnesses,
    /// The ids that one of them counts elsewhere than the candidate does. Each may run twice, and so is a suspect.
    doubted: BTreeSet<Id>,
}

impl Tally {
    fn new(candidate: &Status) -> Self {
        let grants = [(candidate.id, candidate.doubt())].into();
        Self { candidate: candidate.clone(), grants, doubted: BTreeSet::new() }
    }

    fn add(&mut self, id: Id, doubt: Doubt, claims: &BTreeMap<Id, String>) {
        let own = &self.candidate;
        let seat = |id: Id| if id == own.id { Some(&own.address) } else { own.locate(id) };
        self.doubted.extend(claims.iter().filter(|(id, at)| seat(**id) != Some(at)).map(|(id, _)| *id));
        self.grants.insert(id, doubt);
    }

    fn wins(&self) -> bool {
        let least = |id| if self.doubted.contains(id) { Doubt::Suspect } else { Doubt::None };
        let witnesses = self.grants.iter().map(|(id, doubt)| (*id, least(id).max(*doubt)));
        suffices(self.candidate.membership.membership(), &witnesses.collect())
    }
}

impl Campaign {
    pub async fn canvass(
        &self,
        voter: &impl Elector,
        request: VoteRequest<Types>,
    ) -> Result<VoteResponse<Types>> {
        let first = self.ask(&self.rounds[0], voter, request.clone()).await?;
        if !first.is_granted_to(&self.vote) {
            return Ok(first);
        }
        self.ask(&self.rounds[1], voter, request).await
    }

    /// Returns a refusal at once, and holds a grant back until the round has enough of them.
    async fn ask(
        &self,
        round: &watch::Sender<Tally>,
        voter: &impl Elector,
        request: VoteRequest<Types>,
    ) -> Result<VoteResponse<Types>> {
        let Ballot { response, doubt, claims } = voter.ballot(request).await?;
        if response.is_granted_to(&self.vote) {
            round.send_modify(|grants| grants.add(voter.id(), doubt, &claims));
            let mut grants = round.subscribe();
            let enough = grants.wait_for(Tally::wins);
            if timeout(CAMPAIGN_TIMEOUT, enough).await.is_err() {
                return Err(Error::unavailable("too few voters agreed"));
            }
        }
        Ok(response)
    }
}

pub(crate) struct Elections {
    local: Arc<Local>,
    rumours: Arc<Rumours>,
    links: Arc<Links>,
    /// This voter's last candidacy in the present instance of Raft.
    campaign: Mutex<Option<Arc<Campaign>>>,
}

impl Elections {
    pub fn new(local: Arc<Local>, rumours: Arc<Rumours>, links: Arc<Links>) -> Self {
        Self { local, rumours, links, campaign: Mutex::default() }
    }

    pub fn has_counted_a_suspect(&self) -> bool {
        let counts_one = |tally: &Tally| tally.grants.values().any(|doubt| *doubt != Doubt::None);
        self.campaign.lock().as_ref().is_some_and(|campaign| counts_one(&campaign.rounds[1].borrow()))
    }

    /// Whether the last campaign would have won even if all its suspects had forgotten.
    pub fn has_won_beyond_doubt(&self) -> bool {
        let is_sure = |Tally { candidate, grants, .. }: &Tally| {
            let at_worst = |doubt: Doubt| if doubt == Doubt::None { doubt } else { Doubt::Copy };
            let grants = grants.iter().map(|(id, doubt)| (*id, at_worst(*doubt)));
            suffices(candidate.membership.membership(), &grants.collect())
        };
        self.campaign.lock().as_ref().is_none_or(|campaign| is_sure(&campaign.rounds[1].borrow()))
    }

    /// Forgets the campaign, when Raft stops.
    pub fn give_up(&self) {
        *self.campaign.lock() = None;
    }

    /// The campaign for `vote`, which all its requests share.
    pub fn campaign(&self, vote: Vote) -> Arc<Campaign> {
        let mut current = self.campaign.lock();
        current.take_if(|campaign| campaign.vote != vote);
        let begin = || {
            let own = self.local.status();
            let rounds = [(); 2].map(|()| watch::Sender::new(Tally::new(&own)));
            Arc::new(Campaign { vote, rounds })
        };
        current.get_or_insert_with(begin).clone()
    }

    pub async fn answer_vote(&self, mut request: VoteRequest<Types>) -> Result<Ballot> {
        let raft = self.local.raft_soon().await?;
        let own = self.local.status();
        // The candidate has won a pre-vote, so openraft's long lease on the old leader is waived, as
        // it is for a handover. No read depends on that lease.
        request.leadership_transfer_from = own.vote;
        let response = self.local.silence.during(raft.vote(request)).await.map_err(unavailable)?;
        Ok(Ballot { response, doubt: own.doubt(), claims: own.claims })
    }

    /// Campaigns whenever there is no working leader and a pre-vote says that it would win.
    ///
    /// `checked` says that the witnesses have let this voter lead alone. Returns if it needs their leave and lacks it.
    pub async fn run_elections(&self, raft: &Raft, random: &mut fastrand::Rng, checked: bool) -> Result<()> {
        loop {
            let alone = sole_voter(&self.local.log.membership()) == Some(self.local.peers.id);
            if !alone {
                sleep(self.local.silence.spread().mul_f32(random.f32())).await;
            }
            // While it catches up, its log may pass through a time when it was the only voter.
            let own = self.local.status();
            if !checked && own.suspect && sole_voter(&own.membership) == Some(own.id) {
                if timeout(UNLED_WAIT, self.leader_heard()).await.is_err() {
                    return Ok(());
                }
            } else if !raft.is_leader() && self.wins_pre_vote().await {
                self.local.silence.wait_for_candidate();
                raft.trigger().elect(false).await.map_err(unavailable)?;
            }
            sleep(TICK).await;
            while !self.local.silence.wants_election() {
                sleep(TICK).await;
            }
        }
    }

    async fn leader_heard(&self) {
        while !self.local.silence.leader_works() {
            sleep(TICK).await;
        }
    }

    async fn wins_pre_vote(&self) -> bool {
        let own = self.local.status();
        // openraft knows who may campaign: that includes a voter whose removal isn't committed.
        if self.rumours.check().is_err() || !own.wants_election || own.is_barred || self.links.must_give_way()
        {
            return false;
        }
        let would_win = |answers: &Statuses| {
            let is_willing = |voter: &&Status| voter.wants_election && voter.last_log_id <= own.last_log_id;
            let mut tally = Tally::new(&own);
            for voter in answers.values().filter(|other| own.counts(other)).filter(is_willing) {
                tally.add(voter.id, voter.doubt(), &voter.claims);
            }
            tally.wins()
        };
        self.local.peers.survey(&own.membership, &mut Statuses::new(), would_win).await
            && self.local.silence.wants_election()
    }
}
