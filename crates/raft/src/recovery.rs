//! From a start to being a trusted voter: founding, adopting a vote, catching up and joining.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::future::join_all;
use openraft::{LogIdOptionExt, storage::RaftLogStorage};
use reshard_base::{Error, ErrorKind, NodeId, Result, Sighting};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    identity::{Identities, runs_twice},
    inquiry::{Inquiry, Verdict, barred},
    local::Local,
    message::{Request, Status},
    origin::ADVICE_ON_COPIES,
    peers::{Statuses, newest, newest_membership},
    quorum::{Doubt, suffices},
    types::{Id, LeaderId, StoredMembership, Vote, sole_voter, unavailable},
};

const RETRY_PAUSE: Duration = Duration::from_millis(50);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(5);

/// How a voter enters Raft.
pub(crate) enum Entrance {
    /// It starts a new cluster of these voters.
    Found(BTreeMap<Id, String>),
    /// It has adopted a vote at least as high as any that it may have forgotten.
    Recover,
    /// It is the only voter, as far as any witness knows, and has opened a branch.
    Alone,
    /// A witness knows better, so it doesn't enter.
    Overruled(Verdict),
}

/// Logs why a voter is waiting, at a pace that a person can read.
pub(crate) struct Complaints(Instant);

impl Complaints {
    pub fn new() -> Self {
        Self(Instant::now())
    }

    pub fn note(&mut self, error: &Error) {
        if self.0.elapsed() >= COMPLAINT_INTERVAL {
            self.0 = Instant::now();
            match error.is_transient() {
                true => tracing::warn!("this voter is waiting: {error}"),
                false => tracing::error!("this voter can't go on: {error}"),
            }
        }
    }
}

/// Where the newest log has this voter, and where those that have refused its claim do.
fn seats(own: &Status, answers: &Statuses) -> BTreeSet<String> {
    let voters = answers.values().chain([newest(own, answers)]);
    voters.filter_map(|voter| voter.locate(own.id)).filter(|seat| **seat != own.address).cloned().collect()
}

/// Whether no log lists this voter elsewhere. One that has moved waits for all voters, since the leader must have its claim.
fn has_stayed(own: &Status, answers: &Statuses) -> bool {
    let lists_it_here =
        |voter: &Status| voter.membership.get_node(&own.id).is_none_or(|listed| *listed == own.address);
    answers.values().chain([own]).all(lists_it_here)
}

/// Whether a voter runs on a copy or has lost its log. Two such voters can't vouch for each other. At the founding, when
/// no log has more than its first entry, there was nothing to lose.
fn may_well_have_forgotten(voter: &Status, own: &Status, answers: &Statuses) -> bool {
    let is_founded =
        answers.values().chain([own]).any(|status| status.last_log_id.is_some_and(|end| end.index > 0));
    voter.doubt() == Doubt::Copy || is_founded && voter.vote.is_none()
}

fn heard_enough(own: &Status, answers: &Statuses) -> bool {
    // Only this voter's disk is in question here: if another's is old, this one's is not, unless both show it.
    let is_doubtful = |voter| may_well_have_forgotten(voter, own, answers);
    let others =
        answers.values().filter(|other| other.has_claim_of(own) && !(is_doubtful(own) && is_doubtful(other)));
    let doubt = if own.trusts_log && own.doubt() == Doubt::None { Doubt::None } else { Doubt::Suspect };
    let witnesses = others.map(|other| (other.id, Doubt::None)).chain([(own.id, doubt)]).collect();
    suffices(newest_membership(own, answers).membership(), &witnesses)
}

pub(crate) struct Recovery {
    local: Arc<Local>,
    identities: Arc<Identities>,
    inquiry: Arc<Inquiry>,
    /// True once a leader has said that this voter was removed.
    is_removed: AtomicBool,
}

impl Recovery {
    pub fn new(local: Arc<Local>, identities: Arc<Identities>, inquiry: Arc<Inquiry>) -> Self {
        Self { local, identities, inquiry, is_removed: AtomicBool::new(false) }
    }

    /// Whether this voter has caught up since it started, or has no seat to count for.
    pub fn is_over(&self) -> bool {
        let Local { peers, log, suspect, .. } = &*self.local;
        let is_left_out = |rival: Sighting| {
            let era = log.contents().standing.lineage.era;
            rival.stamp.line.era > era && !rival.voters.contains(&peers.address)
        };
        !suspect.load(SeqCst) || self.is_removed.load(SeqCst) || log.bar().is_some_and(is_left_out)
    }

    /// Waits until it is safe to run Raft. `branch` names the entries that it writes if it leads alone.
    pub async fn enter(&self, branch: u64) -> Result<Entrance> {
        let (mut answers, mut complaints) = (Statuses::new(), Complaints::new());
        loop {
            match self.try_to_enter(&mut answers, branch).await? {
                Ok(entrance) => return Ok(entrance),
                Err(obstacle) => complaints.note(&obstacle),
            }
            _ = timeout(RETRY_PAUSE, self.local.instance.wanted.notified()).await;
        }
    }

    /// The outer error stops the voter, and the inner one says what it waits for.
    async fn try_to_enter(&self, answers: &mut Statuses, branch: u64) -> Result<Result<Entrance>> {
        let (own, founder) = (self.local.status(), self.local.log.contents().founder);
        let (membership, bar) = (newest_membership(&own, answers).clone(), self.local.log.bar());
        self.identities.check_unique(seats(&own, answers)).await?;
        if let Some(rival) = &bar {
            self.local.peers.add_hints(&rival.voters);
        } else if founder && own.vote.is_none() && membership.log_id().is_none() {
            return match self.find_founders(answers).await? {
                Ok(voters) if voters.len() == 1 => {
                    self.enter_alone(&own, branch, Entrance::Found(voters)).await
                }
                found => Ok(found.map(Entrance::Found)),
            };
        }
        self.local.peers.add_hints(&(self.local.peers.own_sighting)().voters);
        // A sole voter still hears the others out, in case its disk is from before they joined.
        let early = |answers: &Statuses| {
            let newest = newest_membership(&own, answers);
            bar.is_none()
                && has_stayed(&own, answers)
                && sole_voter(newest) != Some(own.id)
                && heard_enough(&own, answers)
        };
        self.local.peers.survey_with(|| Request::Claim, &membership, answers, early).await;
        if !has_stayed(&own, answers) && newest_membership(&own, answers).log_id() != membership.log_id() {
            return Ok(Err(Error::unavailable("it has moved, and has yet to ask the voters of a newer log")));
        }
        let is_own = |membership| sole_voter(membership) == Some(own.id);
        let alone = is_own(&own.membership) && is_own(newest_membership(&own, answers));
        if let Some(rival) = bar.filter(|rival| alone || rival.stamp.line.era > own.lineage.era) {
            return Ok(Err(barred(&own, &rival)));
        }
        if !heard_enough(&own, answers) || !alone && !self.confirm_claims(&own, answers).await {
            return Ok(Err(waiting_for(newest_membership(&own, answers), &own, answers)));
        }
        let has_seat = newest_membership(&own, answers).voter_ids().any(|id| id == own.id);
        if has_seat && own.vote.is_none() && may_well_have_forgotten(&own, &own, answers) {
            self.local.log.storage.queue_blank();
        }
        self.adopt_vote(&own, answers).await?;
        if alone {
            return self.enter_alone(&own, branch, Entrance::Alone).await;
        }
        if answers.values().all(|other| other.suspect)
            && let Some(verdict) = self.inquiry.check_group().await?
        {
            return Ok(Ok(Entrance::Overruled(verdict)));
        }
        Ok(Ok(Entrance::Recover))
    }

    /// Asks again. A copy of this voter may have claimed the id from some that have answered, and since been counted.
    async fn confirm_claims(&self, own: &Status, answers: &mut Statuses) -> bool {
        let first = std::mem::take(answers);
        let holders = |again: &Statuses| {
            let held = |id: &Id| first.get(id).is_some_and(|other| other.has_claim_of(own));
            Statuses::from_iter(
                again.iter().filter(|(id, _)| held(id)).map(|(id, other)| (*id, other.clone())),
            )
        };
        let is_confirmed = |again: &Statuses| !again.is_empty() && heard_enough(own, &holders(again));
        self.local.peers.survey(newest_membership(own, &first), answers, is_confirmed).await
    }

    async fn enter_alone(&self, own: &Status, branch: u64, entrance: Entrance) -> Result<Result<Entrance>> {
        match self.inquiry.check_alone(own).await? {
            Ok(Some(verdict)) => return Ok(Ok(Entrance::Overruled(verdict))),
            _ if own.is_copy => {
                let fact = "its log makes it the only voter, and its folder is a copy";
                return Ok(Err(Error::conflict(format!("{fact}. {ADVICE_ON_COPIES}"))));
            }
            Ok(None) => {}
            Err(obstacle) => return Ok(Err(obstacle)),
        }
        let mut standing = self.local.log.contents().standing.clone();
        if standing.lineage.is_newly_forced() {
            // The force couldn't read the URL, which may have other names for the lost voters.
            standing.written_off.retain(|address| !self.local.peers.seeds.contains(address));
            standing.written_off.extend(self.local.peers.seeds.iter().cloned());
        }
        standing.lineage.branch(branch, own.last_log_id.next_index());
        self.local.peers.set_line(standing.lineage.tip());
        self.local.log.storage.queue_standing(standing);
        self.local.log.storage.synced().await?;
        Ok(Ok(entrance))
    }

    /// The voters at the URL's addresses, if all answer and none has a log. The outer error stops the voter.
    async fn find_founders(&self, answers: &mut Statuses) -> Result<Result<BTreeMap<Id, String>>> {
        let replies =
            join_all(self.local.peers.seeds.iter().map(|seed| self.local.peers.status_at(seed))).await;
        let is_duplicate =
            |other: &&Status| other.id == self.local.peers.id && other.process != self.local.peers.process;
        match replies.iter().flatten().find(is_duplicate) {
            Some(duplicate) => Err(runs_twice(duplicate.id, &duplicate.address)),
            None => Ok(self.founders(replies, answers)),
        }
    }

    fn founders(&self, replies: Vec<Result<Status>>, answers: &mut Statuses) -> Result<BTreeMap<Id, String>> {
        answers.extend(replies.iter().flatten().map(|status| (status.id, status.clone())));
        if answers.values().any(|status| status.last_log_id.is_some()) {
            return Err(Error::unavailable("the cluster already exists"));
        }
        let replies: Result<Vec<_>> = replies.into_iter().collect();
        let replies = replies.map_err(|error| error.context("founding needs every listed voter"))?;
        if let Some(duplicate) = replies.iter().find(|status| answers[&status.id].process != status.process) {
            let (id, addresses) =
                (NodeId(duplicate.id), [&duplicate.address, &answers[&duplicate.id].address]);
            return Err(Error::invalid(format!(
                "the founders at {addresses:?} are both {id}, so one has a copy of the other's folder; start it on an \
                 empty one"
            )));
        }
        let voters = BTreeMap::from_iter(replies.into_iter().map(|status| (status.id, status.address)));
        if !voters.contains_key(&self.local.peers.id) {
            return Err(Error::invalid(format!(
                "its folder founds the cluster, but it is at {:?}, and other nodes answer at the URL's {:?}",
                self.local.peers.address, self.local.peers.seeds
            )));
        }
        Ok(voters)
    }

    async fn adopt_vote(&self, own: &Status, answers: &Statuses) -> Result<()> {
        // Uncommitted, because only a leader's own message may make this voter follow it.
        let highest = answers.values().filter_map(|status| status.vote).map(|vote| vote.leader_id).max();
        match highest.filter(|&highest| Some(highest) > own.vote.map(|vote| vote.leader_id)) {
            Some(LeaderId { term, node_id }) => {
                self.local.log.storage.clone().save_vote(&Vote::new(term, node_id)).await.map_err(unavailable)
            }
            None => Ok(()),
        }
    }

    /// Catches up with a leader, and has it list this voter at its present address. Returns once the
    /// leader has said that this voter was removed.
    pub async fn settle(&self) {
        let adopted = self.local.status().vote.map(|vote| vote.leader_id);
        let (mut goal, mut answers, mut complaints) = (None, Statuses::new(), Complaints::new());
        loop {
            let own = self.local.status();
            let has_caught_up = !own.suspect || goal.is_some() && own.last_log_id >= goal;
            if has_caught_up && (own.suspect || own.is_copy) && self.local.log.storage.own().await.is_ok() {
                self.local.suspect.store(false, SeqCst);
            }
            let listed = own.membership.voter_ids().any(|id| id == own.id)
                && own.membership.get_node(&own.id) == Some(&own.address);
            if self.local.suspect.load(SeqCst) || !listed {
                // A leader below the adopted vote may lack entries that this voter acknowledged.
                let current = |status: &&Status| {
                    status.end_as_leader().is_some_and(|end| Some(end.leader_id) >= adopted)
                };
                let membership = newest_membership(&own, &answers).clone();
                answers = [(own.id, own)].into();
                self.local
                    .peers
                    .survey(&membership, &mut answers, |all| all.values().any(|s| current(&s)))
                    .await;
                let is_newcomer =
                    |leader: &Status| !leader.membership.voter_ids().any(|id| id == self.local.peers.id);
                let outcome = match answers.values().find(current) {
                    // It would take the seat of the voter at its address, whose disk may only be unmounted.
                    Some(leader)
                        if is_newcomer(leader) && !(self.local.peers.is_accepted)(&leader.address) =>
                    {
                        Err(Error::unavailable(
                            "it joins only once the leader has taken its node's heartbeat",
                        ))
                    }
                    Some(leader) => {
                        // Trust in a leader that still asks the stores would spare the next leader from asking.
                        goal = goal.or(leader.end_as_leader().filter(|_| !leader.is_opening));
                        self.local.peers.call(Some(leader.id), &leader.address, Request::Join).await
                    }
                    None => Err(Error::unavailable(match self.local.log.bar() {
                        Some(rival) => barred(&self.local.status(), &rival).message,
                        None => "no leader answers".into(),
                    })),
                };
                match outcome {
                    Err(error) if error.kind == ErrorKind::Conflict => {
                        self.is_removed.store(true, SeqCst);
                        return tracing::error!("{error}");
                    }
                    Err(error) => complaints.note(&error),
                    Ok(()) => {}
                }
            } else {
                self.local.peers.clear_hints();
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}

fn waiting_for(membership: &StoredMembership, own: &Status, answers: &Statuses) -> Error {
    if membership.log_id().is_none() {
        return Error::unavailable("no voter at the URL's addresses has founded the cluster");
    }
    let silent = membership
        .nodes()
        .filter(|(id, _)| **id != own.id && !answers.get(id).is_some_and(|other| other.has_claim_of(own)));
    let silent: Vec<_> = silent.map(|(&id, address)| format!("{} at {address:?}", NodeId(id))).collect();
    let is_doubtful = |voter: &&Status| may_well_have_forgotten(voter, own, answers);
    let others = answers.values().filter(|other| other.id != own.id).filter(is_doubtful);
    let doubtful = Vec::from_iter(others.chain([own]).filter(is_doubtful));
    if is_doubtful(&own) && doubtful.len() > 1 && doubtful.iter().any(|voter| voter.is_copy) {
        let addresses = Vec::from_iter(doubtful.iter().map(|voter| &voter.address));
        return Error::conflict(format!(
            "the voters at {addresses:?} run on copies of their folders or have lost their logs, and too few others \
             answer to vouch for them. {ADVICE_ON_COPIES}"
        ));
    }
    Error::unavailable(format!(
        "after a start it must hear from most of the other voters, and has no answer from {}",
        silent.join(", ")
    ))
}
