//! The workers of a reader host, which use the product's reader. Each is a process that keeps its arrays.

use std::{rc::Rc, time::Duration};

use reshard_base::Hash;
use reshard_client::{
    Ballot, Destinations, Error, ErrorKind, FOREVER, Move, Reader, Result, Selector, Staged, Store,
    VersionInfo, Vote,
};
use reshard_wire::{HoldId, Tenure};

use crate::{
    Promise, faults,
    judge::{self, Question, Watch, broken},
    network::flip_a_bit,
    operator::{self, SERVED},
    process::Process,
    tensor::{Part, ROWS},
    world::{DEADLINE, Job, below, chance, mishap, note, random, sleep_ms, some_ms, world},
};

/// What a worker does.
#[derive(Clone, Copy, PartialEq)]
enum Habit {
    /// It reads each new version of all of its machine's columns.
    Follows,
    /// It reads or holds any version, of half of them.
    Browses,
    /// It reads half of them whenever a pin has moved.
    FollowsPin,
}

struct Worker {
    process: Rc<Process>,
    model: &'static str,
    view: Part,
    store: Store,
    reader: Reader,
    array: Vec<u8>,
    /// What the array held before the last read.
    earlier: Vec<u8>,
    /// The layout of the version that was applied last.
    layout: Option<Hash>,
    watch: Watch,
    /// What it asks for in its next call.
    tenure: Tenure,
}

/// Tells the judge when a worker lets go of a version, or dies.
struct Holding(HoldId, Tenure);

impl Drop for Holding {
    fn drop(&mut self) {
        judge::deletion::hold_dropped(self.0, self.1);
    }
}

/// Whether the machine's second worker follows a pin. One of the twins' does, and one of an owner's.
pub fn follows_the_pin(machine: usize) -> bool {
    matches!(machine.checked_sub(world().store_count()), Some(2 | 4))
}

/// Starts those of a machine's workers that aren't alive.
pub fn start(machine: usize) {
    let world = world();
    let Job::Stager(model, columns) = world.machines[machine].job.clone() else { return };
    let half = columns.start..columns.start.midpoint(columns.end);
    let second = if follows_the_pin(machine) { Habit::FollowsPin } else { Habit::Browses };
    let mut workers = world.machines[machine].workers.borrow_mut();
    for (place, (habit, columns)) in workers.iter_mut().zip([(Habit::Follows, columns), (second, half)]) {
        if place.as_ref().is_none_or(|process| process.has_ended()) {
            let process = place.insert(Process::new(machine));
            process.spawn(run(process.clone(), habit, model, Part { rows: 0..ROWS, columns }));
        }
    }
}

/// How a process has a version while it waits.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Parked {
    Holding(Tenure),
    Staged(Tenure),
    /// In a read of the latest, in which the caller must pause it.
    Reading,
}

/// Takes the version, and reads it after the `delay`. It gives the version that it has read.
pub async fn read_after(
    process: Rc<Process>,
    (model, version): (&'static str, u64),
    (parked, by_node): (Parked, bool),
    delay: impl Future<Output = ()>,
) -> Option<u64> {
    let mut worker = Worker::open(process, model, Part { rows: 0..ROWS, columns: 0..8 }, by_node).await;
    let delay = async |_: &Worker, _: &VersionInfo| delay.await;
    worker.tenure =
        if let Parked::Holding(tenure) | Parked::Staged(tenure) = parked { tenure } else { Tenure::Lease };
    let read = match parked {
        Parked::Holding(_) => worker.hold_and_read(Selector::Number(version), delay).await,
        Parked::Staged(_) => worker.stage_and_apply(Selector::Number(version), DEADLINE, delay).await,
        Parked::Reading => worker.stage_and_apply(Selector::Latest, FOREVER, async |_, _| {}).await,
    };
    worker.store.close(DEADLINE).await;
    read
}

async fn run(process: Rc<Process>, habit: Habit, model: &'static str, view: Part) {
    let mut worker = Worker::open(process, model, view, true).await;
    chance(0.25).then(|| worker.reader.keep_mirror());
    let mut last = 0;
    while !world().closing.get() {
        worker.tenure = [Tenure::Lease, Tenure::Hour, Tenure::UntilClosed][below(3)];
        if habit == Habit::Follows {
            if world().geography.has_far_sites() {
                worker.fall_out_of_step(last).await;
            }
            let read = match chance(0.2) {
                true => worker.poll(Selector::After(last)).await,
                false => worker.read(Selector::After(last), DEADLINE).await,
            };
            last = read.unwrap_or(last);
            sleep_ms(1..100).await;
            continue;
        }
        if habit == Habit::FollowsPin {
            let timeout = if chance(0.5) { some_ms(0..20) } else { DEADLINE };
            if let Some(read) = worker.read(Selector::Changed(SERVED.into(), last), timeout).await {
                note("pin followed", (worker.process.machine, read));
                judge::progress::followed(worker.process.machine, read);
                last = read;
            }
            sleep_ms(1..100).await;
            continue;
        }
        sleep_ms(500..5000).await;
        let recent = judge::order::newest_seen(model).saturating_sub(below(6) as u64) + 1;
        let choices = [Selector::Latest, Selector::Number(recent), Selector::Pin("best".into())];
        let selector = choices[below(choices.len())].clone();
        if !matches!(selector, Selector::Number(_)) && chance(0.25) {
            worker.read_as_replica(selector).await
        } else if chance(0.6) {
            worker.read(selector, DEADLINE).await
        } else {
            worker.hold_and_read(selector, Worker::lag).await
        };
    }
    // It exits without a goodbye, but only once its releases are on their way.
    let process = worker.process.clone();
    drop(worker);
    sleep_ms(0..100).await;
    process.kill();
}

async fn open_reader(store: &Store, model: &str, view: &Part) -> Reader {
    loop {
        match store.reader(model, view.shards(), DEADLINE).await {
            // Its machine was paused for longer than that.
            Err(error) if error.kind == ErrorKind::Timeout => {}
            opened => return opened.expect("a reader opens without its node"),
        }
    }
}

impl Worker {
    async fn open(process: Rc<Process>, model: &'static str, view: Part, by_node: bool) -> Self {
        let store = process.connect(by_node).await;
        let reader = open_reader(&store, model, &view).await;
        let array = vec![0xA5; view.shards()[0].bytes() as usize];
        Self {
            process,
            model,
            view,
            store,
            reader,
            earlier: array.clone(),
            array,
            layout: None,
            watch: Watch::default(),
            tenure: Tenure::UntilClosed,
        }
    }

    /// Now and then it skips some versions, or opens a new reader, which may assume a version rightly or wrongly.
    async fn fall_out_of_step(&mut self, last: u64) {
        if mishap(0.2) {
            note("reader falls behind", self.process.machine);
            sleep_ms(500..5000).await;
        }
        if !mishap(0.15) {
            return;
        }
        (self.reader, self.watch) =
            (open_reader(&self.store, self.model, &self.view).await, Watch::default());
        let assumed = match below(5) {
            0 => return note("reader reopened", self.process.machine),
            1 => (last + 2).saturating_sub(below(6) as u64).max(1),
            _ => last.max(1),
        };
        chance(0.3).then(|| flip_a_bit(&mut self.array));
        let is_right = judge::reading::is_version(self.model, assumed, &self.view, &self.array);
        let arrays = Destinations::contiguous([&mut self.array[..]]);
        if self.reader.assume(Selector::Number(assumed), &arrays, DEADLINE).await {
            note(
                if is_right { "version assumed" } else { "version assumed wrongly" },
                (self.process.machine, assumed),
            );
        }
    }

    /// Makes a few short calls, between which versions may overtake the work.
    async fn poll(&mut self, selector: Selector) -> Option<u64> {
        for _ in 0..4 {
            if let Some(read) = self.read(selector.clone(), some_ms(0..3)).await {
                return Some(read);
            }
            sleep_ms(0..3000).await;
            let question = Question::new(self.model);
            if chance(0.3)
                && let Ok(Some(latest)) = self.store.latest(self.model, DEADLINE).await
            {
                question.latest(latest);
                self.watch.told(latest, question);
            }
        }
        None
    }

    /// Gives the version, if it was read.
    async fn read(&mut self, selector: Selector, timeout: Duration) -> Option<u64> {
        self.stage_and_apply(selector, timeout, Self::lag).await
    }

    async fn stage_and_apply(
        &mut self,
        selector: Selector,
        timeout: Duration,
        delay: impl AsyncFnOnce(&Self, &VersionInfo),
    ) -> Option<u64> {
        let (staged, holding) = self.stage(&selector, None, timeout).await?;
        delay(self, staged.version()).await;
        self.apply(staged, holding).await.inspect(|_| self.watch.ended(&selector))
    }

    /// Reads with a second rank, which comes to each round so late that versions come and go meanwhile.
    async fn read_as_replica(&mut self, selector: Selector) -> Option<u64> {
        let mut second = Self::open(self.process.clone(), self.model, self.view.clone(), chance(0.5)).await;
        let read = Self::vote([self, &mut second], &selector).await;
        second.store.close(DEADLINE).await;
        read
    }

    async fn vote(mut ranks: [&mut Self; 2], selector: &Selector) -> Option<u64> {
        let (mut votes, mut staged) = ([0, 1].map(Vote::new), [None, None]);
        let mut moves = [None; 2];
        while moves != [Some(Move::Write); 2] {
            for (rank, worker) in ranks.iter_mut().enumerate() {
                let preferred = match moves[rank] {
                    None => None,
                    Some(Move::CatchUp(version)) => Some(version),
                    Some(Move::Stay) => continue,
                    Some(Move::Write) => panic!("the ranks leave their vote apart: {moves:?}"),
                };
                staged[rank] = None;
                preferred.inspect(|version| note("rank catches up", (worker.process.machine, version)));
                sleep_ms(0..3000).await;
                staged[rank] = Some(worker.stage(selector, preferred, DEADLINE).await?);
            }
            let ballot =
                |(it, _): &(Staged, _)| Ballot { version: it.version().number, asked: None, model: 0 };
            let ballots = Vec::from_iter(staged.iter().flatten().map(ballot));
            moves = votes.each_mut().map(|vote| Some(vote.count(&ballots).expect("they asked for the same")));
        }
        let mut read = Vec::new();
        for (worker, (staged, holding)) in ranks.into_iter().zip(staged.into_iter().flatten()) {
            read.extend(worker.apply(staged, holding).await);
        }
        if read.iter().any(|version| *version != read[0]) {
            broken(Promise::Reading, format!("one replica's ranks have read versions {read:?}"));
        }
        read.pop()
    }

    async fn stage(
        &mut self,
        selector: &Selector,
        preferred: Option<u64>,
        timeout: Duration,
    ) -> Option<(Staged, Holding)> {
        let mut question =
            self.begin([selector.clone()].into_iter().chain(preferred.map(Selector::Number)).collect());
        let is_watch = matches!(selector, Selector::After(_) | Selector::Number(_));
        if is_watch {
            self.watch.called(selector, question);
        }
        let tenure = if self.tenure == Tenure::Lease { Tenure::Lease } else { Tenure::UntilClosed };
        let staged = self.reader.stage_preferring(selector.clone(), preferred, tenure, timeout).await;
        let mut meant = selector.clone();
        if let Ok(staged) = &staged {
            // An earlier call may have taken the hold.
            self.process.tap.hold.set(Some(staged.hold_id()));
            let number = staged.version().number;
            if preferred == Some(number) {
                meant = Selector::Number(number);
            } else if is_watch {
                question = self.watch.question_for(selector, number);
            }
        }
        let holding = self.held(question, &meant, staged.as_ref().map(|staged| staged.version()))?;
        Some((staged.ok()?, holding))
    }

    async fn apply(&mut self, staged: Staged, holding: Holding) -> Option<u64> {
        self.disturb_array();
        let before = self.array.clone();
        let mut destinations = Destinations::contiguous([&mut self.array[..]]);
        // `Staged::apply` does the same, but on a thread of its own if it has to pull.
        let applied =
            staged.check(&destinations, DEADLINE).await.and_then(|checked| checked.write(&mut destinations));
        let layout = staged.version().layout;
        if applied.is_ok() && self.layout.replace(layout) != Some(layout) && staged.is_patches() {
            note(if self.reader.has_mirror() { "mirror bridged" } else { "array bridged" }, layout);
        }
        self.judge(holding, staged.version(), before, applied)
    }

    /// Reads straight from the stores, with a `delay` after taking the hold.
    async fn hold_and_read(
        &mut self,
        selector: Selector,
        delay: impl AsyncFnOnce(&Self, &VersionInfo),
    ) -> Option<u64> {
        let question = self.begin(Vec::new());
        let held = self.store.hold_for(self.model, selector.clone(), self.tenure, DEADLINE).await;
        let holding = self.held(question, &selector, held.as_ref().map(|held| held.version()))?;
        let held = held.ok()?;
        delay(self, held.version()).await;
        let (before, shards) = (self.array.clone(), self.view.shards());
        let read = held.read(&shards, &mut Destinations::contiguous([&mut self.array[..]]), DEADLINE).await;
        self.judge(holding, held.version(), before, read)
    }

    fn begin(&self, read: Vec<Selector>) -> Question {
        self.process.tap.watch_call(read);
        Question::new(self.model)
    }

    /// Has the answer judged. An error is a refusal to resolve, unless a version was held by then.
    fn held(
        &self,
        question: Question,
        selector: &Selector,
        answer: Result<&VersionInfo, &Error>,
    ) -> Option<Holding> {
        let hold = self.process.tap.hold.get();
        let granted = hold.and_then(|hold| Some((hold, judge::deletion::granted(hold)?)));
        match (answer, granted) {
            (Ok(version), _) => {
                let hold = hold.expect("a version comes with a hold");
                question.resolved(selector, Ok(version.number));
                judge::deletion::hold_taken(hold, self.tenure, version);
                return Some(Holding(hold, self.tenure));
            }
            (Err(error), _) if error.kind == ErrorKind::Timeout => {}
            (Err(error), Some((hold, version))) => {
                judge::refusals::read_failed(hold, Tenure::Lease, &version, error)
            }
            (Err(error), None) => question.resolved(selector, Err(error)),
        }
        None
    }

    async fn lag(&self, version: &VersionInfo) {
        if mishap(0.1) {
            note("reader lags", (self.process.machine, version.number));
            // A hold lapses far more often here than at a moment picked by the clock.
            if chance(0.3) {
                faults::pause_machine(self.process.machine, true, some_ms(30_000..70_000));
                if chance(0.4) {
                    world().background.spawn(operator::give_up_on_a_reader(self.model, version.number));
                }
            }
            sleep_ms(0..45_000).await;
        }
    }

    /// The arrays are the caller's, who may write to them between two reads.
    fn disturb_array(&mut self) {
        let last = self.array.clone();
        if chance(0.15) {
            note("array overwritten", self.process.machine);
            match below(3) {
                0 => flip_a_bit(&mut self.array),
                1 => random(|random| random.fill(&mut self.array)),
                _ => self.array.clone_from(&self.earlier),
            }
        }
        self.earlier = last;
    }

    fn judge(
        &self,
        holding: Holding,
        version: &VersionInfo,
        before: Vec<u8>,
        read: Result<()>,
    ) -> Option<u64> {
        if let Err(error) = read {
            judge::reading::failed(&before, &self.array, &error);
            if error.kind != ErrorKind::Timeout {
                judge::refusals::read_failed(holding.0, holding.1, version, &error);
            }
            return None;
        }
        judge::reading::read(self.model, version, &self.view, &self.array);
        judge::progress::read(self.process.machine, version.number);
        Some(version.number)
    }
}
