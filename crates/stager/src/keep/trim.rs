//! Letting go of what is kept: with its version, with its bucket, or for room.

use std::{sync::Arc, time::Duration};

use reshard_base::timing::{KEEPER_LINGERS, KEEPERS_LEVEL_EVERY};
use reshard_wire::{PublishId, message::KeeperNews};
use tokio::time::Instant;

use super::{Job, Keep, chain::Chain, room::Charge};

/// How often it looks for what is idle.
const TRIM_EVERY: Duration = Duration::from_secs(2);
/// How long a host keeps an extent that has gone to another keeper, after the last request for it.
const HANDOVER_LASTS: Duration = KEEPERS_LEVEL_EVERY.saturating_mul(2);

pub(super) struct Ageing {
    /// What the leader has last said of this host's publishes.
    news: KeeperNews,
    trimmed: Instant,
    /// When the host last had a reader of the model.
    read: Instant,
}

impl Default for Ageing {
    fn default() -> Self {
        Self { news: KeeperNews::default(), trimmed: Instant::now(), read: Instant::now() }
    }
}

impl Keep {
    pub(super) fn is_gone(&self, publish: PublishId) -> bool {
        self.ageing.lock().news.gone.contains(&publish)
    }

    /// Whether this host takes part in keeping: while it `has_readers`, and for a while afterwards if it has anything.
    pub fn takes_part(&self, has_readers: bool) -> bool {
        if has_readers {
            self.ageing.lock().read = Instant::now();
            return true;
        }
        if self.ageing.lock().read.elapsed() > KEEPER_LINGERS {
            self.extents.lock().clear();
            self.forwarded.trim(|_| true);
        }
        !self.report(Default::default).publishes.is_empty()
    }

    /// A publish that is `gone` stays only as long as the `newest` version may rest on it, as it does on a store.
    pub(super) fn trim(&self, news: Option<KeeperNews>) {
        let KeeperNews { gone, newest, needless, .. } = {
            let mut ageing = self.ageing.lock();
            let has_changed =
                news.is_some_and(|news| std::mem::replace(&mut ageing.news, news).gone != ageing.news.gone);
            if !has_changed && ageing.trimmed.elapsed() < TRIM_EVERY {
                return;
            }
            ageing.trimmed = Instant::now();
            ageing.news.clone()
        };
        let (table, is_gone) = (self.table(), |publish| gone.contains(&publish));
        let layout = self.newest.lock().as_ref().map(|newest| newest.goal.layout);
        self.end_idle_intakes();
        self.forwarded.trim(is_gone);
        let mut is_fold_due = false;
        self.extents.lock().retain(|(of, extent), kept| {
            let (mut chain, idle) =
                (kept.chain.lock(), kept.asked.lock().map_or(Duration::ZERO, |at| at.elapsed()));
            chain.forget(|publish| is_gone(publish) && Some(publish) > newest || needless.contains(&publish));
            chain.trim(is_gone, false);
            is_fold_due |= chain.fold_due(self.room.is_tight()).is_some();
            let is_anothers =
                idle > HANDOVER_LASTS && !self.should_have(&table, *extent, *kept.is_far.lock());
            let is_left_behind = idle > KEEPER_LINGERS || layout.is_some_and(|layout| layout != *of);
            let is_dead = is_left_behind && chain.states().all(|state| is_gone(state.id.publish));
            Arc::strong_count(kept) > 1 || !(chain.is_empty() || is_anothers || is_dead)
        });
        if is_fold_due {
            self.upkeep.send_replace(());
        }
        if !self.make_room_for_own(|| !self.room.is_short()) {
            // The host shows the memory as free only later, so half goes now, and the rest if that wasn't enough.
            let half = self.room.used() / 2;
            let surplus = self.all().into_iter().take_while(|_| self.room.used() > half);
            surplus.for_each(|(_, kept)| *kept.chain.lock() = Chain::default());
        }
    }

    /// Drops what only saves time until there is `enough` room, and tells whether there is.
    fn make_room(&self, enough: impl Fn() -> bool) -> bool {
        if enough() {
            return true;
        }
        let idle = self.all().into_iter().filter(|(_, kept)| Arc::strong_count(kept) == 2);
        idle.for_each(|(_, kept)| kept.chain.lock().trim(|_| true, true));
        enough()
    }

    /// [`Self::make_room`] for what this host is the keeper of. The spare copies of any model give way to that.
    pub(super) fn make_room_for_own(&self, enough: impl Fn() -> bool) -> bool {
        if self.make_room(&enough) {
            return true;
        }
        for keep in self.room.keeps() {
            let spares =
                keep.all().into_iter().filter(|(extent, kept)| *kept.is_far.lock() && !keep.keeps(*extent));
            let spares = spares.take_while(|_| !enough());
            spares.for_each(|(_, kept)| *kept.chain.lock() = Chain::default());
        }
        enough()
    }

    /// Claims the room for the job's extent. If need be, the extent's other bases go, which don't lead to it.
    pub(super) fn reserve_base(&self, job: &Job) -> Option<Charge> {
        let fits = || self.room.fits_whole(job.len());
        if !fits() && job.kept.chain.lock().states().all(|state| state <= job.state()) {
            job.kept.chain.lock().drop_bases();
        }
        let has_room =
            if self.keeps(job.extent.index) { self.make_room_for_own(fits) } else { self.make_room(fits) };
        has_room.then(|| self.room.charge(job.len()))
    }
}
