//! Where each host's time went in one version, as an SVG or as JSON.

use std::{fmt::Write, time::SystemTime};

use serde_json::{Value, json};

use super::round::Record;
use crate::{
    clock::{now_ns, seconds},
    job::Job,
};

const LEFT: f64 = 90.0;
const TOP: f64 = 56.0;
const PLOT_WIDTH: f64 = 880.0;
const ROW_HEIGHT: f64 = 10.0;
const MAX_TICKS: f64 = 10.0;
const PHASES: [(&str, &str); 4] =
    [("publish", "#d55e00"), ("commit wait", "#f0c080"), ("staging", "#9ccbe8"), ("apply", "#0060a0")];

/// For each of [`PHASES`], the time from when the host's first rank entered it until its last one left it.
fn spans(record: &Record, host: usize) -> [Option<(u64, u64)>; 4] {
    let mut spans = [None; 4];
    let writers = record
        .publishes
        .iter()
        .map(|(host, rank)| (*host, 0, [rank.called_ns, rank.returned_ns, rank.committed_ns]));
    let readers =
        record.reads.iter().map(|(host, rank)| (*host, 2, [rank.called_ns, rank.staged_ns, rank.applied_ns]));
    for (_, first_phase, times) in writers.chain(readers).filter(|(own, ..)| *own == host) {
        for (span, times) in spans[first_phase..].iter_mut().zip(times.windows(2)) {
            let (from, to) = span.unwrap_or((times[0], times[1]));
            *span = Some((from.min(times[0]), to.max(times[1])));
        }
    }
    spans
}

/// For each host, when each of its ranks ended each phase, in seconds from the first publish call.
pub fn times(job: &Job, record: &Record) -> Value {
    let start_ns = record.start_ns();
    let of_host = |host: usize| {
        let writers = || record.publishes.iter().filter(move |(own, _)| *own == host).map(|(_, rank)| rank);
        let readers = || record.reads.iter().filter(move |(own, _)| *own == host).map(|(_, rank)| rank);
        let since = |time_ns| seconds(start_ns, time_ns);
        json!({
            "name": job.topology.hosts[host].name,
            "returned_s": Vec::from_iter(writers().map(|rank| since(rank.returned_ns))),
            "committed_s": Vec::from_iter(writers().map(|rank| since(rank.committed_ns))),
            "staged_s": Vec::from_iter(readers().map(|rank| since(rank.staged_ns))),
            "applied_s": Vec::from_iter(readers().map(|rank| since(rank.applied_ns))),
        })
    };
    let unix_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
    json!({
        "version": record.version,
        "began_unix_s": unix_s - seconds(start_ns, now_ns()),
        "hosts": Vec::from_iter((0..job.topology.hosts.len()).map(of_host)),
    })
}

pub fn draw(job: &Job, record: &Record) -> String {
    let hosts = job.topology.select(|host| host.team.is_some());
    let rows: Vec<_> =
        hosts.iter().map(|&host| (&job.topology.hosts[host].name, spans(record, host))).collect();
    let start_ns = record.start_ns();
    let end_ns = rows.iter().flat_map(|(_, spans)| spans.iter().flatten()).map(|span| span.1).max();
    let total_s = seconds(start_ns, end_ns.unwrap_or(0)).max(1e-6);
    let x = |time_ns| LEFT + PLOT_WIDTH * seconds(start_ns, time_ns) / total_s;
    let bottom = TOP + ROW_HEIGHT * rows.len() as f64;

    let mut svg = format!(
        "<svg xmlns='http://www.w3.org/2000/svg' width='{}' height='{}' font-family='sans-serif' font-size='12'>\n\
         <rect width='100%' height='100%' fill='white'/>\n\
         <text x='{LEFT}' y='18'>Version {}: seconds from the first publish call</text>\n",
        LEFT + PLOT_WIDTH + 30.0,
        bottom + 26.0,
        record.version
    );
    for (place, (name, colour)) in PHASES.iter().enumerate() {
        let left = LEFT + 110.0 * place as f64;
        let _ = writeln!(
            svg,
            "<rect x='{left}' y='28' width='12' height='12' fill='{colour}'/><text x='{}' y='38'>{name}</text>",
            left + 16.0
        );
    }
    for (row, (name, spans)) in rows.iter().enumerate() {
        let top = TOP + ROW_HEIGHT * row as f64;
        let _ = writeln!(
            svg,
            "<text x='{}' y='{}' font-size='9' text-anchor='end'>{name}</text>",
            LEFT - 6.0,
            top + 8.0
        );
        // A host's ranks overlap, so the phases that hold the caller up are drawn last.
        for phase in [1, 0, 2, 3] {
            let Some((from, to)) = spans[phase] else { continue };
            let (left, width, colour) = (x(from), (x(to) - x(from)).max(0.5), PHASES[phase].1);
            let _ = writeln!(
                svg,
                "<rect x='{left:.1}' y='{top}' width='{width:.1}' height='{}' fill='{colour}'/>",
                ROW_HEIGHT - 1.0
            );
        }
    }
    let mut mark = |time_ns, y: f64, colour: &str, label: String| {
        let _ = writeln!(
            svg,
            "<path d='M{0:.1} {TOP}V{bottom}' stroke='{colour}'/><text x='{0:.1}' y='{y}' text-anchor='middle'>{label}</text>",
            x(time_ns)
        );
    };
    let tick_ns = tick_ns(total_s);
    for time_ns in (0..=(total_s * 1e9) as u64).step_by(tick_ns as usize) {
        mark(start_ns + time_ns, bottom + 16.0, "#00000020", (time_ns as f64 / 1e9).to_string());
    }
    mark(record.commit_ns(), TOP - 3.0, "black", "commit".to_owned());
    svg + "</svg>\n"
}

/// The shortest round interval that gives at most [`MAX_TICKS`] ticks.
fn tick_ns(total_s: f64) -> u64 {
    let mut round = (0..18).flat_map(|power| [1, 2, 5].map(|digit| digit * 10u64.pow(power)));
    round.find(|&tick_ns| tick_ns as f64 * MAX_TICKS >= total_s * 1e9).unwrap_or(u64::MAX)
}
