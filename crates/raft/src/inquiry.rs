//! Checking this voter's history against what other nodes have seen.
//!
//! Every store is a witness: it remembers the newest catalog that answered it. A voter whose quorum may be a thing of
//! the past asks them before it runs Raft, and goes on asking those that were silent while it leads.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use reshard_base::{Era, Error, Result, Sighting, Stamp, timing::RAFT_LISTEN_ALONE};
use tokio::time::{interval, sleep, timeout};

use crate::{
    lineage::Lineage,
    member::Member,
    message::{Account, Status},
    types::{StoredMembership, sole_voter, unavailable},
};

/// How soon a node that may know more is asked.
const ASK_WITHIN: Duration = Duration::from_millis(20);
/// How often a leader asks the nodes that have not answered it yet.
const ASK_SILENT_EVERY: Duration = Duration::from_secs(1);
/// How long voters that have all restarted wait for witnesses of a forced majority.
const GROUP_WAIT: Duration = Duration::from_secs(1);
/// A sole voter that knows more other nodes than this must hear from one, or it may be the one that is cut off.
const MAX_ALL_SILENT: usize = 1;

/// What the node around a voter has seen.
pub type OwnSighting = Arc<dyn Fn() -> Sighting + Send + Sync>;

/// Why a voter must leave Raft, and what it does before it enters again.
pub(crate) enum Verdict {
    /// Its log is kept.
    Reenter,
    /// It drops its log, and catches up in this history.
    Adopt(Lineage),
    /// Its forced majority has met numbers in use that it didn't know of, and is forced again in this era.
    Outbid(Era),
}

impl Member {
    /// Asks the nodes that may know more than this voter, until one's account calls for a change.
    pub async fn inquire(&self) -> Verdict {
        let (mut asking, mut answered) = (BTreeSet::new(), BTreeSet::new());
        let (mut soon, mut seldom) = (interval(ASK_WITHIN), interval(ASK_SILENT_EVERY));
        let mut calls = FuturesUnordered::new();
        loop {
            let due = tokio::select! {
                biased;
                Some((address, account)) = calls.next() => {
                    asking.remove(&address);
                    let Ok(account) = account else { continue };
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
                _ = soon.tick() => self.peers.take_contacts(),
            };
            for address in due {
                if asking.insert(address.clone()) {
                    calls.push(async move {
                        let account = self.peers.account_at(&address).await;
                        (address, account)
                    });
                }
            }
        }
    }

    fn witnesses_of_a_leader(&self) -> BTreeSet<String> {
        if self.leading().is_err() {
            return BTreeSet::new();
        }
        let membership = self.storage.contents().membership();
        self.witnesses(self.applier.state.witnesses(), &membership)
    }

    fn witnesses(&self, stores: Vec<String>, membership: &StoredMembership) -> BTreeSet<String> {
        let mut all = self.peers.addresses(membership);
        all.extend(stores.into_iter().filter(|address| *address != self.peers.address));
        all
    }

    /// The node around this voter is a witness too, since its log may have been restored apart from the rest.
    fn own_node(&self) -> Account {
        Account { sighting: (self.peers.own_sighting)(), status: None }
    }

    /// The check before a voter leads alone. Without a verdict, it may do so unless the inner result says why not.
    pub async fn check_alone(&self, own: &Status) -> Result<Result<Option<Verdict>>> {
        let mut known = BTreeSet::from_iter(self.logged_witnesses()?);
        let mut asked = self.witnesses(Vec::from_iter(known.clone()), &own.membership);
        let mut accounts = self.ask_all(&asked, Duration::MAX).await;
        if accounts.is_empty() {
            sleep(RAFT_LISTEN_ALONE).await;
        }
        // Nodes that have called meanwhile may be unknown to an old log, or at new addresses.
        asked = &self.peers.callers() - &asked;
        accounts.extend(self.ask_all(&asked, Duration::MAX).await);
        if let Some(verdict) = self.judge_all(&accounts) {
            return Ok(Ok(Some(verdict)));
        }
        let stamps =
            accounts.iter().map(|account| account.sighting.stamp).chain([self.own_node().sighting.stamp]);
        if let Some(taken) = stamps.filter_map(|stamp| era_to_outbid(own, stamp)).max() {
            return Ok(Ok(Some(Verdict::Outbid(Era { number: taken + 1, ..own.lineage.era }))));
        }
        let contents = self.storage.contents();
        known.retain(|address| *address != own.address && !contents.standing.written_off.contains(address));
        known.retain(|address| own.membership.get_node(&own.id) != Some(address));
        if accounts.is_empty() && known.len() > MAX_ALL_SILENT {
            return Ok(Err(Error::unavailable(format!(
                "its log makes it the only voter, and none of the stores at {known:?} answers to confirm that; if \
                 they are all gone for good, stop it and run `reshard force-majority`"
            ))));
        }
        Ok(Ok(None))
    }

    /// The check before voters that have all restarted elect a leader: they may have been given up for lost.
    pub async fn check_group(&self, own: &Status) -> Result<Option<Verdict>> {
        let mut stores = BTreeSet::from_iter(self.logged_witnesses()?);
        stores.remove(&own.address);
        Ok(self.judge_all(&self.ask_all(&stores, GROUP_WAIT).await))
    }

    /// The witnesses that the whole log names. Before Raft runs, only the snapshot has been applied.
    fn logged_witnesses(&self) -> Result<Vec<String>> {
        let state = self.applier.state.blank();
        self.storage.contents().replay(&*state)?;
        Ok(state.witnesses())
    }

    async fn ask_all(&self, addresses: &BTreeSet<String>, limit: Duration) -> Vec<Account> {
        let calls = addresses.iter().map(|address| timeout(limit, self.peers.account_at(address)));
        let accounts = join_all(calls).await.into_iter().flatten().flatten();
        // This voter may be among them under another name.
        accounts
            .filter(|account| account.status.as_ref().is_none_or(|other| other.id != self.peers.id))
            .collect()
    }

    fn judge_all(&self, accounts: &[Account]) -> Option<Verdict> {
        accounts.iter().chain([&self.own_node()]).find_map(|account| self.judge(account))
    }

    /// Learns what it can from one node's account.
    fn judge(&self, Account { sighting, status }: &Account) -> Option<Verdict> {
        let own = self.status();
        if era_to_outbid(&own, sighting.stamp).is_some() {
            return None;
        }
        if !self.covers(sighting.stamp) {
            self.peers.add_hints(&sighting.voters);
        }
        if let Some(other) = status.as_ref().filter(|other| should_adopt(&own, other)) {
            self.peers.add_hints(std::slice::from_ref(&other.address));
            return Some(Verdict::Adopt(other.lineage.clone()));
        }
        if !self.is_barred_by(sighting.stamp) {
            return None;
        }
        let mut standing = self.storage.contents().standing.clone();
        let rank = |stamp: Stamp| (stamp.line.era, !stamp.alone);
        let is_news = self.bar().is_none_or(|known| rank(known.stamp) < rank(sighting.stamp));
        if !is_news {
            return None;
        }
        standing.rival = Some(sighting.clone());
        // The write isn't awaited, since a slow disk must not leave this voter time to go on leading.
        self.storage.queue_standing(standing);
        Some(Verdict::Reenter)
    }

    /// Whether this voter's log has all that led up to `stamp`, or is of a later era.
    pub fn covers(&self, stamp: Stamp) -> bool {
        let contents = self.storage.contents();
        let lineage = &contents.standing.lineage;
        lineage.admits(stamp) && (stamp.line.era < lineage.era || stamp.entries <= contents.entry_count())
    }

    /// A later era bars any voter. Within an era, only a sole voter has no quorum to vouch for its log.
    fn is_barred_by(&self, stamp: Stamp) -> bool {
        let (era, membership) = {
            let contents = self.storage.contents();
            (contents.standing.lineage.era, contents.membership())
        };
        let would_found = membership.log_id().is_none() && self.storage.contents().founder;
        let is_alone = would_found || sole_voter(&membership) == Some(self.peers.id);
        stamp.line.era > era || is_alone && !self.covers(stamp)
    }

    /// The newer catalog that keeps this voter from leading on its own log.
    pub fn bar(&self) -> Option<Sighting> {
        let rival = self.storage.contents().standing.rival.clone();
        rival.filter(|rival| self.is_barred_by(rival.stamp))
    }

    /// Carries a verdict out. Raft must have stopped.
    pub async fn obey(&self, verdict: Verdict) -> Result<()> {
        let changes = match verdict {
            Verdict::Reenter => return self.storage.synced().await.map_err(unavailable),
            Verdict::Adopt(lineage) => {
                tracing::info!(line = ?lineage.tip(), "this voter starts its log afresh, from the other voters");
                self.storage.contents().start_afresh(lineage)
            }
            Verdict::Outbid(era) => {
                tracing::warn!(
                    era = era.number,
                    "a node has seen higher numbers, so the forced majority passes over them"
                );
                let contents = self.storage.contents();
                contents.force_with(
                    &*self.applier.state.blank(),
                    self.peers.id,
                    era,
                    contents.standing.written_off.clone(),
                )?
            }
        };
        self.storage.replace(changes, self.peers.id).await?;
        self.applier.reload()
    }
}

/// The era whose numbers `stamp` shows to be taken, if the voter with `own` status was about to use them.
///
/// Only a force that has not led yet goes higher, and only over an earlier one. A backup that was taken right after a
/// force also has not led, but what the witnesses have seen since comes from that force or a later one.
fn era_to_outbid(own: &Status, stamp: Stamp) -> Option<u64> {
    let is_newly_forced = own.lineage.is_unbranched() && sole_voter(&own.membership) == Some(own.id);
    let is_later = own.lineage.era.forced_at_us > stamp.line.era.forced_at_us;
    let taken = stamp.line.era.number.max(stamp.reach);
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
    Error::conflict(match rival.stamp.line.era > own.lineage.era {
        true => format!(
            "a majority has been forced since its log was written, and the voters are at {voters:?}; if they don't \
             list it, stop it and move its `catalog` folder away to let it vote again"
        ),
        false => format!(
            "its log is older than a catalog that another node has seen, with voters at {voters:?}; if that catalog \
             is lost for good, stop this voter and run `reshard force-majority`"
        ),
    })
}
