//! Getting a chain from other stores, step by step.
//!
//! The store asks what the others have of the state and its ancestors, picks where to start, and climbs from there.
//! Each step is a delta's file as it is, or else the state whole: see [`super::mend`]. So the stores may have compacted
//! at different points, and each may be damaged, and a chain that is already here in part costs only the rest.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use reshard_base::{Error, ErrorKind, Result, timing::SOURCE_ANSWERS_WITHIN};
use reshard_session::Session;
use reshard_wire::{
    Durability,
    chain::{Ancestor, Condition, Link, State},
    salvage::RepairOrder,
};
use tokio::time::{Instant, timeout};

use super::{
    Repairer,
    mend::Mending,
    sources::{Ancestries, Purpose, Sources},
};
use crate::{
    arrival::{Offer, check_delta},
    chain::{Chain, MAX_CHAIN_LENGTH},
    chains::Part,
    copy::ExtentCopy,
    fault::Fault,
    file::Wanted,
    header::DeltaFrame,
    index::Anchor,
    verifier::Check,
};

/// The most holders, and the most stand-ins, that a writer's offer can make this store ask.
const MAX_HOLDERS_ASKED: usize = 4;
/// A climb can uncover damage that nobody knew of. It is tried this often, as long as that happens.
const MAX_CLIMBS: usize = 3;

/// The state that is wanted, and how.
#[derive(Clone, Copy)]
struct Goal {
    state: State,
    durability: Durability,
    /// Which of the files that are already here are read back.
    check: Check,
    /// Whether no other store will take it, so that it need only leave room for one publish.
    insists: bool,
    /// Whether it is worth fetching a base for.
    wants_base: bool,
    /// See [`RepairOrder::hopeless_for`].
    hopeless_since: Option<Instant>,
}

/// A state that this store can't rebuild, and what is known of it.
struct Rung<'a> {
    own: Ancestor,
    others: Vec<(&'a str, Ancestor)>,
    _anchor: Anchor,
}

impl Rung<'_> {
    fn all(&self) -> impl Iterator<Item = &Ancestor> {
        std::iter::once(&self.own).chain(self.others.iter().map(|(_, other)| other))
    }

    fn link(&self) -> Option<&Link> {
        let sound = self.all().filter(|known| known.delta == Condition::Sound);
        sound.chain(self.all()).find_map(|known| known.link.as_ref())
    }

    /// The form of the state's whole files, which a new one takes too: only files of one form mend each other block by block.
    fn is_coded(&self) -> Option<bool> {
        self.all().filter_map(|known| known.is_coded).max()
    }

    fn has_sound_copy(&self) -> bool {
        self.all().any(|known| known.whole == Condition::Sound || known.delta == Condition::Sound)
    }

    fn is_sound_elsewhere(&self) -> bool {
        self.others.iter().any(|(_, other)| other.is_sound)
    }

    /// Whether another store can give it as a base: from a whole file, or the chunks that this store's lacks.
    fn is_a_good_base(&self) -> bool {
        let is_good = |other: &Ancestor| {
            other.whole == Condition::Sound || other.is_sound && self.own.whole == Condition::Damaged
        };
        self.others.iter().any(|(_, other)| is_good(other))
    }
}

/// The states to get, newest first.
struct Ladder<'a> {
    rungs: Vec<Rung<'a>>,
    /// The chain of the oldest rung's parent, if the climb starts from that.
    ground: Option<(Chain, Anchor)>,
}

impl Ladder<'_> {
    /// Starts from the newest base that is to be had, unless a few deltas are all that is missing.
    fn shorten(&mut self) {
        let has_delta = |rung: &Rung| rung.all().any(|known| known.delta == Condition::Sound);
        let is_short = |(ground, _): &(Chain, _)| ground.deltas.len() + self.rungs.len() <= MAX_CHAIN_LENGTH;
        if self.ground.as_ref().is_some_and(is_short) && self.rungs.iter().all(has_delta) {
            return;
        }
        if let Some(place) = self.rungs.iter().position(Rung::is_a_good_base) {
            self.rungs.truncate(place + 1);
            self.ground = None;
        }
    }
}

impl Repairer {
    /// Makes sure that this store has a sound copy of an extent. What was lying around is read back first.
    pub async fn repair(self: &Arc<Self>, session: &Session, order: &RepairOrder) -> Result<()> {
        self.chains.check_fit()?;
        let _anchor = {
            let mut index = self.chains.index.lock();
            index.note_repair(order.id);
            index.anchor(order.id)
        };
        let state = State { id: order.id, digest: order.digest };
        let since = Instant::now().checked_sub(order.wanted_for);
        let goal = Goal {
            state,
            durability: self.chains.at_least(order.durability),
            check: since.map_or(Check::Unchecked, Check::Since),
            insists: order.insists,
            wants_base: true,
            hopeless_since: order.hopeless_for.and_then(|it| Instant::now().checked_sub(it)),
        };
        let sources = || Sources::new(session, &self.copying, &order.sources, Purpose::Repair);
        let work = async {
            if !order.lacks_only_deltas {
                self.chains.traffic.give_way().await;
            }
            let _turn = self.copying.turn(order.id).await;
            self.compactor.check_room(order).await?;
            Ok(match self.obtain(goal, sources()).await {
                Err(fault) => Box::pin(self.fall_back(goal, fault, order, sources)).await,
                obtained => obtained,
            })
        };
        let chain = self.chains.unless_disk(|disk| disk.hangs, work).await?.map_err(|fault| match fault {
            // The leader takes these two kinds for news of the sources.
            Fault::Failed(Error { kind: ErrorKind::NotFound | ErrorKind::Conflict, message, .. }) => {
                Error::unavailable(message)
            }
            fault => fault.into(),
        })?;
        self.chains.index.lock().list(order.id);
        self.chains.index.lock().note_confirmed(order.id.publish);
        self.compactor.note_repair(&chain);
        self.chains.check_fit()
    }

    /// Takes the goal from the archive, or else a state that the sources' deltas may lead on from.
    async fn fall_back<'a>(
        self: &Arc<Self>,
        goal: Goal,
        mut fault: Fault,
        order: &RepairOrder,
        sources: impl Fn() -> Sources<'a>,
    ) -> Result<Chain, Fault> {
        for archived in order.archived.as_deref().into_iter().chain(&order.more_archived) {
            let _anchor = self.chains.index.lock().anchor(archived.state.id);
            if matches!(fault, Fault::Failed(_)) || self.settled(goal, archived.state).await?.is_some() {
                break;
            }
            match self.copy_archived(archived, goal.durability).await {
                Ok(()) => return self.obtain(goal, sources()).await,
                Err(absence @ Fault::Absent(_)) => {
                    tracing::info!(?absence, "{} isn't in this place of the archive", archived.state.id);
                    // A store that didn't answer may still have what the archive lacks.
                    if !matches!(fault, Fault::Unreachable(_)) {
                        fault = absence;
                    }
                }
                Err(fault) => {
                    tracing::warn!(?fault, "{} can't be taken from the archive", archived.state.id);
                    return Err(fault);
                }
            }
        }
        Err(fault)
    }

    /// Takes a state's chain from the first of its holders that can give it, or else the end of the chain from the
    /// stand-ins together. The caller has anchored the state.
    ///
    /// A commit waits for this, and the writer can always send the extent whole. So every wait for another has an end.
    pub(crate) async fn take_over(
        self: &Arc<Self>,
        session: &Session,
        state: State,
        (holders, stand_ins): (&[String], &[String]),
        offer: &Offer,
    ) -> Result<Chain, Fault> {
        let goal = Goal {
            state,
            durability: offer.durability,
            check: Check::Unchecked,
            insists: offer.insists,
            wants_base: true,
            hopeless_since: None,
        };
        self.take_from(session, goal, (holders, stand_ins)).await
    }

    /// Brings a chain that is here in part up to `state`, so that a writer on this host needn't read it over the link.
    pub async fn catch_up(
        self: &Arc<Self>,
        session: &Session,
        state: State,
        holders: &[String],
    ) -> Result<()> {
        self.chains.check_fit()?;
        let _anchor = self.chains.index.lock().anchor(state.id);
        let goal = Goal {
            state,
            durability: self.chains.at_least(Durability::Memory),
            check: Check::Unchecked,
            insists: false,
            wants_base: false,
            hopeless_since: None,
        };
        let work = async { Ok(self.take_from(session, goal, (holders, &[])).await.map(drop)?) };
        self.chains.unless_disk(|disk| disk.is_slow, work).await
    }

    async fn take_from(
        self: &Arc<Self>,
        session: &Session,
        goal @ Goal { state, .. }: Goal,
        (holders, stand_ins): (&[String], &[String]),
    ) -> Result<Chain, Fault> {
        let turn = timeout(SOURCE_ANSWERS_WITHIN, self.copying.turn(state.id)).await;
        let _turn = turn.map_err(|_| self.chains.absent(state.id))?;
        let stand_ins = stand_ins.chunks(MAX_HOLDERS_ASKED).take(1);
        for holder in holders.chunks(1).take(MAX_HOLDERS_ASKED).chain(stand_ins) {
            let Some(_permit) = self.copying.permit_to_take_from(&holder[0]).await else { continue };
            match self.obtain(goal, Sources::new(session, &self.copying, holder, Purpose::HandOver)).await {
                Ok(chain) => {
                    // Readers of the next delta don't need the base.
                    chain.base.uncache();
                    return Ok(chain);
                }
                Err(Fault::Failed(error)) => return Err(error.into()),
                Err(_) => {}
            }
        }
        Err(self.chains.absent(state.id))
    }

    /// The caller has the chain's turn.
    async fn obtain(self: &Arc<Self>, goal: Goal, mut sources: Sources<'_>) -> Result<Chain, Fault> {
        if let Some(chain) = self.settled(goal, goal.state).await? {
            return Ok(chain);
        }
        let (mut known, mut result) = (None, None);
        for _ in 0..MAX_CLIMBS {
            let ancestries = sources.ancestries(goal.state).await;
            let now_known = Some((self.chains.index.lock().ancestry(goal.state), ancestries.clone()));
            if std::mem::replace(&mut known, now_known) == known {
                break;
            }
            let ladder = self.ladder(goal, ancestries, &mut sources).await?;
            if ladder.ground.is_none() && !goal.wants_base {
                return Err(self.chains.absent(goal.state.id));
            }
            match self.climb(goal, ladder, &mut sources).await {
                Err(fault @ (Fault::Absent(_) | Fault::Damaged(_) | Fault::Unreachable(_))) => {
                    result = Some(fault)
                }
                done => return done,
            }
        }
        Err(sources.give_up(goal.state, result.expect("it has climbed once")))
    }

    /// The state's chain, if this store has it sound.
    async fn settled(self: &Arc<Self>, goal: Goal, state: State) -> Result<Option<Chain>> {
        match self.verifier.settle(state, goal.durability, goal.check).await {
            Ok(chain) => Ok(Some(chain)),
            Err(Fault::Failed(error)) => Err(error),
            Err(_) => Ok(None),
        }
    }

    /// Goes back from the goal, until it meets a state that this store has or nobody knows a parent.
    async fn ladder<'a>(
        self: &Arc<Self>,
        goal: Goal,
        mut ancestries: Ancestries<'a>,
        sources: &mut Sources<'a>,
    ) -> Result<Ladder<'a>> {
        let (mut ladder, mut next) = (Ladder { rungs: Vec::new(), ground: None }, Some(goal.state));
        while let Some(state) = next {
            let anchor = self.chains.index.lock().anchor(state.id);
            if let Some(chain) = self.settled(goal, state).await? {
                ladder.ground = Some((chain, anchor));
                break;
            }
            let (own, others) = (self.chains.index.lock().ancestor(state), ancestries.remove(&state));
            let mut rung = Rung { own, others: others.unwrap_or_default(), _anchor: anchor };
            // A store's answer ends at the first gap in its chain, and it may have what lies below that. Even where this
            // store has the delta, another may have a base that it compacted there, and no other may be left.
            let has_enough =
                rung.has_sound_copy() && ladder.rungs.iter().chain([&rung]).any(Rung::is_sound_elsewhere);
            if !has_enough && rung.others.len() < sources.answering().len() {
                ancestries = sources.ancestries(state).await;
                rung.others = ancestries.remove(&state).unwrap_or_default();
            }
            next = rung.link().map(|link| link.parent);
            ladder.rungs.push(rung);
        }
        ladder.shorten();
        Ok(ladder)
    }

    /// A step that fails isn't the end, since a later state may be whole somewhere, if only in a file without a header.
    async fn climb(
        self: &Arc<Self>,
        goal: Goal,
        ladder: Ladder<'_>,
        sources: &mut Sources<'_>,
    ) -> Result<Chain, Fault> {
        let (mut has_parent, mut failure) = (ladder.ground.is_some(), None);
        for (place, rung) in ladder.rungs.iter().enumerate().rev() {
            // A put may be waiting for the few deltas that a chain lacks. And a failed step is mostly one of many, since a
            // source has dropped the chain meanwhile. They copy nothing, and hold up the repair of later versions.
            if ladder.ground.is_none() && failure.is_none() {
                sources.give_way(&self.chains.traffic).await;
            }
            // A damaged delta is replaced wherever it lies, but a new one is held to the limit as a writer's is.
            if let Some(link) = rung.link().filter(|_| has_parent && rung.own.delta == Condition::Missing) {
                self.compactor.fold_if_full(link.parent).await?;
                // Those that this store took as a stand-in join the chain together with it.
                let above =
                    ladder.rungs[..place].iter().rev().take_while(|it| it.own.delta == Condition::Sound);
                self.compactor.make_way(link.parent, 1 + above.count()).await?;
            }
            if has_parent && self.copy_delta(goal, rung, sources).await? {
                continue;
            }
            failure = self.try_whole(goal, rung, sources).await.err();
            if let Some(Fault::Failed(error)) = failure {
                return Err(error.into());
            }
            has_parent = failure.is_none();
        }
        failure.map_or(Ok(()), Err)?;
        let chain = self.verifier.settle(goal.state, goal.durability, Check::Unchecked).await?;
        // A delta with a right checksum may be in quarantine for giving wrong bytes, and then so does the other store's.
        if ladder.rungs.iter().any(|rung| rung.own.delta == Condition::Damaged) {
            let (chain, span) = (chain.clone(), 0..chain.head().seal.len as usize);
            self.on_disk(move |part| {
                chain.read(&part.chains.index, Wanted::Again, |all| {
                    all.scan(&part.chains.files, span, |_, _| {})
                })
            })
            .await?;
        }
        Ok(chain)
    }

    /// Gets the rung's state whole. Every version above a lost base would otherwise try all states below it once more.
    async fn try_whole(
        self: &Arc<Self>,
        goal: Goal,
        rung: &Rung<'_>,
        sources: &mut Sources<'_>,
    ) -> Result<(), Fault> {
        let state = rung.own.state;
        if goal.hopeless_since.is_some_and(|since| self.copying.was_defeated_since(state, since)) {
            return Err(Fault::Absent(format!("the same files have just failed to give {}", state.id)));
        }
        let copied =
            self.copy_whole((&rung.own, rung.is_coded()), goal.durability, goal.insists, sources).await;
        // A hand-over hasn't tried everything.
        if matches!(copied, Err(Fault::Absent(_)))
            && sources.are_all_heard()
            && sources.purpose == Purpose::Repair
        {
            self.copying.note_defeat(state);
        }
        copied
    }

    /// Tells whether this store now has the rung's delta.
    async fn copy_delta(
        self: &Arc<Self>,
        goal: Goal,
        rung: &Rung<'_>,
        sources: &mut Sources<'_>,
    ) -> Result<bool> {
        let Some(link) = rung.link() else { return Ok(false) };
        if rung.own.delta == Condition::Sound {
            return Ok(true);
        }
        if goal.durability == Durability::Memory {
            // Unlike a writer's delta, it may take the last room: what a store once held must fit again, in any order.
            _ = Box::pin(self.compactor.make_room_for_delta(link)).await;
        }
        let (mut arrival, place) = (self.cache.buffer_for_delta(link).await?, DeltaFrame::of(link).delta());
        let (delta, own_link) = (&mut arrival.buffer[place], link.clone());
        match self.on_disk(move |part| part.chains.find_delta(&own_link)).await {
            Ok(own) => delta.copy_from_slice(&own),
            Err(Fault::Failed(error)) => return Err(error),
            Err(_) => {
                let holders = rung.others.iter().filter(|(_, other)| other.link.is_some());
                let holders = Vec::from_iter(holders.map(|(source, _)| *source));
                if !sources.fetch_delta(holders, link, delta).await {
                    let Some(pieced) = self.piece_delta_together(link, sources).await? else {
                        return Ok(false);
                    };
                    delta.copy_from_slice(&pieced);
                }
            }
        }
        if check_delta(link, delta).is_err() {
            return Ok(false);
        }
        let copy = ExtentCopy::of_delta(link.clone(), arrival.buffer);
        self.keep_mended(copy.clone(), arrival.counted, goal.durability, Mending::default()).await?;
        copy.uncache_delta();
        self.repaired_bytes.fetch_add(link.len.into(), Relaxed);
        Ok(true)
    }
}
