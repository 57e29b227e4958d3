//! Leaving a source that would finish long after the others. See `journal/takeover.md`.
//!
//! A source is judged against its peers and not against a fixed time, because under load every source seems slow.
//! And it isn't enough that a store would be sooner: it always would, since it has the bytes already, but what it
//! sends twice delays everyone. So a source is *left* only if it is far behind, or silent at the end, or the last with patches or owned extents. Short of that, a host with
//! room on its link *borrows* from the stores, which decline while they have anything else to send.

use std::{collections::VecDeque, time::Duration};

use reshard_base::timing::SOURCE_LATE_AT_LEAST;
use reshard_wire::{Time, message::Tier};

use super::{
    scheduler::{Circumstances, Request, RequestId, Scheduler},
    source::{Source, SourceId},
};
use crate::lateness::{Margin, doubled};

/// How often the sources are compared.
pub(super) const REVIEW_EVERY: Duration = Duration::from_millis(40);
/// How many finished requests are remembered.
const SAMPLES: usize = 64;
/// While others still deliver, a source lags if it has done less than this share of what they have, once its margin is over.
const FAR_BEHIND: f64 = 0.4;
/// At the end, it lags if it is silent for its margin and this share of the time so far.
const SHARE_IN_A_LAST_MARGIN: f64 = 0.1;
/// At the end of a long transfer of patches, a host lags if it needs more than this share of the time so far.
const SHARE_IN_A_TAIL: f64 = 1.0 / 16.0;
/// The same if owners take whole extents. All that is left of a slow one's share is then asked for, and can't be borrowed.
const SHARE_IN_AN_OWNED_TAIL: f64 = 1.0 / 3.0;
/// At most one source in this many is left at a time. When many are slow, the cause isn't theirs.
const SOURCES_PER_LAGGARD: usize = 6;
/// A store is borrowed if it would need less than this share of the time, since both estimates are rough.
const BORROW_UNDER: f64 = 0.8;
/// With at least this many hosts as sources, only one that needs so many times what half of them do is helped.
const MIN_HOSTS_TO_COMPARE: usize = 8;
const BORROW_OVER_USUAL: f64 = 2.0;
/// The most parcels of one source that are offered to the stores at one review.
const OFFERED_AT_ONCE: usize = 32;
/// How long a source is passed over once a request to it has been cancelled.
const SHUN_LATE_FOR: Duration = Duration::from_secs(2);

/// A host that delivers nothing for this long is left, whatever its peers do and though it be this host itself. Its
/// keepalives say only that it waits, and a transfer of one request has nothing to compare it with.
const HOST_MUTE_FOR: Duration = Duration::from_secs(30);
/// The same if the host waits for another site. On a thin link one extent can take minutes.
const HOST_MUTE_BEHIND_A_LINK_FOR: Duration = Duration::from_secs(1800);

/// How long requests to first choices have been taking.
#[derive(Debug, Default)]
pub(super) struct Pace {
    took: VecDeque<Duration>,
    next_review: Time,
}

impl Pace {
    pub fn record(&mut self, took: Duration) {
        self.took.push_front(took);
        self.took.truncate(SAMPLES);
    }
}

impl Scheduler {
    pub(super) fn take_over(&mut self, now: Time, circumstances: Circumstances) {
        self.leave_mute_hosts(now);
        self.leave_last_far_store(now);
        self.leave_last_keeper(now, circumstances);
        // Until a request has finished, there is nothing to compare a source with.
        if now < self.pace.next_review || self.pace.took.is_empty() {
            return;
        }
        self.pace.next_review = now + REVIEW_EVERY;
        let busy = self
            .sources
            .iter()
            .enumerate()
            .filter(|(id, source)| source.requests > 0 && !source.is_far && !self.own.contains(id));
        let mut suspects: Vec<_> =
            busy.map(|(id, source)| (source.needs(now, 0).unwrap_or(0.0), id)).collect();
        suspects.sort_by(|a, b| b.0.total_cmp(&a.0));
        let chosen = self.sources.iter().filter(|source| source.assigned > 0).count();
        for (_, suspect) in suspects.into_iter().take(chosen.div_ceil(SOURCES_PER_LAGGARD)) {
            if let Some(margin) = self.lags_by(now, suspect, circumstances) {
                self.move_queued(now, suspect, margin);
                self.cancel_late(now, suspect, margin);
            }
        }
        if circumstances.has_room && circumstances.is_all_located && self.is_eager {
            let bar = self.needs_worth_borrowing(now);
            (0..self.sources.len())
                .for_each(|source| self.borrow_stores(now, source, bar, circumstances.takes_patches));
        }
    }

    /// Such a request counts as failed. If the host was the last of a route, the stores are then tried again.
    fn leave_mute_hosts(&mut self, now: Time) {
        let is_mute = |request: &Request| {
            let must_cross = request.parcels.iter().any(|parcel| self.must_cross(*parcel));
            let limit = if must_cross { HOST_MUTE_BEHIND_A_LINK_FOR } else { HOST_MUTE_FOR };
            let source = &self.sources[request.source];
            source.tier != Tier::Store && source.silence(now) > limit
        };
        let old = self.requests.iter().filter(|(_, it)| !it.is_cancelled && now > it.began + HOST_MUTE_FOR);
        let mute = old.filter(|(_, it)| is_mute(it));
        for (request, source) in Vec::from_iter(mute.map(|(id, request)| (*id, request.source))) {
            for parcel in &self.requests[&request].parcels {
                self.parcels.get_mut(parcel).expect("it hasn't come").tried.push(source);
            }
            self.cancel(request);
            self.shun(now, source, HOST_MUTE_FOR);
        }
    }

    /// The seconds that a host must still need for the stores to help it. When many hosts are all alike, the delay
    /// is this host's own, and stores would only spend their cores on it.
    fn needs_worth_borrowing(&self, now: Time) -> f64 {
        let hosts = self.sources.iter().filter(|source| source.tier != Tier::Store && source.assigned > 0);
        let needs: Vec<_> = hosts.map(|host| host.needs(now, 0).unwrap_or(0.0)).collect();
        let usual = (needs.len() >= MIN_HOSTS_TO_COMPARE).then(|| quantile(needs, 0.5)).flatten();
        (BORROW_OVER_USUAL * usual.unwrap_or(0.0)).max(SOURCE_LATE_AT_LEAST.as_secs_f64())
    }

    /// Offers the back of a host's queue to the stores, for as long as they would be sooner. A store gets only
    /// what it would send at once, since other hosts borrow it too and nothing is taken back from a queue.
    fn borrow_stores(&mut self, now: Time, host: SourceId, bar: f64, takes_patches: bool) {
        let least = SOURCE_LATE_AT_LEAST.as_secs_f64();
        let needs = |scheduler: &Self| scheduler.sources[host].needs(now, 0).filter(|needs| *needs > bar);
        if self.sources[host].tier == Tier::Store || self.own.contains(&host) || needs(self).is_none() {
            return;
        }
        let back =
            Vec::from_iter(self.sources[host].queue.iter().rev().take(OFFERED_AT_ONCE).map(|it| it.parcel));
        for parcel in back {
            // Stores that look idle would soon be sending to every joiner, and the next sync would wait behind that.
            if !takes_patches && self.untried(parcel).any(|source| self.sources[source].tier == Tier::Keeper)
            {
                continue;
            }
            let (Some(lags), Some(store)) = (needs(self), self.spare_store(now, parcel)) else { continue };
            if is_sooner(
                &self.sources[store],
                now,
                self.parcels[&parcel].weight,
                (BORROW_UNDER * lags - least).min(least),
            ) {
                self.prefer(now, parcel, store);
                self.parcels.get_mut(&parcel).expect("it was queued").borrowed_from = Some(host);
            }
        }
    }

    /// The margin by which a source is too late, if it is.
    fn lags_by(&self, now: Time, id: SourceId, circumstances: Circumstances) -> Option<Duration> {
        let source = &self.sources[id];
        let others = self.sources.iter().enumerate().filter(|(other, it)| *other != id && it.assigned > 0);
        let usual_share =
            quantile(others.map(|(_, other)| other.share_settled()).collect(), 0.5).unwrap_or(1.0);
        // Requests that are still out count too, or the first few that were quick would set the pace.
        let out = self.requests.values().filter(|it| it.source != id && self.sources[it.source].assigned > 0);
        let took: Vec<_> =
            self.pace.took.iter().copied().chain(out.map(|request| now - request.began)).collect();
        let (elapsed, silence) = (source.since_first_asked(now), source.silence(now));

        let margin = Margin::SOURCE.over(quantile(took.clone(), 0.9)?);
        // A full link gains nothing from another source. But other hosts may wait for what a silent one has.
        let is_far_behind = elapsed > margin && source.share_delivered() < FAR_BEHIND * usual_share;
        let is_last = circumstances.is_all_located && usual_share >= 1.0 && circumstances.has_room;
        let usual = quantile(took, 0.5)?;
        // Every host waits for the slowest owner, while the stores have nothing left to do.
        let has_tail = circumstances.takes_patches || self.slack > 0.0;
        let is_tail = is_last && has_tail && elapsed > 2 * SOURCE_LATE_AT_LEAST;
        let share = if circumstances.takes_patches { SHARE_IN_A_TAIL } else { SHARE_IN_AN_OWNED_TAIL };
        let tail = usual.max(elapsed.mul_f64(share));
        if is_tail && source.tier != Tier::Store && source.needs(now, 0) > Some(tail.as_secs_f64()) {
            return Some(tail);
        }
        let last_margin = Margin::LAST_SOURCE.over(usual);
        if is_last && silence > last_margin + elapsed.mul_f64(SHARE_IN_A_LAST_MARGIN) {
            return Some(last_margin);
        }
        // Its next extent may be on its way from the very store that would be asked in its place.
        let may_await_a_store = source.tier != Tier::Store
            && !is_last
            && (usual_share - source.share_delivered()).max(0.0) < self.slack;
        (!may_await_a_store && (silence > margin || is_far_behind && circumstances.has_room))
            .then_some(margin)
    }

    /// Another source that would deliver the parcel clearly sooner than `laggard` would finish.
    fn sooner(&self, now: Time, parcel: u32, laggard: SourceId, margin: Duration) -> Option<SourceId> {
        let within = self.sources[laggard].needs(now, 0)? - margin.as_secs_f64() / 2.0;
        let other = self.alternative(now, parcel, laggard);
        other.filter(|other| is_sooner(&self.sources[*other], now, self.parcels[&parcel].weight, within))
    }

    /// Moves parcels from the back of the queue, which nobody has been asked for yet.
    fn move_queued(&mut self, now: Time, laggard: SourceId, margin: Duration) {
        for ticket in self.sources[laggard].queue.clone().into_iter().rev() {
            if let Some(other) = self.sooner(now, ticket.parcel, laggard, margin) {
                self.prefer(now, ticket.parcel, other);
            }
        }
    }

    fn cancel_late(&mut self, now: Time, laggard: SourceId, margin: Duration) {
        let own =
            self.requests.iter().filter(|(_, request)| request.source == laggard && !request.is_cancelled);
        let late = own.filter(|(_, request)| {
            request.parcels.first().is_some_and(|parcel| {
                let limit = doubled(margin, self.parcels[parcel].cancels);
                now > request.began + limit && self.sooner(now, *parcel, laggard, margin).is_some()
            })
        });
        self.leave(now, laggard, &Vec::from_iter(late.map(|(id, _)| *id)));
    }

    /// Cancels a source's `late` requests, if it has any, and passes it over for a while.
    pub(super) fn leave(&mut self, now: Time, laggard: SourceId, late: &[RequestId]) {
        for request in late {
            for parcel in &self.requests[request].parcels {
                self.parcels.get_mut(parcel).expect("it hasn't come").cancels += 1;
            }
            self.cancel(*request);
        }
        if !late.is_empty() {
            self.shun(now, laggard, SHUN_LATE_FOR);
        }
    }
}

/// Whether a source would deliver `more` within these seconds. One whose pace is unknown is tried with one parcel.
fn is_sooner(source: &Source, now: Time, more: u64, within: f64) -> bool {
    source.needs(now, more).map_or(source.queued + source.flying == 0, |needs| needs < within)
}

/// The value that this share of the values is at or below.
fn quantile<T: PartialOrd + Copy>(mut values: Vec<T>, share: f64) -> Option<T> {
    let place = (values.len().checked_sub(1)? as f64 * share) as usize;
    Some(*values.select_nth_unstable_by(place, |a, b| a.partial_cmp(b).expect("no share is NaN")).1)
}
