//! Cutting deltas for readers' views.
//!
//! Decoding a delta costs as much as dozens of narrow cuts, and a fleet asks for the same stencils in every version. So
//! the first request for a delta cuts it for every stencil that its chain was lately asked for, and the cuts wait here
//! for their hosts.
#![expect(clippy::disallowed_types, reason = "the order of the stencils changes no cut, and wakes nobody")]

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::StreamExt;
use parking_lot::Mutex;
use reshard_base::{Error, Hash, Result, timing::CUTS_LAST};
use reshard_net::Connection;
use reshard_plan::{Cutter, Delta, Stencil};
use reshard_proto::{
    ExtentId, PublishId,
    message::{Bundle, Bundles, DataResponse, MAX_ORDER_BYTES, Patch, PatchOrder, PatchRequest},
};
use reshard_session::serve::{Served, reply, working};
use tokio::{sync::Semaphore, time::Instant};

use super::{Store, deltas::StoredDelta, fault::Fault};

/// An answer takes no more extents once it has this many bytes.
const ANSWER_BYTES: u64 = 4 << 20;
/// Cuts of up to this many bytes are sent even if the pieces are shorter, since pieces cost a read of the whole extent.
const MIN_WHOLE_BYTES: u64 = 4096;
/// How many of a request's extents are worked on at a time.
const ORDERS_AT_ONCE: usize = 4;
/// The most deltas that are being cut at a time. Each has a cutter of some megabytes.
const MAX_CUTTERS: usize = 8;
/// How long a chain's stencils outlast the last request. It spans several of a slow trainer's steps.
const STENCILS_LAST: Duration = Duration::from_secs(15 * 60);
/// A stencil is forgotten once this many deltas in a row were cut for it in vain.
const MAX_UNUSED_CUTS: u8 = 2;
/// The remembered stencils of a chain take at most this many times its extent, which bounds the work done on a guess.
const MAX_COVERAGE: u64 = 8;

/// A stencil that a chain was asked for.
#[derive(Default)]
struct Habit {
    /// Of the chain's newest delta.
    cut: Option<Bytes>,
    unused_cuts: u8,
}

/// What is remembered of the requests for one extent of one writer group.
struct Habits {
    stencils: HashMap<Stencil, Habit>,
    /// The delta that the cuts are of, with the digests of its two states.
    delta: Option<(ExtentId, Hash, Hash)>,
    asked: Instant,
}

type SharedHabits = Arc<tokio::sync::Mutex<Habits>>;

pub(super) struct Cuts {
    /// By group and extent. A chain is locked while it is cut, so that hosts which ask together wait for one decoding.
    chains: Mutex<BTreeMap<(u64, u32), SharedHabits>>,
    turns: Arc<Semaphore>,
    cutters: Mutex<Vec<Cutter>>,
}

impl Cuts {
    pub fn new(threads: usize) -> Self {
        let turns = Semaphore::new(threads.min(MAX_CUTTERS)).into();
        Self { chains: Mutex::default(), turns, cutters: Mutex::default() }
    }

    /// Frees what no request has needed for a while.
    pub fn trim(&self, open_groups: &BTreeSet<u64>) {
        let mut is_idle = true;
        self.chains.lock().retain(|(group, _), habits| {
            let Ok(mut habits) = habits.try_lock() else {
                is_idle = false;
                return true;
            };
            let idle = habits.asked.elapsed();
            is_idle &= idle > CUTS_LAST;
            if idle > CUTS_LAST && habits.delta.take().is_some() {
                habits.stencils.values_mut().for_each(|habit| habit.cut = None);
            }
            idle < if open_groups.contains(group) { STENCILS_LAST } else { CUTS_LAST }
        });
        if is_idle {
            self.cutters.lock().clear();
        }
    }

    fn habits(&self, id: ExtentId) -> SharedHabits {
        let new = || Arc::new(Habits { stencils: HashMap::new(), delta: None, asked: Instant::now() }.into());
        self.chains.lock().entry((id.publish.group, id.index)).or_insert_with(new).clone()
    }

    /// Decodes a delta once, and cuts it for each stencil.
    fn cut(&self, delta: &StoredDelta, stencils: &[&Stencil]) -> Result<Vec<Bytes>> {
        let mut cutter = self.cutters.lock().pop().unwrap_or_default();
        cutter.load_between(&Delta::parse(&delta.bytes)?, delta.parent_digest, delta.digest)?;
        let mut all = Vec::new();
        let ranges = cutter.cut_all(stencils, &mut all)?;
        self.cutters.lock().push(cutter);
        all.shrink_to_fit();
        let all = Bytes::from(all);
        Ok(ranges.into_iter().map(|range| all.slice(range)).collect())
    }
}

impl Habits {
    /// Makes `delta` the one that the cuts are of, unless they are of a newer one.
    fn turn_to(&mut self, delta: &StoredDelta) -> bool {
        let name = (delta.id, delta.parent_digest, delta.digest);
        if self.delta.is_some_and(|(newest, ..)| newest > delta.id) {
            return false;
        }
        if self.delta.replace(name) != Some(name) {
            self.stencils.retain(|_, habit| {
                *habit = Habit { cut: None, unused_cuts: habit.unused_cuts + 1 };
                habit.unused_cuts <= MAX_UNUSED_CUTS
            });
        }
        true
    }

    /// The cuts of these stencils, if all have been made.
    fn take(&mut self, stencils: &[Stencil]) -> Option<Vec<Bytes>> {
        let take = |stencil| {
            let habit = self.stencils.get_mut(stencil)?;
            habit.unused_cuts = 0;
            habit.cut.clone()
        };
        stencils.iter().map(take).collect()
    }

    /// Cuts `delta` for the stencils that are `asked` for, and for the remembered ones that have no cut yet.
    fn cut(
        &mut self,
        cuts: &Cuts,
        delta: &StoredDelta,
        asked: &[Stencil],
        extent_len: u64,
    ) -> Result<Vec<Bytes>> {
        let coverage: u64 = self.stencils.keys().map(Stencil::bytes).sum();
        if coverage > MAX_COVERAGE * extent_len {
            self.stencils.clear();
        }
        for stencil in asked {
            self.stencils.entry(stencil.clone()).or_default();
        }
        let (stencils, habits): (Vec<_>, Vec<_>) =
            self.stencils.iter_mut().filter(|(_, habit)| habit.cut.is_none()).unzip();
        for (habit, cut) in habits.into_iter().zip(cuts.cut(delta, &stencils)?) {
            habit.cut = Some(cut);
        }
        Ok(self.take(asked).expect("each was just cut"))
    }
}

impl Store {
    /// Sends the patches of the request's first extents.
    pub async fn patches(self: &Arc<Self>, connection: &mut Connection, request: PatchRequest) -> Served {
        self.traffic.note();
        let bundles = working(connection, self.bundles(request)).await?;
        let bytes = bundles.found.iter().map(Bundle::bytes).sum();
        reply(connection, DataResponse::Bundles(bundles), &[]).await?;
        self.outlet.count(bytes);
        Ok(())
    }

    async fn bundles(
        self: &Arc<Self>,
        PatchRequest { publish, base, orders }: PatchRequest,
    ) -> Result<Bundles> {
        let answer = async |order: PatchOrder| (order.name, self.patches_of(publish, base, order).await);
        let mut answers = futures::stream::iter(orders.into_iter().map(answer)).buffered(ORDERS_AT_ONCE);
        let (mut bundles, mut bytes) = (Bundles::default(), 0);
        while bytes < ANSWER_BYTES
            && let Some((name, patches)) = answers.next().await
        {
            match patches {
                Ok(patches) => {
                    let bundle = Bundle::new(name, base, patches);
                    bytes += bundle.bytes();
                    bundles.found.push(bundle);
                }
                Err(Fault::Failed(error)) => return Err(error),
                Err(_) => bundles.lacking.push(name.extent),
            }
        }
        Ok(bundles)
    }

    async fn patches_of(
        self: &Arc<Self>,
        publish: PublishId,
        base: Option<PublishId>,
        PatchOrder { name, stencils }: PatchOrder,
    ) -> Result<Vec<Patch>, Fault> {
        let id = ExtentId { publish, index: name.extent };
        let copy = self.find_readable(id, name.digest)?;
        let (extent_len, stencils) = (u64::from(copy.seal.len), Arc::<[Stencil]>::from(stencils));
        let whole_bytes = check_stencils(&stencils, extent_len)?;
        let deltas = match base {
            Some(base) if base == publish => Some(Vec::new()),
            Some(base) => self.deltas_since(id, name.digest, base).await?,
            None => None,
        };
        if let Some(deltas) = deltas {
            let mut cuts = vec![Vec::new(); stencils.len()];
            for delta in deltas {
                let hop = self.cuts_of(delta, &stencils, extent_len).await?;
                cuts.iter_mut().zip(hop).for_each(|(cuts, cut)| cuts.push(cut));
            }
            let patches: Vec<_> = cuts.into_iter().map(Patch::Cuts).collect();
            if patches.iter().map(Patch::bytes).sum::<u64>() <= whole_bytes.max(MIN_WHOLE_BYTES) {
                return Ok(patches);
            }
        }
        let extent = self.read_whole(&copy).await?;
        let pack = move |stencil: &Stencil| {
            let mut piece = vec![0; stencil.bytes() as usize];
            stencil.pack_window(&extent, 0, &mut piece);
            Patch::Whole(piece.into())
        };
        Ok(self.environment.blocking(move || stencils.iter().map(pack).collect()).await)
    }

    async fn cuts_of(
        self: &Arc<Self>,
        delta: StoredDelta,
        stencils: &Arc<[Stencil]>,
        extent_len: u64,
    ) -> Result<Vec<Bytes>> {
        let mut habits = self.patch_cuts.habits(delta.id).lock_owned().await;
        habits.asked = Instant::now();
        let is_newest = habits.turn_to(&delta);
        if is_newest && let Some(cuts) = habits.take(stencils) {
            return Ok(cuts);
        }
        // A reader that catches up mustn't keep those waiting that want the newest delta.
        let habits = is_newest.then_some(habits);
        let turn = self.patch_cuts.turns.clone().acquire_owned().await;
        let (store, stencils) = (self.clone(), stencils.clone());
        let cut = move || {
            let _turn = turn;
            match habits {
                Some(mut habits) => habits.cut(&store.patch_cuts, &delta, &stencils, extent_len),
                None => store.patch_cuts.cut(&delta, &Vec::from_iter(stencils.iter())),
            }
        };
        self.environment.blocking(cut).await
    }
}

/// Gives the packed bytes of all the stencils.
fn check_stencils(stencils: &[Stencil], extent_len: u64) -> Result<u64> {
    let mut bytes = 0;
    for stencil in stencils {
        bytes += u64::from(stencil.check(extent_len)?);
        if bytes > MAX_ORDER_BYTES {
            return Err(Error::invalid(format!(
                "the stencils of one extent take at most {MAX_ORDER_BYTES} bytes"
            )));
        }
    }
    Ok(bytes)
}
