//! A reader's standing ties to its node: its place in the host's demand, and its mappings of the node's buffers.

use std::{collections::BTreeMap, os::fd::OwnedFd, sync::Arc};

use parking_lot::Mutex;
use reshard_base::Result;
use reshard_memory::Mapping;
use reshard_wire::message::{LocalRequest, LocalResponse};
use tokio_util::task::AbortOnDropHandle;

use super::plans::Wanted;
use crate::local::LocalNode;

/// The node's buffers, by id. Mapping one again would cost a page fault for every few pages.
#[derive(Default)]
pub(super) struct Mappings(Mutex<BTreeMap<u64, Arc<Mapping>>>);

impl Mappings {
    /// Maps a buffer. `live` are those that the node may hand out again.
    pub fn open(&self, id: u64, descriptor: OwnedFd, live: &[u64]) -> Result<Arc<Mapping>> {
        let mapped = self.0.lock().get(&id).cloned();
        let mapping = mapped.map_or_else(|| Mapping::open(descriptor).map(Arc::new), Ok)?;
        self.0.lock().insert(id, mapping.clone());
        self.keep_only(live);
        Ok(mapping)
    }

    pub fn keep_only(&self, live: &[u64]) {
        self.0.lock().retain(|id, _| live.contains(id));
    }
}

/// The view is in its host's demand for as long as this task has the connection.
#[derive(Default)]
pub(super) struct Registration(tokio::sync::Mutex<Option<AbortOnDropHandle<()>>>);

impl Registration {
    /// Registers the view, unless the node that it was registered with is still there.
    pub async fn ensure(&self, node: &LocalNode, wanted: &Wanted, mappings: &Arc<Mappings>) -> Result<()> {
        let mut task = self.0.lock().await;
        if task.as_ref().is_some_and(|task| !task.is_finished()) {
            return Ok(());
        }
        let mut connection = node.connect().await?.trusted_with(Some(&wanted.model))?;
        let (model, view) = (wanted.model.clone(), wanted.demand.clone());
        node.exchange(&mut connection, &LocalRequest::Register { model, view }).await?;
        let mappings = mappings.clone();
        // A buffer that the node has freed stays in memory until every reader has unmapped it.
        let unmap_freed = async move {
            while let Ok(Some(Ok(LocalResponse::Buffers(live)))) =
                connection.next_request::<Result<LocalResponse>>().await
            {
                mappings.keep_only(&live);
            }
            mappings.keep_only(&[]);
        };
        *task = Some(AbortOnDropHandle::new(node.session.environment.spawn(unmap_freed)));
        Ok(())
    }
}
