//! What a set of views takes of each extent. It stays the same from version to version.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use reshard_base::{Error, Hash, encode};
use reshard_plan::{Demand, Layout, Loom, Plan, Stencil, Weave};
use reshard_session::{Environment, Recent};
use reshard_wire::{
    Manifest, PublishId,
    message::{MAX_STENCIL_BYTES, ParcelName, Patch},
};

use crate::planning::PlanBudget;

/// How many sets of views a model keeps the stencils of. It has several while readers come and go, or lag.
const ORDERS_KEPT: usize = 6;

/// The stencils of one parcel. An extent has one parcel, unless many views overlap in it too finely for strands.
pub(crate) struct Wanted {
    pub extent: u32,
    /// No two are equal.
    pub stencils: Arc<[Stencil]>,
    /// Each view's place in [`Orders::views`] and what it takes, sorted.
    pub takers: Vec<(usize, Takes)>,
    /// The packed bytes of all stencils.
    pub bytes: u64,
}

/// Which of a parcel's stencils make one view's piece.
#[derive(Clone)]
pub(crate) enum Takes {
    /// The one at this place.
    Stencil(usize),
    /// The stencils are strands, since views overlap.
    Strands(Arc<Loom>),
}

impl Takes {
    /// The view's patch, from those of the stencils. If those have no cuts or don't fit together, it has no cuts.
    /// Its reader refuses that unless the extent's state is the same.
    pub fn patch(&self, patches: &[Patch], base: Option<PublishId>) -> Patch {
        match self {
            Self::Stencil(place) => patches[*place].clone(),
            Self::Strands(loom) => Patch::weave(loom, patches, base).unwrap_or(Patch::Cuts(Vec::new())),
        }
    }
}

/// One view's name and byte order.
#[derive(Clone, Copy, serde::Serialize)]
pub(crate) struct OrderedView {
    pub view: Hash,
    pub order: Hash,
}

pub(crate) struct Orders {
    /// See [`key_of`].
    pub key: Hash,
    /// Names the stencils, so that two builds that would order them differently share no parcel.
    pub order: Hash,
    pub views: Vec<OrderedView>,
    /// In the order of their extents.
    pub parcels: Vec<Wanted>,
    /// For each extent up to the last that has a parcel, and one more, how many parcels come before it.
    pub(super) firsts: Vec<u32>,
    /// The packed bytes of all parcels.
    pub bytes: u64,
    /// Whether only the pieces' fingerprints are wanted.
    pub are_fingerprints: bool,
}

/// Names some views. It is equal on hosts that can relay patches to each other.
pub(crate) fn key_of<'a>(views: impl IntoIterator<Item = &'a Demand>) -> Hash {
    Hash::of(&encode(&Vec::from_iter(views.into_iter().map(Demand::hash))))
}

impl Orders {
    fn of_views(layout: &Layout, views: &[Demand]) -> Self {
        let plans = Vec::from_iter(views.iter().map(|view| Plan::new(layout, view)));
        let (mut ordered, mut pieces) = (Vec::new(), Vec::new());
        for (place, (view, plan)) in views.iter().zip(&plans).enumerate() {
            ordered.push(OrderedView { view: view.hash(), order: plan.order() });
            let piece = |(extent, _)| Some((extent, place, plan.stencil(layout, extent)?));
            pieces.extend(plan.extents().filter_map(piece));
        }
        pieces.sort_by_key(|(extent, view, _)| (*extent, *view));
        let of_extent =
            |pieces| woven(layout, &plans, pieces).map_or_else(|| parcels_of_extent(pieces), |it| vec![it]);
        Self::new(
            key_of(views),
            ordered,
            pieces.chunk_by(|one, next| one.0 == next.0).flat_map(of_extent).collect(),
        )
    }

    /// The orders of one view without a name. `pieces` are in the order of their extents, with one stencil for each.
    pub fn of_pieces(pieces: Vec<(u32, Stencil)>) -> Self {
        let parcels =
            pieces.into_iter().flat_map(|(extent, stencil)| parcels_of_extent(&[(extent, 0, stencil)]));
        Self::new(Hash::default(), Vec::new(), parcels.collect())
    }

    fn new(key: Hash, views: Vec<OrderedView>, mut parcels: Vec<Wanted>) -> Self {
        let (mut distinct, mut firsts) = (BTreeMap::new(), Vec::new());
        for (wanted, place) in parcels.iter_mut().zip(0..) {
            // A request names shared stencils once.
            let alike = distinct
                .entry(Hash::of(&encode(&wanted.stencils)))
                .or_insert_with(|| wanted.stencils.clone());
            wanted.stencils = alike.clone();
            firsts.resize(wanted.extent as usize + 1, place);
        }
        firsts.push(parcels.len() as u32);
        let hashes = parcels.iter().map(|wanted| Hash::of(&encode(&(wanted.extent, &wanted.stencils))));
        let order = Hash::of(&encode(&Vec::from_iter(hashes)));
        Self {
            key,
            order,
            views,
            bytes: parcels.iter().map(|wanted| wanted.bytes).sum(),
            parcels,
            firsts,
            are_fingerprints: false,
        }
    }

    pub fn name(&self, index: u32, digest: Hash) -> ParcelName {
        ParcelName { digest, demand: self.key, order: self.order, index }
    }

    pub fn place_of(&self, view: Hash) -> Option<usize> {
        self.views.iter().position(|ordered| ordered.view == view)
    }

    pub fn parcels_of(&self, extent: u32) -> Range<u32> {
        self.firsts
            .get(extent as usize..)
            .and_then(<[_]>::first_chunk)
            .map_or(0..0, |[first, end]| *first..*end)
    }

    /// The packed bytes that the views take of an extent.
    pub fn bytes_of(&self, extent: u32) -> u64 {
        self.parcels_of(extent).map(|parcel| self.parcels[parcel as usize].bytes).sum()
    }

    /// The share of what the views take of these extents that was stored whole.
    pub fn whole_share(&self, manifests: &[&Manifest]) -> f64 {
        let entries = || manifests.iter().flat_map(|manifest| manifest.extents.iter());
        match entries().filter(|entry| !entry.is_delta).map(|entry| self.bytes_of(entry.index)).sum::<u64>() {
            0 => 0.0,
            whole => whole as f64 / entries().map(|entry| self.bytes_of(entry.index)).sum::<u64>() as f64,
        }
    }
}

/// One parcel of strands, if views with different stencils share elements. Those then cross the link once.
fn woven(layout: &Layout, plans: &[Plan], pieces: &[(u32, usize, Stencil)]) -> Option<Wanted> {
    let mut distinct = Vec::<(&Stencil, &Plan)>::new();
    let places = Vec::from_iter(pieces.iter().map(|(_, view, stencil)| {
        distinct.iter().position(|(other, _)| *other == stencil).unwrap_or_else(|| {
            distinct.push((stencil, &plans[*view]));
            distinct.len() - 1
        })
    }));
    let (extent, plans) = (pieces[0].0, Vec::from_iter(distinct.iter().map(|(_, plan)| *plan)));
    let Weave { strands, looms } = (plans.len() > 1).then(|| Weave::of(layout, &plans, extent))??;
    let takes =
        |(loom, (stencil, _)): (Loom, (&Stencil, _))| match strands.iter().position(|it| it == stencil) {
            Some(place) => Takes::Stencil(place),
            None => Takes::Strands(loom.into()),
        };
    let takes = Vec::from_iter(looms.into_iter().zip(distinct).map(takes));
    let takers =
        pieces.iter().zip(places).map(|((_, view, _), place)| (*view, takes[place].clone())).collect();
    Some(Wanted { extent, takers, bytes: strands.iter().map(Stencil::bytes).sum(), stencils: strands.into() })
}

/// Views that take the same elements share a stencil, so that it crosses the link once.
fn parcels_of_extent(pieces: &[(u32, usize, Stencil)]) -> Vec<Wanted> {
    let mut parcels = Vec::<(Vec<Stencil>, Vec<(usize, Takes)>, u64)>::new();
    for (_, view, stencil) in pieces {
        let known = parcels.iter_mut().find_map(|(stencils, takers, _)| {
            Some((stencils.iter().position(|other| other == stencil)?, takers))
        });
        if let Some((place, takers)) = known {
            takers.push((*view, Takes::Stencil(place)));
            continue;
        }
        if parcels.last().is_none_or(|(.., bytes)| bytes + stencil.bytes() > MAX_STENCIL_BYTES) {
            parcels.push(Default::default());
        }
        let (stencils, takers, bytes) = parcels.last_mut().expect("there is one now");
        takers.push((*view, Takes::Stencil(stencils.len())));
        stencils.push(stencil.clone());
        *bytes += stencil.bytes();
    }
    let finish = |(stencils, takers, bytes): (Vec<_>, _, _)| Wanted {
        extent: pieces[0].0,
        stencils: stencils.into(),
        takers,
        bytes,
    };
    parcels.into_iter().map(finish).collect()
}

/// The orders that a model has lately needed.
pub(crate) struct RecentOrders {
    recent: Recent<Arc<Orders>, ORDERS_KEPT>,
    budget: Arc<PlanBudget>,
}

impl RecentOrders {
    pub fn new(budget: Arc<PlanBudget>) -> Self {
        Self { recent: Recent::default(), budget }
    }

    /// It gives `None` if they don't fit the budget.
    pub async fn get(
        &self,
        environment: &Environment,
        layout: &Arc<Layout>,
        views: &[Demand],
    ) -> Option<Arc<Orders>> {
        let plan = async {
            let (budget, layout, views) = (self.budget.clone(), layout.clone(), views.to_vec());
            let plan = move || budget.charge(&layout, &views, || Orders::of_views(&layout, &views));
            environment.blocking(plan).await.ok_or_else(|| Error::full("the budget for plans is used up"))
        };
        let key = Hash::of(&encode(&(layout.hash(), key_of(views))));
        self.recent.get_or_fetch(key, plan).await.ok()
    }
}
