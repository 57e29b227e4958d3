//! Works out, when somebody asks, how one version has come to a model's replicas.

use std::cmp::Reverse;

use reshard_catalog::Model;
use reshard_wire::{
    Absence, Death, Gap, Marks, Phase, ReplicaTrace, Serving, UpdateTrace,
    message::{Aim, ReaderReport},
};

use super::history::History;

/// How many deaths a trace lists, and for how long one counts as recent.
const DEATHS_LISTED: usize = 32;
const RECENT_MS: u64 = 600_000;

/// One reader, rank or follower, open or ended.
#[derive(Clone, Copy)]
pub(super) struct Line<'a> {
    pub report: &'a ReaderReport,
    pub history: &'a History,
    /// Why it says no more, and since when if it has ended.
    pub absence: Option<(Absence, u64)>,
}

/// The version that is asked about.
#[derive(Clone, Copy)]
pub(crate) struct Commit {
    pub version: u64,
    /// Absent if another leader's clock has timed it.
    pub time_ms: Option<u64>,
}

/// The replicas' part of a [`reshard_wire::SyncTrace`].
pub(crate) struct Traced {
    pub gap: Option<Gap>,
    pub serving: Serving,
    pub count: u64,
    pub slowest: Vec<ReplicaTrace>,
}

/// One model's lines.
#[derive(Default)]
pub(crate) struct Replicas<'a> {
    /// The ranks of a group are together.
    lines: Vec<Line<'a>>,
    model: Option<&'a Model>,
    now_ms: u64,
}

fn has_died(absence: Option<Absence>) -> bool {
    matches!(absence, Some(Absence::Vanished | Absence::Died))
}

impl<'a> Replicas<'a> {
    pub(super) fn new(mut lines: Vec<Line<'a>>, model: Option<&'a Model>, now_ms: u64) -> Self {
        lines.sort_unstable_by_key(|&Line { report, .. }| {
            (report.group, &report.name, report.ranks, report.id)
        });
        Self { lines, model, now_ms }
    }

    fn groups(&self) -> impl Iterator<Item = &[Line<'a>]> {
        self.lines.chunk_by(|one, other| super::view::are_one(one.report, other.report))
    }

    /// The last to die, and how many have lately.
    pub fn deaths(&self) -> (Vec<Death>, u64) {
        let first_to_die = |group: &[Line<'a>]| {
            let dead = group.iter().filter_map(|line| Some((line.absence?, line.report)));
            dead.filter(|((how, _), _)| has_died(Some(*how))).min_by_key(|((_, ms), _)| *ms)
        };
        let mut dead = Vec::from_iter(self.groups().filter_map(first_to_die));
        dead.sort_by_key(|((_, ms), _)| Reverse(*ms));
        let recent = dead.partition_point(|((_, ms), _)| self.now_ms.saturating_sub(*ms) < RECENT_MS);
        let deaths = dead.into_iter().take(DEATHS_LISTED).map(|((absence, ms), report)| Death {
            name: report.name.clone(),
            host: report.host.clone(),
            is_follower: report.follower.is_some(),
            version: report.version,
            absence,
            age_ms: self.now_ms.saturating_sub(ms),
        });
        (deaths.collect(), recent as u64)
    }

    /// It lists up to so many replicas.
    pub fn trace(&self, commit: Commit, listed: usize) -> Traced {
        let has_forgotten =
            |line: &Line| line.history.forgotten >= commit.version && self.was_due(line, commit);
        let gap = match commit.time_ms {
            None => Some(Gap::EarlierLeader),
            Some(_) => self.lines.iter().any(has_forgotten).then_some(Gap::Forgotten),
        };
        let rows = self.groups().filter(|group| !group[0].report.is_followed);
        let rows = Vec::from_iter(rows.filter_map(|group| self.replica(group, commit, gap.is_none())));

        let counted = rows.iter().filter(|(row, _)| row.is_counted && !has_died(row.absence));
        let mut times = Vec::from_iter(counted.clone().filter_map(|(row, _)| row.serving_ms));
        times.sort_unstable();
        let replicas = counted.count();
        let until = |percent: usize| times.get((replicas * percent).div_ceil(100).checked_sub(1)?).copied();
        let serving = Serving {
            replicas: replicas as u64,
            serving: times.len() as u64,
            died: (rows.iter().filter(|(row, _)| row.is_counted).count() - replicas) as u64,
            half_ms: until(50),
            most_ms: until(95),
            all_ms: until(100),
        };

        let slowness = |(row, _): &(ReplicaTrace, _)| {
            let asked_ms = row.update.as_ref().filter(|_| !row.is_counted).map_or(0, |it| it.marks.asked_ms);
            let took_ms = row.serving_ms.unwrap_or(row.until_ms).saturating_sub(asked_ms);
            Reverse((row.is_counted, row.serving_ms.is_none(), took_ms))
        };
        let mut order = Vec::from_iter(rows.iter().map(slowness).zip(0..));
        if listed < order.len() {
            order.select_nth_unstable(listed);
            order.truncate(listed);
        }
        order.sort_unstable();
        let named = order.into_iter().map(|(_, at): (_, usize)| {
            let (row, ReaderReport { name, host, .. }) = &rows[at];
            ReplicaTrace { name: name.clone(), host: host.clone(), ..row.clone() }
        });
        Traced { gap, serving, count: rows.len() as u64, slowest: named.collect() }
    }

    /// Whether it was open at the commit, and doesn't follow a pin.
    fn was_due(&self, line: &Line, commit: Commit) -> bool {
        let was_open = |ms| line.history.opened_ms <= ms && line.absence.is_none_or(|(_, ended)| ms <= ended);
        commit.time_ms.is_some_and(was_open) && line.report.follower != Some(Aim::Pin)
    }

    /// A replica's row, without its names, and the report that has those. A group passes a point when its last rank does.
    fn replica(
        &self,
        group: &[Line<'a>],
        commit: Commit,
        may_count: bool,
    ) -> Option<(ReplicaTrace, &'a ReaderReport)> {
        let is_listed = |row: &ReplicaTrace| row.is_counted || row.update.is_some();
        if let [line] = group {
            return Some((self.rank(line, commit, may_count), line.report)).filter(|(row, _)| is_listed(row));
        }
        let ranks =
            Vec::from_iter(group.iter().map(|line| (self.rank(line, commit, may_count), line.report)));
        let rows = || ranks.iter().map(|(row, _)| row);
        let last = |time: &dyn Fn(&ReplicaTrace) -> Option<u64>| {
            rows().try_fold(0, |last: u64, row| Some(last.max(time(row)?)))
        };
        let mark = |mark: fn(&Marks) -> Option<u64>| last(&|row| mark(&row.update.as_ref()?.marks));
        let update = mark(|it| Some(it.asked_ms)).map(|asked_ms| UpdateTrace {
            version: commit.version,
            marks: Marks {
                asked_ms,
                staged_ms: mark(|it| it.staged_ms),
                paused_ms: mark(|it| it.paused_ms),
                loaded_ms: mark(|it| it.loaded_ms),
                first_token_ms: None,
            },
            received_bytes: rows()
                .flat_map(|row| &row.update)
                .fold(0, |sum, it| it.received_bytes.saturating_add(sum)),
            recomputed_tokens: 0,
            note: rows().find_map(|row| row.update.as_ref()?.note.clone()),
        });
        let mut whole = ReplicaTrace {
            is_counted: rows().all(|row| row.is_counted),
            update,
            serving_ms: last(&|row| row.serving_ms),
            until_ms: rows().map(|row| row.until_ms).min().unwrap_or(0),
            overtaken_by: rows().filter_map(|row| row.overtaken_by).max(),
            ..Default::default()
        };
        // The rank to name is one that has died, or else the last to end the phase that took longest.
        let phase = whole.delay().0;
        let (to_blame, report) = ranks.iter().max_by_key(|(row, _)| {
            let end_ms = row.update.as_ref().and_then(|UpdateTrace { marks, .. }| match phase {
                Phase::Unasked => Some(marks.asked_ms),
                Phase::Staging => marks.staged_ms,
                Phase::Waiting => marks.paused_ms,
                _ => marks.loaded_ms,
            });
            (has_died(row.absence), row.absence, end_ms.unwrap_or(u64::MAX))
        })?;
        (whole.last_rank, whole.absence, whole.busy_with) =
            (Some(report.rank), to_blame.absence, to_blame.busy_with);
        // The others close when one has died.
        whole.is_counted |= has_died(to_blame.absence) && to_blame.is_counted;
        is_listed(&whole).then_some((whole, *report))
    }

    fn rank(&self, line: &Line, commit: Commit, may_count: bool) -> ReplicaTrace {
        let (before, mut from_here) = line.history.around(commit.version);
        let own = from_here.clone().next().filter(|update| update.version == commit.version);
        let served = from_here.find(|update| update.marks.loaded_ms.is_some());
        let origin_ms = commit.time_ms.or(own.map(|update| update.marks.asked_ms)).unwrap_or(0);
        let since = |ms: u64| ms.saturating_sub(origin_ms);
        let later = served.filter(|update| update.version != commit.version);
        let absence = line.absence.filter(|_| served.is_none());
        let is_on_a_pin = || {
            let held = line.report.version.filter(|_| line.report.follower.is_none());
            own.or(served).is_none()
                && held.zip(self.model).is_some_and(|(held, model)| model.is_pinned(held))
        };
        let has_closed = matches!(absence, Some((Absence::Closed, _)));
        let was_busy = |update: &&UpdateTrace| update.serving_ms().is_none_or(|ms| ms > origin_ms);
        let until_ms = later.map(|it| it.marks.asked_ms).or(absence.map(|(_, ms)| ms)).unwrap_or(u64::MAX);
        ReplicaTrace {
            is_followed: line.report.follower.is_some(),
            is_counted: may_count && self.was_due(line, commit) && !has_closed && !is_on_a_pin(),
            update: own
                .map(|it| UpdateTrace { marks: it.marks.moved_to(since(it.marks.asked_ms)), ..it.clone() }),
            serving_ms: served.and_then(UpdateTrace::serving_ms).map(since),
            overtaken_by: later.map(|update| update.version),
            busy_with: before.filter(was_busy).map(|update| update.version),
            until_ms: since(until_ms.min(self.now_ms)),
            absence: absence.map(|(how, _)| how),
            trouble: line.report.course.trouble.as_ref().filter(|_| served.is_none()).cloned(),
            ..Default::default()
        }
    }
}
