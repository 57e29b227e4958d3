//! The task that runs the [`Leader`] while this voter leads, and carries out its actions.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use reshard_base::{
    Error, FeatureLevels, Result,
    timing::{LEADER_TICK, REPAIR_DEADLINE},
};
use reshard_catalog::{Catalog, Command};
use reshard_leader::{Action, Clock, Event, Leader};
use reshard_raft::Leadership;
use reshard_session::{Environment, expect};
use reshard_wire::{
    Peer, Time,
    message::{CatalogResponse, StoreRequest, StoreResponse},
};
use tokio::sync::mpsc;

use super::{
    Consensus,
    agenda::{Agenda, Input, Work},
    backlog::Backlog,
    fencing::{Fences, Turn},
    passing::Routes,
    removals::Polls,
};

/// The longest that a store may take to confirm a publish's extents. It may have to read all of its share of the model,
/// and one that is dead or whose disk is stuck fails much sooner.
const CONFIRM_DEADLINE: Duration = Duration::from_secs(30 * 60);
/// The longest that it may take to tell its room, which it reads no file for.
const FORECAST_DEADLINE: Duration = Duration::from_secs(5);
/// The longest that it may take to archive an extent, beside others and on a thin link. It gives up on a silent bucket itself.
const UPLOAD_DEADLINE: Duration = Duration::from_secs(30 * 60);

pub(super) async fn run(
    environment: Environment,
    voter: Arc<dyn Consensus>,
    routes: Arc<Routes>,
    backlog: Backlog,
    polls: Arc<Polls>,
    mut inputs: mpsc::UnboundedReceiver<Input>,
) {
    let mut leadership = voter.leadership();
    // Announcements are counted from the start of each `Leader`, which a Raft term may have several of.
    let mut epoch = environment.random_u64();
    loop {
        let now = leadership.borrow_and_update().clone();
        let work = async {
            let Leadership::Leading { term } = now else {
                while inputs.recv().await.is_some() {}
                return std::future::pending().await;
            };
            if term > 1 {
                polls.note_succession();
            }
            epoch = epoch.wrapping_add(1);
            tracing::info!("this voter leads the catalog");
            let term = Term { environment: &environment, voter: &*voter, routes: &routes, backlog: &backlog };
            let leader = Leader::new(epoch, Time::ZERO);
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
    backlog: &'a Backlog,
}

impl<'a> Term<'a> {
    /// Returns when a proposal or a barrier fails, which leaves the leader's state in doubt.
    async fn lead(self, mut leader: Leader, inputs: &'a mut mpsc::UnboundedReceiver<Input>) -> Error {
        if let Err(error) = self.bring_up_to_date().await {
            return error;
        }
        let (mut agenda, mut fences) = (Agenda::new(inputs), Fences::new(self.voter));
        loop {
            let (now, event) = match agenda.next().await {
                Ok(next) => next,
                Err(error) => return error,
            };
            let clock = Clock { now, unix_ms: self.environment.unix_ms() };
            let mut screened = fences.screen(self.voter, event, |call| agenda.seen(call)).map(Turn::Take);
            while let Some(turn) = screened.take().or_else(|| fences.next(self.voter, now)) {
                let actions = match turn {
                    Turn::Take(event) => self.voter.decide(&mut leader, clock, event),
                    Turn::Again(calls) => calls
                        .into_iter()
                        .map(|call| Action::Reply(call, Ok(CatalogResponse::Again)))
                        .collect(),
                };
                for action in actions {
                    fences.note(&action);
                    self.start(&mut agenda, action);
                }
            }
        }
    }

    /// Logs what a new catalog lacks, or one that an earlier release has left.
    async fn bring_up_to_date(&self) -> Result<()> {
        if self.voter.read(Catalog::has_yet_to_leap) {
            self.voter.propose_at_level(Command::NoteLoss).await??;
        }
        let to = FeatureLevels::own().lowest;
        if self.voter.read(Catalog::feature_level) < to {
            self.voter.propose_at_level(Command::RaiseLevel { to }).await??;
            tracing::info!("the cluster is at feature level {to}");
        }
        Ok(())
    }

    fn start(&self, agenda: &mut Agenda<'a>, action: Action) {
        let voter = self.voter;
        let work = match action {
            Action::Reply(call, response) => return agenda.reply(call, response),
            Action::Barrier(ticket) => {
                let barrier = async move { voter.read_barrier().await.map(|()| Event::Passed(ticket)) };
                return agenda.barriers.push(self.backlog.count(barrier).boxed());
            }
            Action::Propose(ticket, command) => {
                let applied =
                    async move { Ok(Event::Applied(ticket, voter.propose_at_level(command).await?)) };
                self.backlog.count(applied).boxed()
            }
            Action::Seal(ticket, job) => voter.seal(ticket, job).map(Ok).boxed(),
            Action::Confirm { ticket, store, publish, extents, durability, occasion } => {
                let request =
                    StoreRequest::Confirm { store: store.id, publish, extents, durability, occasion };
                self.ask(store, request, CONFIRM_DEADLINE, move |answer| match answer {
                    Ok(StoreResponse::Unproven) => Event::Unproven(ticket),
                    answer => Event::Answered(ticket, answer.map(drop)),
                })
            }
            Action::ReadBack { ticket, store, parts, pass } => {
                let request = StoreRequest::ReadBack { store: store.id, parts, pass };
                let failed = |response| expect!(response, StoreResponse::Unsound(extents) => extents);
                self.ask(store, request, CONFIRM_DEADLINE, move |it| {
                    Event::ReadBack(ticket, it.and_then(failed))
                })
            }
            Action::Forecast { ticket, store, deletions } => {
                let request = StoreRequest::Forecast { store: store.id, deletions };
                let room = |response| expect!(response, StoreResponse::Room(bytes) => bytes);
                self.ask(store, request, FORECAST_DEADLINE, move |it| {
                    Event::Forecast(ticket, it.and_then(room))
                })
            }
            Action::Archive { ticket, store, order } => {
                let request = StoreRequest::Archive { store: store.id, order };
                let uploaded = |response| expect!(response, StoreResponse::Uploaded(uploaded) => uploaded);
                self.ask(store, request, UPLOAD_DEADLINE, move |it| {
                    Event::Uploaded(ticket, it.and_then(uploaded))
                })
            }
            Action::Repair { ticket, store, order } => {
                let request = StoreRequest::Repair { store: store.id, order };
                self.ask(store, request, REPAIR_DEADLINE, move |it| Event::Answered(ticket, it.map(drop)))
            }
        };
        agenda.running.push(work);
    }

    fn ask(
        &self,
        store: Peer,
        request: StoreRequest,
        deadline: Duration,
        report: impl FnOnce(Result<StoreResponse>) -> Event + Send + 'a,
    ) -> Work<'a> {
        let routes = self.routes;
        let asked = async move { routes.ask(&store.address, request).await };
        let answered = move |result: Result<Result<_>, _>| {
            let result = result.unwrap_or_else(|_| Err(Error::timeout("a store took too long")));
            Ok(report(result.inspect_err(|error| tracing::info!(%error, "a store failed the leader"))))
        };
        tokio::time::timeout(deadline, asked).map(answered).boxed()
    }
}
