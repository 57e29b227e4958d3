//! The metrics of the models' archives.

use prometheus_client::{
    metrics::{counter::Counter, family::Family, gauge::Gauge},
    registry::Registry,
};
use reshard_wire::ArchiveStatus;

type Labels = [(&'static str, String); 1];
type Series = (&'static str, &'static str, fn(&ArchiveStatus) -> u64);

const GAUGES: [Series; 4] = [
    ("archive_newest_version", "The highest number that has been archived", |it| it.newest.unwrap_or(0)),
    ("archive_waiting_versions", "Versions that have yet to be archived", |it| it.waiting.len() as u64),
    ("archive_waiting_seconds", "The longest that one of those has waited", |it| it.waited_ms / 1000),
    ("archive_failing", "Whether the last upload failed", |it| it.trouble.is_some().into()),
];
const COUNTERS: [Series; 3] = [
    ("archived_versions", "Versions that have been archived", |it| it.archived_count),
    ("archived_bytes", "What those have added to the bucket", |it| it.uploaded_bytes),
    ("archive_skipped_versions", "Versions that were due, and weren't archived", |it| it.skipped_count),
];

pub(super) fn register(registry: &mut Registry, archives: &[ArchiveStatus]) {
    let labelled = || archives.iter().map(|it| ([("model", super::fleets::label(&it.model))], it));
    for (name, help, value) in GAUGES {
        let family = Family::<Labels, Gauge>::default();
        labelled().for_each(|(labels, it)| _ = family.get_or_create(&labels).set(value(it) as i64));
        registry.register(name, help, family);
    }
    for (name, help, value) in COUNTERS {
        let family = Family::<Labels, Counter>::default();
        labelled().for_each(|(labels, it)| _ = family.get_or_create(&labels).inc_by(value(it)));
        registry.register(name, help, family);
    }
}
