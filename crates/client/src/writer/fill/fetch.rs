//! Reading a version's bytes from its stores, for a fill.
//!
//! Unlike a reader, a fill takes no hold and waits for no repair. It asks each holder once, and does without what none gives.

use std::sync::Arc;

use reshard_base::{Error, Hash, Result, encode, timing::PATIENCE};
use reshard_plan::Gather;
use reshard_session::{Callee, PeerCall, unexpected_answer};
use reshard_transfer::{
    fetch::{Fetch, Record, Source},
    put::Parent,
};
use reshard_wire::{
    ExtentId, Located, Peer, PublishId, Seal,
    chain::State,
    message::{Form, Goal, Head, Order, ParcelName, StoreRequest, StoreResponse},
};
use tokio::time::Instant;

use crate::{Info, writer::rank::Rank};

/// Asks stores for bytes, the host's own first.
pub(in crate::writer) struct Fetcher {
    rank: Arc<Rank>,
    model: String,
    record: Record,
}

impl Fetcher {
    pub fn new(rank: Arc<Rank>, model: &str) -> Self {
        Self { rank, model: model.to_owned(), record: Record::default() }
    }

    /// Reads an extent of the rank's own layout, and gives its committed seal. Comparing checks the bytes against that.
    pub async fn whole(&self, index: u32, parent: &Parent, out: &mut [u8]) -> Result<Seal> {
        let goal = self.goal(self.rank.layout.hash(), parent.base.publish);
        let order = order(index, parent.base.digest, Form::Uncut);
        let check = |head, _: &[u8]| match head {
            Head::Extent(seal) if seal.digest() == parent.base.digest => Some(seal),
            _ => None,
        };
        let own = self
            .rank
            .local
            .as_ref()
            .and_then(|(id, _)| Some(self.rank.outlook.lock().stores.get(*id)?.peer.clone()));
        let others =
            parent.holders.iter().filter(|holder| own.as_ref().is_none_or(|own| own.id != holder.id));
        let others = Vec::from_iter(others.cloned());
        for is_last_try in [false, true] {
            match self.read((own.as_slice(), &others), (&goal, &order), out, check).await {
                Ok(seal) => return Ok(seal),
                Err(_) if is_last_try || self.catch_up(own.as_slice(), index, parent).await.is_none() => {
                    break;
                }
                Err(_) => {}
            }
        }
        self.read((&others, &[]), (&goal, &order), out, check).await
    }

    /// Has the host's own store fetch the deltas that it lacks. After an outage it has the rest, even if it is no holder.
    async fn catch_up(&self, own: &[Peer], index: u32, parent: &Parent) -> Option<StoreResponse> {
        let store = self.working(index, own).pop()?;
        let state =
            State { id: ExtentId { publish: parent.base.publish, index }, digest: parent.base.digest };
        let holders = self.rank.outlook.lock().sources(Instant::now(), &parent.holders, store.id);
        let address = self.rank.address_of(&store);
        let call = PeerCall::open(&self.rank.session, &address, Callee::Store, PATIENCE).await.ok()?;
        call.ask(&StoreRequest::CatchUp { store: store.id, state, holders }).await.ok()
    }

    /// Reads some bytes of one of a version's extents, packed and checked.
    pub async fn packed(&self, info: &Info, index: u32, gather: Gather, out: &mut [u8]) -> Result<()> {
        let Info { version, manifest, .. } = info;
        let entry = manifest.extents.get(index as usize).ok_or_else(unexpected_answer)?;
        let stores = entry.holders.into_iter().filter_map(|at| manifest.stores.get(at as usize));
        let holders =
            Vec::from_iter(stores.map(|store| Peer { id: store.id, address: store.address.clone() }));
        let name = ParcelName {
            digest: entry.digest,
            demand: Hash::default(),
            order: Hash::of(&encode(&gather)),
            index,
        };
        let goal = self.goal(version.layout, version.publish);
        let order = order(index, entry.digest, Form::Packed(name, gather));
        let check = |head, bytes: &[u8]| match head {
            Head::Packed { sum } if sum == name.checksum(bytes) => Some(()),
            _ => None,
        };
        self.read((&holders, &[]), (&goal, &order), out, check).await
    }

    /// Gives what `check` makes of the first answer that it accepts. The `rivals` are asked only to race a holder.
    async fn read<T>(
        &self,
        (holders, rivals): (&[Peer], &[Peer]),
        (goal, order): (&Goal, &Order),
        out: &mut [u8],
        check: impl Fn(Head, &[u8]) -> Option<T>,
    ) -> Result<T> {
        let index = order.extent.index;
        let [holders, rivals] = [holders, rivals].map(|stores| self.working(index, stores));
        let [holders, rivals] =
            [&holders, &rivals].map(|stores| Vec::from_iter(stores.iter().map(|store| self.source(store))));
        let mut fetch =
            Fetch::parcel(&self.rank.session, goal, order, holders).with_record(&self.record).racing(rivals);
        while let Some((source, answer)) = fetch.next().await {
            let Ok((head, mut answers)) = answer else { continue };
            if let Err(error) = answers.call.read_payload(out).await {
                fetch.note_miss(source, &error);
                continue;
            }
            answers.finish(out.len() as u64);
            if let Some(accepted) = check(head, out) {
                return Ok(accepted);
            }
        }
        Err(Error::unavailable(format!("no store gives extent {index} of the newest version")))
    }

    fn goal(&self, layout: Hash, publish: PublishId) -> Goal {
        Goal { model: self.model.clone(), layout, publish, base: None, model_bytes: self.rank.layout.bytes() }
    }

    /// The holders that seem to work, best first.
    fn working(&self, index: u32, holders: &[Peer]) -> Vec<Peer> {
        let (stores, record) = (self.rank.outlook.lock().stores.clone(), self.record.lock());
        let working = |holder: &Peer| {
            // A draining store isn't listed, but serves.
            let (store, is_alive) = stores.get(holder.id).map_or((holder, true), |it| (&it.peer, it.alive));
            (is_alive && !record.has_failed(Instant::now(), &store.address)).then(|| store.clone())
        };
        let mut working = Vec::from_iter(holders.iter().filter_map(working));
        let first = (index as usize).checked_rem(working.len()).unwrap_or(0);
        working.rotate_left(first);
        working.sort_by_key(|store| self.rank.socket_of(store).is_none());
        working
    }

    fn source<'a>(&'a self, store: &'a Peer) -> Source<'a> {
        Source { socket: self.rank.socket_of(store), ..Source::store(&store.address) }
    }
}

fn order(index: u32, digest: Hash, form: Form) -> Order {
    Order { extent: Arc::new(Located { index, digest, sources: Arc::default(), is_delta: false }), form }
}
