//! What `/readyz` says, on whose word a scheduler takes the next node away.

use std::time::Duration;

use reshard_base::NodeId;
use reshard_wire::ClusterStatus;
use tokio::{sync::Mutex, time::Instant};

use crate::Node;

/// Anybody may probe, and each question costs the leader a walk over all extents.
const ASK_EVERY: Duration = Duration::from_secs(1);

/// How far this process has got since it started. A process has only one node that serves HTTP.
static START: Mutex<Start> = Mutex::const_new(Start::Waiting { asked: None });

enum Start {
    Waiting { asked: Option<Instant> },
    Complete,
}

/// A store may have started on an empty disk, so it isn't ready until every extent has had all its copies since, but for
/// third copies that no store has room for.
///
/// It then stays ready when another store is lost. That one is unready itself, which is enough for a disruption budget.
pub(super) async fn is_ready(node: &Node) -> bool {
    node.is_ready() && (node.store.is_none() || has_completed_start(node).await)
}

async fn has_completed_start(node: &Node) -> bool {
    let mut start = START.lock().await;
    if let Start::Waiting { asked } = *start
        && asked.is_none_or(|asked| asked.elapsed() >= ASK_EVERY)
    {
        let is_complete = super::cluster_status(node).await.is_ok_and(|it| is_complete(&it, node.peer.id));
        *start = if is_complete { Start::Complete } else { Start::Waiting { asked: Some(Instant::now()) } };
    }
    matches!(*start, Start::Complete)
}

fn is_complete(status: &ClusterStatus, id: NodeId) -> bool {
    let own = status.nodes.iter().find(|node| node.id == id);
    own.is_some_and(|own| own.alive && own.ready && own.unchecked_files == 0)
        && status.voters.iter().all(|voter| voter.id != id || voter.voting)
        // A holder that has just stopped, such as this store's old self, still counts for a few seconds.
        && status.nodes.iter().all(|node| node.extents == 0 || node.alive && node.ready)
        && status.extents_with_two_copies() == status.extents
        && status.third_copies_to_come() == 0
}
