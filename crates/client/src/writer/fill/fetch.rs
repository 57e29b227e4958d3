//! Reading a version's bytes from its stores, for a fill.
//!
//! Unlike a reader, a fill takes no hold and waits for no repair. It asks each holder once, and does without what none gives.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use reshard_base::{Error, Hash, NodeId, Result, encode, timing::PATIENCE};
use reshard_net::{Address, Lane};
use reshard_plan::Gather;
use reshard_proto::{
    ExtentId, Located, Peer, PublishId, Seal,
    chain::State,
    message::{Ask, DataRequest, DataResponse, Form, Goal, Head, Order, ParcelName, Tier},
};
use reshard_session::{exchange, expect, unexpected_answer};
use tokio::time::Instant;

use crate::{
    Info,
    writer::{holders::Parent, rank::Rank},
};

/// How long a store that couldn't be reached isn't asked again.
const SKIPPED_FOR: Duration = Duration::from_secs(10);

/// Asks stores for bytes, the host's own first.
pub(super) struct Fetcher {
    rank: Arc<Rank>,
    model: String,
    /// When each store last couldn't be reached.
    unreachable: Mutex<BTreeMap<NodeId, Instant>>,
}

impl Fetcher {
    pub fn new(rank: Arc<Rank>, model: &str) -> Self {
        Self { rank, model: model.to_owned(), unreachable: Mutex::default() }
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
        for is_last_try in [false, true] {
            match self.read(own.as_slice(), (&goal, &order), out, check).await {
                Ok(seal) => return Ok(seal),
                Err(_) if is_last_try || self.catch_up(own.as_slice(), index, parent).await.is_none() => {
                    break;
                }
                Err(_) => {}
            }
        }
        let others =
            parent.holders.iter().filter(|holder| own.as_ref().is_none_or(|own| own.id != holder.id));
        self.read(&Vec::from_iter(others.cloned()), (&goal, &order), out, check).await
    }

    /// Has the host's own store fetch the deltas that it lacks. After an outage it has the rest, even if it is no holder.
    async fn catch_up(&self, own: &[Peer], index: u32, parent: &Parent) -> Option<DataResponse> {
        let (store, address) = self.ways_to(index, own).pop()?;
        let state =
            State { id: ExtentId { publish: parent.base.publish, index }, digest: parent.base.digest };
        let holders = self.rank.outlook.lock().sources(&parent.holders, store);
        let connection = self.rank.session.endpoint.connect(&address, Lane::Data, PATIENCE).await.ok()?;
        let mut connection = connection.trusted_with(None).ok()?;
        let response: Result<DataResponse> =
            connection.call(&DataRequest::CatchUp { store, state, holders }).await.ok()?;
        connection.recycle();
        response.ok()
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
        self.read(&holders, (&goal, &order), out, check).await
    }

    /// Gives what `check` makes of the first answer that it accepts.
    async fn read<T>(
        &self,
        holders: &[Peer],
        (goal, order): (&Goal, &Order),
        out: &mut [u8],
        check: impl Fn(Head, &[u8]) -> Option<T>,
    ) -> Result<T> {
        let index = order.extent.index;
        for (store, address) in self.ways_to(index, holders) {
            match self.ask(&address, goal, order, out).await.map(|head| check(head, out)) {
                Ok(Some(accepted)) => return Ok(accepted),
                Err(error) if error.is_transient() => {
                    _ = self.unreachable.lock().insert(store, Instant::now())
                }
                _ => {}
            }
        }
        Err(Error::not_found(format!("no store gives extent {index} of the newest version")))
    }

    fn goal(&self, layout: Hash, publish: PublishId) -> Goal {
        Goal { model: self.model.clone(), layout, publish, base: None }
    }

    /// The holders that seem to work, best first.
    fn ways_to(&self, index: u32, holders: &[Peer]) -> Vec<(NodeId, Address)> {
        let (stores, unreachable) = (self.rank.outlook.lock().stores.clone(), self.unreachable.lock());
        let way = |holder: &Peer| {
            // A draining store isn't listed, but serves.
            let entry = stores.0.iter().find(|store| store.peer.id == holder.id);
            let is_skipped = unreachable.get(&holder.id).is_some_and(|since| since.elapsed() < SKIPPED_FOR);
            let address = self.rank.address_of(entry.map_or(holder, |store| &store.peer));
            (!is_skipped && entry.is_none_or(|store| store.alive)).then_some((holder.id, address))
        };
        let mut ways = Vec::from_iter(holders.iter().filter_map(way));
        let first = (index as usize).checked_rem(ways.len()).unwrap_or(0);
        ways.rotate_left(first);
        ways.sort_by_key(|(_, address)| matches!(address, Address::Tcp(_)));
        ways
    }

    /// Gives a parcel's head, and reads its bytes if it has any.
    async fn ask(&self, address: &Address, goal: &Goal, order: &Order, out: &mut [u8]) -> Result<Head> {
        let endpoint = &self.rank.session.endpoint;
        let mut connection = endpoint.connect(address, Lane::Data, PATIENCE).await?.trusted_with(None)?;
        let ask = Ask {
            tier: Tier::Store,
            is_optional: false,
            crossing: None,
            goal: goal.clone(),
            orders: vec![order.clone()],
        };
        let response = exchange(&mut connection, &DataRequest::Ask(ask)).await?;
        let head = expect!(response, DataResponse::Parcel { head, .. } => head)?;
        if !matches!(head, Head::Lacking) {
            connection.read_payload(out).await?;
        }
        connection.recycle();
        Ok(head)
    }
}

fn order(index: u32, digest: Hash, form: Form) -> Order {
    Order { extent: Arc::new(Located { index, digest, sources: Vec::new(), is_delta: false }), form }
}
