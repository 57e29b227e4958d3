//! The end of a cluster that lasts as long as one job.

use std::time::Duration;

use reshard_base::Result;
use reshard_session::expect;
use reshard_wire::{
    change::Change,
    message::{CatalogRequest, CatalogResponse},
};

use crate::Store;

impl Store {
    /// Ends the writers of all models that have an archive, and refuses every later change to their versions and pins.
    pub async fn finish_job(&self, timeout: Duration) -> Result<()> {
        self.change(Change::FinishJob, timeout).await.map(drop)
    }

    /// Whether any model has an archive. One voter's word is enough for a yes, which may be out of date. A no takes a leader.
    pub async fn has_archives(&self, timeout: Duration) -> Result<bool> {
        let response = self.ask(CatalogRequest::ArchivedModels, timeout).await?;
        expect!(response, CatalogResponse::Names(models) => !models.is_empty())
    }
}
