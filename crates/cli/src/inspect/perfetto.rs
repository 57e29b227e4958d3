//! A sync's timeline in the JSON format of trace events, which Perfetto opens.

use reshard_wire::{Gap, RankTrace, StagingState, SyncTrace, TrainerTrace};
use serde_json::{Value, json};

/// Perfetto shows each of these as a process, and each of its rows as a thread.
#[derive(Clone, Copy)]
enum Group {
    Version = 1,
    Trainer,
    Replicas,
    Hosts,
}

/// Perfetto writes the number of a group or a row after its name, where it would pass for part of a step or a rank.
fn before_number(name: &str) -> Value {
    json!({"name": format!("{name}  #")})
}

struct Events {
    all: Vec<Value>,
    /// How long after the file's first moment the commit was.
    commit_ms: i128,
    /// The last row's group and number. Perfetto wants the numbers to differ from all groups' too.
    row: (u32, u32),
}

impl Events {
    fn begin_group(&mut self, group: Group, name: &str) {
        self.row.0 = group as u32;
        self.all
            .push(json!({"ph": "M", "name": "process_name", "pid": self.row.0, "args": before_number(name)}));
        self.all.push(json!({"ph": "M", "name": "process_sort_index", "pid": self.row.0, "args": {"sort_index": self.row.0}}));
    }

    fn begin_row(&mut self, name: &str) {
        self.row.1 += 1;
        let (pid, tid) = self.row;
        self.all.push(
            json!({"ph": "M", "name": "thread_name", "pid": pid, "tid": tid, "args": before_number(name)}),
        );
        self.all.push(json!({"ph": "M", "name": "thread_sort_index", "pid": pid, "tid": tid, "args": {"sort_index": tid}}));
    }

    /// Adds to the last row. `from_ms` counts from the commit.
    fn slice(&mut self, name: &str, from_ms: i128, length_ms: u64, args: &Value) {
        let ((pid, tid), ts) = (self.row, (self.commit_ms + from_ms) as f64 * 1e3);
        let dur = length_ms as f64 * 1e3;
        self.all.push(
            json!({"ph": "X", "name": name, "pid": pid, "tid": tid, "ts": ts, "dur": dur, "args": args}),
        );
    }
}

pub(super) fn document(sync: &SyncTrace) -> Value {
    let ahead = sync.sync.slowest.iter().map(|host| host.staging.ahead_ms);
    let commit_ms = ahead.fold(sync.since_publish(0), u64::max).into();
    let mut events = Events { all: Vec::new(), commit_ms, row: (0, Group::Hosts as u32) };
    add_version(&mut events, sync);
    sync.trainer.iter().for_each(|trainer| add_trainer(&mut events, trainer));
    add_replicas(&mut events, sync);
    add_hosts(&mut events, sync);
    json!({"traceEvents": events.all, "displayTimeUnit": "ms"})
}

fn add_version(events: &mut Events, sync: &SyncTrace) {
    let (report, lead_ms) = (&sync.sync, sync.since_publish(0));
    let step = sync.step.map(|step| format!(", step {step}")).unwrap_or_default();
    events.begin_group(Group::Version, &format!("{} version {}{step}", report.model, report.version));
    let facts = json!({
        "serving": sync.explain_serving(),
        "slowest": sync.slowest().map(|replica| format!("{}: {}", replica.name, replica.cause())),
        "changed_fraction": report.footprint.and_then(|it| it.changed_fraction()),
    });
    let (serving, first) = (sync.serving, sync.gap.map_or("until committed", Gap::explain));
    events.begin_row("sync");
    // Each lies within the one before.
    let ends = [
        ("until all serve", serving.all_ms),
        ("until 95% serve", serving.most_ms),
        ("until half serve", serving.half_ms),
        (first, Some(0)),
    ];
    for (name, end_ms) in ends.into_iter().filter_map(|(name, ms)| Some((name, ms?))) {
        events.slice(name, -i128::from(lead_ms), sync.since_publish(end_ms), &facts);
    }
}

fn add_trainer(events: &mut Events, trainer: &TrainerTrace) {
    events.begin_group(Group::Trainer, "trainer");
    for &RankTrace { rank, lead_ms, times } in &trainer.ranks {
        events.begin_row(&format!("rank {rank}"));
        let mut at_ms = -i128::from(lead_ms);
        events.slice("blocked", at_ms, times.blocked_ms(), &json!({}));
        for (name, ms) in [
            ("preparing", times.prepare_ms.into()),
            ("waiting for the last commit", times.wait_ms.into()),
            ("copying", times.copy_ms.into()),
            ("storing", times.store_ms.into()),
            ("waiting for the other ranks and the catalog", lead_ms.saturating_sub(times.total_ms())),
        ] {
            if ms > 0 {
                events.slice(name, at_ms, ms, &json!({}));
            }
            at_ms += i128::from(ms);
        }
    }
}

fn add_replicas(events: &mut Events, sync: &SyncTrace) {
    events.begin_group(Group::Replicas, "replicas, slowest first");
    for replica in &sync.replicas {
        events.begin_row(&format!("{} on {}", replica.label(), replica.host));
        let facts = json!({
            "cause": replica.cause(),
            "received_bytes": replica.update.as_ref().map(|it| it.received_bytes),
            "recomputed_tokens": replica.update.as_ref().map(|it| it.recomputed_tokens),
        });
        for (phase, from_ms, to_ms) in replica.spans() {
            events.slice(phase.name(), from_ms.into(), to_ms - from_ms, &facts);
        }
        if let Some(ms) = replica.serving_ms {
            events.slice("serving", ms.into(), 0, &facts);
        }
    }
}

fn add_hosts(events: &mut Events, sync: &SyncTrace) {
    events.begin_group(Group::Hosts, "reader hosts, slowest first");
    for host in &sync.sync.slowest {
        events.begin_row(&host.host);
        let (staging, asked_ms) = (&host.staging, i128::from(host.asked_ms));
        let facts = json!({
            "needed_bytes": staging.needed_bytes, "store_bytes": staging.store_bytes, "relay_bytes": staging.relay_bytes,
            "failed_pulls": staging.failed_pulls, "whole_because": host.whole_reason,
        });
        if staging.ahead_ms > 0 {
            events.slice("pulling ahead", asked_ms - i128::from(staging.ahead_ms), staging.ahead_ms, &facts);
        }
        let name = match staging.state {
            StagingState::Done => "pulling",
            StagingState::Waiting => "still pulling",
            StagingState::Abandoned => "pulling, in vain",
        };
        events.slice(name, asked_ms, staging.wait_ms, &facts);
    }
}
