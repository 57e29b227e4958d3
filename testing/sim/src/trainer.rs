//! Launches of a trainer: they fail, open again, and overlap with launches that were given up for dead.

use std::{cell::Cell, rc::Rc};

use tokio::time::timeout;

use crate::{
    flips::Flips,
    process::Process,
    rank,
    tensor::{COLUMNS, Content, Part, ROWS},
    world::{below, chance, note, random, sleep_ms, some_ms, until, world},
};

/// How a launch's ranks wait for the saving of their versions.
#[derive(Clone, Copy, PartialEq)]
pub enum Waiting {
    BeforePublishing,
    /// They publish on meanwhile.
    Aside,
    /// They ask only afterwards, since the leader hurries repair for a caller that waits.
    Never,
}

pub struct Launch {
    pub id: u64,
    pub model: &'static str,
    pub run: String,
    pub world_size: u32,
    pub steps: u64,
    pub by_rows: bool,
    /// How often its ranks open a new writer after a failure, as the docs say.
    pub recoveries: u32,
    /// Whether their `step` tells the steps apart even if they never open again. If not, only the order of their
    /// publishes does.
    pub gives_steps: bool,
    /// After how many steps their `step` begins again, which ends the launch and must mix nothing.
    pub epoch: u64,
    /// Whether they publish a failed step again.
    pub retries: bool,
    /// What goes wrong in their memory.
    pub flips: Flips,
    /// How often its ranks were told that a version is saved.
    pub acknowledgements: Cell<u64>,
}

impl Launch {
    pub fn new(model: &'static str, run: Option<String>) -> Rc<Self> {
        let id = random(|random| random.u64(..1 << 32));
        Rc::new(Self {
            id,
            model,
            run: run.unwrap_or_else(|| format!("run{id}")),
            world_size: 1 + below(4) as u32,
            steps: 2 + below(if chance(0.1) { 40 } else { 10 }) as u64,
            by_rows: chance(0.7),
            recoveries: if chance(0.5) { 3 } else { 0 },
            gives_steps: chance(0.5),
            epoch: u64::MAX,
            retries: chance(0.3),
            flips: Flips::Rare,
            acknowledgements: Cell::new(0),
        })
    }

    /// A launch whose ranks split the rows, change few elements in each step, and never open again.
    pub fn sparse(model: &'static str, world_size: u32, steps: u64) -> Rc<Self> {
        let usual = Rc::into_inner(Self::new(model, None)).expect("it isn't shared yet");
        let id = Content::sparse_launch(usual.id);
        Rc::new(Self { id, world_size, steps, by_rows: true, recoveries: 0, ..usual })
    }

    /// The id's low bits pick the contents.
    pub fn waiting(&self) -> Waiting {
        [Waiting::BeforePublishing, Waiting::Aside, Waiting::Never][(self.id >> 8) as usize % 3]
    }

    /// Starts from an earlier launch's first weights, as from a checkpoint, and often in its layout.
    fn resume(&mut self, earlier: &Self) {
        self.id |= Content::founder(earlier.id) << 32;
        if chance(0.4) {
            (self.world_size, self.by_rows) = (earlier.world_size, earlier.by_rows);
        }
    }

    pub fn part(&self, rank: u32) -> Part {
        let (rank, ranks) = (u64::from(rank), u64::from(self.world_size));
        let share = |length: u64| length * rank / ranks..length * (rank + 1) / ranks;
        match self.by_rows {
            true => Part { rows: share(ROWS), columns: 0..COLUMNS },
            false => Part { rows: 0..ROWS, columns: share(COLUMNS) },
        }
    }

    /// Starts the ranks, and waits for them. They run on if this is dropped.
    pub async fn run(self: Rc<Self>) {
        let world = world();
        note("launch", (self.model, self.id, &self.run, self.world_size));
        let start = |rank| {
            let process = Process::new(below(world.machines.len()));
            let (launch, own) = (self.clone(), process.clone());
            process.spawn(async move {
                let ending = rank::run(&own, &launch, rank).await;
                note(if ending.is_ok() { "rank finished" } else { "rank failed" }, (launch.id, rank, ending));
                own.kill();
            });
            process
        };
        let ranks: Vec<_> = (0..self.world_size).map(start).collect();
        world.ranks.borrow_mut().extend(ranks.clone());
        until(100, || ranks.iter().all(|rank| rank.has_ended())).await;
    }
}

pub async fn keep_launching(model: &'static str) {
    let (mut run, mut earlier) = (None, None::<Rc<Launch>>);
    while !world().calm.get() {
        let mut launch = Launch::new(model, run);
        if let Some(earlier) = earlier.filter(|_| chance(0.6)) {
            Rc::get_mut(&mut launch).expect("it isn't shared yet").resume(&earlier);
        }
        if chance(0.15) {
            Rc::get_mut(&mut launch).expect("it isn't shared yet").epoch = 2 + below(3) as u64;
        }
        let patience = some_ms(if chance(0.25) { 0..2000 } else { 5000..40_000 });
        _ = timeout(patience, launch.clone().run()).await;
        // A run's name is only a label, so ranks that are left over may share it with the next launch.
        run = chance(0.5).then(|| launch.run.clone());
        earlier = Some(launch);
        sleep_ms(0..500).await;
    }
}
