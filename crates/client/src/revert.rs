//! Going back to an earlier version, under a new number.

use std::time::Duration;

use reshard_base::Result;
use reshard_net::Role;
use reshard_session::{Lease, expect, unexpected_answer};
use reshard_wire::{
    PublishId, Selector,
    change::{Change, RequestId},
    message::{CatalogRequest, CatalogResponse},
};
use tokio::time::Instant;

use crate::Store;

impl Store {
    /// Commits an earlier version's contents under a new number, and returns that. It copies no bytes, and writers stay open.
    ///
    /// It keeps that version, and like any commit waits until two stores have confirmed each part. After a `Timeout` it may still commit.
    /// `Lost` means that it has committed, and that its copies were lost while it waited for a second rack.
    pub async fn revert(&self, model: &str, selector: Selector, timeout: Duration) -> Result<u64> {
        self.check_role(Role::Writer)?;
        let (began, what) = (Instant::now(), || "asking the catalog for the version to revert to".into());
        let lease = Box::pin(Lease::take(self.session(), model, selector));
        let lease = self.session().within(timeout, what, lease).await?;
        let selector = Selector::Number(lease.resolved.version.number);
        let named =
            |request| CatalogRequest::Revert { request, model: model.to_owned(), selector: selector.clone() };
        let reverted = self.commit_again(model, named, began, timeout).await;
        _ = tokio::time::timeout(timeout.saturating_sub(began.elapsed()), lease.release()).await;
        reverted
    }

    /// [`Self::revert`], to a commit that a forced majority has parked. It gets those of its pins that no version has.
    pub async fn promote(&self, model: &str, publish: PublishId, timeout: Duration) -> Result<u64> {
        let named = |request| CatalogRequest::Promote { request, model: model.to_owned(), publish };
        self.commit_again(model, named, Instant::now(), timeout).await
    }

    /// Deletes a commit that a forced majority has parked.
    pub async fn discard(&self, model: &str, publish: PublishId, timeout: Duration) -> Result<()> {
        self.change(Change::Discard { model: model.to_owned(), publish }, timeout).await.map(drop)
    }

    async fn commit_again(
        &self,
        model: &str,
        named: impl Fn(RequestId) -> CatalogRequest,
        began: Instant,
        timeout: Duration,
    ) -> Result<u64> {
        let session = self.session();
        let mut awaited = "the catalog and the version's stores".to_owned();
        let work = async {
            let response = session.call_once(named, |what| awaited = what).await?;
            let mut numbers = expect!(response, CatalogResponse::Numbers(numbers) => numbers)?;
            let number = numbers.pop().ok_or_else(unexpected_answer)?;
            awaited = format!("the copies of its version, {number}, to be in different racks");
            self.wait_saved_or_replaced(model, number).await.map(|()| number)
        };
        let answer = tokio::time::timeout(timeout.saturating_sub(began.elapsed()), Box::pin(work)).await;
        let what = format!("in a revert that may still commit, waiting for {awaited}");
        answer.map_err(|_| session.timed_out(timeout, &what))?
    }
}
