//! Works out, when somebody asks, how one version has come to a model's replicas.

use std::{cmp::Reverse, collections::BTreeMap};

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

impl Line<'_> {
    /// Whether it was open at the commit, and doesn't follow a pin.
    fn was_due(&self, commit: &Commit) -> bool {
        let was_open = |ms| self.history.opened_ms <= ms && self.absence.is_none_or(|(_, ended)| ms <= ended);
        commit.time_ms.is_some_and(was_open) && self.report.follower != Some(Aim::Pin)
    }
}

/// How far a rank or a replica has come with one version. The fields are those of a [`ReplicaTrace`].
struct Standing {
    is_counted: bool,
    has_died: bool,
    asked_ms: Option<u64>,
    serving_ms: Option<u64>,
    until_ms: u64,
}

impl Standing {
    fn row(&self, group: u32) -> Row {
        let from_ms = self.asked_ms.filter(|_| !self.is_counted).unwrap_or(0);
        Row {
            is_counted: Reverse(self.is_counted),
            is_awaited: Reverse(self.serving_ms.is_none()),
            took_ms: Reverse(self.serving_ms.unwrap_or(self.until_ms).saturating_sub(from_ms)),
            has_died: self.has_died,
            group,
        }
    }
}

/// What it takes to count the replicas, and to sort the slowest first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Row {
    is_counted: Reverse<bool>,
    is_awaited: Reverse<bool>,
    took_ms: Reverse<u64>,
    has_died: bool,
    group: u32,
}

/// The version that is asked about.
#[derive(Clone, Copy)]
pub(crate) struct Commit {
    pub version: u64,
    /// Absent if another leader's clock has timed it.
    pub time_ms: Option<u64>,
    /// How many replicas to list.
    pub listed: usize,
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

    /// How many readers, ranks and followers a trace looks at for each version.
    pub fn traced(&self) -> usize {
        self.lines.iter().filter(|line| !line.report.is_followed).count()
    }

    /// The last to die, and how many have lately.
    pub fn deaths(&self) -> (Vec<Death>, u64) {
        let first_to_die = |group: &[Line<'a>]| {
            let dead = group.iter().filter_map(|line| Some((line.absence?, line.report)));
            dead.filter(|((how, _), _)| has_died(Some(*how))).min_by_key(|((_, ms), _)| *ms)
        };
        let mut dead = Vec::from_iter(self.groups().filter_map(first_to_die));
        dead.sort_by_key(|((_, ms), _)| Reverse(*ms));
        // An engine and its follower are one replica, and all that their lines share is the host.
        let mut unpaired = BTreeMap::<(&str, bool), usize>::new();
        dead.retain(|(_, report)| {
            if !report.is_followed && report.follower.is_none() {
                return true;
            }
            let others = unpaired.entry((&report.host, !report.is_followed)).or_default();
            if *others > 0 {
                *others -= 1;
                return false;
            }
            *unpaired.entry((&report.host, report.is_followed)).or_default() += 1;
            true
        });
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

    /// Traces each of the commits. One pass over the readers serves them all, since most of its time goes to reaching them.
    pub fn trace(&self, commits: &[Commit]) -> Vec<Traced> {
        let oldest = commits.iter().map(|commit| commit.version).min().unwrap_or(u64::MAX);
        let forgetful = Vec::from_iter(self.lines.iter().filter(|line| line.history.forgotten >= oldest));
        let gap = |commit: &Commit| match commit.time_ms {
            None => Some(Gap::EarlierLeader),
            Some(_) => {
                let has_forgotten =
                    |line: &&Line| line.history.forgotten >= commit.version && line.was_due(commit);
                forgetful.iter().any(has_forgotten).then_some(Gap::Forgotten)
            }
        };
        let groups = Vec::from_iter(self.groups().filter(|group| !group[0].report.is_followed));
        let mut tallies =
            Vec::from_iter(commits.iter().map(|commit| (gap(commit), Vec::with_capacity(groups.len()))));
        for (group, at) in groups.iter().zip(0..) {
            for (commit, (gap, rows)) in commits.iter().zip(&mut tallies) {
                let standing = self.standing(group, commit, gap.is_none());
                if standing.is_counted || standing.asked_ms.is_some() {
                    rows.push(standing.row(at));
                }
            }
        }
        let finish = |(commit, (gap, mut rows)): (&Commit, (Option<Gap>, Vec<Row>))| {
            let (serving, count) = (serving(&rows), rows.len() as u64);
            if commit.listed < rows.len() {
                rows.select_nth_unstable(commit.listed);
                rows.truncate(commit.listed);
            }
            rows.sort_unstable();
            let slowest =
                rows.iter().map(|row| self.replica(groups[row.group as usize], commit, gap.is_none()));
            Traced { gap, serving, count, slowest: slowest.collect() }
        };
        commits.iter().zip(tallies).map(finish).collect()
    }

    /// A group passes a point when its last rank does.
    fn standing(&self, group: &[Line], commit: &Commit, may_count: bool) -> Standing {
        let (mut whole, mut is_lost) = (self.rank(&group[0], commit, may_count).0, false);
        for line in &group[1..] {
            let (rank, last) =
                (self.rank(line, commit, may_count).0, |one: Option<u64>, other| Some(one?.max(other?)));
            // The other ranks close when one has died, and the group still counts as a loss.
            is_lost |= [&whole, &rank].iter().any(|it| it.is_counted && it.has_died);
            whole = Standing {
                is_counted: whole.is_counted && rank.is_counted || is_lost,
                has_died: whole.has_died || rank.has_died,
                asked_ms: last(whole.asked_ms, rank.asked_ms),
                serving_ms: last(whole.serving_ms, rank.serving_ms),
                until_ms: whole.until_ms.min(rank.until_ms),
            };
        }
        whole
    }

    /// It also gives the rank's update to this version, and the first from there on that it has served.
    fn rank(
        &self,
        line: &Line<'a>,
        commit: &Commit,
        may_count: bool,
    ) -> (Standing, [Option<&'a UpdateTrace>; 2]) {
        let (_, mut from_here) = line.history.around(commit.version);
        let own = from_here.clone().next().filter(|update| update.version == commit.version);
        let served = from_here.find(|update| update.serving_ms().is_some());
        let origin_ms = commit.time_ms.or(own.map(|update| update.marks.asked_ms)).unwrap_or(0);
        let since = |ms: u64| ms.saturating_sub(origin_ms);
        let (absence, ended_ms) = line.absence.filter(|_| served.is_none()).unzip();
        let is_on_a_pin = || {
            let held = line.report.version.filter(|_| line.report.follower.is_none());
            own.or(served).is_none()
                && held.zip(self.model).is_some_and(|(held, model)| model.is_pinned(held))
        };
        let left_ms = served.filter(|it| it.version != commit.version).map(|later| later.marks.asked_ms);
        let standing = Standing {
            is_counted: may_count
                && line.was_due(commit)
                && absence != Some(Absence::Closed)
                && !is_on_a_pin(),
            has_died: has_died(absence),
            asked_ms: own.map(|update| since(update.marks.asked_ms)),
            serving_ms: served.and_then(UpdateTrace::serving_ms).map(since),
            until_ms: since(left_ms.or(ended_ms).unwrap_or(u64::MAX).min(self.now_ms)),
        };
        (standing, [own, served])
    }

    fn replica(&self, group: &[Line<'a>], commit: &Commit, may_count: bool) -> ReplicaTrace {
        let mut ranks = Vec::from_iter(group.iter().map(|line| self.describe_rank(line, commit, may_count)));
        if ranks.len() == 1 {
            return ranks.remove(0);
        }
        let Standing { is_counted, asked_ms, serving_ms, until_ms, .. } =
            self.standing(group, commit, may_count);
        let updates = || ranks.iter().flat_map(|rank| &rank.update);
        let last = |mark: fn(&Marks) -> Option<u64>| {
            updates().try_fold(0, |last: u64, it| Some(last.max(mark(&it.marks)?)))
        };
        let update = asked_ms.map(|asked_ms| UpdateTrace {
            version: commit.version,
            marks: Marks {
                asked_ms,
                staged_ms: last(|it| it.staged_ms),
                paused_ms: last(|it| it.paused_ms),
                loaded_ms: last(|it| it.loaded_ms),
                first_token_ms: None,
            },
            received_bytes: updates().fold(0, |sum, it| it.received_bytes.saturating_add(sum)),
            recomputed_tokens: 0,
            note: updates().find_map(|update| update.note.clone()),
        });
        let whole = ReplicaTrace { is_counted, update, serving_ms, until_ms, ..Default::default() };
        // The rank to name is one that has died, or else the last to end the phase that took longest.
        let phase = whole.delay().0;
        let to_blame = ranks.into_iter().zip(group).max_by_key(|(rank, _)| {
            let end_ms = rank.update.as_ref().and_then(|UpdateTrace { marks, .. }| match phase {
                Phase::Unasked => Some(marks.asked_ms),
                Phase::Staging => marks.staged_ms,
                Phase::Waiting => marks.paused_ms,
                _ => marks.loaded_ms,
            });
            (has_died(rank.absence), rank.absence, end_ms.unwrap_or(u64::MAX))
        });
        let (rank, line) = to_blame.expect("a group has a rank");
        ReplicaTrace {
            last_rank: Some(line.report.rank),
            is_counted,
            update: whole.update,
            serving_ms,
            until_ms,
            ..rank
        }
    }

    fn describe_rank(&self, line: &Line<'a>, commit: &Commit, may_count: bool) -> ReplicaTrace {
        let (standing, [own, served]) = self.rank(line, commit, may_count);
        let was_busy = |update: &&UpdateTrace| update.serving_ms().is_none_or(|ms| Some(ms) > commit.time_ms);
        let (before, _) = line.history.around(commit.version);
        ReplicaTrace {
            name: line.report.name.clone(),
            host: line.report.host.clone(),
            last_rank: None,
            is_followed: line.report.follower.is_some(),
            is_counted: standing.is_counted,
            update: own
                .zip(standing.asked_ms)
                .map(|(it, ms)| UpdateTrace { marks: it.marks.moved_to(ms), ..it.clone() }),
            serving_ms: standing.serving_ms,
            overtaken_by: served.map(|update| update.version).filter(|version| *version != commit.version),
            busy_with: before.filter(|_| standing.is_counted).filter(was_busy).map(|update| update.version),
            until_ms: standing.until_ms,
            absence: line.absence.filter(|_| served.is_none()).map(|(how, _)| how),
            trouble: line.report.course.trouble.clone().filter(|_| served.is_none()),
        }
    }
}

fn serving(rows: &[Row]) -> Serving {
    let counted = || rows.iter().filter(|row| row.is_counted.0);
    let mut times = Vec::from_iter(counted().filter(|row| !row.is_awaited.0).map(|row| row.took_ms.0));
    let died = counted().filter(|row| row.has_died).count();
    let (replicas, serving) = (counted().count() - died, times.len());
    let [half_ms, most_ms, all_ms] = [50, 95, 100].map(|percent| {
        let place = (replicas * percent).div_ceil(100).checked_sub(1).filter(|place| *place < serving)?;
        Some(*times.select_nth_unstable(place).1)
    });
    Serving {
        replicas: replicas as u64,
        serving: serving as u64,
        died: died as u64,
        half_ms,
        most_ms,
        all_ms,
    }
}
