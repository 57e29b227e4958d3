//! A store or a voter that waits for its disk or for an operator, and the orders that `reshard format` sends to nodes.

use std::{convert::Infallible, time::Duration};

use futures::future::OptionFuture;
use reshard_base::Result;
use reshard_net::{Address, Connection, Endpoint, Lane, Listener, Role};
use reshard_session::{CatalogCall, CatalogReply};
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{Instant, sleep},
};

use crate::{
    NodeConfig,
    folder::{self, Folder, Formatted, Order, Roles},
    http, revoked,
    server::ACCEPT_PAUSE,
};

const LOOK_EVERY: Duration = Duration::from_millis(200);
const COMPLAIN_EVERY: Duration = Duration::from_secs(60);
/// How long a node may be silent while it has an order.
const PATIENCE: Duration = Duration::from_secs(15);

/// Has the node at `address` format its folder. One that runs already changes nothing but what `lose_data` allows.
pub async fn format_at(endpoint: &Endpoint, address: &str, order: &Order) -> Result<Formatted> {
    Reached::at(endpoint, address).await?.format(order).await
}

/// One process of a node. An order to it never reaches a later one, which may have another disk.
pub struct Reached(Connection);

impl Reached {
    /// Connects to the node at `address`, which may be waiting.
    pub async fn at(endpoint: &Endpoint, address: &str) -> Result<Self> {
        endpoint.connect(&Address::Tcp(address.into()), Lane::Operator, PATIENCE).await.map(Self)
    }

    /// See [`format_at`].
    pub async fn format(mut self, order: &Order) -> Result<Formatted> {
        self.0.call::<_, Result<Formatted>>(order).await?
    }
}

/// Answers one order on the operators' lane.
pub(crate) async fn obey(
    mut connection: Connection,
    carry_out: impl FnOnce(Order) -> Result<Formatted> + Send + 'static,
) -> Result<()> {
    let Some(order) = connection.next_request::<Order>().await? else { return Ok(()) };
    let outcome = match connection.peer_access().require(Role::Admin) {
        Ok(()) => connection.working(spawn_blocking(|| carry_out(order))).await?.expect("it doesn't panic"),
        Err(refusal) => Err(refusal),
    };
    connection.send(&outcome).await
}

/// Opens the node's folder once its labels match. Until then the node writes nothing, and only tells callers why.
pub(crate) async fn for_folder(
    config: &NodeConfig,
    tcp: &Listener,
    address: &str,
    web: Option<&http::Server>,
) -> Result<Folder> {
    let (obstacle, mut reason) = watch::channel(String::new());
    let look = async {
        let mut complained = None::<Instant>;
        loop {
            let config = config.clone();
            let why = match spawn_blocking(move || try_to_open(&config)).await.expect("it doesn't panic") {
                Ok(Ok(folder)) => return Ok(folder),
                Err(error) if complained.is_none() => return Err(error),
                // An operator who is at work on the folder may have it locked, or half copied.
                Ok(Err(why)) | Err(why) => why.message,
            };
            let is_news = obstacle.send_replace(why.clone()) != why;
            if is_news || complained.is_none_or(|last| last.elapsed() >= COMPLAIN_EVERY) {
                tracing::warn!("this node is waiting: {why}");
                complained = Some(Instant::now());
            }
            sleep(LOOK_EVERY).await;
        }
    };
    // Callers of a node that has no need to wait stay in the listeners' queues until it serves them.
    let answer = async {
        _ = reason.changed().await;
        let page = OptionFuture::from(web.map(|web| web.run(http::Subject::Waiting)));
        tokio::join!(take_orders(tcp, config, address, &reason), page).0
    };
    tokio::select! {
        folder = look => folder,
        never = answer => match never {},
    }
}

fn try_to_open(config: &NodeConfig) -> Result<Result<Folder>> {
    let (dir, cluster) = (&config.dir, config.url.cluster_id());
    let open = || Folder::open_as(dir, cluster, Roles { voter: config.voter, store: config.store });
    match open()? {
        Err(_) if config.scratch && folder::lacks_extents(dir)? => {
            match folder::format(dir, cluster, &Order { lose_data: true, ..Order::default() }) {
                Ok(_) => open(),
                Err(refusal) => Ok(Err(refusal)),
            }
        }
        opened => Ok(opened),
    }
}

async fn take_orders(
    tcp: &Listener,
    config: &NodeConfig,
    address: &str,
    reason: &watch::Receiver<String>,
) -> Infallible {
    loop {
        let Ok(incoming) = tcp.accept().await else {
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        let (config, reply) = (config.clone(), CatalogReply::waiting(address, &reason.borrow()));
        // It outlasts the wait, which its own order ends.
        tokio::spawn(async move {
            let greeted = incoming.greet().await?;
            match greeted.lane() {
                Lane::Operator => {
                    let connection = greeted.establish().await?;
                    let allowed = revoked::check_caller(&config, connection.peer_access()).await;
                    let format = move |order| folder::format(&config.dir, config.url.cluster_id(), &order);
                    obey(connection, move |order| allowed.and_then(|()| format(order))).await
                }
                Lane::Catalog => {
                    crate::reserve::refuse::<CatalogCall>(greeted.establish().await?, reply).await
                }
                Lane::Raft | Lane::Data => Ok(()),
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_orders_are_still_read() {
        reshard_golden::Golden::default()
            .message::<Order>("Order")
            .message::<Result<Formatted>>("Formatted")
            .check();
    }
}
