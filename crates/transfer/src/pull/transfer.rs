//! What is pulled, from whom, and where it goes.

use std::{ops::Range, sync::Arc};

use futures::future::BoxFuture;
use reshard_base::{Hash, Result};
use reshard_plan::Layout;
use reshard_session::{PeerCall, Session};
use reshard_wire::{
    Located,
    message::{Form, Goal, Head, Keepers, PullTime, Roster, Tier},
};
use tokio::sync::watch;

use super::tally::Tally;
use crate::schedule::{Hindsight, Routes};

/// A version of up to this many bytes comes straight from the stores: asking a peer would cost as much as all of it.
const MAX_UNSHARED_BYTES: u64 = 4 << 10;
/// How many requests are out to stores for whole extents, and for deltas.
const EXTENT_WINDOW: usize = 2;
const DELTA_WINDOW: usize = 12;

/// Where a transfer's parcels go.
pub trait Sink: Send + Sync + 'static {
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
        call: &mut PeerCall,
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
pub enum Reach {
    /// Nobody. At most this many requests are out, if it is given.
    Stores(Option<usize>),
    /// These keepers, but for one that is known to be away.
    Keepers(Arc<Keepers>, Option<String>),
    /// The other hosts that read the model.
    Peers(Box<dyn Neighbours>),
}

/// Whether peers are worth asking for a version of this layout, if a store is as near.
pub fn is_worth_sharing(layout: &Layout) -> bool {
    layout.bytes() > MAX_UNSHARED_BYTES
}

/// The other hosts that read a model, as one transfer sees them.
pub trait Neighbours: Send + Sync {
    /// Their roster. It also changes with the table of keepers.
    fn roster(&self) -> watch::Receiver<Arc<Roster>>;

    /// The transfer's routes by one roster, and the keepers.
    fn routes<'a>(
        &'a self,
        roster: Arc<Roster>,
        transfer: &'a Transfer,
    ) -> BoxFuture<'a, (Routes, Arc<Keepers>)>;

    /// What the host's last transfer has shown of the keepers.
    fn hindsight(&self) -> Hindsight;

    /// Lets the host begin on the extents that others will ask it for.
    fn note_located(&self, transfer: &Transfer, routes: &Routes, extents: Vec<Sighted>);

    /// Notes that a parcel has come.
    fn note_arrival(&self, transfer: &Transfer);

    /// Notes how a transfer that is complete has gone.
    fn note_complete(&self, time: PullTime, hindsight: Option<Hindsight>);
}

/// An extent that a transfer has been told of.
pub struct Sighted {
    /// Where it is.
    pub extent: Arc<Located>,
    /// Whether that is news for a parcel that has yet to come.
    pub is_news: bool,
    /// The transfer's parcels that are cut from it.
    pub parcels: Range<u32>,
}

/// What is pulled.
pub struct Transfer {
    /// The process that pulls.
    pub session: Arc<Session>,
    /// The publish, and the base.
    pub goal: Goal,
    /// The publish's layout.
    pub layout: Arc<Layout>,
    /// The bytes of the version that each parcel stands for.
    pub weights: Vec<u32>,
    /// Whether the parcels are patches.
    pub takes_patches: bool,
    /// Whom it may ask.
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
