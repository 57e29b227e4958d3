//! Each site's lag and traffic, on the status page and in the metrics.

use std::sync::atomic::AtomicU64;

use maud::{Markup, html};
use prometheus_client::{
    metrics::{counter::Counter, family::Family, gauge::Gauge},
    registry::Registry,
};
use reshard_wire::{SiteStatus, seconds};

use super::{
    fleets::label,
    page::{headings, size},
};
use crate::Node;

pub(super) fn section(sites: &[SiteStatus]) -> Markup {
    html! { @if !sites.is_empty() { section #sites {
        h2 { "Sites" }
        table {
            (headings(&["Site", "Model", "Version", "Behind", "Lag", "Hosts", "Slowest wait", "Crossed"]))
            @for site in sites { tr {
                td { (site.site) } td { (site.model) } td { @if let Some(version) = site.version { (version) } }
                td { (site.behind) } td { (seconds(site.lag_ms)) } td { (site.hosts) }
                td { (seconds(site.slowest_wait_ms)) } td { (size(site.crossed_bytes)) }
            } }
        }
    } } }
}

pub(super) fn register_node(registry: &mut Registry, node: &Node) {
    let Some(site) = &node.place.site else { return };
    let crossed = Family::<[(&str, String); 1], Counter>::default();
    crossed
        .get_or_create(&[("site", label(site))])
        .inc_by(node.session.counters.crossed.lock().total_bytes());
    registry.register("crossed_bytes", "Parcel bytes that this node took from other sites", crossed);
}

pub(super) fn register_cluster(registry: &mut Registry, sites: &[SiteStatus]) {
    if sites.is_empty() {
        return;
    }
    let mut register = |name, help, figure: fn(&SiteStatus) -> f64| {
        let family = Family::<[(&str, String); 2], Gauge<f64, AtomicU64>>::default();
        for site in sites {
            family
                .get_or_create(&[("site", label(&site.site)), ("model", label(&site.model))])
                .set(figure(site));
        }
        registry.register(name, help, family);
    };
    register("site_versions_behind", "By how many versions the site is behind", |it| it.behind as f64);
    register("site_lag_seconds", "For how long it has lacked a newer version", |it| it.lag_ms as f64 / 1e3);
    register("site_wait_seconds", "The longest wait there for its newest version", |it| {
        it.slowest_wait_ms as f64 / 1e3
    });
    register("site_crossed_bytes", "What it took from other sites for that version", |it| {
        it.crossed_bytes as f64
    });
}
