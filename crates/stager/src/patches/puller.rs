//! The task that asks for one publish's patches, and keeps what comes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use reshard_base::{Context, Error, Hash, Result, timing::PATIENCE};
use reshard_proto::{
    Located, PublishId,
    message::{
        Basis, Bundle, Bundles, DataRequest, DataResponse, Patch, PatchOrder, PatchRelay, PatchRequest,
    },
};
use reshard_session::{Session, exchange, expect};
use tokio::{
    sync::{mpsc, watch},
    task::JoinSet,
    time::{Instant, sleep},
};

use super::{
    orders::Orders,
    routes::{Routes, Source},
};
use crate::{Tally, pull::Membership, repairs::Progress};

/// How often sources are checked for silence.
const CHECK_EVERY: Duration = Duration::from_millis(100);
/// After this many extents have come whole that were stored as deltas, and if they are most, the rest will too.
const SURPRISES_TO_GIVE_UP: usize = 4;

/// Which patches are wanted.
pub(super) struct Goal {
    pub session: Arc<Session>,
    pub model: String,
    pub publish: PublishId,
    /// Without one, the pieces come whole, however large they are.
    pub basis: Option<Basis>,
    pub orders: Arc<Orders>,
    pub tally: Tally,
}

impl Goal {
    fn base(&self) -> Option<PublishId> {
        self.basis.map(|basis| basis.publish)
    }
}

/// The patches that have come.
#[derive(Default)]
pub(super) struct Shelf {
    /// Each extent's bundle, with the digest that it leads to.
    pub bundles: BTreeMap<u32, (Hash, Bundle)>,
    /// Their extents, in the order in which they came.
    pub arrivals: Vec<u32>,
    /// The extents that no source would give when they were last located.
    pub stuck: BTreeSet<u32>,
    /// Why a whole transfer is better after all. The bundles have been dropped.
    pub given_up: Option<&'static str>,
}

/// Says where extents are, which starts their pulls.
pub(super) struct Locate {
    pub extents: Vec<Located>,
    /// Those of them that were stored whole.
    pub whole: Vec<u32>,
    /// Whether another host waits for them.
    pub from_stores: bool,
}

type Answer = (Source, Vec<u32>, Result<Bundles>);

pub(super) struct Puller {
    goal: Arc<Goal>,
    shelf: watch::Sender<Shelf>,
    progress: watch::Sender<Progress>,
    routes: Routes,
    requests: JoinSet<Answer>,
    began: Instant,
    bytes: u64,
    stored_whole: BTreeSet<u32>,
    surprises: usize,
}

impl Puller {
    pub fn new(goal: Arc<Goal>, shelf: watch::Sender<Shelf>, progress: watch::Sender<Progress>) -> Self {
        Self {
            goal,
            shelf,
            progress,
            routes: Routes::default(),
            requests: JoinSet::new(),
            began: Instant::now(),
            bytes: 0,
            stored_whole: BTreeSet::new(),
            surprises: 0,
        }
    }

    pub async fn run(mut self, mut inputs: mpsc::UnboundedReceiver<Locate>, membership: Option<Membership>) {
        while !self.has_ended() {
            self.send_requests();
            tokio::select! {
                biased;
                Some(answer) = self.requests.join_next() => match answer {
                    Ok(answer) => self.take(answer),
                    Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                    Err(_) => return,
                },
                input = inputs.recv() => match input {
                    Some(input) => self.locate(input, membership.as_ref()),
                    None => return,
                },
                () = sleep(CHECK_EVERY), if !self.requests.is_empty() => {}
            }
        }
        self.progress.send_replace(Progress::Complete);
    }

    fn has_ended(&self) -> bool {
        let shelf = self.shelf.borrow();
        shelf.given_up.is_some() || shelf.bundles.len() == self.goal.orders.extents.len()
    }

    fn locate(&mut self, Locate { extents, whole, from_stores }: Locate, membership: Option<&Membership>) {
        if let Some(Membership { me, cohort }) = membership {
            self.routes.set_cohort(&cohort.borrow().members, me);
        }
        self.stored_whole.extend(whole);
        self.shelf.send_if_modified(|shelf| {
            for located in extents {
                let wanted = self.goal.orders.extents.get(&located.index);
                if let Some(wanted) = wanted.filter(|_| !shelf.bundles.contains_key(&located.index)) {
                    shelf.stuck.remove(&located.index);
                    self.routes.locate(located, wanted.bytes, from_stores);
                }
            }
            false
        });
    }

    fn send_requests(&mut self) {
        for (source, extents) in self.routes.poll(self.began.elapsed()) {
            let goal = self.goal.clone();
            self.goal.session.environment.spawn_in(&mut self.requests, async move {
                let answer = ask(&goal, &source, &extents).await;
                let answer = answer.context(|| format!("pulling patches from {}", source.address));
                (source, extents.iter().map(|located| located.index).collect(), answer)
            });
        }
    }

    fn take(&mut self, (source, asked, answer): Answer) {
        match answer {
            Ok(Bundles { found, lacking }) => {
                self.keep(&source, found);
                self.routes.answered(self.began.elapsed(), &source, &asked, &lacking);
            }
            Err(error) => {
                self.goal.session.note(&error);
                self.routes.failed(&source);
            }
        }
        let stuck = self.routes.take_stuck();
        if !stuck.is_empty() {
            self.shelf.send_modify(|shelf| shelf.stuck.extend(stuck.iter().map(|stuck| stuck.extent)));
            let lacking = stuck.iter().find(|stuck| stuck.lacking).map(|stuck| stuck.extent);
            self.progress.send_replace(Progress::Stuck { lacking });
        }
    }

    fn keep(&mut self, source: &Source, found: Vec<Bundle>) {
        let (sent, mut covered, mut new) = (found.iter().map(Bundle::bytes).sum(), 0, Vec::new());
        for bundle in found {
            // Another source may have been quicker.
            let Some(digest) = self.routes.located(bundle.extent).map(|located| located.digest) else {
                continue;
            };
            self.routes.arrived(bundle.extent);
            self.bytes += bundle.bytes();
            covered += self.goal.orders.extents[&bundle.extent].bytes;
            let is_whole = bundle.patches.iter().all(|patch| matches!(patch, Patch::Whole(_)));
            self.surprises += usize::from(is_whole && !self.stored_whole.contains(&bundle.extent));
            new.push((bundle.extent, (digest, bundle)));
        }
        self.goal.tally.received(&source.address, source.kind(), sent, covered);
        self.goal.session.counters.staged_bytes.fetch_add(covered, Relaxed);
        let given_up = self.reason_to_give_up(new.len());
        self.shelf.send_modify(|shelf| match given_up {
            None => {
                shelf.arrivals.extend(new.iter().map(|(extent, _)| extent));
                shelf.bundles.extend(new);
            }
            Some(_) => *shelf = Shelf { given_up, ..Shelf::default() },
        });
    }

    /// Patches that have all come are kept, whatever their size.
    fn reason_to_give_up(&self, new: usize) -> Option<&'static str> {
        let arrived = self.shelf.borrow().bundles.len() + new;
        if self.goal.basis.is_none() || arrived == self.goal.orders.extents.len() {
            None
        } else if self.surprises >= SURPRISES_TO_GIVE_UP && self.surprises > arrived / 2 {
            Some("the stores have no deltas from the version that it had")
        } else if self.bytes > self.goal.orders.limit() {
            Some("too much has changed since the version that it had")
        } else {
            None
        }
    }
}

/// Makes one request. It fails unless the answer settles some extent, and all of it is what was asked for.
async fn ask(goal: &Goal, source: &Source, extents: &[Located]) -> Result<Bundles> {
    goal.tally.asked(&source.address);
    let mut connection = goal.session.connect(&source.address, PATIENCE).await?;
    let response = exchange(&mut connection, &request(goal, source, extents)).await?;
    connection.recycle();
    let mut bundles = expect!(response, DataResponse::Bundles(bundles) => bundles)?;
    let asked = |extent: u32| extents.iter().find(|located| located.index == extent);
    let is_right = |bundle: &Bundle| {
        asked(bundle.extent).is_some_and(|located| {
            bundle.is(goal.orders.name(located.index, located.digest), goal.base())
                && bundle.patches.len() == goal.orders.extents[&located.index].stencils.len()
        })
    };
    if !bundles.found.iter().all(is_right) {
        return Err(Error::unavailable("their checksum is wrong"));
    }
    bundles.lacking.retain(|extent| asked(*extent).is_some());
    if bundles.found.is_empty() && bundles.lacking.is_empty() {
        return Err(Error::unavailable("the answer is empty"));
    }
    Ok(bundles)
}

fn request(goal: &Goal, source: &Source, extents: &[Located]) -> DataRequest {
    let Goal { model, publish, orders, .. } = goal;
    if let Some(basis) = goal.basis.filter(|_| source.is_relay) {
        let (model, extents) = (model.clone(), extents.to_vec());
        return DataRequest::RelayPatches(PatchRelay {
            model,
            publish: *publish,
            basis,
            views: orders.key,
            extents,
        });
    }
    let order = |located: &Located| PatchOrder {
        name: orders.name(located.index, located.digest),
        stencils: orders.extents[&located.index].stencils.clone(),
    };
    DataRequest::Patches(PatchRequest {
        publish: *publish,
        base: goal.base(),
        orders: extents.iter().map(order).collect(),
    })
}
