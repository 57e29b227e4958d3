//! Driving the real [`Leader`] as a node does, and asking it as a client does.

use std::{collections::BTreeMap, rc::Rc, time::Duration};

use fastrand::Rng;
use futures::{FutureExt, StreamExt, future::LocalBoxFuture, stream::FuturesUnordered};
use reshard_base::Result;
use reshard_proto::{
    Time,
    leader::{Action, Call, Clock, Event, Leader, TICK},
    message::{CatalogRequest, CatalogResponse},
};
use tokio::{
    sync::{mpsc, oneshot},
    time::{MissedTickBehavior, interval, sleep, timeout},
};

use crate::{
    judge, log,
    network::{address, call},
    node::Node,
    process::Process,
    store,
    world::{VOTERS, below, mishap, note, now, random, sleep_ms, world},
};

/// How long a proposal or a barrier may take.
const DEADLINE: Duration = Duration::from_secs(5);
/// The most that the leader's clock moves between two events.
const MAX_CLOCK_STEP: Duration = Duration::from_millis(250);
/// The most ticks for which a leader carries on without a quorum.
const MAX_TICKS_UNAWARE: usize = 80;
/// Small, so that a rank has several.
const EXTENT_BYTES: usize = 256;

type Reply = oneshot::Sender<Result<CatalogResponse>>;
type Replies = BTreeMap<Call, Reply>;

/// The way to a voter's leader.
pub type Inbox = mpsc::UnboundedSender<(Event, Option<Reply>)>;

/// Asks the leader until it gives an answer that trying again wouldn't change.
pub async fn ask(caller: &Process, request: &CatalogRequest) -> Result<CatalogResponse> {
    let mut failures = 0;
    loop {
        let (voter, request) = (caller.leader_guess.get(), request.clone());
        match call(caller, &address(voter), async |node| serve(&node, request).await).await {
            Ok(CatalogResponse::Elsewhere(_)) => {}
            Err(error) if error.is_transient() => {}
            answer => return answer,
        }
        if caller.leader_guess.get() == voter {
            caller.leader_guess.set((voter + 1) % VOTERS);
        }
        sleep_ms(failures * 5..failures * 15 + 1).await;
        failures = (failures + 1).min(15);
    }
}

async fn serve(node: &Node, request: CatalogRequest) -> Result<CatalogResponse> {
    struct HangUp(Inbox, Call);
    impl Drop for HangUp {
        fn drop(&mut self) {
            if self.1 != ANSWERED {
                _ = self.0.send((Event::Hangup(self.1), None));
            }
        }
    }
    const ANSWERED: Call = Call(0);
    let elsewhere = Ok(CatalogResponse::Elsewhere(None));
    let Some(inbox) = node.inbox.borrow().clone() else { return elsewhere };
    let (call, (sender, reply)) = (Call(random(|random| random.u64(1..))), oneshot::channel());
    _ = inbox.send((Event::Request(call, request), Some(sender)));
    let mut hang_up = HangUp(inbox, call);
    let response = reply.await.unwrap_or(elsewhere);
    hang_up.1 = ANSWERED;
    response
}

/// Leads for one term. Like a node, it starts afresh when a proposal fails or a lost quorum returns.
pub async fn lead(node: Rc<Node>, term: u64) {
    while log::is_current(term) {
        if log::is_in_office(term) {
            run_leader(&node, term).await;
            node.inbox.take();
            note(if log::is_current(term) { "leader starts afresh" } else { "leader steps down" }, term);
        }
        sleep(TICK).await;
    }
}

async fn run_leader(node: &Rc<Node>, term: u64) {
    let (inbox, mut inputs) = mpsc::unbounded_channel();
    node.inbox.replace(Some(inbox));
    let mut leader = Leader::new(random(|random| random.u64(..)), Time::ZERO);
    let (mut running, mut replies, mut tick) = (FuturesUnordered::new(), Replies::new(), interval(TICK));
    tick.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut elapsed, mut last, mut ticks_unaware) = (Time::ZERO, now(), 0);
    let notices_after = below(MAX_TICKS_UNAWARE);
    while ticks_unaware <= notices_after {
        let (event, reply) = tokio::select! {
            biased;
            Some(event) = running.next() => match event {
                Some(event) => (event, None),
                None => return,
            },
            Some(input) = inputs.recv() => input,
            _ = tick.tick() => (Event::Tick, None),
        };
        match &event {
            Event::Tick => ticks_unaware = if log::is_in_office(term) { 0 } else { ticks_unaware + 1 },
            Event::Hangup(call) => drop(replies.remove(call)),
            Event::Request(call, request) => {
                replies.extend(reply.map(|reply| (*call, reply)));
                match log::is_current(term) {
                    true => judge::deletion::leader_hears(request),
                    false => note("request to a deposed leader", ()),
                }
            }
            _ => {}
        }
        elapsed += (now() - std::mem::replace(&mut last, now())).min(MAX_CLOCK_STEP);
        // The wall clock jumps about.
        let clock = Clock { now: elapsed, unix_ms: random(Rng::f64).to_bits() >> 24 };
        let actions = leader.handle(clock, &node.replica.borrow().catalog, event);
        running.extend(actions.into_iter().filter_map(|action| start(node, term, &mut replies, action)));
    }
}

/// The work gives `None` if the leader must start afresh.
fn start<'a>(
    node: &'a Node,
    term: u64,
    replies: &mut Replies,
    action: Action,
) -> Option<LocalBoxFuture<'a, Option<Event>>> {
    if let Action::Reply(call, response) = action {
        _ = replies.remove(&call)?.send(response);
        return None;
    }
    Some(perform(&node.process, term, action).boxed_local())
}

async fn perform(process: &Process, term: u64, action: Action) -> Option<Event> {
    Some(match action {
        Action::Reply(..) => unreachable!("a reply takes no work"),
        Action::Propose(ticket, command) => {
            // Faults are far likelier here than at a moment picked by the clock.
            if mishap(0.01) {
                world().background.spawn(crate::faults::upset_leader());
            }
            Event::Applied(ticket, timeout(DEADLINE, log::propose(term, command)).await.ok()?)
        }
        Action::Barrier(ticket) => {
            timeout(DEADLINE, log::barrier(term)).await.map(|()| Event::Passed(ticket)).ok()?
        }
        Action::Seal(ticket, job) => {
            sleep_ms(0..if mishap(0.1) { 3000 } else { 30 }).await;
            Event::Sealed(ticket, job.run_with_extent_bytes(EXTENT_BYTES))
        }
        Action::Confirm { ticket, store, publish, extents, durability } => {
            let confirm = async move |node: Rc<Node>| {
                store::Store::meant(&node, store.id)?.confirm(publish, &extents, durability)
            };
            Event::Answered(ticket, call(process, &store.address, confirm).await)
        }
        Action::Repair { ticket, store, order } => {
            let repair =
                async move |node: Rc<Node>| store::Store::meant(&node, store.id)?.repair(&order).await;
            Event::Answered(ticket, call(process, &store.address, repair).await)
        }
    })
}
