//! The newest version of each model that has arrived at each named site, for operators. It is lost with the leadership.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use reshard_base::{NodeId, Scope};

use super::Step;
use reshard_wire::{PublishId, SiteStatus, StagingState, Time, message::Heartbeat};

/// A site that is behind for this long no longer reads the model.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(3600);
/// The most pairs of a site and a model that are remembered.
const ARRIVALS_KEPT: usize = 4096;
/// The most versions for which a pair counts bytes: the one that has arrived, and those on their way.
const VERSIONS_COUNTED: usize = 8;

#[derive(Debug, Default)]
struct Arrival {
    /// 0 until one has arrived.
    version: u64,
    /// How long the readers waited on each host that has it.
    waits_ms: BTreeMap<NodeId, u64>,
    /// What each host has taken from other sites, by version.
    crossed_bytes: BTreeMap<u64, BTreeMap<NodeId, u64>>,
    /// Since when there is a newer version.
    behind_since: Option<Time>,
}

/// By site and model.
#[derive(Debug, Default)]
pub(super) struct Arrivals(BTreeMap<(Arc<str>, String), Arrival>);

impl Arrivals {
    pub fn note_heartbeat(&mut self, step: &Step, beat: &Heartbeat, scope: &Scope) {
        let Some(site) = &beat.place.site else { return };
        let name = |publish| newest_name(step, publish).filter(|(model, _)| scope.has(model));
        let done = beat.condition.stagings.iter().filter(|(.., staging)| staging.state == StagingState::Done);
        for (publish, _, staging) in done {
            let Some((model, version)) = name(*publish) else { continue };
            let Some(arrival) = self.entry(site, model).filter(|it| it.version <= version) else { continue };
            if arrival.version < version {
                let crossed_bytes = arrival.crossed_bytes.split_off(&version);
                *arrival = Arrival { version, crossed_bytes, ..Arrival::default() };
            }
            arrival.waits_ms.entry(beat.peer.id).or_insert(staging.wait_ms);
        }
        for (publish, bytes) in &beat.condition.crossed {
            let Some((model, version)) = name(*publish) else { continue };
            let Some(arrival) = self.entry(site, model).filter(|it| it.version <= version) else { continue };
            arrival.crossed_bytes.entry(version).or_default().insert(beat.peer.id, *bytes);
            if arrival.crossed_bytes.len() > VERSIONS_COUNTED {
                arrival.crossed_bytes.pop_first();
            }
        }
    }

    fn entry(&mut self, site: &Arc<str>, model: &str) -> Option<&mut Arrival> {
        let key = (site.clone(), model.to_owned());
        (self.0.len() < ARRIVALS_KEPT || self.0.contains_key(&key)).then(|| self.0.entry(key).or_default())
    }

    pub fn tick(&mut self, step: &Step) {
        self.0.retain(|(_, model), arrival| {
            let Some(newest) = step.catalog.models.get(model).and_then(|it| it.newest()) else {
                return false;
            };
            arrival.behind_since =
                (newest > arrival.version).then(|| arrival.behind_since.unwrap_or(step.now));
            arrival.behind_since.is_none_or(|since| step.now < since + FORGOTTEN_AFTER)
        });
    }

    pub fn status(&self, step: &Step) -> Vec<SiteStatus> {
        let status = |((site, name), arrival): (&(Arc<str>, String), &Arrival)| {
            let model = step.catalog.models.get(name)?;
            // Retention may have deleted the first version that the site lacks.
            let lacked = model.visible().find(|it| it.info.number > arrival.version);
            let noticed_ms = arrival.behind_since.map_or(0, |since| (step.now - since).as_millis() as u64);
            let by_host = arrival.crossed_bytes.get(&arrival.version).into_iter().flat_map(BTreeMap::values);
            Some(SiteStatus {
                site: site.to_string(),
                model: name.clone(),
                version: (arrival.version > 0).then_some(arrival.version),
                behind: model.newest()?.saturating_sub(arrival.version),
                lag_ms: lacked.map_or(0, |it| step.unix_ms.saturating_sub(it.info.time_ms).max(noticed_ms)),
                hosts: arrival.waits_ms.len() as u64,
                slowest_wait_ms: arrival.waits_ms.values().copied().max().unwrap_or(0),
                crossed_bytes: by_host.copied().fold(0, u64::saturating_add),
            })
        };
        self.0.iter().filter_map(status).collect()
    }
}

/// The publish's model and its highest number. Reverts give it several.
fn newest_name<'a>(step: &'a Step, publish: PublishId) -> Option<(&'a str, u64)> {
    let (model, _) = step.catalog.name_of(publish)?;
    let version = step.catalog.models.get(model)?.visible().rfind(|it| it.info.publish == publish)?;
    Some((model, version.info.number))
}
