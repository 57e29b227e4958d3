//! A node's process, and its heartbeats.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Duration,
};

use reshard_base::NodeId;
use reshard_proto::{
    Generation, Peer, Usage,
    limits::HEARTBEAT,
    message::{CatalogRequest, CatalogResponse, Heartbeat},
};
use tokio::{
    task::AbortHandle,
    time::{sleep, timeout},
};

use crate::{
    log::Replica,
    network::address,
    process::Process,
    reader::{self, Stager},
    store::Store,
    voter::{Inbox, ask},
    world::{Job, world},
};

/// A heartbeat that has found no leader for this long is made afresh.
const STALE_AFTER: Duration = Duration::from_secs(10);

pub struct Node {
    pub id: NodeId,
    pub process: Rc<Process>,
    pub store: Option<Store>,
    pub stager: Option<Rc<Stager>>,
    pub replica: RefCell<Replica>,
    /// Present while it believes that it leads.
    pub inbox: RefCell<Option<Inbox>>,
    pub leading: RefCell<Option<AbortHandle>>,
}

/// Starts a machine's node on whatever its disk holds, unless it is up.
pub fn start(index: usize) {
    let world = world();
    let (machine, process) = (&world.machines[index], Process::new(index));
    if world.node(index).is_some() {
        return;
    }
    let (store, stager) = match machine.job.clone() {
        Job::Store => (Some(Store::new(process.clone())), None),
        Job::Stager(model, columns) => (None, Some(Stager::new(process.clone(), model, columns))),
    };
    let disk = machine.disk.borrow();
    let replica = RefCell::new(Replica::restore(disk.snapshot.as_deref()));
    let (inbox, leading) = Default::default();
    let node =
        Rc::new(Node { id: disk.id, process: process.clone(), store, stager, replica, inbox, leading });
    machine.node.replace(Some(node.clone()));
    process.spawn(keep_reporting(node.clone()));
    process.spawn(async move {
        match (&node.store, &node.stager) {
            (Some(store), _) => store.scrub().await,
            (_, stager) => reader::run(stager.as_ref().expect("a node has a job")).await,
        }
    });
}

async fn keep_reporting(node: Rc<Node>) {
    let reported = Cell::new(None);
    loop {
        _ = timeout(STALE_AFTER, report(&node, &reported)).await;
        sleep(HEARTBEAT).await;
    }
}

/// `reported` is the generation of the inventory that the leader has.
async fn report(node: &Node, reported: &Cell<Option<Generation>>) {
    let machine = node.process.machine;
    let inventory = node.store.as_ref().and_then(|store| store.inventory_since(reported.get()));
    let generation = inventory.as_ref().map(|inventory| inventory.generation);
    let cohorts = node
        .stager
        .iter()
        .map(|stager| (stager.demand.hash(), stager.cohort.borrow().as_ref().map(|cohort| cohort.epoch)));
    let heartbeat = CatalogRequest::Heartbeat(Heartbeat {
        peer: Peer { id: node.id, address: address(machine) },
        host: world().machines[machine].host.clone(),
        store: node.store.is_some(),
        inventory,
        cohorts: cohorts.collect(),
        revoked: 0,
        usage: Usage::default(),
        condition: Default::default(),
    });
    let Ok(CatalogResponse::Guidance(guidance)) = ask(&node.process, &heartbeat).await else {
        panic!("the leader refused a heartbeat");
    };
    reported.set(generation.or(reported.get()).filter(|_| !guidance.send_inventory));
    node.store.as_ref().inspect(|store| store.free(&guidance.free, guidance.surplus));
    for (stager, cohort) in node.stager.iter().zip(guidance.cohorts.into_values()) {
        stager.cohort.replace(Some(cohort));
    }
}
