//! Rolling upgrades.

use std::time::Duration;

use reshard_base::Result;
use reshard_session::expect;
use reshard_wire::{
    UpgradeStatus,
    message::{CatalogRequest, CatalogResponse},
};

use crate::Store;

impl Store {
    /// Which release each node and each connected client runs.
    pub async fn upgrade_status(&self, timeout: Duration) -> Result<UpgradeStatus> {
        expect!(self.ask(CatalogRequest::Census, timeout).await?, CatalogResponse::Upgrade(status) => status)
    }

    /// Raises the cluster's feature level to the highest that any node supports. No process can go back after that.
    ///
    /// It is a `Conflict` while a voter or a store is down, or any node or client can't run at that level.
    pub async fn finish_upgrade(&self, timeout: Duration) -> Result<UpgradeStatus> {
        let (session, what) = (self.session(), || "finishing the upgrade, which may still happen".into());
        let response = session.within(timeout, what, session.call(&CatalogRequest::FinishUpgrade)).await?;
        expect!(response, CatalogResponse::Upgrade(status) => status)
    }
}
