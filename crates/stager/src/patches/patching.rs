//! The patches of one publish for one set of views, on their way to this host.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use reshard_base::{Error, Hash, Result};
use reshard_memory::Pool;
use reshard_plan::{Layout, Stencil};
use reshard_session::Session;
use reshard_source::Parcel;
use reshard_transfer::pull::{Pull, Reach, Tally, Transfer};
use reshard_wire::{
    HoldId, Located, Manifest, Selector,
    message::{Fingerprint, Goal, Head, Keepers, ParcelName, Patch, Resolved},
};

use super::{
    orders::{Orders, Wanted},
    shelf::{Shelf, Shelved},
};
use crate::{
    repairs::{await_completion, await_unreadable},
    staging::check_same_order,
};

/// One view's patches.
pub struct ViewPatches {
    /// The byte order of the view's plan.
    pub order: Hash,
    /// One with each extent that the view takes anything of, in order.
    pub patches: Vec<(u32, Patch)>,
}

/// The patches of one publish for one set of views. Dropping it stops its pulls.
pub(crate) struct Patching {
    session: Arc<Session>,
    pub goal: Goal,
    pub(super) shelf: Arc<Shelf>,
    pull: Pull,
    tally: Tally,
}

impl Patching {
    pub(super) fn start(
        session: &Arc<Session>,
        goal: Goal,
        layout: &Arc<Layout>,
        orders: Arc<Orders>,
        reach: Reach,
        pool: Option<Arc<Pool>>,
    ) -> Self {
        let tally = Tally::default();
        let transfer = Transfer {
            session: session.clone(),
            goal: goal.clone(),
            layout: layout.clone(),
            weights: orders.parcels.iter().map(|wanted| wanted.bytes as u32).collect(),
            takes_patches: goal.base.is_some(),
            reach,
            tally: Some(tally.clone()),
        };
        let shelf = Arc::new(Shelf { orders, base: goal.base, pool, contents: Default::default() });
        let pull = Pull::start(transfer, shelf.clone());
        pull.want(true);
        Self { session: session.clone(), goal, shelf, pull, tally }
    }

    /// Where its bytes have come from so far.
    pub fn tally(&self) -> &Tally {
        &self.tally
    }

    pub(super) fn orders(&self) -> &Arc<Orders> {
        &self.shelf.orders
    }

    /// The packed bytes of its views.
    pub fn view_bytes(&self) -> u64 {
        self.orders().bytes
    }

    /// The bytes that it has in memory.
    pub(super) fn bytes(&self) -> u64 {
        self.shelf.contents.borrow().bytes
    }

    /// Why it has stopped in favour of a whole transfer, if it has.
    pub fn given_up(&self) -> Option<&'static str> {
        self.shelf.contents.borrow().given_up
    }

    /// Pulls the patches of these extents.
    pub fn locate(&self, manifest: &Manifest) {
        self.pull.locate(manifest);
    }

    /// Returns once it has given up, or has the patches of exactly the extents that the commit names.
    pub async fn fill(&self, read: (HoldId, &Selector), resolved: &Resolved) -> Result<()> {
        self.locate(&resolved.manifest);
        await_completion(&self.session, &self.goal.model, read, resolved, &self.pull).await?;
        let contents = self.shelf.contents.borrow();
        match contents.arrivals.iter().all(|shelved| self.is_in(&resolved.manifest, shelved)) {
            true => Ok(()),
            false => Err(Error::unavailable("what was pulled ahead isn't what was committed")),
        }
    }

    /// Whether a parcel leads to the state that a version's manifest names.
    fn is_in(&self, manifest: &Manifest, shelved: &Shelved) -> bool {
        let extent = self.orders().parcels[shelved.parcel as usize].extent;
        manifest.extents.get(extent as usize).is_some_and(|entry| entry.digest == shelved.digest)
    }

    /// A view's patches, after [`Self::fill`], or else why the view must be staged whole.
    pub fn patches_of(&self, view: Hash) -> Result<ViewPatches, &'static str> {
        let (place, order) = self.place_and_order(view);
        Ok(ViewPatches { order, patches: self.patches_at(place)? })
    }

    /// A view's place among the views, and the byte order of its plan.
    pub(super) fn place_and_order(&self, view: Hash) -> (usize, Hash) {
        let place = self.orders().place_of(view).expect("it was opened for this view");
        (place, self.orders().views[place].order)
    }

    fn patches_at(&self, place: usize) -> Result<Vec<(u32, Patch)>, &'static str> {
        let contents = self.shelf.contents.borrow();
        let parcels = (0..self.orders().parcels.len() as u32).filter_map(|parcel| contents.get(parcel));
        let patches = parcels.filter_map(|shelved| self.patch_at(place, shelved));
        contents.given_up.map_or_else(|| Ok(patches.collect()), Err)
    }

    /// A view's patch in a parcel, with its extent, if it has one there.
    pub(super) fn patch_at(&self, place: usize, shelved: &Shelved) -> Option<(u32, Patch)> {
        let Wanted { extent, takers, .. } = &self.orders().parcels[shelved.parcel as usize];
        let (_, takes) = &takers[takers.binary_search_by_key(&place, |(view, _)| *view).ok()?];
        Some((*extent, takes.patch(&shelved.patches, self.goal.base)))
    }

    /// Whether the parcels that came in these places still have their checksums. A reader pulls what it isn't sent.
    pub(super) fn are_sound(&self, arrivals: Range<usize>) -> bool {
        let contents = self.shelf.contents.borrow();
        let describe = |Shelved { parcel, digest, head, body, .. }: &Shelved| {
            (self.orders().name(*parcel, *digest), head.clone(), body.clone())
        };
        let Some(parcels) = contents.arrivals.get(arrivals) else { return false };
        let parcels = Vec::from_iter(parcels.iter().map(describe));
        drop(contents);
        let are_sound =
            parcels.iter().all(|(name, head, body)| head.split(*name, self.goal.base, body).is_ok());
        if !are_sound {
            tracing::warn!("patches of model {:?} were damaged in this host's memory", self.goal.model);
        }
        are_sound
    }

    /// A parcel for a twin, pulled first if it isn't here yet.
    pub async fn relay(&self, name: ParcelName, extent: Arc<Located>) -> Result<Parcel> {
        check_same_order(self.orders().order, name.order)?;
        if !self.orders().parcels_of(extent.index).contains(&name.index) {
            return Err(Error::invalid(format!("extent {} has no parcel {}", extent.index, name.index)));
        }
        if self.shelf.contents.borrow().get(name.index).is_none() {
            self.pull.hurry(name.index, extent).await;
        }
        let contents = self.shelf.contents.borrow();
        let shelved = contents.get(name.index).filter(|shelved| shelved.digest == name.digest);
        let Shelved { head, body, .. } =
            shelved.ok_or_else(|| Error::not_found("this relay didn't get the parcel"))?;
        Ok(Parcel::new(Head::Patches(head.clone()), vec![body.clone()]))
    }
}

/// Pulls pieces of a held version whole, from keepers or stores. `pieces` must be in the order of their extents,
/// with one stencil for each.
pub async fn pull_pieces(
    (session, keepers): (&Arc<Session>, Keepers),
    model: &str,
    read: (HoldId, &Selector),
    resolved: &Resolved,
    pieces: Vec<(u32, Stencil)>,
) -> Result<Vec<Bytes>> {
    let lens = Vec::from_iter(pieces.iter().map(|(_, stencil)| stencil.bytes()));
    let check = |at: usize, bytes: Bytes| (bytes.len() as u64 == lens[at]).then_some(bytes);
    pull_each((session, keepers), model, read, resolved, (pieces, false), check).await
}

/// [`pull_pieces`] for only their fingerprints.
pub async fn pull_fingerprints(
    (session, keepers): (&Arc<Session>, Keepers),
    model: &str,
    read: (HoldId, &Selector),
    resolved: &Resolved,
    pieces: Vec<(u32, Stencil)>,
) -> Result<Vec<Fingerprint>> {
    pull_each((session, keepers), model, read, resolved, (pieces, true), |_, bytes| {
        Fingerprint::decode(&bytes)
    })
    .await
}

/// Gives what `check` makes of the answer for each piece.
async fn pull_each<T>(
    (session, keepers): (&Arc<Session>, Keepers),
    model: &str,
    read: (HoldId, &Selector),
    resolved: &Resolved,
    (pieces, are_fingerprints): (Vec<(u32, Stencil)>, bool),
    check: impl Fn(usize, Bytes) -> Option<T>,
) -> Result<Vec<T>> {
    assert!(pieces.is_sorted_by(|one, next| one.0 < next.0), "pieces are in the order of their extents");
    let layout = session.layout(resolved.version.layout, None).await?;
    let goal = Goal {
        model: model.to_owned(),
        layout: layout.hash(),
        model_bytes: layout.bytes(),
        publish: resolved.version.publish,
        base: None,
    };
    let orders = Arc::new(Orders { are_fingerprints, ..Orders::of_pieces(pieces) });
    let patching =
        Patching::start(session, goal, &layout, orders.clone(), Reach::Keepers(keepers.into(), None), None);
    tokio::select! {
        biased;
        filled = patching.fill(read, resolved) => filled?,
        // Fingerprints only save time, so they aren't worth waiting for an absent store.
        () = await_unreadable(&patching.pull), if are_fingerprints => {
            return Err(Error::unavailable(format!("no store gives all of version {}", resolved.version.number)));
        }
    }
    let patches = patching.patches_at(0).expect("without a budget it never gives up");
    let checked = |(at, (_, patch))| match patch {
        Patch::Whole(bytes) => check(at, bytes),
        Patch::Cuts(_) => None,
    };
    let answers = patches.into_iter().enumerate().map(checked).collect::<Option<_>>();
    answers.ok_or_else(|| Error::unavailable("a store didn't send the piece that it was asked for"))
}
