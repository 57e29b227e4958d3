//! Reading a version's bytes from its stores, for a fill.
//!
//! Unlike a reader, a fill takes no hold and waits for no repair. It asks each holder once, and does without what none gives.
//! A store whose disk is slow keeps sending keepalives, so the next holder is asked too if an answer takes long to begin.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use reshard_base::{Error, Hash, NodeId, Result, encode, timing::PATIENCE};
use reshard_net::{Address, Connection, Lane};
use reshard_plan::Gather;
use reshard_session::{exchange, expect, unexpected_answer};
use reshard_wire::{
    ExtentId, Located, Peer, PublishId, Seal,
    chain::State,
    message::{
        Ask, Form, Goal, Head, Order, ParcelName, PeerRequest, PeerResponse, Request, StoreRequest,
        StoreResponse, Tier,
    },
};
use tokio::time::{Instant, sleep};

use crate::{
    Info,
    writer::{holders::Parent, rank::Rank},
};

/// How long a store that couldn't be reached isn't asked again, and a slow one is raced at once.
const SKIPPED_FOR: Duration = Duration::from_secs(10);
/// How long a store has to itself.
const RACED_AFTER: Duration = Duration::from_secs(3);
/// A store is slow if it has taken this many times as long as the one that has beaten it.
const LAG_FACTOR: u32 = 4;

/// Asks stores for bytes, the host's own first.
pub(super) struct Fetcher {
    rank: Arc<Rank>,
    model: String,
    /// When each store last couldn't be reached.
    unreachable: Mutex<BTreeMap<NodeId, Instant>>,
    /// When each was last found slow.
    slow: Mutex<BTreeMap<NodeId, Instant>>,
}

impl Fetcher {
    pub fn new(rank: Arc<Rank>, model: &str) -> Self {
        Self { rank, model: model.to_owned(), unreachable: Mutex::default(), slow: Mutex::default() }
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
        let (store, address) = self.ways_to(index, own).pop()?;
        let state =
            State { id: ExtentId { publish: parent.base.publish, index }, digest: parent.base.digest };
        let holders = self.rank.outlook.lock().sources(&parent.holders, store);
        let connection = self.rank.session.endpoint.connect(&address, Lane::Data, PATIENCE).await.ok()?;
        let mut connection = connection.trusted_with(None).ok()?;
        let response: Result<StoreResponse> =
            connection.call(&StoreRequest::CatchUp { store, state, holders }.envelope()).await.ok()?;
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
        let [mut ways, mut rivals] = [holders, rivals].map(|stores| self.ways_to(index, stores).into_iter());
        let ask = async |(store, address): (NodeId, Address)| (store, self.ask(&address, goal, order).await);
        let (mut asking, mut began) = (FuturesUnordered::new(), BTreeMap::new());
        let mut next = ways.next();
        while next.is_some() || !asking.is_empty() {
            began.extend(next.as_ref().map(|(store, _)| (*store, Instant::now())));
            asking.extend(next.take().map(&ask));
            let is_slow = |store| self.slow.lock().get(store).is_some_and(|at| at.elapsed() < SKIPPED_FOR);
            let patience = if began.keys().all(is_slow) { Duration::ZERO } else { RACED_AFTER };
            let (store, answer) = tokio::select! {
                biased;
                Some(answer) = asking.next() => answer,
                () = sleep(patience), if ways.len() + rivals.len() > 0 => {
                    next = ways.next().or_else(|| rivals.next());
                    continue;
                }
            };
            let took = began.remove(&store).expect("it was asked").elapsed();
            let read = async {
                let (head, mut connection) = answer?;
                if !matches!(head, Head::Lacking) {
                    let beaten = began.iter().filter(|(_, at)| at.elapsed() > took * LAG_FACTOR);
                    self.slow.lock().extend(beaten.map(|(store, _)| (*store, Instant::now())));
                    connection.read_payload(out).await?;
                }
                connection.recycle();
                Result::<_>::Ok(check(head, out))
            };
            match read.await {
                Ok(Some(accepted)) => return Ok(accepted),
                Err(error) if error.is_transient() => {
                    _ = self.unreachable.lock().insert(store, Instant::now())
                }
                _ => {}
            }
            next = ways.next();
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

    /// Gives a parcel's head, and the connection on which its bytes follow.
    async fn ask(&self, address: &Address, goal: &Goal, order: &Order) -> Result<(Head, Connection)> {
        let endpoint = &self.rank.session.endpoint;
        let mut connection = endpoint.connect(address, Lane::Data, PATIENCE).await?.trusted_with(None)?;
        let ask = Ask {
            tier: Tier::Store,
            is_optional: false,
            crossing: None,
            goal: goal.clone(),
            orders: vec![order.clone()],
        };
        let response = exchange(&mut connection, &PeerRequest::Ask(ask)).await?;
        Ok((expect!(response, PeerResponse::Parcel { head, .. } => head)?, connection))
    }
}

fn order(index: u32, digest: Hash, form: Form) -> Order {
    Order { extent: Arc::new(Located { index, digest, sources: Vec::new(), is_delta: false }), form }
}
