//! The status page. It is plain HTML with no script, and the templates escape every value.

use std::time::{Duration, UNIX_EPOCH};

use bytesize::ByteSize;
use maud::{DOCTYPE, Markup, PreEscaped, html};
use reshard_base::Error;
use reshard_wire::{
    ClusterStatus, Fleet, Footprint, HostReport, ModelSummary, PublishId, StagingState, SyncReport,
    list_ranks, percent, seconds,
};

use super::{
    charts::{self, Scale},
    fleets, model,
};

const REFRESH_SECONDS: u32 = 10;
const SHOWN_SYNCS: usize = 12;
const SHOWN_STRAGGLERS: usize = 8;
const SHOWN_VERSIONS: usize = 8;
/// The last second that RFC 3339 can write.
const MAX_UNIX_SECONDS: u64 = 253_402_300_799;

/// All that the page shows.
pub(super) struct Overview {
    pub status: ClusterStatus,
    pub models: Vec<ModelSummary>,
    pub fleets: Vec<Fleet>,
    pub syncs: Vec<SyncReport>,
    /// The sync to explain. The default is the newest that any host has read.
    pub chosen: Option<PublishId>,
}

pub(super) fn render(host: &str, Overview { status, models, fleets, syncs, chosen }: &Overview) -> String {
    let explained =
        syncs.iter().find(|sync| chosen.map_or(sync.host_count > 0, |chosen| sync.publish == chosen));
    let body = html! {
        @for problem in status.problems() { p.problem { (problem) } }
        (summary(status, fleets))
        (super::sites::section(&status.sites))
        (fleets::section(fleets))
        section #timeline { h2 { "Last syncs" } (timeline(syncs, explained)) }
        @if let Some(sync) = explained.filter(|sync| sync.host_count > 0) {
            section #stragglers { h2 { "Slowest hosts for " bdi { (sync.model) } " version " (sync.version) } (stragglers(sync, status)) }
            section #traffic {
                h2 { "Traffic between hosts" }
                (legend(&[("store", "from a store"), ("relay", "from a relay"), ("failed", "pulls retried elsewhere")]))
                p.note { "Columns send and rows receive; darker is more. " (sync.slowest.len()) " of " (sync.host_count) " hosts." }
                (charts::traffic(&sync.slowest, status))
            }
        }
        (clients(status))
        section #models { h2 { "Models" } (models_table(models, fleets, status)) }
        section #nodes { h2 { "Nodes" } (nodes_table(status)) }
    };
    frame(host, status.health(), badge(status.health()), body)
}

pub(super) fn render_failure(host: &str, word: &str, error: &Error) -> String {
    frame(host, word, badge(word), html! { p.problem { (error) } })
}

fn badge(health: &str) -> Markup {
    html! { span class={ "health " (health) } { (health) } }
}

pub(super) fn frame(host: &str, title: &str, subject: Markup, body: Markup) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="refresh" content=(REFRESH_SECONDS);
                link rel="icon" href="data:,";
                title { "reshard: " (title) }
                style { (PreEscaped(include_str!("page.css"))) }
            }
            body {
                header { h1 { a href="/" { "reshard" } } (subject) span.note { "seen from " bdi { (host) } } }
                (body)
            }
        }
    };
    page.into_string()
}

fn summary(status: &ClusterStatus, fleets: &[Fleet]) -> Markup {
    let up = |store: bool| {
        let nodes = status.nodes.iter().filter(|node| node.store == store);
        format!("{} of {}", nodes.clone().filter(|node| node.alive).count(), nodes.count())
    };
    let tiles = [
        (up(true), "stores up"),
        (up(false), "stagers up"),
        (fleets.iter().flat_map(|fleet| fleet.counts).sum::<u64>().to_string(), "open readers"),
        (format!("{} of {}", status.extents_with_two_copies(), status.extents), "extents with two copies"),
        (status.repairs_running.to_string(), "repairs under way"),
    ];
    html! { div #summary { @for (value, name) in tiles { div { b { (value) } span.note { (name) } } } } }
}

fn timeline(syncs: &[SyncReport], explained: Option<&SyncReport>) -> Markup {
    if syncs.is_empty() {
        return html! { p.note { "Nothing has been published or read since this leader was elected." } };
    }
    let syncs = &syncs[..syncs.len().min(SHOWN_SYNCS)];
    let reach = |sync: &SyncReport| {
        let publishing = sync.publishing.map_or(0, |publishing| publishing.duration_ms);
        (publishing, sync.slowest.first().map_or(0, |host| host.staging.wait_ms))
    };
    let scale = Scale::new(syncs.iter().map(reach));
    html! {
        (legend(&[("store", "first extent stored, to the commit"), ("relay", "the median host's wait"), ("slow", "the slowest host's wait")]))
        table {
            (headings(&["Model", "Version", "Committed", "", "Publish", "Last rank", "Median", "Slowest", "Changed", "Stored", "Hosts", "Stores sent", "Relayed", "Read whole by"]))
            @for sync in syncs {
                @let (before, after) = reach(sync);
                tr.chosen[explained.is_some_and(|explained| std::ptr::eq(explained, sync))] {
                    td.name { (model::link(&sync.model)) }
                    td { a href={ "/?sync=" (sync.publish.group) "." (sync.publish.sequence) } { (sync.version) } }
                    td { (time(sync.time_ms)) }
                    td.wide { (scale.bar(&[("store", -(before as f64)), ("slow", after as f64), ("relay", sync.median_wait_ms as f64)])) }
                    td { @if sync.publishing.is_some() { (seconds(before)) } }
                    td { @if let Some(ranks) = sync.publishing { (ranks.last_rank) span.note { " +" (seconds(ranks.last_rank_behind_ms)) } } }
                    td { @if sync.host_count > 0 { (seconds(sync.median_wait_ms)) } }
                    td { @if let Some(host) = sync.slowest.first() { (seconds(after)) " " bdi.note { (host.host) } } }
                    (footprint_cells(sync.footprint))
                    td { (sync.host_count) } td { (size(sync.store_bytes)) } td { (size(sync.relay_bytes)) }
                    td.prose { (sync.explain_whole_reads()) }
                }
            }
        }
    }
}

fn stragglers(sync: &SyncReport, status: &ClusterStatus) -> Markup {
    let hosts = &sync.slowest[..sync.slowest.len().min(SHOWN_STRAGGLERS)];
    let scale = Scale::new(hosts.iter().map(|host| (host.staging.ahead_ms, host.staging.wait_ms)));
    html! {
        (legend(&[("ahead", "pulling ahead"), ("relay", "readers wait, up to the median"), ("slow", "past the median")]))
        table {
            (headings(&["Host", "", "Waited", "Asked after commit", "Needed", "From stores", "From relays", "Notes"]))
            @for HostReport { host, asked_ms, staging, whole_reason, .. } in hosts {
                tr {
                    td { (host) }
                    td.wide {
                        (scale.bar(&[
                            ("ahead", -(staging.ahead_ms as f64)),
                            (if staging.state == StagingState::Done { "slow" } else { "failed" }, staging.wait_ms as f64),
                            ("relay", staging.wait_ms.min(sync.median_wait_ms) as f64),
                        ]))
                    }
                    td { (seconds(staging.wait_ms)) } td { (seconds(*asked_ms)) } td { (size(staging.needed_bytes)) }
                    td { (size(staging.store_bytes)) } td { (size(staging.relay_bytes)) }
                    td.prose { (status.explain(staging).unwrap_or_default()) @if let Some(reason) = whole_reason { " whole: " (reason) } }
                }
            }
        }
    }
}

fn clients(status: &ClusterStatus) -> Markup {
    html! {
        @if !status.groups.is_empty() {
            section #writers { h2 { "Writer groups" } table {
                (headings(&["Model", "Run", "Ranks", "State", "Waiting for"]))
                @for group in &status.groups { tr {
                    td { (group.model) } td { (group.run) } td { (group.world_size) } td { (group.phase.name()) }
                    td { @if !group.waiting_for.is_empty() { (list_ranks(&group.waiting_for)) } }
                } }
            } }
        }
        @if !status.direct_reads.is_empty() {
            section #direct { h2 { "Reads without a node" } table {
                (headings(&["From", "Model", "Reads", "Last"]))
                @for reads in &status.direct_reads {
                    tr { td { (reads.from) } td { (reads.model) } td { (reads.reads) } td { (reads.idle_s) " s ago" } }
                }
            } }
        }
    }
}

fn models_table(models: &[ModelSummary], fleets: &[Fleet], status: &ClusterStatus) -> Markup {
    html! { table {
        (headings(&["Model", "Version", "Committed", "Size", "Changed", "Stored", "State", "Run", "Pins", "Holds"]))
        @for model in models {
            tr {
                td rowspan=(1 + model.versions.len().min(SHOWN_VERSIONS)) { b { (model::link(&model.name)) } }
                td.note colspan="9" {
                    "versions: " (model.versions.len()) ", retain " (model.settings.retain) ", durability " (model.settings.durability) ", copies " (model.settings.copies.count())
                    @if let Some(fleet) = fleets.iter().find(|fleet| fleet.model == model.name) { (fleets::last_commit(fleet)) }
                }
            }
            @for version in model.versions.iter().rev().take(SHOWN_VERSIONS) {
                @let held = status.holds.iter().find(|hold| hold.model == model.name && hold.version == version.number);
                tr {
                    td { (version.number) } td { (time(version.time_ms)) } td { (size(version.bytes)) }
                    (footprint_cells(version.footprint))
                    td { (version.state.name()) } td { (version.run) } td { (version.pins.join(", ")) } td { @if let Some(held) = held { (held.holds) } }
                }
            }
        }
    } }
}

fn footprint_cells(footprint: Option<Footprint>) -> Markup {
    html! {
        td { @if let Some(fraction) = footprint.and_then(Footprint::changed_fraction) { (percent(fraction)) } }
        td { @if let Some(footprint) = footprint { (size(footprint.stored_bytes)) } }
    }
}

fn nodes_table(status: &ClusterStatus) -> Markup {
    let mut nodes: Vec<_> = status.nodes.iter().collect();
    nodes.sort_by_key(|node| (node.state() == "up", !node.store, node.host.len(), &node.host));
    html! { table {
        (headings(&["Host", "Address", "Roles", "State", "Extents", "Disk", "Store memory", "Stage memory", "Readers", "Version"]))
        @for node in nodes { tr {
            td { (node.host) } td { (node.address) } td { (status.roles(node)) }
            td.bad[!(node.alive && node.ready)] { (node.state()) } td { (node.extents) } td { (size(node.usage.disk_bytes)) }
            td { (size(node.usage.store_memory_bytes)) } td { (size(node.usage.stage_memory_bytes)) } td { (node.usage.readers) }
            td { (node.version.as_deref().unwrap_or("unknown")) }
        } }
    } }
}

pub(super) fn headings(names: &[&str]) -> Markup {
    html! { tr { @for name in names { th { (name) } } } }
}

pub(super) fn legend(entries: &[(&str, &str)]) -> Markup {
    html! { p.legend { @for (class, meaning) in entries { span { i class=(class) {} (meaning) } } } }
}

pub(super) fn size(bytes: u64) -> String {
    ByteSize(bytes).display().iec().to_string()
}

pub(super) fn time(unix_ms: u64) -> String {
    let since = Duration::from_secs((unix_ms / 1000).min(MAX_UNIX_SECONDS));
    humantime::format_rfc3339_seconds(UNIX_EPOCH + since).to_string()
}
