//! Answering a request's orders, each as soon as its parcel is ready.

use std::{collections::VecDeque, pin::pin};

use futures::{StreamExt, stream::FuturesUnordered};
use reshard_base::{ErrorKind, Result};
use reshard_net::Connection;
use reshard_session::serve::{Served, working};
use reshard_wire::message::{Head, Order};

use crate::{Outlet, Parcel};

/// How many of a request's parcels are being prepared, or wait to be sent, at a time.
const ORDERS_AT_ONCE: usize = 8;

impl Outlet {
    /// Sends what `prepare` makes of each order. `NotFound` from it means that this source lacks that parcel, and any
    /// other error ends the request.
    pub async fn answer<F: Future<Output = Result<Parcel>>>(
        &self,
        connection: &mut Connection,
        orders: Vec<Order>,
        prepare: impl Fn(Order) -> F,
    ) -> Served {
        // The kernel's pages are only back once the asker writes again, which it does after the last parcel.
        let may_lend = orders.len() == 1;
        let mut orders = (0..).zip(orders).map(|(place, order)| {
            let parcel = prepare(order);
            async move { (place, parcel.await) }
        });
        let (mut preparing, mut ready) = (FuturesUnordered::new(), VecDeque::new());
        loop {
            preparing.extend(orders.by_ref().take(ORDERS_AT_ONCE - preparing.len() - ready.len()));
            if ready.is_empty() {
                ready.extend(working(connection, async { Ok(preparing.next().await) }).await?);
            }
            let Some((place, parcel)) = ready.pop_front() else { return Ok(()) };
            let mut parcel = match parcel {
                Err(error) if error.kind == ErrorKind::NotFound => Parcel::new(Head::Lacking, Vec::new()),
                parcel => parcel?,
            };
            parcel.is_pooled &= may_lend;
            // The others go on meanwhile, or one that had been granted a lock would keep it while this asker is paused.
            let mut sending = pin!(self.send(connection, place, parcel));
            loop {
                tokio::select! {
                    biased;
                    sent = &mut sending => break sent?,
                    Some((place, parcel)) = preparing.next() => {
                        ready.push_back((place, parcel.map(|parcel| parcel.counted_by(None))));
                    }
                }
            }
        }
    }
}
