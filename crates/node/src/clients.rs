//! The clients that are connected to this node, for `reshard upgrade`.
//!
//! Every client keeps a connection to its host's node or to a voter. The kernel closes that when the client dies, and keeps it
//! while the client is paused.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use reshard_base::{Error, ErrorKind, FeatureLevel, FeatureLevels, Introduction, Result};
use reshard_net::Connection;
use reshard_wire::{
    ClientRelease,
    message::{CatalogRequest, DataRequest, LocalRequest},
};

/// The clients on a node's open connections.
#[derive(Default)]
pub(crate) struct Clients {
    last_key: AtomicU64,
    open: Mutex<BTreeMap<u64, Arc<Client>>>,
}

struct Client {
    introduction: Arc<Introduction>,
    writes: AtomicBool,
    reads: AtomicBool,
}

/// Lists one connection's peer until it is dropped, if that is a client.
pub(crate) struct Visit(Option<(Arc<Clients>, u64, Arc<Client>)>);

impl Clients {
    pub fn visit(self: &Arc<Self>, connection: &Connection) -> Visit {
        Visit(connection.introduction().map(|introduction| {
            let (key, (writes, reads)) = (self.last_key.fetch_add(1, Relaxed), Default::default());
            let client = Arc::new(Client { introduction, writes, reads });
            self.open.lock().insert(key, client.clone());
            (self.clone(), key, client)
        }))
    }

    pub fn list(&self) -> Vec<ClientRelease> {
        let open = Vec::from_iter(self.open.lock().values().cloned());
        ClientRelease::merged(open.iter().map(|client| {
            let Introduction { name, release, purpose } = (*client.introduction).clone();
            let seen = [(&client.writes, "writer"), (&client.reads, "reader")];
            let seen = seen.into_iter().filter(|(does, _)| does.load(Relaxed)).map(|(_, role)| role.into());
            ClientRelease { name, release, roles: seen.chain(purpose).collect() }
        }))
    }
}

impl Visit {
    /// Refuses a client whose release can't run at the cluster's level. `Conflict` would make a writer open again.
    pub fn check(&self, level: FeatureLevel) -> Result<()> {
        let Some((.., client)) = &self.0 else { return Ok(()) };
        // A node that has just started has yet to hear of the level.
        let level = level.max(FeatureLevels::own().lowest);
        let checked = client.introduction.release.feature_levels.check(level);
        checked.map_err(|error| Error { kind: ErrorKind::Denied, ..error })
    }

    pub fn note_call(&self, request: &CatalogRequest) {
        use CatalogRequest::*;
        self.note(matches!(request, Open(_) | Attend { .. }), matches!(request, Resolve { .. } | Report(_)));
    }

    pub fn note_request(&self, request: &DataRequest) {
        use LocalRequest::*;
        self.note(false, matches!(request, DataRequest::Local(Register { .. } | Hold { .. } | Report(_))));
    }

    fn note(&self, writes: bool, reads: bool) {
        if let Some((.., client)) = &self.0 {
            client.writes.fetch_or(writes, Relaxed);
            client.reads.fetch_or(reads, Relaxed);
        }
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        if let Some((clients, key, _)) = &self.0 {
            clients.open.lock().remove(key);
        }
    }
}
