//! Setting and listing quotas.

use std::time::Duration;

use reshard_base::{Result, Scope};
use reshard_session::expect;
use reshard_wire::{
    Quota,
    change::Change,
    message::{CatalogRequest, CatalogResponse},
};

use crate::Store;

impl Store {
    /// Limits the bytes that these models keep between them, or with `None` ends that limit. It takes an admin's credential
    /// for the whole cluster.
    pub async fn set_quota(&self, models: Scope, limit_bytes: Option<u64>, timeout: Duration) -> Result<()> {
        self.change(Change::Quota { models, limit_bytes }, timeout).await.map(drop)
    }

    /// The quotas that count only models which this credential may see.
    pub async fn quotas(&self, timeout: Duration) -> Result<Vec<Quota>> {
        expect!(self.ask(CatalogRequest::Quotas, timeout).await?, CatalogResponse::Quotas(quotas) => quotas)
    }
}
