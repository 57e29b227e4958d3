//! Prometheus metrics, read from the node's counters at each scrape. No label holds a version, and only the
//! voters' series for each model hold users' names.

use prometheus_client::{
    encoding::text::encode,
    metrics::{
        counter::ConstCounter,
        family::Family,
        gauge::{ConstGauge, Gauge},
        info::Info,
    },
    registry::Registry,
};
use reshard_wire::{
    ClusterStatus, ModelSummary, NodeStats,
    message::{CatalogRequest, CatalogResponse, TraceQuery},
};

use crate::Node;

pub(super) const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(super) async fn render(node: &Node) -> String {
    let mut registry = Registry::with_prefix("reshard");
    let build = Info::new([("version", env!("CARGO_PKG_VERSION"))]);
    registry.register("build", "The release of reshard that this node runs", build);
    let is_ready = super::readiness::is_ready(node).await;
    register_node(&mut registry, &node.stats(), is_ready);
    super::sites::register_node(&mut registry, node);
    let waits = node.stager.waits.seconds.clone();
    registry.register(
        "stage_wait_seconds",
        "How long this host's readers waited for a committed version",
        waits,
    );
    let whole_reads = ConstCounter::new(node.stager.whole_read_count());
    registry.register(
        "whole_reads",
        "Versions that a reader here took whole, and not as its first",
        whole_reads,
    );
    // Only voters ask, so that scraping hundreds of hosts costs the leader nothing.
    if node.catalog.is_some() {
        let (status, models, fleets, traces) = tokio::join!(
            super::cluster_status(node),
            super::ask(node, CatalogRequest::Models),
            super::ask(node, CatalogRequest::Fleets),
            super::ask(node, CatalogRequest::Trace(TraceQuery::Summaries))
        );
        let cluster = registry.sub_registry_with_prefix("cluster");
        register_gauges(cluster, [("up", "Whether the catalog answered this voter", status.is_ok().into())]);
        status.iter().for_each(|status| register_cluster(cluster, status));
        if let Ok(CatalogResponse::Models(models)) = models {
            register_newest(cluster, &models);
        }
        if let Ok(CatalogResponse::Fleets(fleets)) = fleets {
            super::fleets::register(cluster, &fleets);
        }
        if let Ok(CatalogResponse::Traces(traces)) = traces {
            super::syncs::register(cluster, &traces);
        }
    }
    let mut text = String::new();
    encode(&mut text, &registry).expect("a string takes any write");
    text
}

fn register_node(registry: &mut Registry, stats: &NodeStats, ready: bool) {
    for (name, help, value) in [
        ("received_bytes", "TCP bytes received", stats.received_bytes),
        ("sent_bytes", "TCP bytes sent", stats.sent_bytes),
        ("stored_bytes", "Extent bytes taken from writers", stats.stored_bytes),
        ("staged_bytes", "Parcel bytes staged for this host's readers", stats.staged_bytes),
        ("store_sent_bytes", "Parcel bytes that the store sent", stats.store_sent_bytes),
        ("relay_sent_bytes", "Parcel bytes relayed to other hosts", stats.relay_sent_bytes),
        ("keep_fetched_bytes", "Bytes fetched as a keeper", stats.keep_fetched_bytes),
        ("keep_busy_microseconds", "Time spent rebuilding and checking kept extents", stats.keep_busy_us),
        ("repaired_bytes", "Extent bytes copied here by repair", stats.repaired_bytes),
        ("damaged_extents", "Stored copies found damaged", stats.damaged_extents),
        ("owned_bytes", "Bytes taken uncut, to be cut for other hosts", stats.owned_bytes),
        ("cancelled_pulls", "Pulls cancelled because their source fell behind", stats.cancelled_pulls),
        ("catalog_messages", "Messages of this voter's catalog, heartbeats aside", stats.catalog_messages),
        ("catalog_bytes", "Bytes of those messages", stats.catalog_bytes),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    register_gauges(
        registry,
        [
            ("ready", "Whether /readyz passes", ready.into()),
            ("leader", "Whether this node leads the catalog", stats.leader.into()),
            ("log_entries", "Entries in this voter's log", stats.log_entries),
            ("readers", "Open readers on this host", stats.usage.readers),
            ("stage_memory_bytes", "Staging buffers", stats.usage.stage_memory_bytes),
            ("keep_memory_bytes", "Extents and deltas kept for the site", stats.usage.keep_memory_bytes),
            ("store_memory_bytes", "Extents in memory", stats.usage.store_memory_bytes),
            ("disk_bytes", "Extent files", stats.usage.disk_bytes),
        ],
    );
}

fn register_cluster(registry: &mut Registry, status: &ClusterStatus) {
    super::sites::register_cluster(registry, &status.sites);
    let waited_ms = status.unsaved.iter().map(|version| version.waited_ms).max();
    let lost = ConstCounter::new(status.lost_count);
    registry.register("lost_versions", "Versions that were committed and couldn't be saved", lost);
    super::archives::register(registry, &status.archives);
    let awaited = status.groups.iter().map(|group| group.waiting_for.len() as u64).sum();
    register_gauges(
        registry,
        [
            ("problems", "The problems that `reshard status` lists", status.problems().len() as u64),
            ("repairs_running", "Copies that repair is making", status.repairs_running),
            ("unsaved_versions", "Committed versions that have yet to be saved", status.unsaved.len() as u64),
            ("unsaved_seconds", "How long the oldest of those has waited", waited_ms.unwrap_or(0) / 1000),
            ("holds", "Holds on versions", status.holds.iter().map(|hold| hold.holds).sum()),
            ("awaited_ranks", "Ranks that their writer groups wait for", awaited),
            (
                "direct_readers",
                "Hosts and models with reads that used no node",
                status.direct_reads.len() as u64,
            ),
        ],
    );
    let extents = Family::<[(&str, &str); 1], Gauge>::default();
    let counts =
        [status.extents_with_no_copy, status.extents_with_one_copy, status.extents_with_two_copies()];
    for (copies, count) in ["0", "1", "2"].into_iter().zip(counts) {
        extents.get_or_create(&[("copies", copies)]).set(count as i64);
    }
    registry.register("extents", "Extents, by their copies within reach", extents);

    let nodes = Family::<[(&str, &str); 2], Gauge>::default();
    for (role, store) in [("store", true), ("stager", false)] {
        for (state, alive) in [("up", true), ("down", false)] {
            let count = status.nodes.iter().filter(|node| (node.store, node.alive) == (store, alive)).count();
            nodes.get_or_create(&[("role", role), ("state", state)]).set(count as i64);
        }
    }
    registry.register("nodes", "Nodes that the leader knows", nodes);
}

/// Describes the version that was committed last, of whichever model.
fn register_newest(registry: &mut Registry, models: &[ModelSummary]) {
    let newest =
        models.iter().filter_map(|model| model.versions.last()).max_by_key(|version| version.time_ms);
    if let Some(fraction) = newest.and_then(|version| version.changed_fraction()) {
        let help = "The share of the last version's elements that changed";
        registry.register("last_changed_ratio", help, ConstGauge::new(fraction));
    }
    if let Some(bytes) = newest.and_then(|version| version.stored_bytes()) {
        register_gauges(
            registry,
            [("last_stored_bytes", "What one copy of the last version added to the disks", bytes)],
        );
    }
}

fn register_gauges<const N: usize>(registry: &mut Registry, gauges: [(&str, &str, u64); N]) {
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
}
