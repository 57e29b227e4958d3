//! Which extents a site wants enough of to take them uncut.

use bytes::Bytes;
use reshard_base::{Hash, timing::KEEPERS_KNOWN_WITHIN};
use reshard_plan::{Layout, Profile};
use tokio::time::{Instant, timeout_at};

use super::{Job, Keep};

/// A site takes an extent uncut if its distinct demands add up to this share of it.
const UNCUT_FROM: f64 = 0.8;

/// What a site's demands add up to.
pub(super) struct Wanted {
    layout: Hash,
    profiles: Vec<Option<(Hash, Bytes)>>,
    shares: Vec<f64>,
    /// Until then more may be wanted: by a host whose profile is missing, or one that starts a moment after the others.
    deadline: Instant,
}

impl Wanted {
    fn of(profiles: &[Option<(Hash, Bytes)>], since: Instant, layout: &Layout) -> Self {
        let (mut shares, mut deadline) =
            (vec![0.0; layout.extent_count() as usize], since + KEEPERS_KNOWN_WITHIN);
        for profile in profiles {
            let bytes = profile.as_ref().filter(|(of, _)| *of == layout.hash()).map(|(_, bytes)| bytes);
            match bytes.and_then(|bytes| Profile::decode(bytes, layout).ok()) {
                Some(profile) => {
                    (0..).zip(&mut shares).for_each(|(extent, sum)| *sum += profile.share(extent))
                }
                None => deadline = Instant::now() + KEEPERS_KNOWN_WITHIN,
            }
        }
        Self { layout: layout.hash(), profiles: profiles.to_vec(), shares, deadline }
    }
}

impl Keep {
    /// Whether the site wants most of the job's extent. Only a job without a base is worth waiting for a sure answer.
    pub(super) async fn is_wanted(&self, Job { goal, layout, extent, .. }: &Job) -> bool {
        loop {
            let changed = self.table_changed.notified();
            let deadline = {
                let (table, mut wanted) = (self.table(), self.wanted.lock());
                let profiles = if table.epoch == 0 { Some(&[None][..]) } else { table.profiles.as_deref() };
                let Some(profiles) = profiles else { return true };
                wanted.take_if(|known| known.layout != layout.hash() || known.profiles != profiles);
                let wanted =
                    wanted.get_or_insert_with(|| Wanted::of(profiles, *self.profiles_since.lock(), layout));
                if wanted.shares[extent.index as usize] >= UNCUT_FROM {
                    return true;
                }
                wanted.deadline
            };
            if goal.base.is_some() || timeout_at(deadline, changed).await.is_err() {
                return false;
            }
        }
    }
}
