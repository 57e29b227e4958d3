//! Joins the trainer's, the hosts' and the replicas' parts of a sync, for whoever asks.

use std::collections::BTreeMap;

use reshard_base::{Error, Result, Scope};
use reshard_wire::{
    ModelTrace, SyncTrace,
    limits::check_name,
    message::{CatalogResponse, TraceQuery},
};

use super::{Record, SYNCS_KEPT, SyncId, Timeline};
use crate::{
    Step,
    fleet::{Commit, Fleets, Replicas, Traced},
};

/// The most replicas that one trace lists.
const MAX_REPLICAS_LISTED: usize = 8192;
/// A history has fewer versions where more would make it look at over this many updates, since syncs wait meanwhile.
const UPDATES_IN_A_HISTORY: usize = 1 << 16;
/// How many of a model's syncs a summary looks through for one that 95% of the replicas serve.
const SYNCS_SUMMARIZED: usize = 4;

impl Timeline {
    pub fn trace(
        &mut self,
        step: &Step,
        fleets: &Fleets,
        query: TraceQuery,
        scope: &Scope,
    ) -> Result<CatalogResponse> {
        self.note_commits(step);
        let traces = match query {
            TraceQuery::Summaries => {
                let models = fleets.replicas(step, |model| scope.has(model)).into_iter();
                Vec::from_iter(models.map(|(model, replicas)| self.summary(step, model, &replicas)))
            }
            TraceQuery::Model { model, version, replicas, history } => {
                let listed = (replicas as usize).clamp(1, MAX_REPLICAS_LISTED);
                vec![self.of_model(step, fleets, &model, (version, listed), history)?]
            }
        };
        Ok(CatalogResponse::Traces(traces))
    }

    fn summary(&self, step: &Step, model: &str, replicas: &Replicas) -> ModelTrace {
        let last = self.syncs_of(step, model).into_values().rev().take(SYNCS_SUMMARIZED);
        let mut syncs = self.syncs(step, replicas, last.map(|id| (id, None))).into_iter();
        let is_served = |sync: &SyncTrace| sync.serving.most_ms.is_some();
        let newest = syncs.next();
        let served = newest.as_ref().filter(|it| !is_served(it)).and_then(|_| syncs.find(is_served));
        let (_, recent_deaths) = replicas.deaths();
        let syncs = newest.into_iter().chain(served).collect();
        ModelTrace { model: model.to_owned(), syncs, recent_deaths, ..Default::default() }
    }

    fn of_model(
        &self,
        step: &Step,
        fleets: &Fleets,
        model: &str,
        (version, listed): (Option<u64>, usize),
        with_history: bool,
    ) -> Result<ModelTrace> {
        check_name("model", model)?;
        let replicas = fleets.replicas(step, |name| name == model).remove(model);
        // Readers may open before their model exists.
        if replicas.is_none() || version.is_some() {
            step.catalog.model(model)?;
        }
        let (replicas, known) = (replicas.unwrap_or_default(), self.syncs_of(step, model));
        let chosen = match version {
            Some(number) => {
                Some(known.get(&number).copied().map_or_else(|| stored(step, model, number), Ok)?)
            }
            None => known.last_key_value().map(|(_, id)| *id),
        };
        let others = known.into_values().rev().filter(|id| with_history && Some(*id) != chosen);
        let others = others.take(UPDATES_IN_A_HISTORY / replicas.traced().max(1));
        let wanted = chosen.map(|id| (id, Some(listed))).into_iter().chain(others.map(|it| (it, None)));
        let (deaths, recent_deaths) = replicas.deaths();
        Ok(ModelTrace {
            model: model.to_owned(),
            led_for_ms: step.unix_ms.saturating_sub(self.start.as_ref().map_or(0, |start| start.unix_ms)),
            syncs: self.syncs(step, &replicas, wanted),
            readers: with_history.then(|| fleets.furthest_behind(step, model, listed)),
            deaths,
            recent_deaths,
        })
    }

    /// The model's last versions, with those that are remembered though they have been deleted.
    fn syncs_of(&self, step: &Step, model: &str) -> BTreeMap<u64, SyncId> {
        let stored =
            step.catalog.models.get(model).into_iter().flat_map(|it| it.visible().rev().take(SYNCS_KEPT));
        let remembered = self.records.iter().filter(|(_, record)| record.model == model);
        let remembered = remembered.map(|(id, _)| *id);
        let all = remembered.chain(stored.map(|it| SyncId::of(&it.info)));
        let all = BTreeMap::from_iter(all.map(|id| (id.version, id)));
        all.into_iter().rev().take(SYNCS_KEPT).collect()
    }

    /// Each lists its hosts and its ranks only if it is to list a number of replicas.
    fn syncs(
        &self,
        step: &Step,
        replicas: &Replicas,
        wanted: impl Iterator<Item = (SyncId, Option<usize>)>,
    ) -> Vec<SyncTrace> {
        let (mut syncs, mut commits) = (Vec::new(), Vec::new());
        for (id, listed) in wanted {
            let unrecorded =
                Record::new(step, self.start.as_ref(), id).filter(|_| !self.records.contains_key(&id));
            let Some(record) = self.records.get(&id).or(unrecorded.as_ref()) else { continue };
            let time_ms = record.is_timed_here.then_some(record.time_ms);
            commits.push(Commit { version: record.version, time_ms, listed: listed.unwrap_or(1) });
            let mut trainer = record.trainer.clone();
            trainer.iter_mut().filter(|_| listed.is_none()).for_each(|trainer| trainer.ranks.clear());
            syncs.push(SyncTrace {
                sync: record.report(id.publish, listed.is_some()),
                step: record.step,
                gap: None,
                trainer,
                serving: Default::default(),
                replica_count: 0,
                replicas: Vec::new(),
            });
        }
        for (sync, Traced { gap, serving, count, slowest }) in syncs.iter_mut().zip(replicas.trace(&commits))
        {
            (sync.gap, sync.serving, sync.replica_count, sync.replicas) = (gap, serving, count, slowest);
        }
        syncs
    }
}

/// The sync of a version that is older than those which the timeline has.
fn stored(step: &Step, model: &str, number: u64) -> Result<SyncId> {
    let found = step.catalog.model(model)?;
    match found.resolve(&reshard_wire::Selector::Number(number)) {
        Ok(number) => Ok(SyncId::of(&found.versions[&number].info)),
        Err(error) if number == 0 || number > found.latest => Err(error),
        Err(error) => Err(Error::not_found(format!(
            "{}; the leader remembers only the last {SYNCS_KEPT} syncs of a model since its election",
            error.message
        ))),
    }
}
