//! The forms in which a version comes to this process.

use std::sync::Arc;

use reshard_base::{Hash, Result};
use reshard_session::Session;
use reshard_wire::{Relapse, Selector, message::Patch};
use tokio::sync::watch;

use super::{
    buffer::Buffer,
    patches::{Draft, Patches, Received},
    plans::{Bound, Planned},
    state::{Contents, State},
    whole::Whole,
};

/// A version as it is on this host, verified.
#[derive(Clone)]
pub(super) enum Supply {
    Whole(Arc<Whole>),
    Patches(Arc<Patches>),
}

/// A version as it has arrived.
pub(super) enum Arrival {
    Whole { contents: Contents, planned: Arc<Planned>, buffer: Buffer, is_dense: bool, reason: String },
    Patches(Draft),
}

/// One try to hold a version and bring it here.
pub(super) struct Request<'a> {
    /// What to resolve and hold.
    pub held_as: &'a Selector,
    /// What the caller asked for. The try fails if no store gives the version and this has come to mean another.
    pub selector: &'a Selector,
    /// Whether the hold will be more than a lease, so that no other reader may share it.
    pub is_own: bool,
    pub base: BaseNow<'a>,
    /// Why the reader has no base to offer, if it has read before.
    pub relapse: Option<Relapse>,
    /// Gets the version's number once it is held.
    pub held: &'a watch::Sender<Option<u64>>,
}

/// Gives the reader's base at that moment. It may move while a version is waited for.
pub(super) type BaseNow<'a> = &'a (dyn Fn() -> Option<Arc<State>> + Sync);

/// [`Received::add`] on a thread that may block.
pub(super) async fn verify(
    session: &Session,
    bound: &Arc<Bound>,
    mut received: Received,
    patches: Vec<((u32, Hash), Patch)>,
) -> Result<Received> {
    let bound = bound.clone();
    session.environment.blocking(move || received.add(&bound, patches).map(|()| received)).await
}
