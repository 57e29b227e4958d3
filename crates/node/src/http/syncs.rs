//! Each model's last sync in the metrics.

use std::sync::atomic::AtomicU64;

use prometheus_client::{
    metrics::{family::Family, gauge::Gauge},
    registry::Registry,
};
use reshard_wire::ModelTrace;

use super::fleets::label;

type Gauges = Family<Vec<(&'static str, String)>, Gauge<f64, AtomicU64>>;

pub(super) fn register(registry: &mut Registry, traces: &[ModelTrace]) {
    let [versions, times, phases, replicas, laggards, deaths] = [(); 6].map(|()| Gauges::default());
    for trace in traces {
        let set = |family: &Gauges, more: &[(&'static str, &str)], value: f64| {
            let labels = [&[("model", &*trace.model)], more].concat();
            family
                .get_or_create(&labels.into_iter().map(|(name, text)| (name, label(text))).collect())
                .set(value);
        };
        let seconds = |ms: u64| ms as f64 / 1000.0;
        set(&deaths, &[], trace.recent_deaths as f64);
        if let Some(newest) = trace.syncs.first().filter(|sync| sync.gap.is_none()) {
            let counts = newest.serving;
            set(&replicas, &[("state", "serving")], counts.serving as f64);
            set(&replicas, &[("state", "awaited")], (counts.replicas - counts.serving) as f64);
            if let Some(slowest) = newest.slowest() {
                let (phase, ms) = slowest.delay();
                set(
                    &laggards,
                    &[("replica", &slowest.name), ("host", &slowest.host), ("phase", phase.name())],
                    seconds(ms),
                );
            }
        }
        let Some(sync) = trace.syncs.iter().find(|sync| sync.serving.most_ms.is_some()) else { continue };
        set(&versions, &[], sync.sync.version as f64);
        let (trainer, served) =
            (sync.trainer.as_ref(), |ms: Option<u64>| ms.map(|ms| sync.since_publish(ms)));
        for (until, ms) in [
            ("unblocked", trainer.map(|it| it.blocked_ms)),
            ("committed", trainer.map(|it| it.lead_ms)),
            ("half", served(sync.serving.half_ms)),
            ("95%", served(sync.serving.most_ms)),
            ("all", served(sync.serving.all_ms)),
        ] {
            ms.inspect(|ms| set(&times, &[("until", until)], seconds(*ms)));
        }
        for (phase, from, to) in sync.slowest().iter().flat_map(|slowest| slowest.spans()) {
            set(&phases, &[("phase", phase.name())], seconds(to - from));
        }
    }
    registry.register(
        "sync_version",
        "The last version that 95% of the model's replicas have served",
        versions,
    );
    registry.register(
        "sync_seconds",
        "From its publish until the trainer went on, it was committed, and replicas served it",
        times,
    );
    registry.register("sync_slowest_seconds", "What its slowest replica spent in each phase", phases);
    registry.register(
        "newest_replicas",
        "The replicas that serve the model's newest version, and those that have yet to",
        replicas,
    );
    registry.register(
        "newest_delay_seconds",
        "Its slowest replica, and the phase that has held that up",
        laggards,
    );
    registry.register("dead_replicas", "The replicas that have died in the last ten minutes", deaths);
}
