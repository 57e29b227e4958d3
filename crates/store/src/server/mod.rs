//! Giving extents out: as parcels for readers' hosts, uncut for their owners, or whole for repair.

mod catching_up;
mod salvage;

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use reshard_base::{ErrorKind, Hash, Result, checksum, timing::CUTS_LAST};
use reshard_net::Connection;
use reshard_plan::{Delta, Gather, Stencil};
use reshard_session::serve::{Failure, Served, reply, working};
use reshard_source::{Deltas, FarSites, Making, Outlet, Parcel, Share, Workshop, check_stencils};
use reshard_wire::{
    ExtentId, PublishId,
    chain::State,
    message::{
        Ask, Bridge, Form, Goal, Head, Hop, Notice, Order, ParcelName, Patch, PeerResponse, StoreResponse,
    },
};
use tokio::{
    sync::{OnceCell, Semaphore},
    time::Instant,
};

use crate::{
    cache::{Cache, Span, Whole},
    chains::{Chains, Part},
    copy::ExtentCopy,
    duties::Duties,
    fault::Fault,
};

/// Deltas and cuts of up to this many bytes are sent even if whole bytes are shorter, since those cost a rebuild.
const MIN_WHOLE_BYTES: u64 = 4096;
/// For how many pairs of a base and a publish one chain keeps its cuts.
const CUT_PER_CHAIN: usize = 2;

/// The deltas between two states of a chain, unless the store lacks some.
struct CutDeltas {
    between: (PublishId, State),
    deltas: Arc<OnceCell<Option<Arc<Deltas>>>>,
    asked: Instant,
}

/// The deltas that this store has lately cut, by writer group and extent. Their cuts wait here for their hosts.
#[derive(Default)]
struct LatelyCut(Mutex<BTreeMap<(u64, u32), Vec<CutDeltas>>>);

impl LatelyCut {
    fn trim(&self) {
        self.0.lock().retain(|_, kept| {
            kept.retain(|kept| kept.asked.elapsed() < CUTS_LAST);
            !kept.is_empty()
        });
    }

    fn cell(&self, base: PublishId, state: State) -> Arc<OnceCell<Option<Arc<Deltas>>>> {
        let mut chains = self.0.lock();
        let kept = chains.entry((state.id.publish.group, state.id.index)).or_default();
        let known = kept.extract_if(.., |kept| kept.between == (base, state)).next();
        let deltas = known.map(|known| known.deltas).unwrap_or_default();
        kept.insert(0, CutDeltas { between: (base, state), deltas: deltas.clone(), asked: Instant::now() });
        kept.truncate(CUT_PER_CHAIN);
        deltas
    }

    fn forget(&self, id: ExtentId) {
        self.0.lock().remove(&(id.publish.group, id.index));
    }
}

/// Whose request it is.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Asker {
    /// A host at another site.
    Far,
    /// One that another source would serve too, only later.
    Patient,
    /// Any other, such as a writer that fills its snapshot.
    Waiting,
}

/// Answers the requests of readers' hosts, and of other stores' repairs.
pub struct Server {
    chains: Arc<Chains>,
    cache: Arc<Cache>,
    workshop: Arc<Workshop>,
    outlet: Outlet,
    far_sites: FarSites,
    differences: Semaphore,
    lately_cut: LatelyCut,
    duties: Duties,
}

impl Part for Server {
    fn chains(&self) -> &Chains {
        &self.chains
    }
}

impl Server {
    pub(crate) fn new(chains: Arc<Chains>, cache: Arc<Cache>) -> Arc<Self> {
        let (workshop, outlet) = (Workshop::new(&chains.environment), Outlet::of_store(&chains.environment));
        let (far_sites, lately_cut, duties) = Default::default();
        let differences = Semaphore::new(catching_up::DIFFERENCES_AT_ONCE);
        Arc::new(Self { chains, cache, workshop, outlet, far_sites, differences, lately_cut, duties })
    }

    pub(crate) fn sent_bytes(&self) -> u64 {
        self.outlet.sent_bytes()
    }

    /// Lets go of the cuts that nobody has asked for lately.
    pub(crate) fn trim(&self) {
        self.workshop.trim();
        self.lately_cut.trim();
    }

    /// Sends the parcels that a host asks for.
    pub async fn answer(
        self: &Arc<Self>,
        connection: &mut Connection,
        Ask { goal, orders, is_optional, takes_coded, crossing, .. }: Ask,
    ) -> Served {
        let share = self.workshop.share(connection, &goal);
        // Its own link limits another site. So its requests are no duty, and no traffic that repair or saving yields to.
        if let Some(crossing) = crossing {
            connection.pace();
            let (site, environment) = (self.far_sites.of(&crossing), &self.chains.environment);
            let is_encrypted = connection.is_encrypted();
            let may_code = || takes_coded && environment.may_code(is_encrypted);
            let prepare =
                |order| site.take(environment, may_code(), self.parcel(&goal, order, (Asker::Far, &share)));
            return self.outlet.answer(connection, orders, false, prepare).await;
        }
        if is_optional && self.duties.are_pressing() {
            return reply(connection, PeerResponse::Declined, &[]).await;
        }
        let _duty = (!is_optional).then(|| self.duties.begin());
        self.chains.traffic.note();
        let asker = if is_optional { Asker::Patient } else { Asker::Waiting };
        self.outlet
            .answer(connection, orders, takes_coded, |order| self.parcel(&goal, order, (asker, &share)))
            .await
    }

    /// Notes the stencils that a host will ask for.
    pub fn expect(&self, notice: Notice) {
        self.workshop.expect(notice);
    }

    /// How many deltas lead from `base` to each state, if this store has them all. If it can give their difference
    /// instead, that counts as the most.
    pub fn count_hops(&self, base: PublishId, states: &[State]) -> Vec<Option<u32>> {
        let index = self.chains.index.lock();
        let count = |state: &State| match index.deltas_since(*state, base) {
            Some(deltas) => Some(deltas.len() as u32),
            None => catching_up::Ends::find(&index, base, *state).map(|_| u32::MAX),
        };
        states.iter().map(count).collect()
    }

    async fn parcel(
        self: &Arc<Self>,
        goal: &Goal,
        Order { extent, form }: Order,
        asker: (Asker, &Share),
    ) -> Result<Parcel> {
        let copy = self
            .chains
            .find_readable(ExtentId { publish: goal.publish, index: extent.index }, extent.digest)?;
        let cached = copy.memory.lock().is_some();
        match self.make(goal, &copy, form.clone(), asker).await {
            // Memory that fails its check leaves the cache, and the files may well be right.
            Err(error) if cached && error.kind == ErrorKind::NotFound => {
                self.make(goal, &copy, form, asker).await
            }
            parcel => parcel,
        }
    }

    async fn make(
        self: &Arc<Self>,
        goal: &Goal,
        copy: &Arc<ExtentCopy>,
        form: Form,
        (asker, share): (Asker, &Share),
    ) -> Result<Parcel> {
        match form {
            Form::Fingerprints(name, stencils) => {
                check_stencils(&stencils, copy.seal.len.into())?;
                let bytes = async { Ok(self.cache.read_whole(copy).await?) };
                self.workshop.fingerprints(copy.state(), bytes, Whole::check, name, stencils).await
            }
            Form::Uncut | Form::Deltas => {
                self.uncut(goal.base, copy, asker, matches!(form, Form::Uncut)).await
            }
            Form::Packed(name, gather) => self.packed(share, copy, name, &gather).await,
            Form::Patches(name, stencils) => self.patches(share, goal, copy, name, stencils).await,
        }
    }

    pub(crate) async fn uncut(
        self: &Arc<Self>,
        base: Option<PublishId>,
        copy: &Arc<ExtentCopy>,
        asker: Asker,
        may_be_whole: bool,
    ) -> Result<Parcel> {
        let shortest =
            async |hops: Vec<_>| match asker == Asker::Far && hops.len() > catching_up::MAX_UNMERGED {
                true => self.chains.environment.blocking(move || catching_up::merge(hops)).await,
                false => Ok(hops),
            };
        if let Some(base) = base
            && let Some(hops) = self.changes_since(copy.state(), base).await?
            && let hops = shortest(hops).await?
            && let seals = self.seals_of(&hops, copy, base)
            && let deltas = Deltas::new(hops)
            && deltas.bytes() <= MIN_WHOLE_BYTES.max(copy.seal.len.into())
        {
            return Ok(deltas.uncut(seals));
        }
        if !may_be_whole {
            return Err(reshard_base::Error::not_found("no short deltas lead there from that base"));
        }
        let _rebuilding = (asker == Asker::Waiting).then(|| self.chains.rebuilds.begin());
        Ok(Parcel::pooled(Head::Extent(copy.seal.clone()), self.cache.read_to_send(copy).await?))
    }

    /// The seals that hops from `base` to a copy lead to, or none if they lead back.
    fn seals_of(
        &self,
        hops: &[(Hop, Bytes)],
        copy: &Arc<ExtentCopy>,
        base: PublishId,
    ) -> Vec<reshard_wire::Seal> {
        let copies = self.chains.index.lock().deltas_since(copy.state(), base).unwrap_or_default();
        let seal = |(hop, _): &(Hop, _)| {
            Some(copies.iter().chain([copy]).find(|it| it.digest == hop.to)?.seal.clone())
        };
        hops.iter()
            .map(seal)
            .collect::<Option<_>>()
            .filter(|_| base < copy.seal.id.publish)
            .unwrap_or_default()
    }

    async fn packed(
        self: &Arc<Self>,
        share: &Share,
        copy: &Arc<ExtentCopy>,
        name: ParcelName,
        gather: &Gather,
    ) -> Result<Parcel> {
        let bytes = gather.check(copy.seal.len.into())?;
        let is_on_disk = copy.memory.lock().is_none();
        let room = if is_on_disk { share.take(Making::Read, bytes.into()).await } else { None };
        match self.cache.read(copy, gather).await? {
            Span::Memory(extent) => {
                drop(room);
                let parcel = self.workshop.pack(share, &extent.bytes, name, gather).await?;
                extent.verify(gather.span()).await.map(|()| parcel)
            }
            Span::Packed(bytes) => {
                Ok(Parcel::new(Head::Packed { sum: name.checksum(&bytes) }, vec![bytes.into()])
                    .counted_by(room))
            }
        }
    }

    async fn patches(
        self: &Arc<Self>,
        share: &Share,
        goal: &Goal,
        copy: &Arc<ExtentCopy>,
        name: ParcelName,
        stencils: Arc<[Stencil]>,
    ) -> Result<Parcel> {
        let (whole_bytes, base) = (check_stencils(&stencils, copy.seal.len.into())?, goal.base);
        if let Some(patches) = self.cuts(goal, copy, &stencils).await?
            && patches.iter().map(Patch::bytes).sum::<u64>() <= whole_bytes.max(MIN_WHOLE_BYTES)
        {
            return Ok(Parcel::of_patches(name, base, &patches));
        }
        let room = share.take(Making::of_pieces(base), whole_bytes).await;
        let extent = self.cache.read_whole(copy).await?;
        let pack = move || {
            let parcel = Parcel::of_pieces(name, base, &extent, &stencils)?.counted_by(room);
            extent.check().map(|()| parcel)
        };
        self.chains.environment.blocking(pack).await
    }

    async fn cuts(
        self: &Arc<Self>,
        goal: &Goal,
        copy: &Arc<ExtentCopy>,
        stencils: &Arc<[Stencil]>,
    ) -> Result<Option<Vec<Patch>>> {
        let state = copy.state();
        let Some(base) = goal.base else { return Ok(None) };
        // The deltas are copied, or keeping their cuts would keep memory from the next publish.
        let read = async || {
            let copied = |(hop, delta): (_, Bytes)| (hop, Bytes::copy_from_slice(&delta));
            let hops = self.changes_since(state, base).await?;
            Result::<_>::Ok(hops.map(|hops| Arc::new(Deltas::new(hops.into_iter().map(copied).collect()))))
        };
        let cell = self.lately_cut.cell(base, state);
        let Some(deltas) = cell.get_or_try_init(read).await? else { return Ok(None) };
        let patches = self.workshop.cut(goal, state.id.index, deltas, stencils).await;
        let patches = patches.inspect_err(|_| self.lately_cut.forget(state.id))?;
        match deltas.start().filter(|_| base.is_origin()) {
            Some(from) => self.bridge(copy, from, stencils.clone(), patches).await.map(Some),
            None => Ok(Some(patches)),
        }
    }

    /// Adds to cuts from an origin the sums that they lead to. So nobody need trust that the origin is the old version.
    async fn bridge(
        &self,
        copy: &Arc<ExtentCopy>,
        from: Hash,
        stencils: Arc<[Stencil]>,
        mut patches: Vec<Patch>,
    ) -> Result<Vec<Patch>> {
        let permit = self.workshop.reading_turn().await;
        let extent = self.cache.read_whole(copy).await?;
        let attach = move || {
            for (patch, stencil) in patches.iter_mut().zip(&*stencils) {
                Bridge { from, sum: stencil.sum_in(&extent) }.attach(patch);
            }
            drop(permit);
            extent.check().map(|()| patches)
        };
        self.chains.environment.blocking(attach).await
    }

    /// The deltas that lead from the extent's state in `base` to this one, in that order, if this store has them all.
    pub(crate) async fn deltas_since(
        self: &Arc<Self>,
        state: State,
        base: PublishId,
    ) -> Result<Option<Vec<(Hop, Bytes)>>, Fault> {
        let Some(copies) = self.chains.index.lock().deltas_since(state, base) else {
            return Ok(None);
        };
        let mut deltas = Vec::new();
        for copy in copies {
            let link = copy.link.as_ref().expect("the copy is a delta");
            let hop = Hop::new(link.parent.digest, copy.state().digest, link.len, link.sum);
            let read = match copy.cached_delta(&self.chains.index) {
                Some(bytes) => Ok((bytes, true)),
                None => self.on_disk(move |part| copy.read_delta(&part.chains.index)).await,
            };
            match read {
                Ok((bytes, true)) if base > state.id.publish => {
                    let Some(undone) = self.chains.environment.blocking(move || undo(hop, &bytes)).await?
                    else {
                        return Ok(None);
                    };
                    deltas.push(undone);
                }
                Ok((bytes, true)) => deltas.push((hop, bytes)),
                Err(Fault::Failed(error)) => return Err(error.into()),
                _ => return Ok(None),
            }
        }
        Ok(Some(deltas))
    }

    /// Sends a whole extent with its seal.
    pub async fn send_extent(
        self: &Arc<Self>,
        connection: &mut Connection,
        id: ExtentId,
        digest: Hash,
    ) -> Served {
        let copy = self.chains.find_readable(id, digest)?;
        let bytes = working(connection, async { Ok(self.cache.read_to_send(&copy).await?) }).await?;
        if !self.chains.environment.chooses_to_code(connection, &bytes) {
            return reply(connection, StoreResponse::Extent(copy.seal.clone()), &bytes).await;
        }
        let response = Result::<_>::Ok(StoreResponse::CodedExtent(copy.seal.clone()));
        connection.send_coded(&response, &bytes).await.map_err(Failure::Broken)
    }
}

/// The hop in the other direction, for a reader that goes back to an earlier version.
fn undo(hop: Hop, delta: &[u8]) -> Result<Option<(Hop, Bytes)>> {
    // The new checksum would vouch for whatever had happened to the delta in memory.
    if !hop.matches(delta) {
        return Ok(None);
    }
    let inverse = Delta::parse(delta)?.inverse()?;
    Ok(inverse.map(|it| (Hop::new(hop.to, hop.from, it.len() as u32, checksum(&it)), it.into())))
}
