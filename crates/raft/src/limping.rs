//! Tells a leader that limps from a group that is slow as a whole. See `journal/limping-leader.md`.
//!
//! A follower's patience grows with its leader's gaps, whatever their cause. So a follower keeps timing its leader, and
//! whenever that is late, the other voters too. It charges the leader only for the delay that they don't share, and wants an election once
//! that adds up. A quorum must still agree, so one follower's bad link deposes nobody.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use reshard_base::{
    Result,
    timing::{RAFT_HEARTBEAT, RAFT_MAX_SILENCE, RAFT_MIN_SILENCE},
};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    instance::Raft,
    local::Local,
    message::Request,
    quorum::{Doubt, Witnesses, suffices},
    silence::TICK,
    types::{Id, LeaderId, Membership},
};

/// A leader is late once an answer or a heartbeat has been due for this long. A round trip between sites is shorter.
const LATE: Duration = Duration::from_millis(200);
/// The most that a leader may be charged for one gap.
const MAX_CHARGE: Duration = RAFT_MIN_SILENCE;
/// The most that it may owe for several.
const MAX_DEBT: Duration = Duration::from_millis(1250);
/// A delay of the other voters, or of this one, excuses so many times as much of the leader's.
const EXCUSE_FACTOR: u32 = 4;
/// A leader may be late for one part in this many of its time, for ever.
const DEBT_FADES: u32 = 10;
/// This voter's own stalls are forgotten at one part in this many of the time that passes.
const CREDIT_FADES: u32 = 3;
/// The limits are back to normal once no leader has owed much for this long, which spans a job's peaks of load.
const CALM_AFTER: Duration = Duration::from_secs(120);

/// What one follower holds against its leader.
#[derive(Default)]
struct Account {
    /// The charges for the gaps that have ended.
    debt: Duration,
    /// What this voter's own stalls excuse. A starved group's members stall in turn, and seldom at once.
    credit: Duration,
    /// How many leaders in a row were replaced for limping. If the load of leading is what slows them, each successor
    /// limps too, so the limits double from the third on.
    replaced: u32,
    calm_for: Duration,
    has_blamed: bool,
}

/// One wait for a late leader, so far.
#[derive(Clone, Copy, Default)]
struct Gap {
    length: Duration,
    /// The longest that a quorum without the leader has needed to answer in it.
    others: Duration,
    /// Whether such a quorum has answered at all.
    is_witnessed: bool,
}

impl Gap {
    /// What it adds to a debt, and what it takes off.
    fn charge_and_refund(self) -> (Duration, Duration) {
        let (late, excused) = (self.length, self.others * EXCUSE_FACTOR);
        let charge = if self.is_witnessed { late.saturating_sub(excused) } else { Duration::ZERO };
        (charge, excused.saturating_sub(late))
    }
}

impl Account {
    /// Takes one tick, and how long it really took.
    fn tick(&mut self, took: Duration) {
        self.debt = self.debt.saturating_sub(TICK / DEBT_FADES);
        self.credit = self.credit.saturating_sub(TICK / CREDIT_FADES);
        let stall = took.saturating_sub(TICK);
        if stall >= RAFT_HEARTBEAT {
            self.debt = self.debt.saturating_sub(stall * EXCUSE_FACTOR);
            self.credit = (self.credit + stall * EXCUSE_FACTOR).min(RAFT_MAX_SILENCE);
        }
        self.calm_for = if self.debt < MAX_CHARGE { self.calm_for + TICK } else { Duration::ZERO };
        if self.calm_for >= CALM_AFTER {
            self.replaced = 0;
        }
    }

    fn limit(&self, usual: Duration) -> Duration {
        usual.saturating_mul(2u32.saturating_pow(self.replaced.saturating_sub(1))) + self.credit
    }

    fn debt_after(&self, gap: Gap) -> Duration {
        let (charge, refund) = gap.charge_and_refund();
        (self.debt + charge).saturating_sub(refund)
    }

    /// Whether the leader should be replaced, with `gap` still open.
    fn blames(&mut self, gap: Gap) -> bool {
        let blames = gap.charge_and_refund().0 >= self.limit(MAX_CHARGE)
            || self.debt_after(gap) >= self.limit(MAX_DEBT);
        self.has_blamed = blames;
        blames
    }

    fn end_gap(&mut self, gap: Gap) {
        // With a bound, a leader that has recovered before a quorum agreed is soon trusted again.
        self.debt = self.debt_after(gap).min(self.limit(MAX_DEBT) + MAX_CHARGE);
    }

    /// `was_heard` tells a leader that limped from one that died.
    fn change_leader(&mut self, was_heard: bool) {
        if std::mem::take(&mut self.has_blamed) && was_heard {
            (self.replaced, self.calm_for) = (self.replaced + 1, Duration::ZERO);
        }
        self.debt = Duration::ZERO;
    }
}

/// How one other voter has answered during a gap.
#[derive(Clone, Copy)]
struct Probe {
    /// When the oldest question that has no answer yet was asked.
    asked: Option<Instant>,
    slowest: Option<Duration>,
}

/// Watches each leader that this voter follows.
pub(crate) struct Watch<'a> {
    local: &'a Local,
    raft: &'a Raft,
    account: Account,
    leader: LeaderId,
    /// How long the leader has left a question unanswered. It is counted in ticks, as silence is.
    unanswered_for: &'a Mutex<Option<Duration>>,
}

impl<'a> Watch<'a> {
    pub async fn run(local: &'a Local, raft: &'a Raft) {
        let leader = raft.metrics().borrow_watched().vote.leader_id;
        let unanswered_for = &Mutex::default();
        let watch = Watch { local, raft, account: Account::default(), leader, unanswered_for };
        futures::join!(watch.keep_account(), question_leaders(local, raft, unanswered_for));
    }

    async fn keep_account(mut self) {
        loop {
            match self.tick().await {
                Some(length) if length >= LATE => self.time_the_others(length).await,
                _ => self.judge(Gap::default()),
            }
        }
    }

    /// Waits one tick. Returns how long the leader has been due, if this voter still follows the same one.
    async fn tick(&mut self) -> Option<Duration> {
        let began = Instant::now();
        sleep(TICK).await;
        self.account.tick(began.elapsed());
        let leader = self.raft.metrics().borrow_watched().vote.leader_id;
        if std::mem::replace(&mut self.leader, leader) != leader {
            self.account.change_leader(!self.account.debt.is_zero());
            return None;
        }
        let unanswered_for = self.unanswered_for.lock().as_mut().map(|wait| {
            *wait += TICK;
            *wait
        });
        let silent_for = self.local.silence.gap().filter(|_| leader.node_id != self.local.peers.id)?;
        Some(silent_for.saturating_sub(RAFT_HEARTBEAT).max(unanswered_for.unwrap_or_default()))
    }

    fn judge(&mut self, gap: Gap) {
        let (was_blamed, blames) = (self.account.has_blamed, self.account.blames(gap));
        if blames && !was_blamed && self.local.silence.leader_works() {
            tracing::warn!("the leader is much slower than the other voters, so this one wants an election");
        }
        self.local.silence.set_leader_limps(blames);
    }

    /// Asks the voters beside the leader again and again, until the gap ends.
    async fn time_the_others(&mut self, length: Duration) {
        let (local, stored, leader) = (self.local, self.local.log.membership(), self.leader);
        let others = || stored.nodes().filter(|(id, _)| ![local.peers.id, leader.node_id].contains(id));
        let unanswered = Probe { asked: Some(Instant::now()), slowest: None };
        let probes = Mutex::new(BTreeMap::from_iter(others().map(|(id, _)| (*id, unanswered))));
        let asking = join_all(others().map(|(&id, listed)| probe(local, id, listed, &probes)));
        let mut gap = Gap { length, ..Gap::default() };
        let judging = async {
            while let Some(length) = self.tick().await.filter(|length| *length >= gap.length) {
                gap = measure(length, local.peers.id, stored.membership(), &probes.lock());
                self.judge(gap);
            }
        };
        let asking = async {
            asking.await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = asking => {}
            () = judging => {}
        }
        if self.leader == leader {
            self.account.end_gap(gap);
        }
    }
}

/// Heartbeats and entries may arrive one close behind the other on a slow link, so only a round trip shows its delay.
async fn question_leaders(local: &Local, raft: &Raft, unanswered_for: &Mutex<Option<Duration>>) {
    loop {
        let leader = raft.metrics().borrow_watched().vote.leader_id;
        let questioning = async {
            loop {
                sleep(RAFT_HEARTBEAT).await;
                let (id, stored) = (leader.node_id, local.log.membership());
                let is_followed = id != local.peers.id && local.silence.gap().is_some();
                let Some(listed) = stored.get_node(&id).filter(|_| is_followed) else { continue };
                unanswered_for.lock().get_or_insert_default();
                // A question that was asked during a cut would wait for TCP long after the cut has healed.
                let asked = timeout(MAX_CHARGE, ask(local, id, listed)).await;
                // A refusal is no answer. Nor is a heartbeat, which a dead leader's kernel may still deliver.
                if !matches!(asked, Ok(Err(_))) {
                    *unanswered_for.lock() = None;
                }
            }
        };
        let replaced = async {
            while raft.metrics().borrow_watched().vote.leader_id == leader {
                sleep(TICK).await;
            }
        };
        tokio::select! {
            biased;
            () = replaced => *unanswered_for.lock() = None,
            () = questioning => {}
        }
    }
}

/// The smallest exchange that voters have, since it must not fill a link that is thin already.
async fn ask(local: &Local, id: Id, listed: &str) -> Result<Bytes> {
    local.peers.call(Some(id), &local.peers.locate(id, listed), Request::Echo(Bytes::new())).await
}

async fn probe(local: &Local, id: Id, listed: &str, probes: &Mutex<BTreeMap<Id, Probe>>) {
    let edit = |change: &dyn Fn(&mut Probe)| probes.lock().get_mut(&id).map(change);
    loop {
        edit(&|probe| _ = probe.asked.get_or_insert_with(Instant::now));
        if ask(local, id, listed).await.is_ok() {
            edit(&|probe| probe.slowest = probe.slowest.max(probe.asked.take().map(|at| at.elapsed())));
        }
        sleep(RAFT_HEARTBEAT).await;
    }
}

/// A gap of this `length`, beside the quickest quorum of `own` and the probed voters.
fn measure(length: Duration, own: Id, membership: &Membership, probes: &BTreeMap<Id, Probe>) -> Gap {
    let wait = |probe: &Probe| probe.slowest.max(probe.asked.map(|at| at.elapsed())).unwrap_or_default();
    let mut by_wait = Vec::from_iter(probes.iter().map(|(id, it)| (wait(it), it.slowest.is_none(), *id)));
    by_wait.sort_unstable();
    let (mut quorum, mut is_witnessed) = (Witnesses::from([(own, Doubt::None)]), true);
    for (others, is_silent, id) in by_wait {
        quorum.insert(id, Doubt::None);
        is_witnessed &= !is_silent;
        if suffices(membership, &quorum) {
            return Gap { length, others, is_witnessed };
        }
    }
    Gap { length, others: length, is_witnessed: false }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    /// Plays one gap to its end. Returns whether the leader was blamed in it.
    fn suffer(account: &mut Account, length_ms: u64, others_ms: u64) -> bool {
        (0..length_ms / TICK.as_millis() as u64).for_each(|_| account.tick(TICK));
        let gap = Gap { length: ms(length_ms), others: ms(others_ms), is_witnessed: true };
        let blames = account.blames(gap);
        account.end_gap(gap);
        blames
    }

    fn gaps_until_blamed(account: &mut Account, length_ms: u64, others_ms: u64) -> Option<u32> {
        (1..1000).find(|_| suffer(account, length_ms, others_ms))
    }

    #[test]
    fn only_the_delay_that_the_others_do_not_share_adds_up() {
        let borne = |(length, others)| gaps_until_blamed(&mut Account::default(), length, others);
        let cases = [(800, 1), (500, 1), (250, 1), (2000, 150), (2000, 500), (400, 100)];
        assert_eq!(cases.map(borne), [Some(1), Some(3), Some(6), Some(1), None, None]);
    }

    #[test]
    fn a_rare_stall_is_borne_for_ever() {
        let mut account = Account::default();
        for _ in 0..100 {
            assert!(!suffer(&mut account, 600, 1));
            (0..120).for_each(|_| account.tick(TICK));
        }
    }

    #[test]
    fn a_follower_that_stalls_too_blames_nobody_until_it_has_recovered() {
        let mut account = Account::default();
        for _ in 0..100 {
            account.tick(ms(700));
            assert!(!suffer(&mut account, 2000, 1));
        }
        assert!(gaps_until_blamed(&mut account, 2000, 1).is_some_and(|gaps| gaps <= 6));
    }

    #[test]
    fn successors_that_limp_too_are_borne_ever_longer_until_a_calm() {
        let mut account = Account::default();
        let mut replace = |calm: Duration| {
            (0..calm.as_millis() / TICK.as_millis()).for_each(|_| account.tick(TICK));
            let gaps = gaps_until_blamed(&mut account, 500, 1).unwrap();
            account.change_leader(true);
            gaps
        };
        let calms = [Duration::ZERO; 5].into_iter().chain([CALM_AFTER]);
        assert_eq!(Vec::from_iter(calms.map(&mut replace)), [3, 3, 6, 12, 23, 3]);
    }
}
