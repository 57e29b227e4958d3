//! Pulling a transfer's parcels into a sink: a staging's slots, a shelf of patches, or an owner's depot.

mod request;
mod task;

use std::{
    ops::Range,
    sync::{Arc, atomic::AtomicUsize},
};

use reshard_base::{Hash, Result};
use reshard_net::Connection;
use reshard_plan::Layout;
use reshard_session::Session;
use reshard_wire::{
    Located, Manifest,
    message::{Form, Goal, Head, Keepers, Tier},
};
use tokio::sync::{mpsc, oneshot, watch};

use crate::{Tally, peers::Peers, repairs::Progress};

/// How many requests are out to stores for whole extents, and for deltas.
const EXTENT_WINDOW: usize = 2;
const DELTA_WINDOW: usize = 12;

/// Where a transfer's parcels go.
pub(crate) trait Sink: Send + Sync + 'static {
    /// The parcels that are cut from an extent.
    fn parcels_of(&self, extent: u32) -> Range<u32>;

    /// What to ask a source of this tier for.
    fn form(&self, parcel: u32, digest: Hash, tier: Tier) -> Form;

    /// Reads the bytes that follow `head`, checks them and keeps them. It gives how many there were. It is called for a
    /// parcel again only after it has failed or been dropped, and it must not wait once it has kept the parcel.
    fn receive(
        self: &Arc<Self>,
        parcel: u32,
        extent: &Located,
        head: Head,
        connection: &mut Connection,
    ) -> impl Future<Output = Result<u64>> + Send;

    /// Whether it takes no more parcels, ever.
    fn has_failed(&self) -> bool {
        false
    }

    /// Whether it now takes only those that another host waits for.
    fn is_sated(&self) -> bool {
        false
    }
}

/// Who a transfer may ask beside the stores.
pub(crate) enum Reach {
    /// Nobody. At most this many requests are out, if it is given.
    Stores(Option<usize>),
    /// These keepers.
    Keepers(Arc<Keepers>),
    /// The twins that have this key, the keepers, and the owners if `has_owners`.
    Peers { peers: Arc<Peers>, key: Hash, has_owners: bool },
}

/// What is pulled.
pub(crate) struct Transfer {
    pub session: Arc<Session>,
    pub goal: Goal,
    pub layout: Arc<Layout>,
    /// The bytes of the version that each parcel stands for.
    pub weights: Vec<u32>,
    pub takes_patches: bool,
    pub reach: Reach,
    /// It is `None` for what no reader of this host waits for.
    pub tally: Option<Tally>,
}

impl Transfer {
    /// A transfer of uncut extents from the stores, or of their deltas if the goal has a base.
    pub fn uncut(session: &Arc<Session>, goal: &Goal, layout: &Arc<Layout>) -> Self {
        Self {
            session: session.clone(),
            weights: (0..layout.extent_count()).map(|extent| layout.extent(extent).len as u32).collect(),
            takes_patches: false,
            reach: Reach::Stores(Some(if goal.base.is_some() { DELTA_WINDOW } else { EXTENT_WINDOW })),
            tally: None,
            goal: goal.clone(),
            layout: layout.clone(),
        }
    }
}

/// What the task that pulls is told.
enum Input {
    Wake,
    Locate(Vec<Located>),
    /// One more, or one fewer, wants every parcel that is located.
    Want(bool),
    /// The sender is dropped once the parcel has come, or no source would give it.
    Hurry(u32, Arc<Located>, oneshot::Sender<()>),
}

/// A transfer that is under way. Dropping it stops its requests.
pub(crate) struct Pull {
    inputs: mpsc::UnboundedSender<Input>,
    pub progress: watch::Receiver<Progress>,
    /// How many parcels have come.
    pub arrived: Arc<AtomicUsize>,
}

impl Pull {
    /// It asks for nothing until it is [wanted](Self::want) or [hurried](Self::hurry).
    pub fn start(transfer: Transfer, sink: Arc<impl Sink>) -> Self {
        let ((inputs, receiver), (sender, progress)) =
            (mpsc::unbounded_channel(), watch::channel(Progress::Pulling));
        let environment = transfer.session.environment.clone();
        let puller = task::Puller::new(transfer, sink, sender);
        let arrived = puller.here.clone();
        environment.spawn(puller.run(receiver));
        Self { inputs, progress, arrived }
    }

    /// Whether every parcel has come, or the sink has failed.
    pub fn has_ended(&self) -> bool {
        matches!(*self.progress.borrow(), Progress::Complete)
    }

    /// Says where extents are, or are now.
    pub fn locate(&self, manifest: &Manifest) {
        if !self.has_ended() {
            self.locate_each(manifest.located().collect());
        }
    }

    pub fn locate_each(&self, extents: Vec<Located>) {
        self.tell(Input::Locate(extents));
    }

    /// Has it ask the sink again whether that is sated.
    pub fn wake(&self) {
        self.tell(Input::Wake);
    }

    /// Counts one more, or one fewer, that wants every parcel.
    pub fn want(&self, more: bool) {
        self.tell(Input::Want(more));
    }

    /// Pulls a parcel for another host, before all others and never from a relay. When it returns, the sink tells
    /// whether the parcel has come.
    pub async fn hurry(&self, parcel: u32, extent: Arc<Located>) {
        let (sender, done) = oneshot::channel();
        self.tell(Input::Hurry(parcel, extent, sender));
        _ = done.await;
    }

    /// The task ends with the transfer, and then nothing needs telling.
    fn tell(&self, input: Input) {
        _ = self.inputs.send(input);
    }
}
