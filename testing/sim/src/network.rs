//! The network: who can reach whom, and what it does to the messages on its links.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    path::PathBuf,
    pin::Pin,
    rc::Rc,
    time::Duration,
};

use fastrand::Rng;
use reshard_base::{Error, Result};
use reshard_net::{Address, Dialling, Lane, Link, Transport};
use send_wrapper::SendWrapper;
use tokio::time::{sleep, timeout};

use crate::{
    link::{End, Way, Wire},
    process::Process,
    world::{below, mishap, note, sleep_ms, some_ms, until, world},
};

/// The longest that a message is on its way, unless a partition holds it up.
pub const MAX_DELAY_MS: u64 = 6000;
/// One for TCP, and two for the handshake.
const HANDSHAKE_ROUND_TRIPS: u32 = 3;

/// A message or a keepalive on the catalog's lane.
#[cfg_attr(not(test), expect(dead_code, reason = "only tests record them"))]
pub struct Frame {
    pub wire: u64,
    pub stream: u32,
    /// The machines at its ends.
    pub caller: usize,
    pub voter: usize,
    pub is_call: bool,
    pub message: Vec<u8>,
}

pub struct Network {
    /// Present while a story records them.
    pub catalog_frames: RefCell<Option<Vec<Frame>>>,
    /// The links that are down, as (from, to), once for each partition that cuts them.
    cut: RefCell<Vec<(usize, usize)>>,
    /// The connections that have an open end.
    pub wires: RefCell<BTreeMap<u64, Rc<Wire>>>,
    dialled: Cell<u64>,
    /// The last payload of each length.
    payloads: RefCell<BTreeMap<usize, Vec<u8>>>,
    pub loss: f64,
    pub duplication: f64,
    lateness: f64,
    damage: f64,
}

impl Network {
    /// Each run has its own mix, and often none of some trouble, so that the others get further.
    pub fn new(random: &mut Rng) -> Self {
        let [loss, lateness, duplication, damage] =
            [(); 4].map(|()| [0.0, 0.002, 0.01, 0.05][random.usize(..4)]);
        let (catalog_frames, cut, wires, dialled, payloads) = Default::default();
        Self { catalog_frames, cut, wires, dialled, payloads, loss, lateness, duplication, damage }
    }

    pub fn is_whole(&self) -> bool {
        self.cut.borrow().is_empty()
    }

    pub fn carries(&self, from: usize, to: usize) -> bool {
        !self.cut.borrow().contains(&(from, to))
    }

    pub fn joins(&self, one: usize, other: usize) -> bool {
        self.carries(one, other) && self.carries(other, one)
    }

    /// Changes the list of links that are down. What waited for one that is back then arrives.
    pub fn edit_cuts(&self, edit: impl FnOnce(&mut Vec<(usize, usize)>)) {
        edit(&mut self.cut.borrow_mut());
        self.wires.borrow().values().for_each(|wire| wire.wake());
    }

    pub fn close_links_of(&self, process: &Process) {
        let wires: Vec<_> = self.wires.borrow().values().cloned().collect();
        wires.iter().for_each(|wire| wire.close_ends_of(process));
    }

    /// Ends the run's connections, so that dropping them needs no world.
    pub fn close_all(&self) {
        self.wires.take().values().for_each(|wire| (0..2).for_each(|side| wire.close(side)));
    }

    /// How long a message takes between two machines.
    pub fn delay(&self) -> Duration {
        some_ms(if mishap(self.lateness) { 100..MAX_DELAY_MS / 2 } else { 1..8 })
    }

    /// Does to tensor bytes what only a checksum can show. A replayed delta is one that is applied twice, in place of
    /// one that is missed.
    pub fn tamper(&self, payload: &mut [u8]) {
        let last = self.payloads.borrow_mut().insert(payload.len(), payload.to_vec());
        let happens = |what| mishap(self.damage).then(|| note(what, ())).is_some();
        if happens("payload damaged") {
            flip_a_bit(payload);
        } else if let Some(last) = last.filter(|last| last != payload && happens("payload replayed")) {
            payload.copy_from_slice(&last);
        } else if happens("payload blanked") {
            let from = below(payload.len());
            payload[from..].fill(0);
        }
    }
}

pub fn address(machine: usize) -> String {
    format!("machine{machine}:7000")
}

/// Where each machine's node listens for the machine's clients.
pub fn socket() -> PathBuf {
    "/node.sock".into()
}

pub fn flip_a_bit(bytes: &mut [u8]) {
    bytes[below(bytes.len())] ^= 1 << below(8);
}

/// One process's way onto the network.
pub struct Dialler(pub SendWrapper<Rc<Process>>);

impl Transport for Dialler {
    fn dial<'a>(&'a self, to: &'a Address, lane: Lane, is_shared: bool, patience: Duration) -> Dialling<'a> {
        Box::pin(SendWrapper::new(async move {
            let machine = match to {
                Address::Unix(_) => Some(self.0.machine),
                Address::Tcp(name) => (0..world().machines.len()).find(|machine| address(*machine) == *name),
            };
            let machine = machine.ok_or_else(|| Error::unavailable("no such address"))?;
            let way = match to {
                Address::Unix(_) => Way::Unix,
                Address::Tcp(_) if is_shared => Way::Shared,
                Address::Tcp(_) => Way::Own,
            };
            let dialled = timeout(patience, dial(&self.0, machine, lane, way));
            let end = dialled.await.map_err(|_| Error::unavailable("the peer is silent"))??;
            Ok(Box::new(end) as Box<dyn Link>)
        }))
    }

    fn spawn(&self, task: Pin<Box<dyn Future<Output = ()> + Send>>) {
        self.0.environment().spawn(task);
    }
}

/// Like a handshake, it needs both directions and a node that isn't paused.
async fn dial(client: &Rc<Process>, machine: usize, lane: Lane, way: Way) -> Result<End> {
    let (world, is_unix) = (world(), way == Way::Unix);
    if !is_unix {
        sleep(
            world.network.delay()
                + HANDSHAKE_ROUND_TRIPS * world.geography.round_trip(client.machine, machine),
        )
        .await;
    }
    let is_paused = || world.node(machine).is_some_and(|node| !node.process.is_running());
    until(250, || world.network.joins(client.machine, machine) && !is_paused()).await;
    if !is_unix && world.node(machine).is_none() {
        // A machine that is down may refuse, or say nothing.
        sleep_ms(0..if mishap(0.5) { 3000 } else { 1 }).await;
    }
    connect(client, machine, lane, way).ok_or_else(|| Error::unavailable("the connection was refused"))
}

/// Gives the client's end of a new connection, if the machine's node is up.
pub fn connect(client: &Rc<Process>, machine: usize, lane: Lane, way: Way) -> Option<End> {
    let (world, is_unix) = (world(), way == Way::Unix);
    let node = world.node(machine)?;
    world.network.dialled.update(|count| count + 1);
    let [near, far] =
        Wire::lay(world.network.dialled.get(), [client.clone(), node.process.clone()], lane, way);
    let peer = if is_unix { Address::Unix(socket()) } else { Address::Tcp(address(client.machine)) };
    let served = Box::pin(node.product.clone().serve(node.session.endpoint.adopt(
        Box::new(far),
        peer,
        lane,
        way == Way::Shared,
    )));
    node.process.environment().spawn(served);
    Some(near)
}
