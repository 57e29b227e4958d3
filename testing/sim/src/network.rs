//! Requests over links that lose, delay, duplicate, damage and partition.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Duration,
};

use fastrand::Rng;
use reshard_base::{Error, Result};
use reshard_plan::delta;
use reshard_proto::message::delta_limit;
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use crate::{
    node::Node,
    process::Process,
    world::{below, mishap, note, sleep_ms, until, world},
};

/// How long a peer may be silent.
const PATIENCE: Duration = Duration::from_millis(1500);
/// The longest that a message is on its way.
pub const MAX_DELAY_MS: u64 = 6000;

pub struct Network {
    /// The links that are down, as (from, to), once for each partition that cuts them.
    pub cut: RefCell<Vec<(usize, usize)>>,
    loss: f64,
    lateness: f64,
    duplication: f64,
    damage: f64,
}

impl Network {
    /// Each run has its own mix, and often none of some trouble, so that the others get further.
    pub fn new(random: &mut Rng) -> Self {
        let [loss, lateness, duplication, damage] =
            [(); 4].map(|()| [0.0, 0.002, 0.01, 0.05][random.usize(..4)]);
        Self { cut: RefCell::default(), loss, lateness, duplication, damage }
    }

    pub fn joins(&self, one: usize, other: usize) -> bool {
        !self.cut.borrow().iter().any(|link| [(one, other), (other, one)].contains(link))
    }

    /// Whether a message arrives.
    async fn carry(&self, from: usize, to: usize) -> bool {
        sleep_ms(if mishap(self.lateness) { 100..MAX_DELAY_MS / 2 } else { 1..8 }).await;
        !mishap(self.loss) && !self.cut.borrow().contains(&(from, to))
    }
}

pub fn address(machine: usize) -> String {
    format!("machine:{machine}")
}

/// Has the node at `address` run `serve`. As over a real connection, a node that is working keeps the caller
/// waiting, and `serve` is dropped some time after the caller hangs up.
pub async fn call<T: 'static>(
    caller: &Process,
    address: &str,
    serve: impl AsyncFnOnce(Rc<Node>) -> Result<T> + Clone + 'static,
) -> Result<T> {
    let (world, from) = (world(), caller.machine);
    let to = address.strip_prefix("machine:").and_then(|machine| machine.parse().ok());
    let to = to.ok_or_else(|| Error::unavailable("no such address"))?;
    if mishap(world.network.duplication) {
        note("duplicate", (from, to));
        let again = deliver(from, to, serve.clone(), oneshot::channel().0, Rc::default());
        world.background.spawn(async {
            sleep_ms(0..MAX_DELAY_MS / 2).await;
            again.await;
        });
    }
    let ((sender, mut reply), working) = (oneshot::channel(), Rc::<Cell<bool>>::default());
    world.background.spawn(deliver(from, to, serve, sender, working.clone()));
    loop {
        match timeout(PATIENCE, &mut reply).await {
            Ok(Ok(reply)) => return reply,
            Ok(Err(_)) => {
                sleep_ms(0..PATIENCE.as_millis() as u64).await;
                return Err(Error::unavailable("the connection broke"));
            }
            Err(_) => {
                let runs = world.node(to).is_some_and(|node| node.process.is_running());
                if !(working.get() && runs && world.network.joins(from, to)) {
                    return Err(Error::unavailable("the peer is silent"));
                }
            }
        }
    }
}

async fn deliver<T: 'static>(
    from: usize,
    to: usize,
    serve: impl AsyncFnOnce(Rc<Node>) -> Result<T> + 'static,
    mut reply: oneshot::Sender<Result<T>>,
    working: Rc<Cell<bool>>,
) {
    let world = world();
    let arrived = world.network.carry(from, to).await;
    let Some(node) = world.node(to).filter(|_| arrived) else { return };
    node.process.clone().spawn(async move {
        working.set(true);
        let hung_up = async {
            reply.closed().await;
            sleep(Duration::from_millis(5)).await;
            until(500, || world.network.joins(from, to)).await;
        };
        let response = tokio::select! {
            biased;
            response = serve(node) => response,
            () = hung_up => return,
        };
        working.set(false);
        if world.network.carry(to, from).await {
            _ = reply.send(response);
        }
    });
}

/// Tensor bytes on their way.
#[derive(Clone)]
pub enum Payload {
    Full(Vec<u8>),
    Delta(Vec<u8>),
}

impl Payload {
    /// A delta, if there is a base and it pays.
    pub fn of(bytes: &[u8], base: Option<&[u8]>) -> Self {
        let mut encoded = Vec::new();
        match base.is_some_and(|base| delta::encode(base, bytes, delta_limit(bytes.len()), &mut encoded)) {
            true => Self::Delta(encoded),
            false => Self::Full(bytes.to_vec()),
        }
    }

    /// What the receiver ends up with, which only a checksum can tell from the right bytes.
    pub fn receive(mut self, base: Option<&[u8]>) -> Vec<u8> {
        let goes_wrong = |what| mishap(world().network.damage).then(|| note(what, ())).is_some();
        let (Self::Full(bytes) | Self::Delta(bytes)) = &mut self;
        if !bytes.is_empty() && goes_wrong("payload damaged") {
            flip_a_bit(bytes);
        }
        let (delta, base) = match self {
            Self::Full(bytes) => return bytes,
            Self::Delta(delta) => (delta, base.expect("a delta comes only for a base")),
        };
        let patch = |base: &[u8]| {
            let mut out = vec![0; base.len()];
            _ = delta::apply(base, &delta, &mut out);
            out
        };
        note("delta", delta.len());
        if goes_wrong("delta missed") {
            base.to_vec()
        } else if goes_wrong("delta doubled") {
            patch(&patch(base))
        } else {
            patch(base)
        }
    }
}

pub fn flip_a_bit(bytes: &mut [u8]) {
    bytes[below(bytes.len())] ^= 1 << below(8);
}
