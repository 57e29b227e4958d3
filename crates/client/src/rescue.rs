//! Publishing again a version that the stores have lost and reader hosts still keep. See `journal/keepers.md`.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream};
use reshard_base::{Result, timing::FAR_PATIENCE};
use reshard_session::{Callee, Lease, expect};
use reshard_stager::Survivors;
use reshard_wire::{
    PublishOptions, Selector,
    message::{Keepers, PeerRequest, PeerResponse},
};

use crate::{ExtentSource, Store};

/// How many nodes are asked for their tables at a time.
const NODES_AT_ONCE: usize = 64;

impl Store {
    /// Reads a version from the stores and keepers that still have its extents, and publishes it as a new version. It
    /// returns the new number once that is saved, and fences the model's trainer, as an import does. If an extent is
    /// nowhere, it fails with `NotFound` and commits nothing.
    pub async fn rescue(&self, model: &str, selector: Selector, timeout: Duration) -> Result<u64> {
        self.check_role(reshard_net::Role::Admin)?;
        let session = self.session();
        let look_up = async {
            let lease = Lease::take(session, model, selector).await?;
            Ok((session.layout(lease.resolved.version.layout, None).await?, lease))
        };
        let (layout, lease) = session.within(timeout, || "asking the catalog".into(), look_up).await?;
        let (old, tables) = (&lease.resolved.version, self.tables_of_keepers(model, timeout).await?);
        let survivors =
            Arc::new(Survivors::new(session.clone(), model, &lease.resolved, layout.clone(), tables));
        let source: ExtentSource = Arc::new(move |index| {
            let survivors = survivors.clone();
            async move { survivors.extent(index).await }.boxed()
        });
        let options = PublishOptions { meta: old.meta.clone(), step: old.step, ..Default::default() };
        self.publish_extents((model, &old.run), (&layout, source), options, drop, timeout).await
    }

    async fn tables_of_keepers(&self, model: &str, timeout: Duration) -> Result<Vec<Keepers>> {
        let nodes =
            self.status(timeout).await?.nodes.into_iter().filter(|node| node.usage.keep_memory_bytes > 0);
        let ask = |address: String| async move {
            let call = self.session().call_peer(&address, Callee::SourceOf(model), FAR_PATIENCE).await?;
            let answer = call.ask(&PeerRequest::Keepers { model: model.into() }).await?;
            expect!(answer, PeerResponse::Keepers(table, _) => table)
        };
        let answers =
            stream::iter(Vec::from_iter(nodes.map(|node| node.address))).map(ask).buffered(NODES_AT_ONCE);
        let mut tables = Vec::from_iter(answers.collect::<Vec<Result<_>>>().await.into_iter().flatten());
        tables.sort_by_key(|table| table.epoch);
        tables.dedup();
        Ok(tables)
    }
}
