//! The status page's pictures.

use std::collections::{BTreeMap, HashMap};

use maud::{Markup, html};
use reshard_wire::{ClusterStatus, HostReport, NodeStatus, SourceKey};

use super::page::size;

/// The most columns in the traffic matrix.
const MAX_COLUMNS: usize = 160;
/// The matrix's cells shrink so that it stays about this wide, in pixels.
const MATRIX_WIDTH: usize = 1000;
/// The room for host names beside and above the matrix.
const LABEL_WIDTH: usize = 120;
/// The most characters of a name that fit there.
const LABEL_CHARS: usize = 16;

/// The scale of a column of bars that share a line for the commit.
pub(super) struct Scale {
    before_ms: f64,
    total_ms: f64,
}

impl Scale {
    /// Fits bars that reach this far before and after the line.
    pub fn new(reaches: impl Iterator<Item = (u64, u64)>) -> Self {
        let (before, after) = reaches.fold((0, 1), |most, reach| (most.0.max(reach.0), most.1.max(reach.1)));
        Self { before_ms: before as f64, total_ms: before as f64 + after as f64 }
    }

    /// One bar. Each part has a class, and a length that is negative before the line. Later parts lie on top.
    pub fn bar(&self, parts: &[(&str, f64)]) -> Markup {
        self.spans(&Vec::from_iter(parts.iter().map(|&(class, ms)| (class, ms.min(0.0), ms.max(0.0)))))
    }

    /// The same for parts that each begin and end anywhere. What lies beyond the scale is cut off.
    pub fn spans(&self, parts: &[(&str, f64, f64)]) -> Markup {
        let percent = |ms: f64| format!("{:.2}%", 100.0 * ms / self.total_ms);
        html! {
            svg.bar {
                @for (class, from, to) in parts {
                    rect class=(class) x=(percent(self.before_ms + from)) width=(percent((to - from).min(self.total_ms))) y="2" height="12" {}
                }
                rect.line x=(percent(self.before_ms)) width="1.5" height="16" {}
            }
        }
    }
}

/// What each of `hosts` got from each source. A source that failed many is a red column, and a host that
/// many failed a red row.
pub(super) fn traffic(hosts: &[HostReport], status: &ClusterStatus) -> Markup {
    let mut rows: Vec<_> = hosts.iter().collect();
    rows.sort_by_key(|host| (host.host.len(), &host.host));
    let shares = || rows.iter().flat_map(|host| &host.staging.sources);
    let most = shares().map(|share| share.bytes).max().unwrap_or(0).max(1) as f64;
    let columns = columns(shares().map(|share| (share.key, (share.failed, share.bytes))).collect(), status);
    let places: HashMap<_, _> =
        columns.iter().enumerate().map(|(at, node)| (SourceKey::of(&node.address), at)).collect();
    let cell = (MATRIX_WIDTH / columns.len().max(1)).clamp(6, 22);
    let at = |index: usize| LABEL_WIDTH + index * cell;
    let label = |name: &str| name.chars().take(LABEL_CHARS).collect::<String>();
    html! {
        svg.matrix width=(at(columns.len())) height=(at(rows.len())) font-size=(cell.min(13) - 1) {
            rect.empty x=(at(0)) y=(at(0)) width=(columns.len() * cell) height=(rows.len() * cell) {}
            @for (column, node) in columns.iter().enumerate() {
                text transform={ "translate(" (at(column) + cell / 2) " " (LABEL_WIDTH - 6) ") rotate(-90)" } { (label(&node.host)) }
            }
            @for (row, host) in rows.iter().enumerate() {
                text x=(LABEL_WIDTH - 6) y=(at(row) + cell / 2) text-anchor="end" { (label(&host.host)) }
                @for (share, &column) in host.staging.sources.iter().filter_map(|share| Some((share, places.get(&share.key)?))) {
                    @let (class, weight) = match share.failed {
                        0 => (if columns[column].store { "store" } else { "relay" }, share.bytes as f64 / most),
                        failed => ("failed", f64::from(failed.min(4)) / 4.0),
                    };
                    rect class=(class) x=(at(column)) y=(at(row)) width=(cell - 1) height=(cell - 1) opacity=(format!("{:.2}", 0.2 + 0.8 * weight)) {
                        title { (columns[column].host) " to " (host.host) ": " (size(share.bytes)) ", " (share.failed) " retried" }
                    }
                }
            }
        }
    }
}

/// The sources that matter most, stores first.
fn columns(shares: Vec<(SourceKey, (u32, u64))>, status: &ClusterStatus) -> Vec<&NodeStatus> {
    let mut weights = BTreeMap::new();
    for (key, weight) in shares {
        let heaviest = weights.entry(key).or_insert(weight);
        *heaviest = weight.max(*heaviest);
    }
    let weighed =
        status.nodes.iter().filter_map(|node| Some((weights.remove(&SourceKey::of(&node.address))?, node)));
    let mut weighed: Vec<_> = weighed.collect();
    weighed.sort_by_key(|(weight, _)| std::cmp::Reverse(*weight));
    let mut columns: Vec<_> = weighed.into_iter().take(MAX_COLUMNS).map(|(_, node)| node).collect();
    columns.sort_by_key(|node| (!node.store, node.host.len(), &node.host));
    columns
}
