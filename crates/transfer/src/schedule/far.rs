//! Requests to stores at other sites. See `journal/thin-links.md`.
//!
//! All of them share one link with the rest of this host's site. So turning from one source to another gains no
//! bandwidth, and whatever is cancelled crosses twice. The link may also be long, so it takes many bytes to fill it.

#[cfg(test)]
mod tests;

use std::time::Duration;

use reshard_wire::{Time, message::Tier};

use super::{
    scheduler::{REQUEST_PARCELS, Request, RequestId, Scheduler, Windows},
    source::Source,
};
use crate::lateness::{Margin, Usual, doubled};

/// About what one connection carries in a round trip, with Linux's default buffers. A request takes no more parcels once it
/// is expected to bring this much, and counts for no more in the window.
pub(super) const FAR_REQUEST_BYTES: f64 = (2 << 20) as f64;
/// The bounds of the window. The upper one is what 10 Gbit/s carry in 400 ms.
const MIN_WINDOW_BYTES: f64 = 2.0 * FAR_REQUEST_BYTES;
const MAX_WINDOW_BYTES: f64 = 256.0 * FAR_REQUEST_BYTES;
/// The hosts of a small site share a least window of this much, which is that of 16 hosts.
const MIN_SITE_BYTES: f64 = 16.0 * MIN_WINDOW_BYTES;
/// The most requests that are out to one store, and so the most connections to keep open.
const STORE_REQUESTS: usize = 32;
/// Beyond this many, only full requests go out. So many connections are kept open, and opening another takes longer than
/// waiting for one.
const SHORT_STORE_REQUESTS: usize = 3;
/// A request that takes this many times as long as on an idle link shrinks the window.
const CROWDED_OVER: f64 = 4.0;

/// How many bytes a host may have asked for from other sites. It passes from one transfer to the next.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FarWindow {
    bytes: f64,
    least_bytes: f64,
    /// The round trip of an idle link, as it was last measured.
    pub round_trip: Duration,
}

impl Default for FarWindow {
    fn default() -> Self {
        Self { bytes: MIN_WINDOW_BYTES, least_bytes: MIN_WINDOW_BYTES, round_trip: Duration::ZERO }
    }
}

impl FarWindow {
    /// Says how many hosts are known to share the link. A host that knows of none, not even itself, takes it for crowded.
    pub fn share_among(&mut self, hosts: usize) {
        let share = if hosts == 0 { 0.0 } else { MIN_SITE_BYTES / hosts as f64 };
        let least_bytes = share.max(MIN_WINDOW_BYTES);
        (self.bytes, self.least_bytes) = (self.bytes - self.least_bytes + least_bytes, least_bytes);
    }

    /// While only the round trip holds requests back, the window triples with each round of them.
    fn note(&mut self, request: &Request, took: Duration, is_full: bool) {
        let on_an_idle_link = self.round_trip.mul_f64(2.0 + 2.0 * request.bytes as f64 / FAR_REQUEST_BYTES);
        if is_full && took <= on_an_idle_link {
            self.bytes = (self.bytes + 2.0 * request.far_bytes).min(MAX_WINDOW_BYTES);
        } else if took > on_an_idle_link.mul_f64(CROWDED_OVER) {
            self.bytes = (self.bytes - request.far_bytes / 2.0).max(self.least_bytes);
        }
    }
}

impl Scheduler {
    /// Says that a store is at another site. It comes before any route that names the store.
    pub fn set_far(&mut self, store: &str) {
        let id = self.source(Tier::Store, store);
        self.sources[id].is_far = true;
    }

    fn far_bytes(&self) -> f64 {
        self.requests.values().map(|request| request.far_bytes).sum()
    }

    pub(super) fn launch_far(&mut self, now: Time, windows: Windows) {
        let density = self.density();
        let may_ask = |source: &Source| {
            let is_full =
                source.queued as f64 * density >= FAR_REQUEST_BYTES || source.queue.len() >= REQUEST_PARCELS;
            source.is_far && source.requests < if is_full { STORE_REQUESTS } else { SHORT_STORE_REQUESTS }
        };
        while self.far_bytes() < self.far_window.bytes
            && let Some(source) = self.next_source(Tier::Store, may_ask)
        {
            self.launch(now, source, windows);
        }
    }

    /// Notes a request that has brought all its parcels.
    pub(super) fn note_far(&mut self, now: Time, request: &Request) {
        let (took, is_full) =
            (now - request.began, self.far_bytes() + request.far_bytes >= self.far_window.bytes);
        self.far_window.note(request, took, is_full);
        self.far_pace = self.far_pace.and(Usual { took, size: request.weight });
    }

    /// A store that trickles is left only when this host waits for no other behind the link.
    pub(super) fn leave_last_far_store(&mut self, now: Time) {
        let mut busy =
            (0..self.sources.len()).filter(|id| self.sources[*id].is_far && self.sources[*id].requests > 0);
        let (1.., Some(last), None) = (self.far_pace.size, busy.next(), busy.next()) else { return };
        let is_late = |request: &Request| {
            let due = Margin::FAR_STORE.over(self.far_pace.for_size(request.weight));
            request.parcels.first().is_some_and(|parcel| {
                let limit = doubled(due, self.parcels[parcel].cancels);
                now > request.began + limit && self.alternative(now, *parcel, last).is_some()
            })
        };
        let own = self.requests.iter().filter(|(_, it)| it.source == last && !it.is_cancelled);
        let late = Vec::from_iter(own.filter(|(_, request)| is_late(request)).map(|(id, _)| *id));
        self.leave(now, last, &late);
    }

    /// For a request to another site, the store whose answer would show that the link works. There is one only if each
    /// parcel has somewhere else to go, and none has been moved before.
    pub fn rival(&self, now: Time, request: RequestId) -> Option<&str> {
        let request = self.requests.get(&request).filter(|it| self.sources[it.source].is_far)?;
        let other = |parcel: &u32| {
            self.alternative(now, *parcel, request.source).filter(|_| self.parcels[parcel].cancels == 0)
        };
        let others: Vec<_> = request.parcels.iter().map(other).collect::<Option<_>>()?;
        others.into_iter().map(|id| &self.sources[id]).find(|it| it.is_far).map(|it| it.address.as_str())
    }

    /// Whether no holder of the parcel is at this host's site.
    pub(super) fn must_cross(&self, parcel: u32) -> bool {
        let sources = self.parcels[&parcel].route.iter().map(|source| &self.sources[*source]);
        sources.filter(|source| source.tier == Tier::Store).all(|store| store.is_far)
    }
}
