//! One voter's view of the modelled log, which the product's node leads from as it would from Raft.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use reshard_base::{Error, NodeId, Result, Sighting, Stamp};
use reshard_catalog::{Catalog, Command, Outcome};
use reshard_leader::{Action, Call, Clock, Event, Leader, SealJob, Ticket};
use reshard_node::parts::{Consensus, Leadership, VoterInfo};
use reshard_wire::{
    HoldId,
    message::{CatalogRequest, CatalogResponse},
};
use send_wrapper::SendWrapper;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{
    faults, judge,
    log::{self, Replica},
    network::address,
    process::Process,
    world::{VOTERS, below, mishap, note, sleep_ms, world},
};

/// How long a proposal or a barrier may take.
const DEADLINE: Duration = Duration::from_secs(5);
/// How often a voter looks at who leads.
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// The most looks for which a leader carries on without a quorum.
const MAX_LOOKS_UNAWARE: usize = 20;
/// Small, so that a rank has several.
pub const EXTENT_BYTES: usize = 1024;

pub struct Voter {
    pub process: Rc<Process>,
    pub replica: RefCell<Replica>,
    leadership: watch::Sender<Leadership>,
    /// The last term that it won.
    term: Cell<u64>,
    /// For how many more looks it would lead without a quorum.
    looks_left: Cell<usize>,
    /// The holds that the unanswered calls ask for.
    resolving: RefCell<BTreeMap<Call, HoldId>>,
}

impl Voter {
    pub fn start(process: Rc<Process>) -> Rc<Self> {
        let replica = Replica::restore(world().machines[process.machine].disk.borrow().snapshot.as_deref());
        let leadership = watch::Sender::new(Leadership::Following { leader: None });
        let (term, looks_left, resolving) = Default::default();
        let voter =
            Rc::new(Self { process, replica: replica.into(), leadership, term, looks_left, resolving });
        let looking = voter.clone();
        voter.process.spawn(async move {
            loop {
                sleep(LOOK_EVERY).await;
                looking.look_around();
            }
        });
        voter
    }

    pub fn consensus(self: &Rc<Self>) -> Arc<dyn Consensus> {
        Arc::new(Seat(SendWrapper::new(self.clone())))
    }

    pub fn take_office(&self, term: u64) {
        self.term.set(term);
        self.looks_left.set(below(MAX_LOOKS_UNAWARE));
        self.leadership.send_replace(Leadership::Leading { term });
    }

    /// A leader notices late that it has been replaced, and starts afresh when a lost quorum returns.
    fn look_around(&self) {
        let (world, term) = (world(), self.term.get());
        let leads = matches!(*self.leadership.borrow(), Leadership::Leading { .. });
        match (leads, log::is_in_office(term)) {
            (true, true) => {}
            (true, false) if self.looks_left.get() > 0 => self.looks_left.update(|left| left - 1),
            (false, true) => {
                note("leader starts afresh", term);
                self.take_office(term);
            }
            (_, false) => {
                let log = world.log.borrow();
                let is_heard = |leader: &&Rc<Self>| {
                    let (from, to) = (leader.process.machine, self.process.machine);
                    from != to && leader.process.is_running() && world.network.joins(from, to)
                };
                let leader =
                    log.leader.as_ref().filter(is_heard).map(|leader| address(leader.process.machine));
                if leader.is_some() {
                    log.catch_up(self);
                }
                let now = Leadership::Following { leader };
                self.leadership.send_if_modified(|before| std::mem::replace(before, now.clone()) != now);
            }
        }
    }

    fn hears(&self, call: Call, request: &CatalogRequest) {
        match log::is_current(self.term.get()) {
            true => judge::deletion::leader_hears(request),
            false => note("request to a deposed leader", ()),
        }
        match request {
            CatalogRequest::Resolve { hold, .. } => _ = self.resolving.borrow_mut().insert(call, *hold),
            CatalogRequest::Receipt(receipt) if receipt.closing.is_some() => {
                judge::saving::rank_closes(receipt.publish, receipt.rank);
            }
            _ => {}
        }
    }

    fn answers(&self, call: Call, response: &Result<CatalogResponse>) {
        let hold = self.resolving.borrow_mut().remove(&call);
        match (response, hold) {
            (Ok(CatalogResponse::Resolved(resolved)), Some(hold)) => {
                judge::deletion::hold_granted(hold, &resolved.version);
            }
            (Ok(CatalogResponse::Announced(news)), _) => note("pulling ahead", news.cursor),
            (Ok(CatalogResponse::Redo { lost, .. }), _) => note("redo", lost),
            _ => {}
        }
    }
}

struct Seat(SendWrapper<Rc<Voter>>);

fn in_time<'a, T: 'a>(work: impl Future<Output = T> + 'a) -> BoxFuture<'a, Result<T>> {
    let late = |_| Error::unavailable("no quorum has answered");
    SendWrapper::new(async move { timeout(DEADLINE, work).await.map_err(late) }).boxed()
}

impl Consensus for Seat {
    fn look(&self, look: &mut dyn FnMut(&Catalog)) {
        look(&self.0.replica.borrow().catalog);
    }

    fn decide(&self, leader: &mut Leader, clock: Clock, event: Event) -> Vec<Action> {
        if let Event::Request(call, request, _) = &event {
            self.0.hears(*call, request);
        }
        let actions = leader.handle(clock, &self.0.replica.borrow().catalog, event);
        for action in &actions {
            if let Action::Reply(call, response) = action {
                self.0.answers(*call, response);
            }
        }
        actions
    }

    fn seal(&self, ticket: Ticket, job: SealJob) -> BoxFuture<'_, Event> {
        Box::pin(async move {
            sleep_ms(0..if mishap(0.1) { 3000 } else { 30 }).await;
            Event::Sealed(ticket, job.run_with_extent_bytes(world().extent_bytes))
        })
    }

    fn propose(&self, command: Command) -> BoxFuture<'_, Result<Result<Outcome>>> {
        // Faults are far likelier here than at a moment picked by the clock.
        if mishap(0.01) {
            world().background.spawn(faults::upset_leader());
        }
        in_time(log::propose(self.0.term.get(), command))
    }

    fn read_barrier(&self) -> BoxFuture<'_, Result<()>> {
        in_time(log::barrier(self.0.term.get()))
    }

    fn remove_voter(&self, _: NodeId) -> BoxFuture<'_, Result<()>> {
        Box::pin(async { Err(Error::invalid("the modelled log has fixed voters")) })
    }

    fn leadership(&self) -> watch::Receiver<Leadership> {
        self.0.leadership.subscribe()
    }

    fn has_recovered(&self) -> bool {
        true
    }

    fn sighting(&self, _: Stamp) -> Sighting {
        let stamp = Stamp { entries: self.log_entries(), ..Stamp::default() };
        Sighting { stamp, voters: (0..VOTERS).map(address).collect() }
    }

    fn covers(&self, stamp: Stamp) -> bool {
        stamp.entries <= self.log_entries()
    }

    fn hear_node(&self, _: &str, seen: Stamp) -> bool {
        self.covers(seen)
    }

    fn outweighs(&self, _: Stamp) -> bool {
        false
    }

    fn voters(&self) -> Vec<VoterInfo> {
        Vec::new()
    }

    fn has_member(&self, _: NodeId) -> bool {
        false
    }

    fn traffic(&self) -> (u64, u64) {
        (0, 0)
    }

    /// It counts one for the founding, so that no stamp is the default.
    fn log_entries(&self) -> u64 {
        self.0.replica.borrow().applied as u64 + 1
    }
}
