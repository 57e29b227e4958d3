//! Going back to an earlier version, under a new number.

use std::time::Duration;

use reshard_base::Result;
use reshard_proto::{
    PublishId, Selector,
    catalog::{Change, RequestId},
    message::{CatalogRequest, CatalogResponse},
};
use reshard_session::{expect, unexpected_answer};

use crate::Store;

impl Store {
    /// Commits an earlier version's contents under a new number, and returns that. It copies no bytes, and writers stay open.
    ///
    /// Like any commit, it waits until two stores have confirmed each part. After a `Timeout` it may still commit.
    pub async fn revert(&self, model: &str, selector: Selector, timeout: Duration) -> Result<u64> {
        let named =
            |request| CatalogRequest::Revert { request, model: model.to_owned(), selector: selector.clone() };
        self.commit_again(named, timeout).await
    }

    /// [`Self::revert`], to a commit that a forced majority has parked. It gets those of its pins that no version has.
    pub async fn promote(&self, model: &str, publish: PublishId, timeout: Duration) -> Result<u64> {
        let named = |request| CatalogRequest::Promote { request, model: model.to_owned(), publish };
        self.commit_again(named, timeout).await
    }

    /// Deletes a commit that a forced majority has parked.
    pub async fn discard(&self, model: &str, publish: PublishId, timeout: Duration) -> Result<()> {
        self.change(Change::Discard { model: model.to_owned(), publish }, timeout).await.map(drop)
    }

    async fn commit_again(
        &self,
        named: impl Fn(RequestId) -> CatalogRequest,
        timeout: Duration,
    ) -> Result<u64> {
        let session = self.session();
        let mut awaited = "the catalog and the version's stores".to_owned();
        let attempts = session.call_once(named, |what| awaited = what);
        let answer: Result<Result<_>, _> = tokio::time::timeout(timeout, attempts).await;
        let what = format!("in a revert that may still commit, waiting for {awaited}");
        let response = answer.map_err(|_| session.timed_out(timeout, &what))??;
        expect!(response, CatalogResponse::Numbers(numbers) => numbers)?.pop().ok_or_else(unexpected_answer)
    }
}
