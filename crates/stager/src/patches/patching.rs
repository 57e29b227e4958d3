//! The patches of one publish for one set of views, on their way to this host.

use std::sync::Arc;

use bytes::Bytes;
use reshard_base::{Error, Hash, Result, timing::PATCHES_GATHER_FOR};
use reshard_plan::Stencil;
use reshard_proto::{
    HoldId, Located, Manifest,
    message::{Bundle, Bundles, Patch, Resolved},
};
use reshard_session::Session;
use tokio::{
    sync::{mpsc, watch},
    time::timeout,
};

use super::{
    orders::{Orders, Wanted},
    puller::{Goal, Locate, Puller, Shelf},
};
use crate::{
    Tally,
    pull::Membership,
    repairs::{Progress, await_completion},
};

/// An answer to another host takes no more bundles once it has this many bytes.
const RELAYED_BYTES: u64 = 1 << 20;

/// One view's patches.
pub struct ViewPatches {
    /// The byte order of the view's plan.
    pub order: Hash,
    /// One with each extent that the view takes anything of, in order.
    pub patches: Vec<(u32, Patch)>,
}

/// The patches of one publish for one set of views. Dropping it stops its pulls.
pub(crate) struct Patching {
    pub(super) goal: Arc<Goal>,
    inputs: mpsc::UnboundedSender<Locate>,
    pub(super) shelf: watch::Receiver<Shelf>,
    progress: watch::Receiver<Progress>,
}

impl Patching {
    pub(super) fn start(goal: Goal, membership: Option<Membership>) -> Self {
        let (goal, (inputs, receiver)) = (Arc::new(goal), mpsc::unbounded_channel());
        let (shelf, progress) = (watch::Sender::default(), watch::Sender::default());
        let patching =
            Self { goal: goal.clone(), inputs, shelf: shelf.subscribe(), progress: progress.subscribe() };
        patching.goal.session.environment.spawn(Puller::new(goal, shelf, progress).run(receiver, membership));
        patching
    }

    /// Where its bytes have come from so far.
    pub fn tally(&self) -> &Tally {
        &self.goal.tally
    }

    /// The packed bytes of its views.
    pub fn view_bytes(&self) -> u64 {
        self.goal.orders.bytes
    }

    /// Why it has stopped in favour of a whole transfer, if it has.
    pub fn given_up(&self) -> Option<&'static str> {
        self.shelf.borrow().given_up
    }

    /// Pulls the patches of these extents.
    pub fn locate(&self, manifest: &Manifest) {
        if !self.inputs.is_closed() {
            let whole =
                manifest.extents.iter().filter(|entry| !entry.is_delta).map(|entry| entry.index).collect();
            _ = self.inputs.send(Locate { extents: manifest.located().collect(), whole, from_stores: false });
        }
    }

    /// Returns once it has given up, or has the patches of exactly the extents that the commit names.
    pub async fn fill(&self, hold: HoldId, resolved: &Resolved) -> Result<()> {
        let Goal { session, model, .. } = &*self.goal;
        self.locate(&resolved.manifest);
        await_completion(session, model, hold, resolved, self.progress.clone(), |current| {
            self.locate(current)
        })
        .await?;
        let committed =
            |extent: u32| resolved.manifest.extents.get(extent as usize).map(|entry| entry.digest);
        match self
            .shelf
            .borrow()
            .bundles
            .iter()
            .all(|(extent, (digest, _))| committed(*extent) == Some(*digest))
        {
            true => Ok(()),
            false => Err(Error::unavailable("what was pulled ahead isn't what was committed")),
        }
    }

    /// A view's patches, after [`Self::fill`], or else why the view must be staged whole.
    pub fn patches_of(&self, view: Hash) -> Result<ViewPatches, &'static str> {
        let (place, order) = self.place_and_order(view);
        Ok(ViewPatches { order, patches: self.patches_at(place)? })
    }

    /// A view's place among the views, and the byte order of its plan.
    pub(super) fn place_and_order(&self, view: Hash) -> (usize, Hash) {
        let place = self.goal.orders.place_of(view).expect("it was opened for this view");
        (place, self.goal.orders.views[place].order)
    }

    fn patches_at(&self, place: usize) -> Result<Vec<(u32, Patch)>, &'static str> {
        let shelf = self.shelf.borrow();
        if let Some(reason) = shelf.given_up {
            return Err(reason);
        }
        let patch =
            |(_, bundle): &(Hash, Bundle)| Some((bundle.extent, self.patch_at(place, bundle)?.clone()));
        Ok(shelf.bundles.values().filter_map(patch).collect())
    }

    /// A view's patch in a bundle, if it takes anything of that extent.
    pub(super) fn patch_at<'a>(&self, place: usize, bundle: &'a Bundle) -> Option<&'a Patch> {
        Some(&bundle.patches[self.goal.orders.extents[&bundle.extent].views.binary_search(&place).ok()?])
    }

    /// Patches for another host, read through from the stores if they aren't here yet.
    pub async fn relay(&self, extents: Vec<Located>) -> Result<Bundles> {
        let asked: Vec<u32> = extents.iter().map(|located| located.index).collect();
        if !asked.iter().all(|extent| self.goal.orders.extents.contains_key(extent)) {
            return Err(Error::invalid("these views take nothing of an extent that was asked for"));
        }
        _ = self.inputs.send(Locate { extents, whole: Vec::new(), from_stores: true });
        let is_settled =
            |shelf: &Shelf, extent| shelf.bundles.contains_key(extent) || shelf.stuck.contains(extent);
        // If the task has ended, the shelf says why.
        let mut shelf = self.shelf.clone();
        drop(shelf.wait_for(|shelf| asked.iter().any(|extent| is_settled(shelf, extent))).await);
        let all = shelf.wait_for(|shelf| asked.iter().all(|extent| is_settled(shelf, extent)));
        drop(timeout(PATCHES_GATHER_FOR, all).await);
        let shelf = self.shelf.borrow();
        if let Some(reason) = shelf.given_up {
            return Err(Error::unavailable(format!("this host takes the version whole: {reason}")));
        }
        let mut bytes = 0;
        let has_room = |bundle: &&Bundle| {
            let before = bytes;
            bytes += bundle.bytes();
            before < RELAYED_BYTES
        };
        let here = asked.iter().filter_map(|extent| Some(&shelf.bundles.get(extent)?.1));
        Ok(Bundles {
            found: here.take_while(has_room).cloned().collect(),
            lacking: asked.iter().copied().filter(|extent| shelf.stuck.contains(extent)).collect(),
        })
    }
}

/// Pulls pieces of a held version whole, straight from the stores. `pieces` must be in the order of their extents,
/// with one stencil for each.
pub async fn pull_pieces(
    session: &Arc<Session>,
    model: &str,
    hold: HoldId,
    resolved: &Resolved,
    pieces: Vec<(u32, Stencil)>,
) -> Result<Vec<Bytes>> {
    assert!(pieces.is_sorted_by(|one, next| one.0 < next.0), "pieces are in the order of their extents");
    let goal = Goal {
        session: session.clone(),
        model: model.to_owned(),
        publish: resolved.version.publish,
        basis: None,
        orders: Arc::new(Orders::of_pieces(pieces)),
        tally: Tally::default(),
    };
    let patching = Patching::start(goal, None);
    patching.fill(hold, resolved).await?;
    let patches = patching.patches_at(0).expect("without a basis it never gives up");
    let whole = |((_, patch), wanted): ((u32, Patch), &Wanted)| match patch {
        Patch::Whole(bytes) if bytes.len() as u64 == wanted.bytes => Ok(bytes),
        _ => Err(Error::unavailable("a store didn't send the piece that it was asked for")),
    };
    patches.into_iter().zip(patching.goal.orders.extents.values()).map(whole).collect()
}
