//! Sending another store's repair what is left of an extent.

use std::sync::Arc;

use futures::TryFutureExt;
use reshard_base::{Error, Hash, Result};
use reshard_net::Connection;
use reshard_session::serve::{Served, reply, working};
use reshard_wire::{
    ExtentId, Seal,
    chain::{Link, State, check_seal},
    message::StoreResponse,
    salvage::Scraps,
};

use super::Server;
use crate::{chains::Part, fault::Fault};

impl Server {
    /// Sends what this store has of a state and its ancestors.
    pub async fn send_ancestry(&self, connection: &mut Connection, state: State) -> Served {
        let ancestry = self.chains.index.lock().ancestry(state);
        reply(connection, StoreResponse::Ancestry(ancestry), &[]).await
    }

    /// Sends a delta, from whichever file has it right.
    pub async fn send_delta(self: &Arc<Self>, connection: &mut Connection, link: Link) -> Served {
        let read = self.on_disk_for(link.seal.id, move |part| part.chains.find_delta(&link));
        let delta = working(connection, read.err_into()).await?;
        reply(connection, StoreResponse::Done, &delta).await
    }

    /// Sends what is left of a delta that this store has only damaged.
    pub async fn send_scraps(self: &Arc<Self>, connection: &mut Connection, link: Link, skip: u32) -> Served {
        reply_with_scraps(connection, self.on_disk(move |part| part.chains.find_scraps(&link, skip))).await
    }

    /// Sends what is left of a chunk that this store has only damaged.
    pub async fn send_chunk_scraps(
        self: &Arc<Self>,
        connection: &mut Connection,
        seal: Seal,
        chunk: u32,
        skip: u32,
    ) -> Served {
        let chunk = check_chunk(&seal, chunk)?;
        reply_with_scraps(
            connection,
            self.on_disk(move |part| part.chains.find_chunk_scraps(&seal, chunk, skip)),
        )
        .await
    }

    /// Sends what this store knows of an extent.
    pub async fn send_remains(
        self: &Arc<Self>,
        connection: &mut Connection,
        id: ExtentId,
        digest: Hash,
    ) -> Served {
        let read = self.on_disk(move |part| Ok(part.chains.remains(id, digest)?));
        let remains = working(connection, read.err_into()).await?;
        reply(connection, StoreResponse::Remains(remains), &[]).await
    }

    /// Sends one chunk, from whichever file has it right.
    pub async fn send_chunk(self: &Arc<Self>, connection: &mut Connection, seal: Seal, chunk: u32) -> Served {
        let chunk = check_chunk(&seal, chunk)?;
        let read = self.on_disk_for(seal.id, move |part| part.chains.find_chunk(&seal, chunk));
        let bytes = working(connection, read.err_into()).await?;
        reply(connection, StoreResponse::Done, &bytes).await
    }
}

/// Checks a seal and the number of a chunk that a peer has sent.
fn check_chunk(seal: &Seal, chunk: u32) -> Result<usize> {
    check_seal(seal)?;
    let has_it = (chunk as usize) < seal.sums.len();
    has_it
        .then_some(chunk as usize)
        .ok_or_else(|| Error::invalid(format!("{} has no chunk {chunk}", seal.id)))
}

async fn reply_with_scraps(
    connection: &mut Connection,
    read: impl Future<Output = Result<Scraps, Fault>>,
) -> Served {
    let Scraps { doubtful, bytes } = working(connection, read.err_into()).await?;
    reply(connection, StoreResponse::Scraps { doubtful }, &bytes).await
}
