//! Telling sources between versions which stencils this host will ask them for, so that they cut each delta once.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, future::OptionFuture};
use reshard_base::{
    Hash, Result, encode,
    timing::{NOTICE_RENEWAL, PATIENCE},
};
use reshard_plan::{Demand, Layout};
use reshard_session::{Callee, Session};
use reshard_transfer::schedule::Routes;
use reshard_wire::{
    Manifest,
    message::{Notice, PeerRequest},
};
use tokio::{sync::watch, time::Instant};

use crate::{
    patches::{Orders, RecentOrders},
    peers::Peers,
};

/// Cutting a smaller version once for each asker costs less than the notices would.
const MIN_NOTICED_BYTES: u64 = 1 << 20;
/// How long a roster must have stood before notices follow it.
const ROSTER_SETTLES: Duration = Duration::from_millis(100);
/// How many notices are on their way at a time.
const NOTICES_AT_ONCE: usize = 4;

/// The last version that was read. The next will probably be held by the same stores, and wanted by the same views.
#[derive(Clone)]
pub(crate) struct Outlook {
    pub layout: Arc<Layout>,
    pub manifest: Arc<Manifest>,
    pub views: Vec<Demand>,
}

/// Sends one model's notices.
pub(crate) struct Herald {
    session: Arc<Session>,
    model: String,
    peers: Option<Arc<Peers>>,
    orders: Arc<RecentOrders>,
    asker: u64,
    /// What each source was last told, and when.
    told: BTreeMap<String, (Hash, Instant)>,
}

impl Herald {
    /// Starts a task that follows the outlook and the roster, until the sender is dropped.
    pub fn start(
        session: Arc<Session>,
        model: String,
        peers: Option<Arc<Peers>>,
        orders: Arc<RecentOrders>,
        first: Outlook,
    ) -> watch::Sender<Outlook> {
        let (environment, (sender, outlook)) = (session.environment.clone(), watch::channel(first));
        let herald =
            Self { session, model, peers, orders, asker: environment.random_u64(), told: BTreeMap::new() };
        environment.spawn(herald.run(outlook));
        sender
    }

    async fn run(mut self, mut outlook: watch::Receiver<Outlook>) {
        let mut roster = self.peers.as_ref().map(|peers| peers.roster.subscribe());
        loop {
            let now = outlook.borrow_and_update().clone();
            roster.iter_mut().for_each(watch::Receiver::mark_unchanged);
            if now.layout.bytes() >= MIN_NOTICED_BYTES {
                self.tell_all(now).await;
            }
            tokio::select! {
                biased;
                changed = outlook.changed() => if changed.is_err() { return },
                Some(Ok(())) = OptionFuture::from(roster.as_mut().map(watch::Receiver::changed)) => {
                    tokio::time::sleep(ROSTER_SETTLES).await;
                }
            }
        }
    }

    async fn tell_all(&mut self, Outlook { layout, manifest, views }: Outlook) {
        let Some(orders) = self.orders.get(&self.session.environment, &layout, &views).await else { return };
        let routes = match &self.peers {
            Some(peers) => {
                let roster = peers.roster.borrow().clone();
                let (weights, place) = (
                    Vec::from_iter(orders.parcels.iter().map(|wanted| wanted.bytes as u32)),
                    self.session.place().cloned().unwrap_or_default(),
                );
                let routes = peers.routes(roster, &layout, true, orders.key, &weights, true).await;
                let mut routes = routes.with_keepers(peers.keep.table(), place, true);
                routes.set_extents(&weights, (0..layout.extent_count()).map(|it| orders.parcels_of(it)));
                routes
            }
            None => Routes::direct(true),
        };
        // A source that is no longer asked is told so.
        let mut parcels: BTreeMap<_, Vec<u32>> =
            self.told.keys().map(|address| (address.clone(), vec![])).collect();
        for extent in manifest.located() {
            for address in routes.cutters(orders.parcels_of(extent.index), &extent) {
                parcels.entry(address.to_owned()).or_default().extend(orders.parcels_of(extent.index));
            }
        }
        let name = |parcels: &[u32]| Hash::of(&encode(&(layout.hash(), orders.key, parcels)));
        parcels.retain(|address, parcels| match self.told.get(address) {
            Some((told, when)) => *told != name(parcels) || when.elapsed() > NOTICE_RENEWAL,
            None => !parcels.is_empty(),
        });
        let (herald, layout, orders) = (&*self, layout.hash(), &*orders);
        let tell = |(address, parcels): (String, Vec<u32>)| async move {
            let is_told = herald.tell(&address, layout, orders, &parcels).await.is_ok();
            (address, parcels, is_told)
        };
        let results: Vec<_> =
            futures::stream::iter(parcels).map(tell).buffer_unordered(NOTICES_AT_ONCE).collect().await;
        for (address, parcels, is_told) in results {
            match is_told && !parcels.is_empty() {
                true => self.told.insert(address, (name(&parcels), Instant::now())),
                false => self.told.remove(&address),
            };
        }
    }

    async fn tell(&self, address: &str, layout: Hash, orders: &Orders, parcels: &[u32]) -> Result<()> {
        let wanted = parcels.iter().map(|parcel| &orders.parcels[*parcel as usize]);
        let stencils = wanted.map(|wanted| (wanted.extent, wanted.stencils.clone())).collect();
        let notice = Notice { model: self.model.clone(), layout, asker: self.asker, stencils };
        let call = self.session.call_peer(address, Callee::SourceOf(&self.model), PATIENCE).await?;
        call.ask(&PeerRequest::Expect(notice)).await.map(drop)
    }
}
