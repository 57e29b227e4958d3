//! The versions that the voters which a force has lost had archived, and its survivor lacks.

use std::time::Duration;

use reshard_archive::{Archive, Listing};
use reshard_base::{Context, Error, ErrorKind, Result};
use reshard_net::Role;
use reshard_wire::message::ArchiveOrigin;

use crate::Store;

impl Store {
    /// Refuses to go on beside such versions, since the next job would find two newest ones. For a caller who `overrules`
    /// them, it gives the bucket's listing instead. It changes nothing.
    pub(crate) async fn check_lost_versions(
        &self,
        model: &str,
        url: &str,
        overrules: bool,
        timeout: Duration,
    ) -> Result<Option<Listing>> {
        let list = async || {
            self.check_role(Role::Admin)?;
            let listing = async { Archive::open(url)?.list(Some(model)).await }.await;
            listing.context(|| "after a force, this process must see what the lost voters have archived")
        };
        let check = async {
            if overrules {
                return list().await.map(Some);
            }
            let status = match self.archiving(model, 0).await {
                Err(Error { kind: ErrorKind::NotFound | ErrorKind::InvalidArgument, .. }) => return Ok(None),
                answer => answer?.0,
            };
            let Some(last) = status.forced_at.filter(|_| status.is_stopped && status.settings.url == url)
            else {
                return Ok(None);
            };
            let Some(newest) = list().await?.after(last).last().map(|it| it.number()) else {
                return Ok(None);
            };
            Err(Error::conflict(format!(
                "{url} has model {model:?} up to version {newest}, which a forced majority has lost. To go on from that, \
                 `reshard archive restore` it and set its pins first. To go on from this cluster's, give \
                 `reshard configure` the --archive with --overrule-lost"
            )))
        };
        self.session().within(timeout, || format!("looking at the archive of model {model:?}"), check).await
    }

    /// Marks the versions after `last` as removed, oldest first, so that a job never finds one that is neither cluster's newest.
    pub(crate) async fn mark_lost_versions(
        &self,
        listing: &Listing,
        last: ArchiveOrigin,
        timeout: Duration,
    ) -> Result<()> {
        let mark = async {
            for version in listing.after(last) {
                version.mark_removed(None).await?;
            }
            Ok(())
        };
        let marked = self.session().within(timeout, || "writing to the bucket".into(), mark).await;
        marked.context(
            || "the archive is set, but the lost versions aren't all overruled, so repeat this command",
        )
    }
}
