//! The status page's view of one model.

use std::time::Duration;

use maud::{Markup, html};
use reshard_wire::{
    Fleet, Footprint, ModelTrace, Phase, ReaderState, ReplicaTrace, SyncTrace, TrainerTrace,
    message::TraceQuery, percent, seconds,
};

use super::{
    charts::Scale,
    page::{frame, headings, legend, time},
};

/// How many replicas and readers it lists.
const SHOWN_REPLICAS: u32 = 24;
/// The phases that have a column, before the one for the first token.
const COLUMNS: [Phase; 4] = [Phase::Unasked, Phase::Staging, Phase::Waiting, Phase::Paused];

/// `model=NAME` chooses the view, and `version=N` the version that it explains.
pub(super) fn parse(query: &str) -> Option<reshard_base::Result<TraceQuery>> {
    let field = |name| form_urlencoded::parse(query.as_bytes()).find(|(key, _)| key == name).map(|it| it.1);
    let model = field("model")?.into_owned();
    let no_number =
        |text| reshard_base::Error::invalid(format!("the version must be a number, not {text:?}"));
    let version = field("version").map(|text| text.parse().map_err(|_| no_number(text))).transpose();
    Some(version.map(|version| TraceQuery::Model { model, version, replicas: SHOWN_REPLICAS, history: true }))
}

pub(super) fn address(model: &str, version: Option<u64>) -> String {
    let mut query = form_urlencoded::Serializer::new(String::new());
    query.append_pair("model", model).extend_pairs(version.map(|number| ("version", number.to_string())));
    format!("/?{}", query.finish())
}

/// The model's name, as a link to its view.
pub(super) fn link(model: &str) -> Markup {
    html! { a href=(address(model, None)) { (model) } }
}

pub(super) fn render(host: &str, trace: &ModelTrace) -> String {
    let mut history = Vec::from_iter(&trace.syncs);
    history.sort_by_key(|sync| std::cmp::Reverse(sync.sync.version));
    let body = html! {
        @if let Some(fleet) = &trace.readers { (summary(trace, fleet, &history)) }
        @if let Some(sync) = trace.syncs.first() { (timeline(sync)) }
        @if let Some(fleet) = &trace.readers { (lags(fleet, &history)) }
        (deaths(trace))
        @if let Some(chosen) = trace.syncs.first() { (versions(&history, chosen.sync.version)) }
    };
    frame(host, &trace.model, html! { bdi.model { (link(&trace.model)) } }, body)
}

fn ago(ms: u64) -> String {
    humantime::format_duration(Duration::from_secs(ms / 1000)).to_string()
}

fn changed(sync: &SyncTrace) -> Option<f64> {
    sync.sync.footprint.and_then(Footprint::changed_fraction)
}

fn summary(trace: &ModelTrace, fleet: &Fleet, history: &[&SyncTrace]) -> Markup {
    let newest = history.iter().find(|sync| Some(sync.sync.version) == fleet.newest);
    let served =
        history.iter().find_map(|sync| Some((sync.since_publish(sync.serving.most_ms?), sync.sync.version)));
    let step = newest.and_then(|sync| sync.step).map(|step| format!(", step {step}")).unwrap_or_default();
    let current = fleet.counts[ReaderState::Current as usize];
    let tiles = [
        (fleet.newest.map(|number| format!("{number}{step}")), "newest version".into()),
        (fleet.commit_age_s.map(|age_s| ago(age_s * 1000)), "since its commit".into()),
        (newest.and_then(|sync| changed(sync)).map(percent), "of its elements changed".into()),
        (Some(format!("{current} of {}", fleet.counts.iter().sum::<u64>())), "replicas have it".into()),
        (
            served.map(|(ms, _)| seconds(ms)),
            format!("until 95% served {}", served.map_or("one".into(), |it| format!("version {}", it.1))),
        ),
        (Some(trace.recent_deaths.to_string()), "died in ten minutes".into()),
    ];
    html! { div #summary { @for (value, name) in tiles { div { b { (value.as_deref().unwrap_or("-")) } span.note { (name) } } } } }
}

fn timeline(sync: &SyncTrace) -> Markup {
    // A replica that never asks must not shrink the others' bars to nothing, so its own is cut off.
    let bars = Vec::from_iter(sync.replicas.iter().map(bar_of));
    let reach = |(replica, bar): (&ReplicaTrace, &Vec<(&str, f64, f64)>)| {
        let busy = bar.iter().rev().find(|(class, ..)| *class != Phase::Idle.name());
        busy.filter(|_| replica.serving_ms.is_some() || sync.serving.serving == 0)
            .map(|&(_, _, to)| to as u64)
    };
    let longest_ms = sync.replicas.iter().zip(&bars).filter_map(reach).max().unwrap_or(0);
    let scale = Scale::new([(sync.since_publish(0), longest_ms.saturating_add(longest_ms / 8))].into_iter());
    let (report, unlisted) = (&sync.sync, sync.replica_count - sync.replicas.len() as u64);
    html! { section #sync {
        h2 { "Version " (report.version) @if let Some(step) = sync.step { ", step " (step) } }
        p { "Serving: " (sync.explain_serving()) "." }
        @if let Some(replica) = sync.slowest() { p { "The slowest is " bdi { (replica.name) } ": " bdi { (replica.cause()) } "." } }
        (legend(&[("blocked", "trainer blocked"), ("store", "storing, to the commit"), ("unasked", "not asked for"), ("staging", "staging"), ("waiting", "waiting for its turn"), ("paused", "paused"), ("recomputing", "recomputing its cache"), ("idle", "no token yet")]))
        table {
            (headings(&["Replica", "Host", "", "Unasked", "Staging", "Waiting", "Paused", "First token", "Served after", "Cause"]))
            @if let Some(trainer) = &sync.trainer { (trainer_row(trainer, &scale)) }
            @for (replica, bar) in sync.replicas.iter().zip(&bars) { tr {
                td.name { (replica.label()) } td.name { (replica.host) } td.wide { (scale.spans(bar)) }
                @for phase in COLUMNS { td { @if let Some(ms) = replica.spent_ms(phase) { (seconds(ms)) } } }
                td { @if let Some(ms) = replica.spent_ms(Phase::Recomputing).or(replica.spent_ms(Phase::Idle)) { (seconds(ms)) } }
                td.bad[replica.serving_ms.is_none()] { (sync.explain_outcome(replica)) } td.prose { (replica.cause()) }
            } }
        }
        p.note {
            @if unlisted > 0 { code { "reshard trace" } " has the other " (unlisted) ". " }
            @if report.host_count > 0 {
                a href={ "/?sync=" (report.publish.group) "." (report.publish.sequence) "#stragglers" } { "The hosts' pulls" }
                " took " (seconds(report.median_wait_ms)) " at the median, and at most "
                (seconds(report.slowest.first().map_or(0, |host| host.staging.wait_ms))) "."
            }
        }
    } }
}

/// That of a replica which doesn't count begins at the line, however much later it asked.
fn bar_of(replica: &ReplicaTrace) -> Vec<(&'static str, f64, f64)> {
    let spans = replica.spans();
    let origin = spans.first().map_or(0, |(_, from, _)| *from);
    spans
        .into_iter()
        .map(|(phase, from, to)| (phase.name(), (from - origin) as f64, (to - origin) as f64))
        .collect()
}

fn trainer_row(trainer: &TrainerTrace, scale: &Scale) -> Markup {
    let longest = trainer.ranks.iter().max_by_key(|rank| rank.times.blocked_ms());
    let called_ms = -(longest.map_or(trainer.lead_ms, |rank| rank.lead_ms) as f64);
    let bar = [
        ("store", -(trainer.lead_ms as f64), 0.0),
        ("blocked", called_ms, called_ms + trainer.blocked_ms as f64),
    ];
    html! { tr {
        td colspan="2" { i { "the trainer" } } td.wide { (scale.spans(&bar)) }
        td colspan="7" { "blocked for " (seconds(trainer.blocked_ms)) "; committed " (seconds(trainer.lead_ms)) " after publish" }
    } }
}

fn lags(fleet: &Fleet, history: &[&SyncTrace]) -> Markup {
    let find = |number: Option<u64>| history.iter().position(|sync| Some(sync.sync.version) == number);
    let newest = find(fleet.newest).map(|at| history[at]);
    let unnamed = fleet.counts.iter().sum::<u64>() - fleet.readers.len() as u64;
    html! { section #lags {
        h2 { "Replicas" }
        p.note { (fleet.explain_counts()) @if unnamed > 0 { "; " code { "reshard readers" } " lists the other " (unnamed) } }
        @if !fleet.readers.is_empty() { table {
            (headings(&["Replica", "Host", "Version", "Step", "Versions behind", "Steps behind", "Out of date for", "State"]))
            @for reader in &fleet.readers {
                @let place = find(reader.version);
                @let step = place.and_then(|at| history[at].step);
                @let next = place.and_then(|at| history.get(at.checked_sub(1)?)).filter(|_| reader.version < fleet.newest);
                tr {
                    td { (reader.name) } td { (reader.host) }
                    td { @if let Some(number) = reader.version { (number) } } td { @if let Some(step) = step { (step) } }
                    td { @if let Some(lag) = fleet.lag(reader) { (lag) } }
                    td { @if let Some((own, last)) = step.zip(newest.and_then(|sync| sync.step)) { (last.saturating_sub(own)) } }
                    td { @if let (Some(next), Some(newest), Some(age_s)) = (next, newest, fleet.commit_age_s) {
                        (ago(age_s * 1000 + newest.sync.time_ms.saturating_sub(next.sync.time_ms)))
                    } }
                    td.bad[reader.state < ReaderState::Pinned] { (reader.state.name()) }
                }
            }
        } }
    } }
}

fn deaths(trace: &ModelTrace) -> Markup {
    html! { section #deaths {
        h2 { "Replicas that have died" }
        p.note { (if trace.deaths.is_empty() { "None" } else { "The last" }) " since this leader was elected, " (ago(trace.led_for_ms)) " ago." }
        @if !trace.deaths.is_empty() { table {
            (headings(&["Replica", "Host", "Last version", "When", "How"]))
            @for death in &trace.deaths { tr {
                td { (death.name) } td { (death.host) } td { @if let Some(number) = death.version { (number) } }
                td { (ago(death.age_ms)) " ago" }
                td.bad { (if death.is_follower { "its follower " } else { "it " }) (death.absence.explain()) }
            } }
        } }
    } }
}

fn versions(history: &[&SyncTrace], chosen: u64) -> Markup {
    let last =
        |sync: &SyncTrace| sync.serving.all_ms.or(sync.serving.most_ms).or(sync.serving.half_ms).unwrap_or(0);
    let scale = Scale::new(history.iter().map(|sync| (sync.since_publish(0), last(sync))));
    html! { section #versions {
        h2 { "Last versions" }
        (legend(&[("store", "publish, to the commit"), ("relay", "until half serve"), ("slow", "until 95% do"), ("ahead", "until all do")]))
        table {
            (headings(&["Version", "Step", "Committed", "Changed", "", "Blocked", "Commit", "95% serve", "Serving", "Slowest"]))
            @for sync in history {
                @let (report, serving) = (&sync.sync, sync.serving);
                @let parts = [("ahead", serving.all_ms), ("slow", serving.most_ms), ("relay", serving.half_ms)];
                @let parts = parts.map(|(class, ms)| (class, ms.unwrap_or(0) as f64));
                tr.chosen[report.version == chosen] {
                    td { a href=(address(&report.model, Some(report.version))) { (report.version) } }
                    td { @if let Some(step) = sync.step { (step) } } td { (time(report.time_ms)) }
                    td { @if let Some(fraction) = changed(sync) { (percent(fraction)) } }
                    td.wide { (scale.bar(&[&[("store", -(sync.since_publish(0) as f64))], &parts[..]].concat())) }
                    @for ms in [sync.trainer.as_ref().map(|it| it.blocked_ms), sync.trainer.as_ref().map(|it| it.lead_ms), serving.most_ms.map(|ms| sync.since_publish(ms))] {
                        td { @if let Some(ms) = ms { (seconds(ms)) } }
                    }
                    td.bad[serving.serving < serving.replicas] { @if serving.replicas > 0 { (serving.serving) " of " (serving.replicas) } }
                    td.prose {
                        @if let Some(gap) = sync.gap { (gap.explain()) }
                        @else if let Some(replica) = sync.slowest() { bdi { (replica.name) } ": " (replica.cause()) }
                    }
                }
            }
        }
    } }
}
