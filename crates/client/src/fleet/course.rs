//! When a reader passed each point of its last updates. See `journal/one-timeline.md`.

use std::{collections::VecDeque, sync::Weak, time::Duration};

use reshard_base::timing::READER_REPORTS_EVERY;
use reshard_wire::{
    Marks, UpdateTrace,
    message::{Course, MAX_UPDATES_REPORTED},
};
use tokio::time::Instant;

use super::listing::Target;

/// How long after a trouble's end an update still notes it.
const TROUBLE_RECALLED_FOR: Duration = Duration::from_secs(2);

/// A point of an update. Passing it again changes nothing, so the time of a retry counts where it failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Point {
    /// The version is known, and staging begins.
    Asked,
    /// It is staged.
    Staged,
    /// The pause begins.
    Paused,
    /// The target holds it.
    Loaded,
    /// An engine has given a token with it.
    FirstToken,
}

pub(super) struct Updates {
    opened: Instant,
    /// Each with its last change. The latest comes last.
    last: VecDeque<(UpdateTrace, Instant)>,
    /// When the write began that is under way. Its version is known only at its end.
    pub write_began: Option<Instant>,
    trouble: Option<String>,
    /// The last trouble, and when it ended, unless an update has noted it.
    unnoted: Option<(String, Option<Instant>)>,
    /// Grows with each change.
    pub edits: u64,
}

impl Default for Updates {
    fn default() -> Self {
        Self {
            opened: Instant::now(),
            last: VecDeque::new(),
            write_began: None,
            trouble: None,
            unnoted: None,
            edits: 0,
        }
    }
}

impl Updates {
    fn ms(&self, at: Instant) -> u64 {
        at.saturating_duration_since(self.opened).as_millis() as u64
    }

    fn edit(&mut self, version: u64, change: impl FnOnce(&mut UpdateTrace)) {
        let Some(at) = self.last.iter().position(|(update, _)| update.version == version) else { return };
        let mut update = self.last[at].0.clone();
        change(&mut update);
        if update != self.last[at].0 {
            self.last.remove(at);
            self.last.push_back((update, Instant::now()));
            self.edits += 1;
        }
    }

    /// The first update to begin during a trouble, or as it ends, has waited for that.
    fn take_trouble(&mut self, at: Instant) -> Option<String> {
        let (trouble, end) = self.unnoted.take()?;
        end.is_none_or(|end| at < end + TROUBLE_RECALLED_FOR).then_some(trouble)
    }

    fn set_trouble(&mut self, trouble: Option<String>) {
        if self.trouble == trouble {
            return;
        }
        match &trouble {
            Some(trouble) => self.unnoted = Some((trouble.clone(), None)),
            None => self.unnoted.iter_mut().for_each(|(_, end)| *end = Some(Instant::now())),
        }
        (self.trouble, self.edits) = (trouble, self.edits + 1);
    }

    /// The points before it that were left out are passed at the same time.
    pub fn pass(&mut self, version: u64, point: Point, at: Instant) {
        let ms = self.ms(at);
        if point < Point::FirstToken && !self.last.iter().any(|(update, _)| update.version == version) {
            if self.last.len() == MAX_UPDATES_REPORTED {
                self.last.pop_front();
            }
            let marks = Marks { asked_ms: ms, ..Marks::default() };
            let note =
                self.take_trouble(at).map(|trouble| Course::note(&format!("before it asked, {trouble}")));
            self.last.push_back((UpdateTrace { version, marks, note, ..Default::default() }, Instant::now()));
            self.edits += 1;
        }
        self.edit(version, |UpdateTrace { marks, .. }| {
            if point == Point::FirstToken && marks.loaded_ms.is_none() {
                return;
            }
            let Marks { asked_ms, staged_ms, paused_ms, loaded_ms, first_token_ms } = marks;
            let mut least = ms.max(*asked_ms);
            for mark in [staged_ms, paused_ms, loaded_ms, first_token_ms].into_iter().take(point as usize) {
                least = least.max(*mark.get_or_insert(least));
            }
        });
    }

    /// Notes the end of a write, after which the target holds this version, if any.
    pub fn end_write(&mut self, version: Option<u64>) {
        if let (began, Some(version)) = (self.write_began.take(), version) {
            began.inspect(|began| self.pass(version, Point::Paused, *began));
            self.pass(version, Point::Loaded, Instant::now());
        }
    }

    /// The last update, and those that the last report may have missed.
    pub fn course(&self) -> Course {
        let is_news = |changed: &Instant| changed.elapsed() < 2 * READER_REPORTS_EVERY;
        let old = self.last.iter().rev().skip(1).filter(|(_, changed)| !is_news(changed)).count();
        let updates = self.last.iter().skip(old).map(|(update, _)| update.clone()).collect();
        Course { age_ms: self.ms(Instant::now()), updates, trouble: self.trouble.clone(), end: None }
    }
}

/// Notes how a listed reader's updates go, for the model's timeline. It does nothing once the listing is dropped.
///
/// No call wakes a task or sends anything. The notes go with the next report, which follows a write or comes every 2 s.
#[derive(Clone, Default)]
pub struct Tracer(pub(super) Weak<Target>);

impl Tracer {
    fn with(&self, work: impl FnOnce(&mut Updates)) {
        if let Some(target) = self.0.upgrade() {
            work(&mut target.state.lock().updates);
        }
    }

    /// Changes an update that is under way.
    fn with_open(&self, version: u64, change: impl FnOnce(&mut UpdateTrace)) {
        let if_open = |update: &mut UpdateTrace| update.marks.loaded_ms.is_none().then(|| change(update));
        self.with(|updates| updates.edit(version, |update| _ = if_open(update)));
    }

    /// Notes that the update has passed a point just now.
    pub fn pass(&self, version: u64, point: Point) {
        self.passed(version, point, Duration::ZERO);
    }

    /// Notes that it did so this long ago.
    pub fn passed(&self, version: u64, point: Point, ago: Duration) {
        self.with(|updates| {
            updates.pass(version, point, Instant::now().checked_sub(ago).unwrap_or(updates.opened))
        });
    }

    /// Notes what an update under way has cost.
    pub fn count(&self, version: u64, received_bytes: u64, recomputed_tokens: u64) {
        self.with_open(version, |it| {
            (it.received_bytes, it.recomputed_tokens) = (received_bytes, recomputed_tokens)
        });
    }

    /// Notes what holds up an update under way.
    pub fn remark(&self, version: u64, note: &str) {
        self.with_open(version, |update| update.note = Some(Course::note(note)));
    }

    /// Notes what keeps a follower from following, or that nothing does.
    pub fn set_trouble(&self, trouble: Option<&str>) {
        self.with(|updates| updates.set_trouble(trouble.map(Course::note)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_point_is_passed_once_and_takes_the_earlier_ones_along() {
        let mut updates = Updates::default();
        let start = updates.opened;
        for (version, point, ms) in [
            (1, Point::Asked, 10),
            (1, Point::FirstToken, 15),
            (1, Point::Asked, 20),
            (1, Point::Paused, 30),
            (1, Point::Loaded, 25),
            (1, Point::Loaded, 90),
            (2, Point::FirstToken, 95),
        ] {
            updates.pass(version, point, start + Duration::from_millis(ms));
        }
        let [staged_ms, paused_ms, loaded_ms] = [Some(30); 3];
        let marks = Marks { asked_ms: 10, staged_ms, paused_ms, loaded_ms, first_token_ms: None };
        assert_eq!(updates.course().updates, [UpdateTrace { version: 1, marks, ..Default::default() }]);
    }

    #[tokio::test(start_paused = true)]
    async fn an_update_notes_the_trouble_that_it_has_waited_for() {
        let mut updates = Updates::default();
        let note = |updates: &mut Updates, version| {
            updates.pass(version, Point::Asked, Instant::now());
            updates.course().updates.pop().unwrap().note
        };
        for (version, wait) in [(1, Duration::ZERO), (3, TROUBLE_RECALLED_FOR)] {
            updates.set_trouble(Some("the engine is down".into()));
            updates.set_trouble(None);
            tokio::time::advance(wait).await;
            let expected = wait.is_zero().then_some("before it asked, the engine is down");
            assert_eq!(note(&mut updates, version).as_deref(), expected);
            assert_eq!(note(&mut updates, version + 1), None);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_report_has_the_last_update_and_a_few_fresh_ones() {
        let mut updates = Updates::default();
        let versions = |it: &Updates| Vec::from_iter(it.course().updates.iter().map(|it| it.version));
        (1..=6).for_each(|version| updates.end_write(Some(version)));
        assert_eq!(versions(&updates), [3, 4, 5, 6]);
        tokio::time::advance(Duration::from_secs(60)).await;
        assert_eq!(versions(&updates), [6]);
        updates.pass(5, Point::FirstToken, Instant::now());
        assert_eq!(versions(&updates), [5]);
    }
}
