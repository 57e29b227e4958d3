//! What a host does while its readers wait for a version: it readies a buffer, and pulls extents as they are
//! stored.

use reshard_base::{ErrorKind, Result};
use reshard_plan::Demand;
use reshard_proto::{
    Selector,
    message::{Announcement, CatalogRequest, CatalogResponse, Cursor},
};
use reshard_session::{Lease, expect};

use super::{Audience, Need, Stagings, Want};

impl Stagings {
    /// Takes a hold on the version that `selector` means. While it waits for a newer one, it pulls ahead
    /// for what `audience` gives at that moment, and it goes on doing so while the [`Want`] lives.
    ///
    /// `begin` is called just before each step that resolves the version is sent.
    pub async fn resolve(
        &self,
        selector: &Selector,
        audience: impl Fn() -> Option<Audience>,
        mut begin: impl FnMut(),
    ) -> Result<(Lease, Option<Want>)> {
        loop {
            let want = match selector {
                Selector::After(after) => self.wait_for_newer(*after, &audience).await?,
                _ => None,
            };
            begin();
            match Lease::take(&self.session, &self.model, selector.clone()).await {
                // The newer version was removed as soon as it came.
                Err(error) if error.kind == ErrorKind::NotFound && matches!(selector, Selector::After(_)) => {
                }
                lease => return Ok((lease?, want)),
            }
        }
    }

    async fn wait_for_newer(
        &self,
        after: u64,
        audience: &impl Fn() -> Option<Audience>,
    ) -> Result<Option<Want>> {
        let (mut seen, mut want) = (audience().map(|_| Cursor::default()), None);
        loop {
            let watch = CatalogRequest::Watch { model: self.model.clone(), after, seen };
            let CatalogResponse::Announced(announcement) = self.session.call_alike(&watch).await? else {
                return Ok(want);
            };
            if seen
                .replace(announcement.cursor)
                .is_some_and(|seen| seen.publish != announcement.cursor.publish)
            {
                want = None;
            }
            // Whatever keeps it from pulling ahead, the reader is told when it stages.
            want = self.pull_ahead(&announcement, audience()).await.or(want);
        }
    }

    async fn pull_ahead(&self, announcement: &Announcement, audience: Option<Audience>) -> Option<Want> {
        let publish = announcement.cursor.publish;
        // A demand that has changed since the first batch gets no second buffer before a reader asks for it.
        let staging = match self.find(|staging| staging.publish() == publish) {
            Some(staging) => staging,
            None => {
                let layout = self.session.layout(announcement.layout, None).await.ok()?;
                let (audience, manifest) = (audience?, &announcement.manifest);
                match self.patching_for(None, &audience, publish, &layout, manifest).await {
                    Ok(patching) => {
                        patching.locate(manifest);
                        return None;
                    }
                    // One batch of dense extents doesn't show that the version is dense.
                    Err(_) if self.is_patching(publish) => return None,
                    Err(_) => self.open(publish, &layout, &audience.demand, Need::Speculative).ok()?,
                }
            }
        };
        Some(staging.want(&announcement.manifest))
    }

    /// Waits until the model has a layout, then readies the buffer that `demand` will need.
    pub async fn prepare(&self, demand: impl Fn() -> Option<Demand>) -> Result<()> {
        let response = self.session.call(&CatalogRequest::Upcoming { model: self.model.clone() }).await?;
        let layout = expect!(response, CatalogResponse::Upcoming(layout) => layout)?;
        let layout = self.session.layout(layout, None).await?;
        if let Some(demand) = demand() {
            self.prepare_first(&layout, &demand);
        }
        Ok(())
    }
}
