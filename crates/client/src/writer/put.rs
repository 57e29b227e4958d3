//! Offering one extent to one store.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use reshard_base::{Context, Error, ErrorCode, ErrorKind, NodeId, Result, timing::PATIENCE};
use reshard_plan::{Sum, Summed};
use reshard_session::{Callee, Load, PeerCall, expect};
use reshard_transfer::put::{Kept, Parent, Role};
use reshard_wire::{
    Durability, ExtentId, Peer,
    message::{Body, Change, Descent, StoreRequest, StoreResponse, Witness},
    placement::StoreEntry,
};
use tokio::{sync::oneshot, time::Instant};

use super::{memory::WholeBytes, packed::Difference, rank::Rank, sealed::Sealed};

/// How an extent continues the chain of the last version's.
pub(super) struct Link {
    pub parent: Parent,
    /// The changes from the parent's bytes, if the snapshot had those.
    pub delta: Option<Summed>,
    /// The linear sum of the bytes that `delta` was made from.
    parent_sum: Sum,
}

/// What stores are offered. A late holder's put keeps it beyond the end of its publish.
pub(super) struct Offer {
    pub rank: Arc<Rank>,
    /// The extent's place among its host's extents.
    pub turn: u32,
    pub seal: Sealed,
    pub link: Option<Link>,
    /// It is gone with the publish, since the next one writes to the snapshot.
    pub whole: Weak<dyn WholeBytes>,
}

impl Offer {
    pub fn delta(&self) -> Option<&[u8]> {
        Some(&self.link.as_ref()?.delta.as_ref()?.bytes)
    }

    /// Offers the delta to a holder of its chain, which is in time within `late_after`. The put goes on even if the
    /// result is dropped.
    pub fn put_on_chain(
        self: &Arc<Self>,
        store: StoreEntry,
        durability: Durability,
        patience: Duration,
        late_after: Duration,
    ) -> impl Future<Output = Result<Kept>> + use<> {
        let (offer, (sender, result)) = (self.clone(), oneshot::channel());
        self.rank.session.environment.spawn(async move {
            let result = offer.put(&store, Role::Holder, durability, patience).await;
            let was_in_time = result.as_ref().is_ok_and(|kept| kept.took <= late_after);
            offer.rank.outlook.lock().pace.end_put(store.peer.id, offer.seal.id.index, was_in_time);
            _ = sender.send(result);
        });
        async { result.await.unwrap_or_else(|_| Err(Error::unavailable("the client is stopping"))) }
    }

    pub async fn put(
        &self,
        store: &StoreEntry,
        role: Role,
        durability: Durability,
        patience: Duration,
    ) -> Result<Kept> {
        let send = |base| self.send(&store.peer, base, durability, patience);
        match send(self.link.as_ref().map(|link| self.descent(link, store.peer.id, role))).await {
            // A store that can't use the delta, or no longer knows its base, can still use the whole.
            Err(Error { kind: ErrorKind::InvalidArgument | ErrorKind::NotFound, .. })
                if self.link.is_some() =>
            {
                send(None).await
            }
            Err(error) if error.code == ErrorCode::DamagedPut => {
                tracing::warn!("{error}, so store {} gets the extent whole", store.peer.address);
                self.seal.mend(&*self.whole()?, &self.rank.session.environment).await?;
                send(None).await
            }
            result => result,
        }
        .context(|| format!("store {}", store.peer.address))
    }

    fn whole(&self) -> Result<Arc<dyn WholeBytes>> {
        self.whole.upgrade().ok_or_else(|| Error::unavailable("the publish is over"))
    }

    async fn send(
        &self,
        store: &Peer,
        base: Option<Descent>,
        durability: Durability,
        patience: Duration,
    ) -> Result<Kept> {
        let (began, address) = (Instant::now(), self.rank.address_of(store));
        let delta = self.delta().filter(|_| base.is_some());
        let load = if delta.is_some() { Load::patches } else { Load::whole }(self.rank.layout.bytes());
        let mut call =
            PeerCall::open_for(&self.rank.session, &address, Callee::Store, load, patience).await?;
        // Patience grows only once every store has been tried, and then a slow disk is better than none.
        let (turn, insists) = (self.turn, patience > PATIENCE);
        let offer =
            StoreRequest::Put { store: store.id, turn, insists, seal: self.seal.get(), durability, base };
        let mut response = call.begin(&offer).await?;
        if let StoreResponse::Admitted { delta: wants_delta, takes_coded } = response {
            match delta.filter(|_| wants_delta) {
                Some(delta) => call.send_with(&Body::Delta(delta.len() as u32), delta).await?,
                None => {
                    let (pages, environment) = (self.whole()?.fetch().await?, &self.rank.session.environment);
                    match takes_coded && call.chooses_to_code(environment, pages.memory()) {
                        true => call.send_coded(&Body::Coded, pages.memory()).await?,
                        false => pages.send(&mut call).await?,
                    }
                }
            }
            response = call.answer().await?;
        }
        let took = began.elapsed();
        let kept = expect!(response, StoreResponse::Kept { is_delta, file_bytes } => Kept { is_delta, file_bytes, took })?;
        call.finish();
        Ok(kept)
    }

    fn descent(&self, link: &Link, store: NodeId, role: Role) -> Descent {
        let change = match &link.delta {
            Some(delta) => {
                Change::of_delta(delta, Witness { parent_sum: link.parent_sum, guard: self.seal.guard() })
            }
            None => Change::Unknown(self.rank.layout.lanes(self.seal.id.index)),
        };
        let (Parent { base, holders, stand_ins, .. }, outlook) = (&link.parent, self.rank.outlook.lock());
        let [holders, stand_ins] =
            [holders, stand_ins].map(|peers| outlook.sources(Instant::now(), peers, store));
        Descent { base: *base, holders, stand_ins, is_for_stand_in: role == Role::StandIn, change }
    }
}

impl Link {
    /// A store can tell a delta from the wrong bytes only if it has the parent's sum. So one is offered only if the bytes
    /// that it was made from have the parent's digest. After a skipped publish, for one, they don't.
    pub fn new(parent: Parent, seal: &Sealed, difference: Difference) -> Option<Self> {
        let (parent_sum, delta) = match difference {
            Difference::Whole => return None,
            Difference::Unknown => Default::default(),
            Difference::Delta { from, delta } => {
                let id = ExtentId { publish: parent.base.publish, ..seal.id };
                let (parent_sum, compared) = (from.linear, Sealed::new(id, seal.len, from));
                (parent_sum, (compared.digest() == parent.base.digest).then_some(delta))
            }
        };
        Some(Self { parent, delta, parent_sum })
    }
}
