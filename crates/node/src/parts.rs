//! Putting a node together from parts that touch no socket, folder or thread, so that the simulation can run it.

use std::sync::Arc;

use futures::{FutureExt, future::OptionFuture};
use reshard_base::Result;
use reshard_memory::Budget;
use reshard_net::Connection;
pub use reshard_raft::{Leadership, VoterInfo};
use reshard_session::Session;
use reshard_stager::{SpillFolder, Stager};
use reshard_store::Store;
use reshard_wire::Peer;

pub use crate::catalog::Consensus;
use crate::{Node, catalog::CatalogServer, folder::Folder, heartbeat, server};

/// What a node is made of.
pub struct Parts {
    /// Its id and address.
    pub peer: Peer,
    /// Its failure domain.
    pub host: String,
    /// Its site and rack.
    pub place: reshard_wire::Place,
    /// Its way to the cluster.
    pub session: Arc<Session>,
    /// The memory of its stager.
    pub stage_budget: Arc<Budget>,
    /// Where its stager keeps what doesn't fit in that.
    pub spill: Option<SpillFolder>,
    /// The most bytes that its stager keeps for its site. The default is a quarter of the stager's memory.
    pub keep_memory: Option<u64>,
    /// Whether it shares parcels with other hosts.
    pub relay: bool,
    /// Its store, if it has one.
    pub store: Option<Arc<Store>>,
    /// Its log, if it votes.
    pub consensus: Option<Arc<dyn Consensus>>,
}

impl Parts {
    /// Gives the node, and the task that leads the catalog whenever its voter does.
    pub(crate) fn assemble(
        self,
        folder: Option<Arc<Folder>>,
        pulse: Arc<heartbeat::Pulse>,
    ) -> (Arc<Node>, impl Future<Output = ()> + Send) {
        let Self { peer, host, place, session, stage_budget, spill, keep_memory, relay, store, consensus } =
            self;
        session.set_place(place.clone());
        let stager = Stager::new(
            session.clone(),
            stage_budget,
            spill,
            keep_memory,
            relay.then(|| peer.address.clone()),
        );
        if let Some((store, prefix)) = store.as_ref().zip(folder.as_ref().and_then(|it| it.extent_prefix())) {
            store.name_files(prefix);
        }
        let server = |consensus| CatalogServer::new(consensus, peer.address.clone(), session.clone());
        let (catalog, lead) = consensus.map(server).unzip();
        let node = Node {
            peer,
            host,
            place,
            session,
            stager,
            store,
            folder,
            catalog,
            pulse,
            vetted: Default::default(),
            clients: Default::default(),
        };
        (Arc::new(node), async { _ = OptionFuture::from(lead).await })
    }

    /// Runs a node that has no folder in its session's environment, for as long as that runs its tasks.
    pub fn start(self) -> Embedded {
        let (node, lead) = self.assemble(None, Arc::default());
        node.session.environment.spawn(lead);
        node.session.environment.spawn(heartbeat::run(node.clone()).map(drop));
        Embedded(node)
    }
}

/// A node to which its owner brings the connections.
#[derive(Clone)]
pub struct Embedded(Arc<Node>);

impl Embedded {
    /// Its counters.
    pub fn stats(&self) -> reshard_wire::NodeStats {
        self.0.stats()
    }

    /// Flips one bit of what the node keeps for its site, and tells whether there was any.
    pub fn damage_kept(&self, random: u64) -> bool {
        self.0.stager.damage_kept(random)
    }

    /// Serves a connection on the data or the catalog lane.
    pub async fn serve(self, connection: Connection) -> Result<()> {
        server::serve_calls(self.0, connection, ()).await
    }
}
