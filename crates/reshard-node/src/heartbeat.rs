//! Reporting to the leader, and doing what it answers.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use reshard_base::Result;
use reshard_client::expect;
use reshard_proto::{
    limits::HEARTBEAT,
    message::{CatalogRequest, CatalogResponse, Heartbeat},
};
use tokio::time::{sleep, timeout};

use crate::Node;

/// The period while readers come and go, so that hosts that start together soon know of each other.
const QUICK_HEARTBEAT: Duration = Duration::from_millis(50);
/// How long the period stays short after a change.
const QUICK_FOR: Duration = Duration::from_millis(400);
/// A heartbeat that has found no leader for this long is out of date, and is made afresh.
const STALE_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Sent {
    /// The generation of the inventory that the leader has.
    inventory: Option<u64>,
    revoked: usize,
    changed: Option<Instant>,
}

pub(crate) async fn run(node: Arc<Node>) {
    let mut sent = Sent::default();
    loop {
        match timeout(STALE_AFTER, beat(&node, &mut sent)).await {
            Ok(Ok(())) => {}
            Ok(Err(error)) => tracing::warn!(%error, "the leader refused a heartbeat"),
            Err(_) => tracing::warn!("the catalog has no leader that this node can reach"),
        }
        sleep(QUICK_HEARTBEAT).await;
        let quick = sent.changed.is_some_and(|changed| changed.elapsed() < QUICK_FOR);
        if !quick && timeout(HEARTBEAT - QUICK_HEARTBEAT, node.stager.views_changed.notified()).await.is_ok()
        {
            sent.changed = Some(Instant::now());
        }
    }
}

async fn beat(node: &Node, sent: &mut Sent) -> Result<()> {
    let cohorts: BTreeMap<_, _> = node.stager.cohorts().into_iter().collect();
    let inventory = node.store.as_ref().and_then(|store| store.inventory_since(sent.inventory));
    let (generation, inventory) = inventory.unzip();
    let epochs = cohorts.iter().map(|(key, cohort)| {
        let cohort = cohort.borrow();
        (*key, (!cohort.members.is_empty()).then_some(cohort.epoch))
    });
    let heartbeat = Heartbeat {
        peer: node.peer.clone(),
        host: node.host.clone(),
        store: node.store.is_some(),
        inventory,
        cohorts: epochs.collect(),
        revoked: sent.revoked,
        usage: node.usage(),
    };
    let response = node.engine.call(&CatalogRequest::Heartbeat(heartbeat)).await?;
    let guidance = expect!(response, CatalogResponse::Guidance(guidance) => guidance)?;

    sent.inventory = generation.or(sent.inventory).filter(|_| !guidance.send_inventory);
    for (key, list) in guidance.cohorts {
        cohorts.get(&key).inspect(|cohort| drop(cohort.send_replace(list)));
        sent.changed = Some(Instant::now());
    }
    if let Some(store) = &node.store {
        store.follow(guidance.free, guidance.open_groups);
    }
    if let Some(revoked) = guidance.revoked {
        node.engine.endpoint.set_revoked(revoked.clone());
        sent.revoked = revoked.len();
        node.folder.set_revoked(revoked)?;
    }
    Ok(())
}
