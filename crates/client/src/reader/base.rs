//! What a reader has, from which the next version is patched.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use parking_lot::{Mutex, MutexGuard};
use reshard_base::Hash;
use reshard_memory::Sharing;
use reshard_plan::Sum;
use reshard_session::Session;
use reshard_wire::{PublishId, Relapse, VersionInfo, VersionState};

use super::{
    decide::Habits,
    last_read::Meter,
    mirror::Mirror,
    patches::Patches,
    plans::Bound,
    state::{Contents, State},
    supply::Supply,
    whole::{Missing, Whole},
};
use crate::{BeingWritten, Listing, Tracer, memory::ViewMemory, turns::Turns};

/// A reader whose arrays are overwritten again within this many versions gets a mirror.
const OVERWRITES_REMEMBERED_FOR: u32 = 8;
/// After this many dense versions in a row, a reader stops paying for a base that nothing is patched from. The next
/// sparse version then comes whole too.
const DENSE_VERSIONS_TO_GIVE_UP: u32 = 4;

/// Where the base is.
#[derive(Default)]
pub(super) enum Base {
    #[default]
    Nowhere,
    /// The arrays were left in this state. The caller may have changed them since.
    Arrays(Arc<State>),
    Mirror(Arc<Mirror>),
}

impl Base {
    pub fn state(&self) -> Option<&Arc<State>> {
        match self {
            Self::Nowhere => None,
            Self::Arrays(state) => Some(state),
            Self::Mirror(mirror) => Some(&mirror.state),
        }
    }

    /// The mirror, if it is in the patches' layout, or has the version that their origin stands for and can be put in that.
    pub fn mirror_for(&mut self, bound: &Arc<Bound>, patches: &Patches) -> Option<&mut Arc<Mirror>> {
        let Self::Mirror(mirror) = self else { return None };
        let (own, base) = (mirror.state.contents.basis, patches.base.contents.basis);
        if own.layout != base.layout {
            let is_bridged = own.base_for(base.publish, base.layout) == base.publish;
            *mirror = Arc::new(is_bridged.then(|| mirror.translated(bound, &patches.base.contents))?.ok()?);
        }
        Some(mirror)
    }
}

/// How to recognise a version in the arrays.
#[derive(Clone)]
pub(super) enum Left {
    /// Those of the pieces.
    Sums(Arc<[Sum]>),
    /// For arrays that cast or overlap, which have no pieces.
    Checksum(u64),
}

/// What a reader and its staged versions share. Writes run on their callers' threads, so the reader's task can't own it.
pub(super) struct Standing {
    has_deltas: bool,
    pub turns: Arc<Turns>,
    /// It is locked while a mirror is changed.
    pub base: Mutex<Base>,
    notes: Mutex<Notes>,
}

/// What a reader knows besides its base. Nothing else is locked, and nothing slow is done, while this is.
#[derive(Default)]
pub(super) struct Notes {
    /// The version that was applied last.
    pub version: Option<u64>,
    pub listing: Weak<Listing>,
    pub tracer: Tracer,
    /// Whether the caller has said that it gives other arrays each time.
    pub wants_mirror: bool,
    /// Whether the caller has said that its arrays are weights which an engine computes with.
    pub is_live: bool,
    /// Whether the caller has said that nothing else reaches its arrays, however they are mapped.
    pub has_private_arrays: bool,
    /// That of the staged version which was written last.
    pub last_read: Option<Arc<Meter>>,
    /// If the arrays differ from a base that was only assumed: its layout, and those pieces with the sums that they had.
    pub misassumed: Option<(Hash, BTreeMap<usize, Sum>)>,
    /// The sums that the last write gave the arrays, if other processes can reach them.
    pub left_in_shared: Option<(Arc<Bound>, Left)>,
    /// How many of the last versions were dense, with no other between them, and the last of them.
    dense_in_a_row: (u32, Option<PublishId>),
    /// For how many more versions the last overwrite of the arrays counts.
    overwrite_counts_for: u32,
    /// How many versions the model had lost when this reader first took one that wasn't saved yet.
    losses_known: Option<u64>,
}

impl Standing {
    pub fn new(session: &Session) -> Self {
        let (base, notes) = Default::default();
        Self { has_deltas: session.delta, turns: Turns::of(&session.environment), base, notes }
    }

    pub fn notes(&self) -> MutexGuard<'_, Notes> {
        self.notes.lock()
    }

    pub fn habits(&self) -> Habits {
        let (has_mirror, notes) = (self.has_mirror(), self.notes());
        Habits {
            has_mirror,
            wants_mirror: notes.wants_mirror,
            is_live: notes.is_live,
            was_overwritten_lately: notes.overwrite_counts_for > 0,
            has_misassumed: notes.misassumed.is_some(),
        }
    }

    pub fn tracer(&self) -> Tracer {
        self.notes().tracer.clone()
    }

    /// Has the reader listed with no version until the result is dropped.
    pub fn begin_write(&self) -> Option<BeingWritten> {
        let listing = self.notes().listing.upgrade()?;
        Some(listing.begin_write())
    }

    /// Records which version the arrays hold, if any.
    pub fn set_version(&self, version: Option<u64>) {
        self.notes().version = version;
        self.begin_write().inspect(|write| write.leaves(version));
    }

    pub fn sharing_of(&self, memory: &dyn ViewMemory) -> Sharing {
        if self.notes().has_private_arrays { Sharing::Private } else { memory.sharing() }
    }

    pub fn finds_overwritten(&self, memory: &dyn ViewMemory) -> bool {
        // A write in another thread changes the arrays and their sums in one turn.
        let _turn = self.turns.to_read(memory);
        let Some((bound, left)) = self.notes().left_in_shared.clone() else { return false };
        match left {
            Left::Sums(left) => bound.array_pieces().is_some_and(|pieces| {
                !memory
                    .fits(&bound.view)
                    .and_then(|()| memory.sum(pieces, None))
                    .is_ok_and(|found| *found == *left)
            }),
            Left::Checksum(left) => memory.checksum(&bound.view) != Some(left),
        }
    }

    /// Whether a whole version becomes the base.
    pub fn keeps_base(&self) -> bool {
        self.has_deltas && self.notes().dense_in_a_row.0 < DENSE_VERSIONS_TO_GIVE_UP
    }

    /// Whether the next version can be patched into arrays that get a whole one.
    pub fn patches_arrays_next(&self) -> bool {
        self.keeps_base() && !self.has_mirror()
    }

    pub fn note_staged(&self, publish: PublishId, is_dense: bool) {
        let (count, last) = &mut self.notes().dense_in_a_row;
        let is_another = last.replace(publish) != Some(publish);
        *count = if is_dense { count.saturating_add(is_another.into()) } else { 0 };
    }

    /// Notes a version that the base may come from.
    pub fn note_taken(&self, version: &VersionInfo) {
        if version.state != VersionState::Saved {
            let known = &mut self.notes().losses_known;
            let before = version.lost_count.saturating_sub((version.state == VersionState::Lost).into());
            *known = Some(known.map_or(before, |known| known.min(before)));
        }
    }

    /// Forgets the base if it may have come from a version that was lost, and tells whether it has. No store has ever
    /// checked the bytes of such a version against their seals.
    pub fn distrusts_base(&self, next: &VersionInfo) -> bool {
        let has_lost = self.notes().losses_known.take_if(|known| *known < next.lost_count).is_some();
        if has_lost {
            *self.base.lock() = Base::Nowhere;
        }
        self.note_taken(next);
        has_lost
    }

    pub fn base(&self) -> Option<Arc<State>> {
        self.base.lock().state().cloned()
    }

    /// Why a version that has come as patches must be read whole after all, if it must.
    pub fn reason_to_distrust(&self, next: &VersionInfo, supply: &Supply) -> Option<Relapse> {
        match supply {
            _ if self.distrusts_base(next) => Some(Relapse::LostVersion),
            Supply::Patches(patches) if !self.has_mirror() && self.could_be_fooled(patches) => {
                Some(Relapse::Misassumed)
            }
            _ => None,
        }
    }

    /// Whether a piece that is known to be wrong might pass the check of these patches. It may have been made to.
    fn could_be_fooled(&self, patches: &Patches) -> bool {
        self.notes().misassumed.as_ref().is_some_and(|(layout, pieces)| {
            let passes = |(&piece, sum): (&usize, _)| {
                [patches.set.base[piece], patches.set.target[piece]].contains(sum)
            };
            *layout != patches.target.contents.basis.layout || pieces.iter().any(passes)
        })
    }

    /// Records what was written to the arrays. A mirror stays the base.
    pub fn note_written(&self, state: Arc<State>, was_overwritten: bool) {
        {
            let Notes { misassumed, overwrite_counts_for: left, .. } = &mut *self.notes();
            *misassumed = None;
            *left = if was_overwritten { OVERWRITES_REMEMBERED_FOR } else { left.saturating_sub(1) };
        }
        let mut base = self.base.lock();
        if !matches!(*base, Base::Mirror(_)) {
            *base = Base::Arrays(state);
        }
    }

    /// Makes a whole version the mirror. A reader that has no memory for a mirror goes on without.
    pub fn fill_mirror(&self, whole: &Whole) -> Missing {
        let mut base = self.base.lock();
        let (old, otherwise) = match std::mem::take(&mut *base) {
            Base::Mirror(mirror) if mirror.holds(&whole.contents) => {
                *base = Base::Mirror(mirror);
                return Missing::new();
            }
            Base::Mirror(mirror) => (Some(mirror), Base::Nowhere),
            other => (None, other),
        };
        *base = otherwise;
        match Mirror::of(&whole.hold.bound, whole, old) {
            Ok(Ok(mirror)) => *base = Base::Mirror(Arc::new(mirror)),
            Ok(Err(missing)) => return missing,
            Err(error) => {
                tracing::warn!(
                    "this reader can keep no mirror of its view, so it pulls whole versions: {error}"
                );
            }
        }
        Missing::new()
    }

    /// Brings the mirror to a version that has just been staged, if that takes no pulling. Otherwise its check does.
    pub fn advance_mirror(&self, bound: &Arc<Bound>, supply: &Supply) {
        match supply {
            Supply::Whole(whole) if self.keeps_base() => _ = self.fill_mirror(whole),
            Supply::Whole(_) => {}
            Supply::Patches(patches) => {
                if let Some(mirror) = self.base.lock().mirror_for(bound, patches)
                    && mirror.holds(&patches.base.contents)
                    && patches.set.lacking(&mirror.state.sums).is_empty()
                {
                    _ = Mirror::patch(mirror, bound, patches);
                }
            }
        }
    }

    /// The mirror, if it has these contents.
    pub fn mirror_of(&self, contents: &Contents) -> Option<Arc<Mirror>> {
        match &*self.base.lock() {
            Base::Mirror(mirror) if mirror.holds(contents) => Some(mirror.clone()),
            _ => None,
        }
    }

    pub fn has_mirror(&self) -> bool {
        matches!(*self.base.lock(), Base::Mirror(_))
    }
}
