//! Answering a request's orders as their parcels become ready. Short ones share a message: see `journal/many-extents.md`.

use std::{collections::VecDeque, pin::pin, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use reshard_base::{ErrorKind, Result};
use reshard_net::Connection;
use reshard_session::serve::{Served, working};
use reshard_wire::message::{Head, Order, Orders};
use tokio::time::{Instant, timeout_at};

use crate::{Outlet, Parcel, room::Taken};

/// How many of a request's parcels are being prepared, or wait to be sent, at a time. Those in a [`Bundle`] don't count.
const ORDERS_AT_ONCE: usize = 8;
/// A bundle takes no more parcels once it has this many bytes.
const BUNDLE_BYTES: u64 = 256 << 10;
/// The longest that a parcel waits for others. A request's last one waits for none.
const BUNDLE_WAITS: Duration = Duration::from_millis(2);
/// An asker that takes no byte for so long loses its call, if that keeps scarce memory from others. It asks again when it wakes.
const STALLED_AFTER: Duration = Duration::from_secs(5);

/// The parcels of the next message, each with the place of its order.
#[derive(Default)]
struct Bundle {
    parcels: Vec<(u32, Parcel)>,
    bytes: u64,
    due: Option<Instant>,
}

impl Bundle {
    fn add(&mut self, place: u32, parcel: Parcel) {
        self.due.get_or_insert_with(|| Instant::now() + BUNDLE_WAITS);
        self.bytes += parcel.bytes();
        self.parcels.push((place, parcel));
    }

    fn has_room(&self) -> bool {
        self.bytes < BUNDLE_BYTES
            && self.parcels.last().is_none_or(|(_, parcel)| parcel.may_share_a_message())
            && self.due.is_none_or(|due| Instant::now() < due)
    }
}

impl Outlet {
    /// Sends what `prepare` makes of each order. `NotFound` from it means that this source lacks that parcel, and any
    /// other error ends the request. Whole bytes may be coded on the way if the asker `takes_coded`.
    pub async fn answer<F: Future<Output = Result<Parcel>>>(
        &self,
        connection: &mut Connection,
        orders: Orders,
        takes_coded: bool,
        prepare: impl Fn(Order) -> F,
    ) -> Served {
        let (orders, patience) = (orders.unpack()?, connection.patience());
        // The kernel's pages are only back once the asker writes again, which it does after the last parcel.
        let may_lend = orders.len() == 1;
        let mut orders = (0..).zip(orders).map(|(place, order)| {
            let parcel = prepare(order);
            async move { (place, parcel.await) }
        });
        let (mut preparing, mut ready) = (FuturesUnordered::new(), VecDeque::new());
        loop {
            let mut bundle = Bundle::default();
            while bundle.has_room() {
                preparing.extend(orders.by_ref().take(ORDERS_AT_ONCE - preparing.len() - ready.len()));
                let next = match (ready.pop_front(), bundle.due) {
                    (Some(next), _) => Some(next),
                    (None, Some(due)) => timeout_at(due, preparing.next()).await.ok().flatten(),
                    (None, None) => working(connection, async { Ok(preparing.next().await) }).await?,
                };
                let Some((place, parcel)) = next else { break };
                let parcel = match parcel {
                    Err(error) if error.kind == ErrorKind::NotFound => {
                        Ok(Parcel::new(Head::Lacking, Vec::new()))
                    }
                    parcel => parcel,
                };
                if !bundle.parcels.is_empty() && !parcel.as_ref().is_ok_and(Parcel::may_share_a_message) {
                    ready.push_front((place, parcel));
                    break;
                }
                let mut parcel = parcel?;
                parcel.is_pooled &= may_lend;
                parcel.may_be_coded = takes_coded && parcel.is_whole();
                bundle.add(place, parcel);
            }
            if bundle.parcels.is_empty() {
                connection.set_patience(patience);
                return Ok(());
            }
            if bundle.parcels.iter().any(|(_, parcel)| parcel.room.as_ref().is_some_and(Taken::is_scarce)) {
                connection.set_patience(STALLED_AFTER);
            }
            // The others go on meanwhile, or one that had been granted a lock would keep it while this asker is paused.
            let mut sending = pin!(self.send(connection, bundle.parcels));
            loop {
                tokio::select! {
                    biased;
                    sent = &mut sending => break sent?,
                    Some(next) = preparing.next() => ready.push_back(next),
                }
            }
        }
    }
}
