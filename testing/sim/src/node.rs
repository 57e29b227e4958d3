//! Starting the product's node on a machine.

use std::{rc::Rc, sync::Arc};

use reshard_memory::Budget;
use reshard_node::parts::{Embedded, Parts};
use reshard_session::Session;
use reshard_store::Store;
use reshard_wire::{Peer, Place};

use crate::{
    disk::Mounted,
    network::address,
    process::Process,
    reader,
    voter::Voter,
    world::{Job, VOTERS, world},
};

/// Far more than a run needs.
const MEMORY_BYTES: u64 = 1 << 30;

pub struct Node {
    pub process: Rc<Process>,
    pub product: Embedded,
    pub session: Arc<Session>,
    pub store: Option<Arc<Store>>,
    pub voter: Option<Rc<Voter>>,
}

/// Starts a machine's node on whatever its disk holds, and its readers, unless they are up.
pub fn start(index: usize) {
    let world = world();
    let machine = &world.machines[index];
    reader::start(index);
    if world.node(index).is_some() {
        return;
    }
    let (process, id) = (Process::of_node(index), machine.disk.borrow().id);
    let session = process.session(Some((address(index), machine.socket_folder.path().join("node.sock"))));
    let store = matches!(machine.job, Job::Store).then(|| {
        let (memory, disk) = (
            Budget::new("its memory", MEMORY_BYTES),
            Budget::new("its disk", machine.disk_limit_bytes.get()),
        );
        let store =
            Store::open_on(process.environment(), Mounted::new(machine.disk.clone()), id, memory, disk);
        store.expect("no damage keeps a store from starting")
    });
    let voter = (index < VOTERS).then(|| Voter::start(process.clone()));
    let Place { site, rack } = machine.place.borrow().clone();
    let parts = Parts {
        peer: Peer { id, address: address(index) },
        host: machine.host.clone(),
        place: Place { site: world.geography.site_name(index).map(Into::into).or(site), rack },
        session: session.clone(),
        stage_budget: Budget::new("its staging memory", MEMORY_BYTES),
        spill: None,
        keep_memory: world.keep_memory,
        relay: true,
        store: store.clone(),
        consensus: voter.as_ref().map(Voter::consensus),
    };
    machine.node.replace(Some(Rc::new(Node { process, product: parts.start(), session, store, voter })));
}
