//! Reporting to the leader, and doing what it answers.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use reshard_base::Result;
use reshard_client::expect;
use reshard_proto::{
    limits::HEARTBEAT,
    message::{CatalogRequest, CatalogResponse, Heartbeat},
};
use tokio::time::{sleep, timeout};

use crate::Node;

/// A heartbeat that has found no leader for this long is out of date, and is made afresh.
const STALE_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Sent {
    /// The generation of the inventory that the leader has.
    inventory: Option<u64>,
    revoked: usize,
}

pub(crate) async fn run(node: Arc<Node>) {
    let mut sent = Sent::default();
    loop {
        match timeout(STALE_AFTER, beat(&node, &mut sent)).await {
            Ok(Ok(())) => {}
            Ok(Err(error)) => tracing::warn!(%error, "the leader refused a heartbeat"),
            Err(_) => tracing::warn!("the catalog has no leader that this node can reach"),
        }
        sleep(HEARTBEAT).await;
    }
}

async fn beat(node: &Node, sent: &mut Sent) -> Result<()> {
    let inventory = node.store.as_ref().and_then(|store| store.inventory_since(sent.inventory));
    let (generation, inventory) = inventory.unzip();
    let heartbeat = Heartbeat {
        peer: node.peer.clone(),
        host: node.host.clone(),
        store: node.store.is_some(),
        inventory,
        cohorts: BTreeMap::new(),
        revoked: sent.revoked,
        usage: node.usage(),
    };
    let response = node.engine.call(&CatalogRequest::Heartbeat(heartbeat)).await?;
    let guidance = expect!(response, CatalogResponse::Guidance(guidance) => guidance)?;

    sent.inventory = generation.or(sent.inventory).filter(|_| !guidance.send_inventory);
    if let Some(store) = &node.store {
        store.follow(guidance.free, Default::default());
    }
    if let Some(revoked) = guidance.revoked {
        node.engine.endpoint.set_revoked(revoked.clone());
        sent.revoked = revoked.len();
        node.folder.set_revoked(revoked)?;
    }
    Ok(())
}
