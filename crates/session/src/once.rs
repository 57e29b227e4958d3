//! Calls that change the catalog, and must do so at most once.
//!
//! The catalog refuses a request that is older than all that it remembers. A request that has only had to wait is
//! made younger here, whenever that is known to be safe. It keeps its number, so its attempts still exclude each other.

use reshard_base::{Error, ErrorCode, ErrorKind, Result, timing::HEARTBEAT};
use reshard_wire::{
    change::RequestId,
    message::{CatalogRequest, CatalogResponse},
};
use tokio::time::sleep;

use super::{Session, expect, unexpected_answer};

impl Session {
    /// [`Self::call`], for the request that `named` makes. While the leader puts it off, `waiting` hears for what.
    pub async fn call_once(
        &self,
        named: impl Fn(RequestId) -> CatalogRequest,
        mut waiting: impl FnMut(String),
    ) -> Result<CatalogResponse> {
        let (number, mut after, mut lost) = (self.environment.random_u64(), self.changes_made().await?, 0);
        loop {
            let request = named(RequestId { number, after: Some(after) });
            after = match self.call_counting(&request, &mut lost).await {
                Ok(CatalogResponse::Unconfirmed(awaited, undecided_after)) => {
                    waiting(awaited);
                    // The leader has no news of the stores any sooner.
                    sleep(HEARTBEAT).await;
                    undecided_after
                }
                // Every attempt has been answered, and none was carried out.
                Err(error) if error.code == ErrorCode::ForgottenRequest && lost == 0 => {
                    self.changes_made().await?
                }
                // Only a timeout leaves a call's outcome open. The leader can't send one, since that is retried.
                Err(error) if error.code == ErrorCode::ForgottenRequest => {
                    return Err(Error { kind: ErrorKind::Timeout, ..error });
                }
                answer => return answer,
            };
        }
    }

    async fn changes_made(&self) -> Result<u64> {
        let made = self.call(&CatalogRequest::ChangesMade).await?;
        expect!(made, CatalogResponse::Numbers(numbers) => numbers)?.pop().ok_or_else(unexpected_answer)
    }
}
