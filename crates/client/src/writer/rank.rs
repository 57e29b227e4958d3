//! A rank's place in its group, and what it says to the catalog.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

use parking_lot::Mutex;
use reshard_base::{Error, ErrorKind, Hash, NodeId, Result, checksum};
use reshard_net::Address;
use reshard_plan::{Declaration, Layout};
use reshard_session::{Session, expect, unexpected_answer};
use reshard_transfer::put::{Outlook, WriterHost};
use reshard_wire::{
    HoldStatus, Peer, Place, Placed, PublishId,
    launch::Unanswered,
    message::{CatalogRequest, CatalogResponse, Closing, Opened, Opening, Receipt},
};
use tokio::{sync::watch, time::timeout};

use super::{
    fate::{Fate, Outcome},
    options::WriterOptions,
    progress::Progress,
    saves::Saves,
    seat::Seat,
    steps::Given,
    succession::LastWriter,
};
use crate::Store;

/// How long a rank tries to tell the catalog that it has left.
const LEAVE_WITHIN: Duration = Duration::from_secs(5);
/// How long an error waits for the catalog's explanation.
const EXPLAINED_WITHIN: Duration = Duration::from_secs(5);
/// The most held versions that an error names.
const MAX_NAMED_VERSIONS: usize = 3;

/// One rank of a sealed group.
pub(super) struct Rank {
    pub session: Arc<Session>,
    pub rank: u32,
    /// The host's node, and its socket.
    pub local: Option<(NodeId, Address)>,
    pub layout: Arc<Layout>,
    /// The model's newest version at the opening, if that has another layout.
    pub in_other_layout: Option<u64>,
    pub turn: u32,
    /// How many hosts have extents of the group.
    pub hosts: u32,
    /// How many versions in a row have equalled the one before, until that has been warned of.
    pub unchanged_versions: Mutex<u32>,
    pub outlook: Mutex<Outlook>,
    /// By index, the least that the missing copies of each extent of the open publish take.
    pub lacking: Mutex<BTreeMap<u32, u64>>,
    pub group: u64,
    pub seat: Arc<Seat>,
    /// The hash of the rank's declaration.
    pub declared: Hash,
    pub progress: Arc<Mutex<Progress>>,
    pub saves: Arc<Saves>,
    pub last_writer: Arc<LastWriter>,
    /// Why this rank gave up. The message completes "rank N ...".
    failure: OnceLock<Error>,
    /// Why the group ended, as the catalog tells it.
    ended: OnceLock<Error>,
}

impl Rank {
    /// Returns once all ranks have joined.
    pub async fn join(
        store: &Store,
        model: &str,
        options: &WriterOptions,
        is_standby: bool,
        seat: Arc<Seat>,
        (declaration, declared): (Declaration, Hash),
    ) -> Result<Self> {
        let environment = &store.session().environment;
        let node = match store.node() {
            Some(node) => node.identify().await.map(|stats| (stats, node.address.clone())),
            None => None,
        };
        let host = node
            .as_ref()
            .map(|(stats, _)| stats.host.clone())
            .or_else(|| environment.variable("RESHARD_HOST_ID"));
        let host = host.map_or_else(|| environment.host_id(), Ok)?;
        let place = match &node {
            Some((stats, _)) => stats.place.clone(),
            None => Place::new(environment.variable("RESHARD_SITE").as_deref(), None)?,
        };
        // A group that stands by is no trainer's.
        let last_writer =
            if is_standby { Arc::default() } else { store.last_writers().of(model, options.rank) };
        let earlier = last_writer.publish();
        let first = || (!is_standby).then(|| store.claims().begin_launch(model, options.succession()))?;
        let carried = seat.claim.get().copied().or_else(first);
        let opening = Opening {
            model: model.to_owned(),
            run: options.run.clone(),
            rank: options.rank,
            world_size: options.world_size,
            token: environment.random_u64(),
            host: host.clone(),
            declaration,
            launch: seat.launch,
            process: seat.process,
            has_opened: seat.latest.lock().is_some(),
            has_heard_of: None,
            is_standby,
            claim: carried,
            unanswered: earlier.as_ref().and_then(|it| it.unanswered()),
        };
        let response = open(store.session(), opening, earlier.as_deref()).await?;
        earlier.inspect(|it| it.note_new_group(store.session()));
        let Opened {
            group,
            layout,
            turn,
            hosts,
            stores,
            durability,
            copies,
            footing,
            predecessor,
            in_other_layout,
            claim,
        } = expect!(response, CatalogResponse::Opened(opened) => opened)?;
        if let Some(claim) = claim {
            store.claims().note_group(model, group, carried, *seat.claim.get_or_init(|| claim));
        }
        let layout = store.layout(layout).await.map_err(|error| match error.kind {
            // An open group keeps its layout.
            ErrorKind::NotFound => Error::conflict(
                "the writer group ended as it opened: a newer one has fenced this one, or a rank has left",
            ),
            _ => error,
        })?;
        let progress = Arc::new(Mutex::new(Progress::new(footing)));
        *seat.latest.lock() = Some(progress.clone());
        let sender =
            WriterHost { name: host, place, hosts, spread: u32::from(checksum(model.as_bytes()) as u16) };
        Ok(Self {
            session: store.session().clone(),
            rank: options.rank,
            local: node.map(|(stats, socket)| (stats.id, socket)),
            layout,
            in_other_layout,
            turn,
            hosts,
            unchanged_versions: Mutex::default(),
            outlook: Mutex::new(Outlook::new(sender, stores, durability, copies, predecessor)),
            lacking: Mutex::default(),
            group,
            seat,
            declared,
            progress,
            saves: Saves::new(model, options.rank),
            last_writer,
            failure: OnceLock::new(),
            ended: OnceLock::new(),
        })
    }

    /// The fate of the rank's publish with this number.
    pub fn fate(
        &self,
        given: Option<Given>,
        number: u64,
        outcome: watch::Receiver<Option<Outcome>>,
    ) -> Arc<Fate> {
        let position = given.map_or(number as i64, |given| given.step);
        let name = Unanswered { group: self.group, world_size: self.layout.world_size(), position };
        Fate::new(self.progress.clone(), self.saves.clone(), number, name, outcome)
    }

    /// A store's socket, if it is the host's own.
    pub fn socket_of(&self, store: &Peer) -> Option<&Address> {
        self.local.as_ref().filter(|(id, _)| *id == store.id).map(|(_, socket)| socket)
    }

    /// The best way to a store.
    pub fn address_of(&self, store: &Peer) -> Address {
        self.socket_of(store).cloned().unwrap_or_else(|| Address::Tcp(store.address.clone()))
    }

    /// Keeps the first reason why this rank can't publish, for the other ranks and for later calls.
    pub fn fail(&self, error: &Error) {
        _ = self.failure.set(Error { message: format!("failed to publish ({error})"), ..*error });
    }

    /// Adds to `Full` who keeps old versions in silence. Only an operator can tell whether they are gone.
    pub async fn explain(&self, mut error: Error) -> Error {
        if error.kind == ErrorKind::Full
            && let Ok(Ok(CatalogResponse::Holds(versions))) =
                timeout(EXPLAINED_WITHIN, self.session.call(&CatalogRequest::SilentHolds)).await
        {
            for HoldStatus { model, version, silent_holders, .. } in versions.iter().take(MAX_NAMED_VERSIONS)
            {
                let holders = match silent_holders.is_empty() {
                    true => "a reader from before the last election".into(),
                    false => silent_holders.join(", "),
                };
                error.message += &format!(
                    ". Version {version} of model {model:?} is kept for holders that have fallen silent ({holders}): if \
                     they are gone for good, run `reshard release {model}`"
                );
            }
        }
        error
    }

    /// The error for a publish after the group's end.
    pub fn ended(&self) -> Error {
        self.ended.get().cloned().unwrap_or_else(|| {
            let reason = self.failure.get().map_or("had a publish cancelled", |failure| &failure.message);
            Error::conflict(format!(
                "the writer group has ended: this rank {reason}; open a new writer on every rank"
            ))
        })
    }

    /// Returns when the group has ended.
    pub async fn attend(&self) -> Error {
        loop {
            let (known, host, site) = {
                let outlook = self.outlook.lock();
                (outlook.stores.clone(), outlook.host.name.clone(), outlook.sender().place.site.clone())
            };
            let stores = known.epoch();
            let own_store = known.on_host(&host).map(|own| own.peer.id);
            let request =
                CatalogRequest::Attend { group: self.group, rank: self.rank, stores, own_store, site };
            let response = self.session.call(&request).await;
            match response {
                Ok(CatalogResponse::Attended { stores, durability, copies, predecessor, shifts }) => {
                    let mut outlook = self.outlook.lock();
                    (outlook.durability, outlook.copies, outlook.shifts) = (durability, copies, shifts);
                    outlook.follow(predecessor);
                    stores.into_iter().for_each(|stores| outlook.set_stores(stores));
                }
                Ok(_) => return self.ended.get_or_init(unexpected_answer).clone(),
                Err(error) => return self.ended.get_or_init(|| error).clone(),
            }
        }
    }

    pub async fn leave(&self) -> Result<()> {
        let failure = self.failure.get();
        let reason = failure.map_or("has closed its writer", |failure| &failure.message).to_owned();
        let lacks_room = failure.is_some_and(|failure| failure.kind == ErrorKind::Full);
        let code = failure.map(|failure| failure.code).unwrap_or_default();
        let breach = self.seat.steps.lock().breach().map(str::to_owned);
        let (ends_launch, reason) = (breach.is_some(), breach.unwrap_or(reason));
        let request = CatalogRequest::Leave {
            group: self.group,
            rank: self.rank,
            reason,
            code,
            lacks_room,
            ends_launch,
        };
        self.session.call(&request).await.map(drop)
    }

    /// If the catalog can't be told, it notices by itself.
    pub async fn try_to_leave(&self) {
        _ = timeout(LEAVE_WITHIN, self.leave()).await;
    }

    pub async fn send_receipt(
        &self,
        publish: PublishId,
        extents: Vec<(u32, Placed)>,
        closing: Option<Closing>,
    ) -> Result<CatalogResponse> {
        self.session
            .call(&CatalogRequest::Receipt(Receipt { publish, rank: self.rank, extents, closing }))
            .await
    }
}

/// Asks until the leader has no more doubt that this process lives, and the `earlier` publish isn't in the way.
async fn open(session: &Session, mut opening: Opening, earlier: Option<&Fate>) -> Result<CatalogResponse> {
    // Of several ranks, only the leader can tell whether all have made that publish. If one hasn't, it would never end.
    let mut is_expected = opening.unanswered.is_some_and(|it| it.world_size == 1);
    loop {
        if let Some(earlier) = earlier.filter(|_| is_expected) {
            earlier.note_expected();
            earlier.outcome().await;
            opening.unanswered = None;
        }
        match session.call(&CatalogRequest::Open(opening.clone())).await? {
            CatalogResponse::Waiting(token) => opening.has_heard_of = Some(token),
            CatalogResponse::Done if earlier.is_some() => is_expected = true,
            response => return Ok(response),
        }
    }
}
