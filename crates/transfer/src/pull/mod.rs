//! Pulling a transfer's parcels into a sink: a staging's slots, a shelf of patches, or the cache of an owner or a keeper.

mod request;
mod tally;
mod task;
mod transfer;
mod witness;

use std::sync::{Arc, atomic::AtomicUsize};

use reshard_wire::{Located, Manifest};
pub use tally::Tally;
use task::Input;
pub use task::Progress;
use tokio::sync::{mpsc, oneshot, watch};
pub use transfer::{Neighbours, Reach, Sighted, Sink, Transfer, is_worth_sharing};

/// A transfer that is under way. Dropping it cancels its requests.
pub struct Pull {
    inputs: mpsc::UnboundedSender<Input>,
    /// How it is doing.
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

    /// [`Self::locate`] for some extents.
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
