//! The node around a voter, or one that only stores: it reports to the leader, and remembers what answered.

use std::sync::Arc;

use reshard_base::timing::HEARTBEAT;
use tokio::time::sleep;

use super::cluster::Cluster;

/// Reports from `host` to every voter that it can reach, as long as the host is up. Copies keep to themselves.
pub async fn report(cluster: Arc<Cluster>, host: usize) {
    let (address, seen) = {
        let host = cluster.hosts[host].lock();
        (host.address.clone(), host.seen.clone())
    };
    loop {
        sleep(HEARTBEAT).await;
        for target in cluster.all().filter(|&target| cluster.are_linked(host, target)) {
            let Some(voter) = cluster.voter(target) else { continue };
            if cluster.history.is_disowned(&address)
                != cluster.history.is_disowned(&voter.member.local.peers.address)
            {
                continue;
            }
            let mut seen = seen.lock();
            if voter.hear_node(&address, seen.stamp) && cluster.leads(target) {
                let news = voter.sighting(seen.stamp);
                seen.stamp = news.stamp;
                if !news.voters.is_empty() {
                    seen.voters = news.voters;
                }
            }
        }
    }
}
