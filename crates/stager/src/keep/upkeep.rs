//! What a keeper does between syncs: it follows the newest version, folds old deltas, and fills in missing bases.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use reshard_base::{ErrorKind, timing::HEARTBEAT};
use reshard_plan::Layout;
use reshard_transfer::{
    fetch::{Fetch, Record, Source},
    lateness::Lateness,
};
use reshard_wire::{
    Manifest,
    message::{Goal, Keepers, Tier},
};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::{Job, Keep, Kept};

/// How long it leaves a store that has declined alone, and how often it asks again.
const DECLINED_FOR: Duration = Duration::from_millis(250);
const MAX_DECLINES: usize = 40;
/// The most extents whose deltas it asks for at a time. It gives way to a sync only between requests.
const DELTAS_TOGETHER: usize = 32;

/// The newest version that a reader of this host has staged.
pub(super) struct Newest {
    pub goal: Goal,
    pub layout: Arc<Layout>,
    pub manifest: Manifest,
}

/// Makes a round whenever `news` changes, until the keep is dropped.
pub(super) async fn run(keep: Weak<Keep>, mut news: watch::Receiver<()>) {
    while news.changed().await.is_ok() {
        let Some(keep) = keep.upgrade() else { return };
        keep.room.traffic.give_way().await;
        news.mark_unchanged();
        Round { table: keep.table(), keep, record: Lateness::lasting().into() }.run(&news).await;
        sleep(HEARTBEAT / 5).await;
    }
}

struct Round {
    keep: Arc<Keep>,
    table: Arc<Keepers>,
    /// A source that has failed isn't asked again in this round.
    record: Record,
}

impl Round {
    async fn run(self, news: &watch::Receiver<()>) {
        let (keep, jobs) = (self.keep.clone(), self.jobs());
        let is_here = |job: &Job| job.kept.chain.lock().recipe(job.state()).is_some();
        let gap = |job: &Job| {
            let base = job.kept.chain.lock().base_before(job.goal.publish)?;
            let (from, to) = job.kept.chain.lock().gap(base, job.state());
            (job.extent.is_delta && !is_here(job)).then(|| job.between(Some(from), to))
        };
        self.fetch_together(jobs.iter().filter_map(gap).collect()).await;
        for job in jobs.iter().filter_map(gap) {
            self.fetch(&job, true).await;
        }
        for (_, kept) in keep.all() {
            self.fold(&kept).await;
        }
        for job in &jobs {
            if !is_here(job)
                && let may_ask_stores = job.extent.is_delta
                && *keep.read_whole.lock() == Some(job.goal.layout)
                && !self.sources(job, may_ask_stores).is_empty()
                && keep.is_wanted(job).await
                && let Some(_reserved) = keep.reserve_base(job)
            {
                self.fetch(job, may_ask_stores).await;
                // An owner soon drops the deltas of a newer version.
                if news.has_changed().unwrap_or(true) {
                    return;
                }
            }
        }
    }

    /// The extents of the newest version that this host should have, its own first.
    fn jobs(&self) -> Vec<Job> {
        let Self { keep, table, .. } = self;
        let Some(newest) = keep.newest.lock().clone().filter(|it| !keep.is_gone(it.goal.publish)) else {
            return Vec::new();
        };
        let own = newest
            .manifest
            .located()
            .filter(|extent| keep.should_have(table, extent.index, keep.is_far(extent)));
        let mut jobs =
            Vec::from_iter(own.map(|extent| keep.job(&newest.goal, &newest.layout, extent.into())));
        // If the room doesn't do for all, second copies come before third ones.
        jobs.sort_by_cached_key(|job| table.spares(job.extent.index).position(|spare| spare == keep.me));
        jobs
    }

    /// Nothing crosses between sites that no reader has asked for.
    fn sources(&self, job: &Job, may_ask_stores: bool) -> Vec<(Tier, String)> {
        let (Self { keep, table, .. }, index) = (self, job.extent.index);
        let owner = job.kept.owner.lock().clone().filter(|_| job.goal.base.is_some());
        let mut keepers = Vec::from_iter(table.first(index).filter(|first| *first != keep.me));
        keepers.extend(keep.neighbours(table, &job.extent));
        keepers.retain(|keeper| keep.is_far(&job.extent) || table.former(index) == Some(keeper));
        let may_ask_stores = may_ask_stores && !keep.is_far(&job.extent);
        let is_near = |address: &&str| {
            job.extent.sources.iter().any(|it| it.address == *address && !keep.session.is_far_from(&it.place))
        };
        let stores =
            job.extent.addresses_for(job.goal.base.is_some()).filter(|it| may_ask_stores && is_near(it));
        let others =
            keepers.into_iter().map(|it| (Tier::Keeper, it)).chain(stores.map(|it| (Tier::Store, it)));
        let all = owner
            .map(|it| (Tier::Owner, it))
            .into_iter()
            .chain(others.map(|(tier, it)| (tier, it.to_owned())));
        all.filter(|(_, address)| !self.record.lock().has_failed(Instant::now(), address)).collect()
    }

    /// Asks for deltas in few requests, each to their first source. What that doesn't give is left to [`Self::fetch`].
    async fn fetch_together(&self, jobs: Vec<Job>) {
        let mut by_source = BTreeMap::<_, Vec<Job>>::new();
        for job in jobs {
            if let Some(source) = self.sources(&job, true).into_iter().next() {
                by_source.entry((source, job.goal.base, job.goal.publish)).or_default().push(job);
            }
        }
        for (((tier, address), ..), jobs) in by_source.iter().filter(|(_, jobs)| jobs.len() > 1) {
            for jobs in jobs.chunks(DELTAS_TOGETHER) {
                self.keep.room.traffic.give_way().await;
                if !self.record.lock().has_failed(Instant::now(), address)
                    && self.keep.take_all(Source::optional(*tier, address), jobs).await.is_err()
                {
                    self.record.lock().note_failed(Instant::now(), address.clone());
                }
            }
        }
    }

    async fn fetch(&self, job: &Job, may_ask_stores: bool) {
        let (keep, sources, order) = (&self.keep, self.sources(job, may_ask_stores), job.order());
        let sources = Vec::from_iter(sources.iter().map(|(tier, address)| Source::optional(*tier, address)));
        if sources.is_empty() {
            return;
        }
        let mut fetch = Fetch::parcel(&keep.session, &job.goal, &order, sources).with_record(&self.record);
        let mut declines = 0;
        keep.room.traffic.give_way().await;
        while let Some((source, answer)) = fetch.next().await {
            let Err(error) = async { keep.take(job, answer?).await }.await else { return };
            fetch.note_miss(source, &error);
            declines = if error.kind == ErrorKind::Full { (declines + 1) % MAX_DECLINES } else { 0 };
            if declines > 0 {
                sleep(DECLINED_FOR).await;
                fetch.retry(source);
            }
            keep.room.traffic.give_way().await;
        }
    }

    async fn fold(&self, kept: &Kept) {
        let (Some(state), room) =
            ({ kept.chain.lock().fold_due(self.keep.room.is_tight()) }, &self.keep.room)
        else {
            return;
        };
        let Some(recipe) = ({ kept.chain.lock().recipe(state) }) else {
            return kept.chain.lock().fold(state, None);
        };
        room.traffic.give_way().await;
        match recipe.follow(room).await {
            Ok(base) => kept.chain.lock().fold(state, Some(base)),
            Err(error) => kept.drop_damaged(&self.keep.model, state, &error),
        }
    }
}
