//! The versions that the voters which a force has lost had archived, and its survivor lacks.

use reshard_archive::Archive;
use reshard_base::{Context, Error, Result};
use reshard_client::Store;
use reshard_net::Role;
use reshard_wire::ArchiveSettings;

use super::ArchiveFlags;
use crate::client::Client;

impl ArchiveFlags {
    /// Refuses to go on beside such versions, since the next job would find two newest ones, unless they are overruled.
    pub async fn settle_lost_versions(&self, store: &Store, model: &str, client: &Client) -> Result<()> {
        let Some(url) = self.archive.as_deref().map(ArchiveSettings::parse_url).transpose()? else {
            return Ok(());
        };
        store.check_role(Role::Admin)?;
        let archives = store.status(client.timeout()).await?.archives;
        let own = archives.iter().find(|it| it.model == model && it.settings.url == url);
        let Some(last) = own.and_then(|it| it.forced_at) else { return Ok(()) };
        let listing = async { Archive::open(url)?.list(Some(model)).await }.await;
        let listing =
            listing.context(|| "after a force, this command must see what the lost voters have archived")?;
        let lost = listing.after(last);
        if let Some(newest) = lost.last().filter(|_| !self.overrule_lost) {
            return Err(Error::conflict(format!(
                "{url} has model {model:?} up to version {}, which a forced majority has lost. To go on from that, \
                 `reshard archive restore` it and set its pins first. To go on from this cluster's, add --overrule-lost",
                newest.number()
            )));
        }
        // The newest stays until the last, so that a job never finds one that is neither cluster's newest.
        for version in lost {
            version.mark_removed(None).await?;
        }
        Ok(())
    }
}
