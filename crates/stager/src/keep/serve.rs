//! Answering an order from what is kept, after fetching what is missing.

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use futures::StreamExt;
use reshard_base::{Error, Result};
use reshard_plan::{Layout, MAX_PARCEL_BYTES, Stencil};
use reshard_source::{Deltas, Parcel, Resident, Share, check_stencils};
use reshard_transfer::fetch::{Fetch, Source};
use reshard_wire::{
    Located, PublishId,
    message::{Form, Goal, Head, Order, Patch, Tier},
};

use super::{Job, Keep, chain::Base, intake::EARLIER_BASES};
use crate::uncut::cut_whole;

/// How many deltas of one batch are being taken ahead at a time.
const DELTAS_AHEAD: usize = 256;

/// Why a keeper has cut no parcel.
enum Miss {
    /// It won't take the extent uncut, so a store must cut it.
    Declined,
    /// The base that the parcel was made of has failed its check, and is gone.
    Damaged,
    Failed(Error),
}

impl From<Error> for Miss {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

fn lacking() -> Error {
    Error::not_found("this keeper doesn't have the extent")
}

impl Keep {
    /// Gives a parcel to a host of this site. An order that `is_passed_on` has come from another keeper.
    pub async fn parcel(
        self: &Arc<Self>,
        share: &Share,
        (goal, layout): (&Goal, &Arc<Layout>),
        Order { extent, form }: Order,
        is_passed_on: bool,
    ) -> Result<Parcel> {
        if extent.index >= layout.extent_count() || extent.addresses_for(goal.base.is_some()).next().is_none()
        {
            return Err(Error::invalid(format!(
                "extent {} is not in the layout, or has no store",
                extent.index
            )));
        }
        if self.is_gone(goal.publish) {
            return Err(lacking());
        }
        let job = self.job(goal, layout, extent);
        if let (Form::Patches(name, stencils), Some(base)) = (&form, goal.base)
            && let Some(deltas) = { job.kept.chain.lock().deltas(&self.room, base, job.state()) }
            && let Ok(patches) = self.workshop.cut(goal, job.extent.index, &deltas, stencils).await
        {
            return Ok(Parcel::of_patches(*name, goal.base, &patches));
        }
        // This future is large, and a sync makes one of the above for each extent.
        Box::pin(self.fetch_and_cut(share, job, form, is_passed_on)).await
    }

    async fn fetch_and_cut(
        self: &Arc<Self>,
        share: &Share,
        job: Job,
        form: Form,
        is_passed_on: bool,
    ) -> Result<Parcel> {
        if matches!(form, Form::Packed(..)) && self.is_far(&job.extent) && job.kept.chain.lock().is_empty() {
            // That may wait for hosts that are starting, and one of them may become the keeper.
            self.is_wanted(&job).await;
        }
        // The asker's table is out of date. Fetching for it would make the extent cross twice.
        let (table, index) = (self.table(), job.extent.index);
        if let Some(keeper) = table.first(index).filter(|keeper| *keeper != self.me)
            && !is_passed_on
            && self.is_far(&job.extent)
            && table.spares(index).all(|spare| spare != self.me)
            && job.kept.chain.lock().recipe(job.state()).is_none()
            && let Ok(parcel) = self.pass_on(keeper, &job, &form).await
        {
            return Ok(parcel);
        }
        let mut parcel = self.cut(share, &job, &form).await;
        if matches!(parcel, Err(Miss::Damaged)) {
            parcel = self.cut(share, &job, &form).await;
        }
        match parcel {
            Ok(parcel) => Ok(parcel),
            Err(Miss::Declined)
                if self.is_far(&job.extent) && !matches!(form, Form::Uncut | Form::Deltas) =>
            {
                self.forward(&job, &form).await
            }
            Err(Miss::Declined | Miss::Damaged) => Err(lacking()),
            Err(Miss::Failed(error)) => Err(error),
        }
    }

    /// Begins to take extents that this host will be asked for, and cuts their deltas for the stencils on notice.
    pub fn take_ahead(self: &Arc<Self>, goal: &Goal, layout: &Arc<Layout>, extents: Vec<Arc<Located>>) {
        if extents.is_empty() {
            return;
        }
        let (keep, goal, layout) = (self.clone(), goal.clone(), layout.clone());
        self.session.environment.spawn(async move {
            // Whoever asks is told what fails.
            let take = async |extent: Arc<Located>| match goal.base {
                Some(base) => {
                    _ = keep.patches(&keep.job(&goal, &layout, extent), base, &Arc::default()).await
                }
                None => {
                    let (_turn, job) = (keep.bases_ahead.acquire().await, keep.job(&goal, &layout, extent));
                    if keep.is_far(&job.extent) && keep.is_wanted(&job).await && keep.keeps(job.extent.index)
                    {
                        _ = keep.whole(&job, true).await;
                        keep.bases_ahead.add_permits(keep.more_bases_ahead.forget_permits(1));
                    }
                }
            };
            futures::stream::iter(extents).for_each_concurrent(DELTAS_AHEAD, take).await;
        });
    }

    async fn cut(self: &Arc<Self>, share: &Share, job: &Job, form: &Form) -> Result<Parcel, Miss> {
        let (workshop, base, is_far) = (&self.workshop, job.goal.base, self.is_far(&job.extent));
        let all = 0..job.len() as usize;
        match form {
            Form::Deltas => {
                let path = base
                    .and_then(|base| job.kept.chain.lock().path(base, job.state()))
                    .ok_or(Miss::Declined)?;
                let (hops, seals) =
                    path.iter().map(|link| ((link.hop, link.bytes.clone()), link.seal.clone())).unzip();
                Ok(Deltas::new(hops).uncut(seals))
            }
            Form::Uncut => {
                drop(job.kept.crossing.lock().await);
                let whole = self.rebuilt(job).await.ok_or(Miss::Declined)?;
                self.check(job, &whole, all).await?;
                Ok(Parcel::pooled(Head::Extent(whole.bytes.seal().clone()), whole.bytes.clone())
                    .yielding(is_far))
            }
            Form::Packed(_, gather) => {
                gather.check(job.len())?;
                self.note_whole_read(job.goal.layout);
                let parcel = self.cut_from(share, job, &self.whole(job, is_far).await?, form).await?;
                // A far site takes a dense version from its keepers, and that is a sync itself.
                Ok(parcel.yielding(job.extent.is_delta || !is_far))
            }
            Form::Fingerprints(name, stencils) => {
                check_stencils(stencils, job.len())?;
                let whole =
                    async { self.rebuilt(job).await.map(|base| base.bytes.clone()).ok_or_else(lacking) };
                let (kept, model) = (job.kept.clone(), self.model.clone());
                let check = move |whole: &Resident| kept.check(&model, whole, all)();
                let parcel = workshop.fingerprints(job.state(), whole, check, *name, stencils.clone()).await;
                parcel.map_err(|_| Miss::Declined)
            }
            Form::Patches(name, stencils) => {
                check_stencils(stencils, job.len())?;
                if let Some(base) = base
                    && let Some(patches) = self.patches(job, base, stencils).await?
                {
                    return Ok(Parcel::of_patches(*name, Some(base), &patches));
                }
                // A reader that lacks a few pieces isn't worth a whole extent's crossing.
                self.cut_from(share, job, &self.whole(job, false).await?, form).await
            }
        }
    }

    async fn cut_from(
        &self,
        share: &Share,
        job: &Job,
        whole: &Arc<Base>,
        form: &Form,
    ) -> Result<Parcel, Miss> {
        let tools = (&self.session.environment, &*self.workshop, share);
        let (parcel, span) = cut_whole(tools, &whole.bytes, job.goal.base, form).await?;
        self.check(job, whole, span).await.map(|()| parcel)
    }

    /// Checks the bytes that a parcel was made of, once the parcel has its checksum.
    async fn check(&self, job: &Job, whole: &Arc<Base>, span: Range<usize>) -> Result<(), Miss> {
        // A short check costs about what the parcel's checksum did, so it waits for no thread, and behind no rebuild.
        let (is_short, check) =
            (span.len() <= MAX_PARCEL_BYTES, job.kept.check(&self.model, &whole.bytes, span));
        let checked = if is_short { check() } else { self.room.work(|_| check()).await };
        checked.map_err(|_| Miss::Damaged)
    }

    /// The cuts from `base`, or `None` if the pieces must go whole.
    async fn patches(
        self: &Arc<Self>,
        job: &Job,
        base: PublishId,
        stencils: &Arc<[Stencil]>,
    ) -> Result<Option<Vec<Patch>>, Miss> {
        let find = || job.kept.chain.lock().deltas(&self.room, base, job.state());
        for _ in 0..2 {
            if find().is_none() {
                if self.is_far(&job.extent) && !self.is_wanted(job).await {
                    return Err(Miss::Declined);
                }
                if !job.goal.leads_forward() {
                    return self.patches_back(job, base, stencils).await.map(Some).ok_or(Miss::Declined);
                }
                self.fetch_deltas(job, base, true).await?;
            }
            let Some(deltas) = find() else { return Ok(None) };
            match self.workshop.cut(&job.goal, job.extent.index, &deltas, stencils).await {
                Err(error) if deltas.check().is_err() => self.drop_damaged(job, &error),
                patches => return Ok(Some(patches?)),
            }
        }
        Err(lacking().into())
    }

    /// The cuts back to an earlier state, as after a revert. Only a store can make that change, but it need cross only once.
    async fn patches_back(
        &self,
        job: &Job,
        base: PublishId,
        stencils: &Arc<[Stencil]>,
    ) -> Option<Vec<Patch>> {
        if base.is_origin() || !self.is_far(&job.extent) {
            return None;
        }
        let deltas = self.forward_uncut(job).await.ok()?;
        self.workshop.cut(&job.goal, job.extent.index, &deltas, stencils).await.ok()
    }

    /// Fetches what a path from `base` lacks. If `may_be_whole`, a store that has no such path may send the extent.
    async fn fetch_deltas(
        self: &Arc<Self>,
        job: &Job,
        base: PublishId,
        may_be_whole: bool,
    ) -> Result<(), Miss> {
        let (kept, wanted) = (&job.kept, (base, job.state()));
        let (mut pathless, arrivals) = (kept.pathless.lock().await, kept.arrivals.load(Relaxed));
        let has_path = || kept.chain.lock().path(base, job.state()).is_some();
        let has_state = || kept.chain.lock().recipe(job.state()).is_some();
        if has_path() || *pathless == Some(wanted) && has_state() {
            return Ok(());
        }
        let fits = || self.room.fits_deltas(job.len() / 2);
        if !fits() {
            // Without its delta, the extent's base would be of no more use.
            self.forwarded.trim(|publish| publish < job.goal.publish);
        }
        self.make_room_for_own(fits).then_some(()).ok_or(Miss::Declined)?;
        let gap = kept.chain.lock().gap(base, job.state());
        if gap != wanted {
            self.fetch_from_stores(&job.between(Some(gap.0), gap.1), false).await;
        }
        let (all, may_be_whole) = (job.between(Some(base), job.state()), may_be_whole && !has_state());
        // A holder that has taken the chain over lacks its older deltas, and would send the extent. The other may have them.
        let is_far_behind = job.goal.publish.sequence.abs_diff(base.sequence) > 1 && self.is_far(&job.extent);
        if !has_path() && may_be_whole && is_far_behind && job.extent.is_delta {
            self.fetch_from_stores(&all, false).await;
        }
        if !has_path() {
            self.fetch_from_stores(&all, may_be_whole).await;
        }
        *pathless = (!has_path()).then_some(wanted);
        match has_path() || has_state() {
            true => Ok(()),
            // It came, and didn't fit.
            false if kept.arrivals.load(Relaxed) > arrivals => Err(Miss::Declined),
            false => Err(lacking().into()),
        }
    }

    /// The job's extent, which is fetched if need be and if it `may_cross`.
    async fn whole(self: &Arc<Self>, job: &Job, may_cross: bool) -> Result<Arc<Base>, Miss> {
        if let Some(whole) = self.rebuilt(job).await {
            return Ok(whole);
        }
        if !may_cross || !self.is_wanted(job).await {
            return Err(Miss::Declined);
        }
        let (job, _alone) = (job.between(None, job.state()), job.kept.basing.lock().await);
        let is_here = || job.kept.chain.lock().recipe(job.state()).is_some();
        // All who waited for a failed crossing hear of it. Served late from a neighbour, they would wait for the next one too.
        if !is_here() && !job.has_just_failed(true) {
            let _reserved = self.reserve_base(&job).ok_or(Miss::Declined)?;
            let (table, order) = (self.table(), job.order());
            // A sync waits for this, and a sick neighbour would be slow even to say that it lacks the extent.
            let sick = self.sick.lock().clone();
            let neighbours = self.neighbours(&table, &job.extent).into_iter();
            let neighbours = neighbours.filter(|host| !sick.iter().any(|sick| sick == host));
            let neighbours =
                Vec::from_iter(neighbours.map(|address| Source::optional(Tier::Keeper, address)));
            let mut fetch = Fetch::parcel(&self.session, &job.goal, &order, neighbours);
            while !is_here()
                && let Some((_, answer)) = fetch.next().await
            {
                if let Ok(answer) = answer {
                    _ = self.take(&job, answer).await;
                }
            }
            if !is_here() {
                // Only a joiner wants a sparse version whole, and a sync needs the same link.
                if job.extent.is_delta {
                    self.room.patching.give_way().await;
                }
                let _crossing = job.kept.crossing.lock().await;
                self.fetch_from_stores(&job, true).await;
            }
        }
        Ok(self.rebuilt(&job).await.ok_or_else(lacking)?)
    }

    /// The job's extent, if a base that is here leads to it. It fetches only deltas.
    async fn rebuilt(self: &Arc<Self>, job: &Job) -> Option<Arc<Base>> {
        let recipe = || job.kept.chain.lock().recipe(job.state());
        if recipe().is_none() {
            let base = job.kept.chain.lock().base_before(job.goal.publish).filter(|_| job.extent.is_delta)?;
            self.fetch_deltas(job, base, false).await.ok()?;
        }
        let _alone = job.kept.rebuilding.lock().await;
        let (recipe, room) = (recipe()?, &self.room);
        let start = recipe.0.state;
        let whole = recipe.follow(room).await.inspect_err(|error| self.drop_damaged(job, error)).ok()?;
        if start != whole.state {
            job.kept.chain.lock().add_base(whole.clone(), if room.fits_whole(0) { EARLIER_BASES } else { 0 });
        }
        Some(whole)
    }
}
