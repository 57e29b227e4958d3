//! Who has which version, on the status page and in the metrics.

use std::time::Duration;

use maud::{Markup, html};
use prometheus_client::{
    metrics::{family::Family, gauge::Gauge},
    registry::Registry,
};
use reshard_wire::{Fleet, ReaderState};

/// How many of a model's readers the page names.
const SHOWN_READERS: usize = 8;

/// The page's section, for the models that have open readers.
pub(super) fn section(fleets: &[Fleet]) -> Markup {
    let fleets: Vec<_> = fleets.iter().filter(|fleet| !fleet.readers.is_empty()).collect();
    html! { @if !fleets.is_empty() { section #readers {
        h2 { "Who has what" }
        table {
            tr { @for name in ["Model", "Reader", "Host", "Version", "Behind", "State"] { th { (name) } } }
            @for fleet in fleets { (rows(fleet)) }
        }
    } } }
}

fn rows(fleet: &Fleet) -> Markup {
    let shown = &fleet.readers[..fleet.readers.len().min(SHOWN_READERS)];
    let unnamed = fleet.counts.iter().sum::<u64>() - shown.len() as u64;
    html! {
        tr {
            td rowspan=(1 + shown.len()) { b { (super::model::link(&fleet.model)) } }
            td.note colspan="5" {
                (fleet.explain_counts())
                @if let Some(newest) = fleet.newest { "; the newest is " (newest) (last_commit(fleet)) }
                @if unnamed > 0 { "; " code { "reshard readers" } " lists the other " (unnamed) }
            }
        }
        @for reader in shown { tr {
            td { (reader.name) } td { (reader.host) }
            @for number in [reader.version, fleet.lag(reader)] { td { @if let Some(number) = number { (number) } } }
            td.bad[reader.state < ReaderState::Pinned] { (reader.state.name()) }
        } }
    }
}

/// Continues a line with the age of the model's last commit.
pub(super) fn last_commit(fleet: &Fleet) -> String {
    let age = fleet.commit_age_s.map(|age_s| humantime::format_duration(Duration::from_secs(age_s)));
    age.map(|age| format!(", last commit {age} ago")).unwrap_or_default()
}

pub(super) fn register(registry: &mut Registry, fleets: &[Fleet]) {
    let [ages, newest, counts, versions] = [(); 4].map(|()| Family::<Vec<(&str, String)>, Gauge>::default());
    for fleet in fleets {
        let set = |family: &Family<_, Gauge>, more: &[(&'static str, &str)], value: u64| {
            let labels = [&[("model", &*fleet.model)], more].concat();
            let labels: Vec<_> = labels.into_iter().map(|(name, text)| (name, label(text))).collect();
            family.get_or_create(&labels).set(value as i64);
        };
        fleet.commit_age_s.inspect(|age_s| set(&ages, &[], *age_s));
        fleet.newest.inspect(|number| set(&newest, &[], *number));
        for (state, count) in ReaderState::ALL.into_iter().zip(fleet.counts) {
            set(&counts, &[("state", state.name())], count);
        }
        // Of readers with the same labels, the one that is furthest behind is set last.
        for reader in fleet.readers.iter().rev() {
            let labels = [("reader", &*reader.name), ("host", &reader.host), ("state", reader.state.name())];
            set(&versions, &labels, reader.version.unwrap_or(0));
        }
    }
    registry.register("commit_age_seconds", "The time since the model's newest version was committed", ages);
    registry.register("newest_version", "The number of that version", newest);
    registry.register("readers", "The model's open readers", counts);
    registry.register("reader_version", "What the readers hold that need attention most, or 0", versions);
}

/// A user's text as a label's value. The encoder writes values as they are, so a quote would end one.
pub(super) fn label(text: &str) -> String {
    text.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n")
}
