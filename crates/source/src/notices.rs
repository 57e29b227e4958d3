//! The stencils that hosts have said they will ask for.
#![expect(clippy::disallowed_types, reason = "the set only tells repeats apart, and is never walked")]

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashSet},
    sync::Arc,
};

use reshard_base::{Hash, timing::NOTICE_LASTS};
use reshard_plan::Stencil;
use reshard_wire::message::{Goal, Notice};
use tokio::time::Instant;

/// The stencils that are cut on notice take at most this many times their extent, which bounds the work that hosts
/// which have left can cause.
pub(crate) const MAX_COVERAGE: u64 = 16;
/// The most stencils that are kept, of about 200 bytes each. The oldest notices make room.
const MAX_STENCILS: usize = 1 << 20;

/// One host's notice.
struct Noted {
    heard: Instant,
    /// Sorted by extent.
    stencils: Vec<(u32, Arc<[Stencil]>)>,
    count: usize,
}

/// By model, layout and asker.
#[derive(Default)]
pub(crate) struct Notices(BTreeMap<(String, Hash, u64), Noted>);

impl Notices {
    pub fn note(&mut self, Notice { model, layout, asker, mut stencils }: Notice) {
        stencils.sort_by_key(|(extent, _)| *extent);
        let count = stencils.iter().map(|(_, stencils)| stencils.len().max(1)).sum();
        self.0.insert((model, layout, asker), Noted { heard: Instant::now(), stencils, count });
        let mut total: usize = self.0.values().map(|noted| noted.count).sum();
        while total > MAX_STENCILS {
            let oldest = self.0.iter().min_by_key(|(_, noted)| noted.heard).map(|(key, _)| key.clone());
            total -= oldest.and_then(|key| self.0.remove(&key)).expect("some have stencils").count;
        }
    }

    pub fn expire(&mut self) {
        self.0.retain(|_, noted| noted.count > 0 && noted.heard.elapsed() < NOTICE_LASTS);
    }

    /// The lists of stencils that are expected for an extent, the newest first.
    pub fn of(&self, goal: &Goal, extent: u32) -> Vec<Arc<[Stencil]>> {
        let key = |asker| (goal.model.clone(), goal.layout, asker);
        let mut notices: Vec<_> = self.0.range(key(0)..=key(u64::MAX)).map(|(_, noted)| noted).collect();
        notices.sort_by_key(|noted| Reverse(noted.heard));
        let lists = notices.into_iter().flat_map(|noted| {
            let from = &noted.stencils[noted.stencils.partition_point(|(other, _)| *other < extent)..];
            from.iter().take_while(move |(other, _)| *other == extent).map(|(_, stencils)| stencils.clone())
        });
        lists.collect()
    }
}

/// The distinct stencils of `lists` that fit the extent, as far as they are worth cutting unasked.
pub(crate) fn worth_cutting(lists: &[Arc<[Stencil]>], extent_len: u64) -> impl Iterator<Item = &Stencil> {
    let (mut seen, mut covered) = (HashSet::new(), 0);
    let distinct = lists.iter().flat_map(|list| list.iter()).filter(move |stencil| seen.insert(*stencil));
    distinct.filter(move |stencil| stencil.check(extent_len).is_ok()).take_while(move |stencil| {
        covered += stencil.bytes();
        covered <= MAX_COVERAGE * extent_len
    })
}
