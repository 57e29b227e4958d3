//! The watches in which nodes wait on many models at once. See `journal/only-changes.md`.
//!
//! An ended wait is told in every answer until its watcher is done with it, so no lost answer loses it. A watch has a name
//! that no other leader gives, and no later watch of the same watcher. So a watcher can tell which waits to enlist again.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshard_base::{Error, Result, metered::Metered};
use reshard_wire::{
    Time,
    message::{Bookmark, CatalogResponse, EndedWait, Enlistment, WaitEnd},
};

use crate::{Call, Step};

/// The most waits of one watch.
const MAX_WAITS: usize = 1 << 16;
/// A watch that nobody has listened to for this long is dropped.
const UNHEARD_LASTS: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
struct Watch {
    name: Bookmark,
    /// Each open wait, with its model if it takes a hash.
    open: BTreeMap<u64, Option<String>>,
    ended: BTreeMap<u64, EndedWait>,
    /// The calls that listen, each with whether it is a spare.
    listeners: BTreeSet<(bool, Call)>,
    heard: Time,
}

impl Watch {
    fn news(&self) -> CatalogResponse {
        CatalogResponse::Watched { name: Some(self.name), ended: self.ended.values().cloned().collect() }
    }
}

#[derive(Debug, Default)]
pub(super) struct Shared {
    last_name: Bookmark,
    watches: Metered<u64, Watch>,
    /// Each listening call's watcher.
    listeners: Metered<Call, (u64, bool)>,
    /// The watchers of the waits that have ended since the last [`Self::tell`].
    due: BTreeSet<u64>,
}

impl Shared {
    pub fn new(term: u64) -> Self {
        Self { last_name: Bookmark(term, 0), ..Self::default() }
    }

    /// Tells whether the wait is new.
    pub fn enlist(
        &mut self,
        now: Time,
        Enlistment { watcher, id, model, by_hash, .. }: &Enlistment,
    ) -> Result<bool> {
        let watch = self.watches.entry(*watcher).or_insert_with(|| {
            self.last_name.1 += 1;
            Watch { name: self.last_name, ..Watch::default() }
        });
        watch.heard = now;
        if watch.open.len() + watch.ended.len() >= MAX_WAITS {
            return Err(Error::full(format!(
                "a node waits for at most {MAX_WAITS} versions and pins at a time"
            )));
        }
        Ok(!watch.ended.contains_key(id) && watch.open.insert(*id, by_hash.then(|| model.clone())).is_none())
    }

    /// The answer to an enlistment.
    pub fn receipt(&self, watcher: u64, id: u64) -> CatalogResponse {
        let watch = &self.watches[&watcher];
        let ended = watch.ended.get(&id).cloned().into_iter().collect();
        CatalogResponse::Watched { name: Some(watch.name), ended }
    }

    pub fn drop_wait(&mut self, watcher: u64, id: u64) {
        self.watches.entry(watcher).and_modify(|watch| _ = (watch.open.remove(&id), watch.ended.remove(&id)));
    }

    pub fn listen(&mut self, step: &mut Step, call: Call, (watcher, name): (u64, Bookmark), is_spare: bool) {
        let Some(watch) = self.watches.get_mut(&watcher).filter(|watch| watch.name == name) else {
            return step.reply(call, Ok(CatalogResponse::Watched { name: None, ended: Vec::new() }));
        };
        watch.heard = step.now;
        // What has ended already goes to the main listener, whenever that is back.
        if is_spare || watch.ended.is_empty() {
            watch.listeners.insert((is_spare, call));
            self.listeners.insert(call, (watcher, is_spare));
        } else {
            step.reply(call, Ok(watch.news()));
        }
    }

    pub fn hangup(&mut self, call: Call) {
        let Some((watcher, is_spare)) = self.listeners.remove(&call) else { return };
        self.watches.entry(watcher).and_modify(|watch| _ = watch.listeners.remove(&(is_spare, call)));
    }

    pub fn end(&mut self, watcher: u64, id: u64, end: WaitEnd) {
        let watch = self.watches.get_mut(&watcher).expect("waits go with their watch");
        let to_hash_for = watch.open.remove(&id).flatten();
        watch.ended.insert(id, EndedWait { id, end, to_hash_for });
        self.due.insert(watcher);
    }

    /// Tells each watcher with news. A spare is answered only while no main listener is here. That may be here twice, if its
    /// watcher has given a connection up that this leader takes for sound.
    pub fn tell(&mut self, step: &mut Step) {
        for watcher in std::mem::take(&mut self.due) {
            let watch = &self.watches[&watcher];
            let mains = watch.listeners.iter().filter(|(is_spare, _)| !is_spare).count();
            let calls = Vec::from_iter(watch.listeners.iter().take(mains.max(1)).map(|(_, call)| *call));
            calls.iter().for_each(|call| step.reply(*call, Ok(watch.news())));
            calls.into_iter().for_each(|call| self.hangup(call));
        }
    }

    /// Drops the watches that nobody listens to, and gives their open waits.
    pub fn expire(&mut self, now: Time) -> Vec<(u64, u64)> {
        let mut dropped = Vec::new();
        self.watches.retain(|watcher, watch| {
            watch.heard = if watch.listeners.is_empty() { watch.heard } else { now };
            let stays = now <= watch.heard + UNHEARD_LASTS;
            if !stays {
                dropped.extend(watch.open.keys().map(|id| (*watcher, *id)));
            }
            stays
        });
        dropped
    }
}
