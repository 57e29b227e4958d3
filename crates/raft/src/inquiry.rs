//! Checking this voter's history against what other nodes have seen.
//!
//! Every store is a witness: it remembers the newest catalog that answered it. A voter whose quorum may be a thing of
//! the past asks them before it runs Raft, and goes on asking those that were silent while it leads.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use openraft::ReadPolicy;
use reshard_base::{Era, Error, NodeId, Result, Sighting, Stamp, timing::RAFT_LISTEN_ALONE};
use tokio::time::{interval, sleep, timeout};

use crate::{
    identity::Identities,
    lineage::Lineage,
    local::Local,
    message::{Account, Status},
    quorum::suffices,
    rumours::Rumours,
    types::{StoredMembership, sole_voter, unavailable},
};

/// How soon a node that may know more is asked.
const ASK_WITHIN: Duration = Duration::from_millis(20);
/// How often a leader asks the nodes that have not answered it yet.
const ASK_SILENT_EVERY: Duration = Duration::from_secs(1);
/// How often it asks them all again. One that has answered may since have met other voters, and never call this one.
const ASK_ALL_EVERY: Duration = Duration::from_secs(10);
/// How long voters that have all restarted wait for witnesses of a forced majority.
const GROUP_WAIT: Duration = Duration::from_secs(1);

/// What nodes have answered, by their addresses.
type Accounts = BTreeMap<String, Account>;

/// Why a voter must leave Raft, and what it does before it enters again.
pub(crate) enum Verdict {
    /// Its log is kept.
    Reenter,
    /// It drops its log, and catches up in this history.
    Adopt(Lineage),
    /// Its forced majority has met numbers in use that it didn't know of, and is forced again in this era.
    Outbid(Era),
}

pub(crate) struct Inquiry {
    pub local: Arc<Local>,
    pub identities: Arc<Identities>,
    pub rumours: Arc<Rumours>,
}

impl Inquiry {
    /// Asks the nodes that may know more than this voter, until one's account calls for a change.
    pub async fn inquire(&self) -> Verdict {
        let (mut asking, mut answered) = (BTreeSet::new(), BTreeSet::new());
        let (mut soon, mut seldom) = (interval(ASK_WITHIN), interval(ASK_SILENT_EVERY));
        let (mut again, mut calls) = (interval(ASK_ALL_EVERY), FuturesUnordered::new());
        loop {
            let due = tokio::select! {
                biased;
                Some((address, account)) = calls.next() => {
                    asking.remove(&address);
                    let Ok((account, disproves)): Result<(Account, bool)> = account else { continue };
                    if disproves {
                        return self.give_way_to(account.sighting);
                    }
                    answered.insert(address);
                    match self.judge(&account) {
                        Some(verdict) => return verdict,
                        None => continue,
                    }
                }
                _ = seldom.tick() => {
                    if let Some(verdict) = self.judge(&self.own_node()) {
                        return verdict;
                    }
                    &self.witnesses_of_a_leader() - &answered
                }
                _ = again.tick() => {
                    answered.clear();
                    continue;
                }
                _ = soon.tick() => self.local.peers.take_contacts(),
            };
            for address in due {
                if asking.insert(address.clone()) {
                    calls.push(async move {
                        let account = self.examine(&address).await;
                        (address, account)
                    });
                }
            }
        }
    }

    /// A node's account, unless it is a rumour, or from a copy of a voter that runs elsewhere.
    async fn consult(&self, address: &str) -> Result<Account> {
        let account = self.local.peers.account_at(address).await?;
        if self.rumours.hear(address, &account).await? {
            return Err(Error::unavailable(format!("the node at {address:?} is a stranger")));
        }
        if let Some(other) = account.status.as_ref().filter(|other| other.process != self.local.peers.process)
        {
            self.identities.recognize(other.id, &other.address, false).await?;
        }
        Ok(account)
    }

    /// A node's account, and whether it shows that this leader's quorum has forgotten commits. Only a member's word does.
    async fn examine(&self, address: &str) -> Result<(Account, bool)> {
        let account = self.consult(address).await?;
        let is_member = || {
            let is_voter = self.local.log.membership().nodes().any(|(_, listed)| listed == address);
            is_voter || self.local.log.witnesses().values().any(|store| store == address)
        };
        let disproves = self.is_disproved_by(account.sighting.stamp).await && is_member();
        Ok((account, disproves))
    }

    /// Whether this voter leads and yet lacks `stamp`, so that its quorum has forgotten commits.
    pub async fn is_disproved_by(&self, stamp: Stamp) -> bool {
        let Ok(raft) = self.local.instance.raft() else { return false };
        // A deposed leader lacks its successor's entries too, but it passes no barrier.
        raft.is_leader()
            && self.local.log.lacks(stamp)
            && raft.ensure_linearizable(ReadPolicy::ReadIndex).await.is_ok()
            && self.local.log.lacks(stamp)
    }

    fn witnesses_of_a_leader(&self) -> BTreeSet<String> {
        if self.local.instance.leading().is_err() {
            return BTreeSet::new();
        }
        let membership = self.local.log.membership();
        self.witnesses(&self.local.log.witnesses(), &membership)
    }

    fn witnesses(
        &self,
        stores: &BTreeMap<NodeId, String>,
        membership: &StoredMembership,
    ) -> BTreeSet<String> {
        let mut all = self.local.peers.addresses(membership);
        all.extend(stores.values().filter(|address| **address != self.local.peers.address).cloned());
        all
    }

    /// The node around this voter is a witness too, since its log may have been restored apart from the rest.
    fn own_node(&self) -> Account {
        Account { id: self.local.peers.id, sighting: (self.local.peers.own_sighting)(), status: None }
    }

    /// The check before a voter leads alone. Without a verdict, it may do so unless the inner result says why not.
    pub async fn check_alone(&self, own: &Status) -> Result<Result<Option<Verdict>>> {
        let stores = self.local.log.logged_witnesses()?;
        let mut named = BTreeSet::from_iter(stores.values().cloned());
        let written_off = self.local.log.contents().standing.written_off.clone();
        let mut asked = self.witnesses(&stores, &own.membership);
        if own.lineage.is_newly_forced() {
            asked.extend(written_off.iter().cloned());
        } else {
            named.extend(self.local.peers.seeds.iter().cloned());
        }
        // This is a round of its own, so that the next begins with the way open, and misses no voter that runs.
        let awaits_an_original = self.local.log.contents().awaits_an_original();
        if awaits_an_original && !self.reaches_an_original(&(&asked | &self.local.peers.callers())).await {
            return Ok(Err(Error::conflict(
                "a majority was forced on a copy of its folder, and no node with an original folder answers; start \
                 one. If only copies are left, stop them and run `reshard restore`",
            )));
        }
        let mut accounts = self.ask_all(&asked, Duration::MAX).await;
        // This voter may be among them under another name.
        let is_own = |account: &Account| account.id == own.id;
        named.retain(|address| !accounts.get(address).is_some_and(is_own));
        if accounts.values().all(is_own) {
            sleep(RAFT_LISTEN_ALONE).await;
        }
        // Nodes that have called meanwhile may be unknown to an old log, or at new addresses. So may the voters.
        let mut others = self.local.peers.callers();
        if own.lineage.is_newly_forced() {
            others.extend(accounts.values().flat_map(|account| account.sighting.voters.clone()));
        }
        accounts.extend(self.ask_all(&(&others - &asked), Duration::MAX).await);
        accounts.retain(|_, account| !is_own(account));
        if let Some(verdict) = self.judge_all(&accounts).or_else(|| self.judge_force(own, &accounts)) {
            return Ok(Ok(Some(verdict)));
        }
        if let Some(Status { id, address, .. }) = voters_before(own, &accounts).find(|voter| !voter.is_copy) {
            return Ok(Err(Error::conflict(format!(
                "a majority was forced without voter {}, but that answers at {address:?} with its log, which may have \
                 later commits; stop it to let this voter lead",
                NodeId(*id)
            ))));
        }
        named.retain(|address| *address != own.address && !written_off.contains(address));
        named.retain(|address| own.membership.get_node(&own.id) != Some(address));
        // A new or wiped node has seen nothing, so its word counts only if no store is left that may know better.
        let no_store_is_silent =
            stores.values().all(|store| !named.contains(store) || accounts.contains_key(store));
        let vouches = |(address, account): (&String, &Account)| {
            no_store_is_silent && asked.contains(address)
                || stores.contains_key(&NodeId(account.id))
                || account.sighting.stamp != Stamp::default()
        };
        if !named.is_empty() && !accounts.iter().any(vouches) {
            return Ok(Err(Error::unavailable(format!(
                "its log makes it the only voter, and none of the nodes at {named:?} answers to confirm that; if \
                 they are all gone for good, stop it and run `reshard force-majority`"
            ))));
        }
        Ok(Ok(None))
    }

    /// Whether another node answers that has been part of the cluster on the very folder that it has now. A node
    /// forgets what it has seen when it is restored.
    async fn reaches_an_original(&self, addresses: &BTreeSet<String>) -> bool {
        self.ask_all(addresses, Duration::MAX).await.values().any(|Account { id, sighting, status }| {
            let is_copy = status.as_ref().is_some_and(|voter| voter.is_copy);
            *id != self.local.peers.id && !is_copy && sighting.stamp != Stamp::default()
        })
    }

    /// Whether a force that has not led yet was needless, or must go higher.
    fn judge_force(&self, own: &Status, accounts: &Accounts) -> Option<Verdict> {
        if let Some(rival) = working_catalog(own, accounts) {
            return Some(self.give_way_to(rival.clone()));
        }
        let stamps = accounts.values().map(|account| account.sighting.stamp);
        let stamps = stamps.chain([self.own_node().sighting.stamp]);
        let taken = stamps.filter_map(|stamp| era_to_outbid(own, stamp)).max()?;
        Some(Verdict::Outbid(Era { number: taken + 1, ..own.lineage.era }))
    }

    /// The check before voters that have all restarted elect a leader: they may have been given up for lost.
    pub async fn check_group(&self) -> Result<Option<Verdict>> {
        let stores = BTreeSet::from_iter(self.local.log.logged_witnesses()?.into_values());
        Ok(self.judge_all(&self.ask_all(&stores, GROUP_WAIT).await))
    }

    /// The accounts of the other nodes at `addresses` that answer in time.
    pub async fn ask_all(&self, addresses: &BTreeSet<String>, limit: Duration) -> Accounts {
        let ask = async |address: &String| {
            Some((address.clone(), timeout(limit, self.consult(address)).await.ok()?.ok()?))
        };
        let others = addresses.iter().filter(|address| **address != self.local.peers.address);
        join_all(others.map(ask)).await.into_iter().flatten().collect()
    }

    fn judge_all(&self, accounts: &Accounts) -> Option<Verdict> {
        accounts.values().chain([&self.own_node()]).find_map(|account| self.judge(account))
    }

    /// Learns what it can from one node's account.
    fn judge(&self, Account { sighting, status, .. }: &Account) -> Option<Verdict> {
        let own = self.local.status();
        if era_to_outbid(&own, sighting.stamp).is_some() {
            return None;
        }
        if !self.local.log.covers(sighting.stamp) {
            self.local.peers.add_hints(&sighting.voters);
        }
        if let Some(other) = status.as_ref().filter(|other| should_adopt(&own, other)) {
            self.local.peers.add_hints(std::slice::from_ref(&other.address));
            return Some(Verdict::Adopt(other.lineage.clone()));
        }
        if !self.local.log.is_barred_by(sighting.stamp) {
            return None;
        }
        let rank = |stamp: Stamp| (stamp.line.era, !stamp.alone);
        let is_news = self.local.log.bar().is_none_or(|known| rank(known.stamp) < rank(sighting.stamp));
        is_news.then(|| self.give_way_to(sighting.clone()))
    }

    /// Remembers a catalog that keeps this voter from leading.
    pub fn give_way_to(&self, rival: Sighting) -> Verdict {
        self.local.log.note_rival(rival);
        Verdict::Reenter
    }

    /// Carries a verdict out. Raft must have stopped.
    pub async fn obey(&self, verdict: Verdict) -> Result<()> {
        let changes = match verdict {
            Verdict::Reenter => return self.local.log.storage.synced().await.map_err(unavailable),
            Verdict::Adopt(lineage) => {
                tracing::info!(line = ?lineage.tip(), "this voter starts its log afresh, from the other voters");
                self.local.log.contents().start_afresh(lineage)
            }
            Verdict::Outbid(era) => {
                tracing::warn!(
                    era = era.number,
                    "a node has seen higher numbers, so the forced majority passes over them"
                );
                self.local.log.contents().force_higher(
                    &*self.local.log.applier.state.blank(),
                    self.local.peers.id,
                    era,
                )?
            }
        };
        self.local.log.storage.replace(changes, self.local.peers.id).await?;
        self.local.log.applier.reload()
    }
}

/// The voters whose logs the force of the voter with `own` status would void, if that has yet to lead.
fn voters_before<'a>(own: &'a Status, accounts: &'a Accounts) -> impl Iterator<Item = &'a Status> {
    let voters = accounts.values().filter_map(|account| account.status.as_ref());
    voters.filter(|voter| {
        let could_vote = voter.last_log_id.is_some() && !voter.is_barred;
        own.lineage.is_newly_forced() && voter.lineage.era < own.lineage.era && could_vote
    })
}

/// The catalog that a force has not replaced yet, if enough of its voters answer to go on without the forced one.
fn working_catalog<'a>(own: &Status, accounts: &'a Accounts) -> Option<&'a Sighting> {
    let works = |voter: &&Status| {
        voter.lineage.era < own.lineage.era && !voter.is_barred && (!voter.suspect || voter.wants_election)
    };
    let voters =
        || accounts.values().filter_map(|account| Some((account.status.as_ref().filter(works)?, account)));
    let has_quorum = |(one, _): &(&Status, _)| {
        let peers = voters().filter(|(other, _)| other.lineage.tip() == one.lineage.tip());
        suffices(one.membership.membership(), &peers.map(|(other, _)| (other.id, other.doubt())).collect())
    };
    voters().find(has_quorum).filter(|_| own.lineage.is_newly_forced()).map(|(_, account)| &account.sighting)
}

/// The era whose numbers `stamp` shows to be taken, if the voter with `own` status was about to use them.
///
/// Only a force that has not led yet goes higher, and only over an earlier one. A backup that was taken right after a
/// force also has not led, but what the witnesses have seen since comes from that force or a later one.
fn era_to_outbid(own: &Status, stamp: Stamp) -> Option<u64> {
    let is_newly_forced = own.lineage.is_unbranched() && sole_voter(&own.membership) == Some(own.id);
    let is_later = own.lineage.era.forced_at_us > stamp.line.era.forced_at_us;
    let taken = stamp.last_era_taken();
    (is_newly_forced && is_later && taken >= own.lineage.era.number).then_some(taken)
}

/// Whether the voter with `own` status should give up its log for the history of `other`.
///
/// It has promised nothing on the other's line, whose first entry was written by a voter that had no others.
fn should_adopt(own: &Status, other: &Status) -> bool {
    let is_own_learner = sole_voter(&other.membership) == Some(own.id);
    if own.lineage.tip() == other.lineage.tip() || other.last_log_id.is_none() || is_own_learner {
        return false;
    }
    if own.lineage.era != other.lineage.era {
        // A voter that was left out keeps its log, so that a majority forced by mistake destroys nothing.
        let may_drop_log = own.last_log_id.is_none() || other.membership.get_node(&own.id).is_some();
        return own.lineage.era < other.lineage.era && may_drop_log;
    }
    let lacks_commits = !own.lineage.admits(other.committed);
    if other.lineage.admits(own.committed) {
        return lacks_commits || other.lineage.extends(&own.lineage);
    }
    // Both have commits of their own. Several voters outweigh one.
    lacks_commits && sole_voter(&own.membership).is_some() && !other.committed.alone
}

/// Why a voter waits while `rival` bars it.
pub(crate) fn barred(own: &Status, rival: &Sighting) -> Error {
    let voters = &rival.voters;
    Error::conflict(match rival.stamp.line.era.cmp(&own.lineage.era) {
        Ordering::Less => format!(
            "a majority was forced on its log, but the voters at {voters:?} still had one; stop it and move its \
             `catalog/log.*` away to let it join them, or force it again once they are gone for good"
        ),
        // Only their hosts' clocks tell which of two forces was the later, if neither knew of the other.
        Ordering::Greater if own.lineage.is_newly_forced() => format!(
            "another majority was forced, later by its host's clock, with voters at {voters:?}; if those are gone for \
             good, stop this voter and run `reshard force-majority` again. If they run, stop it and move its \
             `catalog/log.*` away to let it join them"
        ),
        Ordering::Greater => format!(
            "a majority has been forced since its log was written, and the voters are at {voters:?}; if they don't \
             list it, stop it and move its `catalog/log.*` away to let it vote again"
        ),
        Ordering::Equal => format!(
            "its log is older than a catalog that another node has seen, with voters at {voters:?}; if that catalog \
             is lost for good, stop this voter and run `reshard force-majority`"
        ),
    })
}
