//! Pulling one publish's extents from the stores, uncut, into a cache.

use std::{ops::Range, sync::Arc};

use reshard_base::{Hash, Result};
use reshard_memory::Pool;
use reshard_plan::Layout;
use reshard_session::{PeerCall, Session};
use reshard_transfer::pull::{Pull, Sink, Transfer};
use reshard_wire::{
    Located,
    message::{Form, Goal, Head, Tier},
};

use super::receive::Uncut;

/// Where an intake's extents go.
pub(crate) trait Cache: Send + Sync + 'static {
    /// Keeps an extent that has come, or drops it. After an error it is pulled again.
    fn put(&self, extent: &Located, uncut: Uncut) -> Result<()>;

    /// See [`Sink::is_sated`].
    fn is_sated(&self) -> bool {
        false
    }
}

/// The pull of one publish from one base.
pub(crate) struct Intake<C> {
    pub cache: Arc<C>,
    pub pull: Pull,
}

impl<C: Cache> Intake<C> {
    /// `form` is `Uncut` or `Deltas`. Whole extents take their memory from `pool`.
    pub fn start(
        session: &Arc<Session>,
        (goal, layout): (&Goal, &Arc<Layout>),
        form: Form,
        pool: &Arc<Pool>,
        cache: C,
    ) -> Self {
        let cache = Arc::new(cache);
        let inlet = Inlet { cache: cache.clone(), layout: layout.clone(), form, pool: pool.clone() };
        Self { cache, pull: Pull::start(Transfer::uncut(session, goal, layout), Arc::new(inlet)) }
    }
}

struct Inlet<C> {
    cache: Arc<C>,
    layout: Arc<Layout>,
    form: Form,
    pool: Arc<Pool>,
}

impl<C: Cache> Sink for Inlet<C> {
    fn parcels_of(&self, extent: u32) -> Range<u32> {
        extent..self.layout.extent_count().min(extent.saturating_add(1))
    }

    fn form(&self, _: u32, _: Hash, _: Tier) -> Form {
        self.form.clone()
    }

    async fn receive(
        self: &Arc<Self>,
        _: u32,
        extent: &Located,
        head: Head,
        call: &mut PeerCall,
    ) -> Result<u64> {
        let uncut = Uncut::read(call, (&self.layout, extent), head, &self.pool).await?;
        let bytes = uncut.bytes();
        self.cache.put(extent, uncut).map(|()| bytes)
    }

    fn is_sated(&self) -> bool {
        self.cache.is_sated()
    }
}
