//! The task that runs the [`Leader`] while this voter leads, and carries out its actions.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use reshard_base::{
    Error, Result, Scope,
    timing::{LEADER_TICK, MAX_CLOCK_STEP, REPAIR_DEADLINE},
};
use reshard_proto::{
    Peer, Time,
    catalog::{Catalog, Command},
    leader::{Action, Call, Clock, Event, Leader, Ticket},
    message::{CatalogRequest, CatalogResponse, DataRequest},
};
use reshard_raft::Leadership;
use reshard_session::Environment;
use tokio::{
    sync::{mpsc, oneshot},
    time::Instant,
};

use super::{Consensus, census, passing::Routes};

/// The longest that a store may take to confirm a publish's extents.
const CONFIRM_DEADLINE: Duration = Duration::from_secs(60);

type Reply = oneshot::Sender<Result<CatalogResponse>>;

/// What connections send. Dropping a reply tells the caller to look for the leader again.
pub(super) enum Input {
    Request(Call, Box<CatalogRequest>, Scope, Reply),
    Hangup(Call),
}

pub(super) async fn run(
    environment: Environment,
    voter: Arc<dyn Consensus>,
    routes: Arc<Routes>,
    census: Arc<census::Copy>,
    mut inputs: mpsc::UnboundedReceiver<Input>,
) {
    let mut leadership = voter.leadership();
    // Announcements are counted from the start of each `Leader`, which a Raft term may have several of.
    let mut epoch = environment.random_u64();
    loop {
        let now = leadership.borrow_and_update().clone();
        let work = async {
            if matches!(now, Leadership::Following { .. }) {
                while inputs.recv().await.is_some() {}
                return std::future::pending().await;
            }
            epoch = epoch.wrapping_add(1);
            tracing::info!("this voter leads the catalog");
            let term =
                Term { environment: &environment, voter: &*voter, routes: &routes, replies: BTreeMap::new() };
            let mut leader = Leader::new(epoch, Time::ZERO);
            leader.inherit(census.get());
            let error = term.lead(leader, &mut inputs).await;
            tracing::warn!(%error, "the leader starts afresh");
            tokio::time::sleep(LEADER_TICK).await;
        };
        tokio::select! {
            biased;
            changed = leadership.changed() => if changed.is_err() { return },
            () = work => {}
        }
    }
}

struct Term<'a> {
    environment: &'a Environment,
    voter: &'a dyn Consensus,
    routes: &'a Routes,
    replies: BTreeMap<Call, Reply>,
}

impl<'a> Term<'a> {
    /// Returns when a proposal or a barrier fails, which leaves the leader's state in doubt.
    async fn lead(mut self, mut leader: Leader, inputs: &mut mpsc::UnboundedReceiver<Input>) -> Error {
        if self.voter.read(Catalog::has_yet_to_leap)
            && let Err(error) = self.voter.propose(Command::NoteLoss).await
        {
            return error;
        }
        let mut running = FuturesUnordered::new();
        let mut tick = tokio::time::interval(LEADER_TICK);
        tick.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let (mut now, mut last) = (Time::ZERO, Instant::now());
        loop {
            let event = tokio::select! {
                biased;
                _ = tick.tick() => Event::Tick,
                Some(event) = running.next() => match event {
                    Ok(event) => event,
                    Err(error) => return error,
                },
                Some(input) = inputs.recv() => self.event(input),
            };
            let before = std::mem::replace(&mut last, Instant::now());
            now += (last - before).min(MAX_CLOCK_STEP);
            let clock = Clock { now, unix_ms: self.environment.unix_ms() };
            let actions = self.voter.decide(&mut leader, clock, event);
            running.extend(actions.into_iter().filter_map(|action| self.start(action)));
        }
    }

    fn event(&mut self, input: Input) -> Event {
        match input {
            Input::Request(call, request, scope, reply) => {
                self.replies.insert(call, reply);
                Event::Request(call, *request, scope)
            }
            Input::Hangup(call) => {
                self.replies.remove(&call);
                Event::Hangup(call)
            }
        }
    }

    fn start(&mut self, action: Action) -> Option<BoxFuture<'a, Result<Event>>> {
        let voter = self.voter;
        Some(match action {
            Action::Reply(call, response) => {
                _ = self.replies.remove(&call)?.send(response);
                return None;
            }
            Action::Propose(ticket, command) => {
                async move { Ok(Event::Applied(ticket, voter.propose(command).await?)) }.boxed()
            }
            Action::Barrier(ticket) => {
                async move { voter.read_barrier().await.map(|()| Event::Passed(ticket)) }.boxed()
            }
            Action::Seal(ticket, job) => voter.seal(ticket, job).map(Ok).boxed(),
            Action::Confirm { ticket, store, publish, extents, durability } => {
                let request = DataRequest::Confirm { store: store.id, publish, extents, durability };
                self.ask(ticket, store, request, CONFIRM_DEADLINE)
            }
            Action::Repair { ticket, store, order } => {
                let request = DataRequest::Repair { store: store.id, order };
                self.ask(ticket, store, request, REPAIR_DEADLINE)
            }
        })
    }

    fn ask(
        &self,
        ticket: Ticket,
        store: Peer,
        request: DataRequest,
        deadline: Duration,
    ) -> BoxFuture<'a, Result<Event>> {
        let routes = self.routes;
        let asked = async move { routes.ask(&store.address, request).await.map(drop) };
        let answered = move |result: Result<Result<()>, _>| {
            let result = result.unwrap_or_else(|_| Err(Error::timeout("a store took too long")));
            Ok(Event::Answered(
                ticket,
                result.inspect_err(|error| tracing::info!(%error, "a store failed the leader")),
            ))
        };
        tokio::time::timeout(deadline, asked).map(answered).boxed()
    }
}
