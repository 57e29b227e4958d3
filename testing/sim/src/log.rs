//! What Raft promises its user: one order of committed entries, proposals whose outcome may be unknown, and
//! leaders that learn late that they have been replaced.

use std::{collections::VecDeque, future::pending, rc::Rc};

use reshard_base::{Result, decode, encode};
use reshard_catalog::{Catalog, Command, Outcome};
use reshard_wire::Time;
use tokio::sync::oneshot;

use crate::{
    faults, judge,
    voter::Voter,
    world::{VOTERS, below, chance, note, now, sleep_ms, until, world},
};

#[derive(Default)]
pub struct Log {
    /// The state after all committed entries. It never goes through an encoding.
    pub catalog: Catalog,
    pub term: u64,
    pub leader: Option<Rc<Voter>>,
    /// Nothing commits before this, as when the voters' disks hang.
    pub stalled_until: Time,
    committed: Vec<Vec<u8>>,
    proposed: VecDeque<(Command, oneshot::Sender<Result<Outcome>>)>,
}

/// One voter's applied state.
#[derive(Default)]
pub struct Replica {
    pub catalog: Catalog,
    pub applied: usize,
}

impl Replica {
    pub fn restore(snapshot: Option<&[u8]>) -> Self {
        let load = |snapshot: &[u8]| {
            let (stored, applied): (Vec<u8>, _) =
                decode(snapshot, "a snapshot").expect("it was encoded here");
            (Catalog::from_stored(&stored).expect("it was stored here"), applied)
        };
        let (catalog, applied) = snapshot.map(load).unwrap_or_default();
        Self { catalog, applied }
    }
}

impl Log {
    fn commit_next(&mut self) {
        let Some((command, reply)) = self.proposed.pop_front() else { return };
        self.committed.push(command.to_stored());
        let before = self.catalog.clone();
        let outcome = self.catalog.apply(command.clone());
        judge::applied(&before, &command, &outcome, &self.catalog);
        if let Command::Commit(commit) = &command
            && judge::window::is_unsaved(&self.catalog, commit.publish)
        {
            world().background.spawn(faults::aim_at_window(commit.publish));
        }
        if let Some(leader) = &self.leader {
            self.catch_up(leader);
            _ = reply.send(outcome);
        }
    }

    pub fn catch_up(&self, voter: &Voter) {
        let replica = &mut *voter.replica.borrow_mut();
        if replica.applied == self.committed.len() {
            return;
        }
        for entry in &self.committed[replica.applied..] {
            _ = replica.catalog.apply(Command::from_stored(entry).expect("it was encoded here"));
        }
        replica.applied = self.committed.len();
        if chance(0.05) {
            let snapshot = encode(&(replica.catalog.to_stored(), replica.applied));
            world().machines[voter.process.machine].disk.borrow_mut().snapshot = Some(snapshot);
        }
    }

    /// Whether this term's leader could commit now.
    fn is_in_office(&self, term: u64) -> bool {
        self.term == term && self.leader.as_deref().is_some_and(has_quorum)
    }
}

fn has_quorum(leader: &Voter) -> bool {
    let world = world();
    let follows = |voter: &usize| {
        world.node(*voter).is_some_and(|other| other.process.is_running())
            && world.network.joins(leader.process.machine, *voter)
    };
    leader.process.is_running() && (0..VOTERS).filter(follows).count() > VOTERS / 2
}

pub fn is_current(term: u64) -> bool {
    world().log.borrow().term == term
}

pub fn is_in_office(term: u64) -> bool {
    world().log.borrow().is_in_office(term)
}

/// Never returns if the entry is lost, or is committed by another leader. Dropping it withdraws nothing.
pub async fn propose(term: u64, command: Command) -> Result<Outcome> {
    let (sender, outcome) = oneshot::channel();
    if is_current(term) {
        world().log.borrow_mut().proposed.push_back((command, sender));
        world().background.spawn(async move {
            sleep_ms(1..20).await;
            let may_commit = || is_in_office(term) && now() >= world().log.borrow().stalled_until;
            until(100, || may_commit() || !is_current(term)).await;
            // Entries that waited don't all commit at once.
            sleep_ms(0..20).await;
            if is_current(term) {
                world().log.borrow_mut().commit_next();
            }
        });
    }
    let Ok(outcome) = outcome.await else { return pending().await };
    // Later entries may be applied before the leader hears of this one.
    sleep_ms(0..10).await;
    outcome
}

/// Returns once a quorum has confirmed the term.
pub async fn barrier(term: u64) {
    sleep_ms(1..10).await;
    until(100, || is_in_office(term)).await;
    sleep_ms(0..10).await;
}

pub async fn hold_elections() {
    loop {
        sleep_ms(200..1500).await;
        let term = world().log.borrow().term;
        if !is_in_office(term) {
            elect();
        }
    }
}

/// Starts a term, if any voter has a quorum. The winner has some of the entries that weren't committed.
pub fn elect() {
    let world = world();
    let able: Vec<_> = (0..VOTERS)
        .filter_map(|voter| world.node(voter)?.voter.clone())
        .filter(|voter| has_quorum(voter))
        .collect();
    let Some(winner) = able.get(below(able.len().max(1))) else { return };
    let log = &mut *world.log.borrow_mut();
    (log.term, log.leader) = (log.term + 1, None);
    note("election", (log.term, winner.process.machine));
    for _ in 0..below(log.proposed.len() + 1) {
        note("proposal committed by the next leader", ());
        log.commit_next();
    }
    log.proposed.drain(..).for_each(|_| note("proposal lost", ()));
    log.catch_up(winner);
    judge::recovery::takes_office(&winner.replica.borrow().catalog, &log.catalog);
    log.leader = Some(winner.clone());
    winner.take_office(log.term);
}
