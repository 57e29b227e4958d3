//! Setting the feature level: when a cluster is founded, and for `reshard upgrade`.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use reshard_base::{
    Error, FeatureLevel, FeatureLevels, NodeId, Result, Scope, timing::CLIENTS_RECONNECT_WITHIN,
};
use reshard_catalog::Command;
use reshard_leader::{Call, Event};
use reshard_session::expect;
use reshard_wire::{
    UpgradeStatus,
    message::{CatalogRequest, CatalogResponse, Heartbeat},
};

use super::CatalogServer;

/// The highest level of each voter and store that has reported to a new catalog.
pub(super) type Founders = Mutex<BTreeMap<NodeId, FeatureLevel>>;

impl CatalogServer {
    /// Gives a new catalog the highest level that all its founders support, as soon as that is known.
    pub(super) async fn note_founder(&self, beat: &Heartbeat) -> Result<()> {
        if !self.voter.read(|catalog| catalog.is_being_founded) {
            return Ok(());
        }
        let (to, has_all) = {
            let mut founders = self.founders.lock();
            founders.insert(beat.peer.id, beat.condition.feature_levels.highest);
            let has_all = self.voter.voters().iter().all(|voter| founders.contains_key(&voter.id));
            (founders.values().copied().fold(FeatureLevels::own().highest, Ord::min), has_all)
        };
        if has_all || to == FeatureLevels::own().lowest { self.raise_level(to).await } else { Ok(()) }
    }

    /// Finds out who runs what. If this voter stops leading, the error has the caller ask again.
    pub(super) async fn upgrade_status(&self, call: Call) -> Result<UpgradeStatus> {
        let ask = |request| self.tell_leader(call, Event::Request(call, request, Scope::ALL));
        let census = expect!(ask(CatalogRequest::Census).await?, CatalogResponse::Census(it) => it)?;
        let mut status = expect!(ask(CatalogRequest::Status).await?, CatalogResponse::Status(it) => it)?;
        status.voters = self.voter.voters().into_iter().map(|it| super::health::describe(it, None)).collect();
        Ok(UpgradeStatus {
            #[cfg(feature = "pretend")]
            pretended_count: self.voter.read(|catalog| catalog.pretended_count),
            ..UpgradeStatus::new(&status, census)
        })
    }

    /// Raises the level to the highest that any node supports, unless somebody can't follow.
    pub(super) async fn finish_upgrade(&self, call: Call) -> Result<UpgradeStatus> {
        let first = self.upgrade_status(call).await?;
        first.check()?;
        if first.goal() == first.feature_level {
            return Ok(first);
        }
        // The clients of a node that has just restarted may have been connected to nobody.
        tokio::time::sleep(CLIENTS_RECONNECT_WITHIN).await;
        let second = self.upgrade_status(call).await?;
        second.check()?;
        self.raise_level(second.goal()).await?;
        Ok(UpgradeStatus { feature_level: second.goal(), ..second })
    }

    async fn raise_level(&self, to: FeatureLevel) -> Result<()> {
        let raised = self.voter.propose_at_level(Command::RaiseLevel { to }).await;
        raised.map_err(|error| Error::unavailable(error.message))??;
        tracing::info!("the cluster is at feature level {to}");
        Ok(())
    }
}
