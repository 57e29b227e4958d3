//! Starting the clients, and launching trainers again as a job scheduler would.

use std::{
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread::sleep,
    time::Duration,
};

use reshard_base::{Error, Result, random_u64};
use reshard_kit::Process;
use rustix::process::Signal;

use super::{BARE_HOST, Job, Manner, Mark, Part, STORES, cast::cast, progress_file, rank::Rank};
use crate::{
    args::Share,
    models::{Cut, Model},
    record::{Event, MILLISECOND, Recorder, SECOND, Time},
};

/// How often [`Crew::tend`] should be called.
pub const TEND_EVERY: Duration = Duration::from_millis(50);
pub(super) const MAX_RANKS: u32 = 4;
/// One launch in this many loses a rank at once.
const STILLBORN_ONE_IN: u32 = 6;
/// How long a client gets to release what it has at the end.
const LEAVE_WITHIN: Time = 5 * SECOND;

type CommandOn<'a> = Box<dyn Fn(usize) -> Result<Command> + 'a>;

/// Which clients run.
#[derive(Clone, Copy, PartialEq)]
pub enum Troupe {
    /// All of them.
    Whole,
    /// No keepers, which need to be told of cuts, and no trainer that starts without a rank, whose timeouts would look
    /// like those of a cluster that is meant to fail no call.
    Orderly,
}

struct Member {
    name: String,
    host: usize,
    part: Part,
    process: Option<Process>,
    /// That of its last process.
    seed: u64,
    /// Killed or paused by a fault.
    hit: bool,
}

struct Trainer {
    model: Model,
    run: String,
    cut: Cut,
    ranks: Vec<Member>,
    /// The launch before, left running until it learns that it was fenced.
    zombies: Vec<Member>,
    launches: u64,
    launched: Time,
    /// When it is launched again although nothing is wrong.
    preempted: Time,
    /// When it is launched again because a rank has ended.
    failed: Option<Time>,
}

/// Starts processes, and notices their ends.
struct Launcher<'a> {
    recorder: &'a Recorder,
    out: PathBuf,
    random: fastrand::Rng,
    troupe: Troupe,
    command_on: CommandOn<'a>,
}

/// This machine's clients.
pub struct Crew<'a> {
    launcher: Launcher<'a>,
    readers: Vec<Member>,
    trainers: Vec<Trainer>,
    /// While set, only a trainer that has failed is launched again, so that a new launch can't hide a hang.
    pub calm: bool,
}

impl Launcher<'_> {
    fn start(&mut self, member: &mut Member) -> Result<()> {
        member.seed = self.random.u64(..);
        let job = Job {
            name: member.name.clone(),
            part: member.part.clone(),
            no_node: member.host == BARE_HOST,
            seed: member.seed,
            clock: self.recorder.clock,
            out: self.out.clone(),
        };
        let job = serde_json::to_string(&job).map_err(|error| Error::invalid(format!("--out: {error}")))?;
        let mut command = (self.command_on)(member.host)?;
        command.args(["worker", &job]).stdin(Stdio::null()).stdout(Stdio::null());
        let log = self.out.join("logs").join(format!("{}.log", member.name));
        member.process = Some(Process::spawn(member.name.clone(), command, &log)?);
        Ok(())
    }

    fn is_running(&self, member: &mut Member) -> Result<bool> {
        if let Some(status) = member.process.as_mut().and_then(Process::exit_status)
            && let Some(process) = member.process.take().filter(|_| !status.success())
        {
            let failure = process.failure(format!("ended by itself ({status})"));
            self.recorder.write(self.recorder.now(), Event::Crash(failure.message))?;
        }
        Ok(member.process.is_some())
    }

    fn has_succeeded_since(&self, member: &Member, since: Time) -> bool {
        self.has_marked_since(member, Mark::Success, since)
    }

    fn has_marked_since(&self, member: &Member, mark: Mark, since: Time) -> bool {
        self.marked(member, mark) > Some(since)
    }

    fn marked(&self, member: &Member, mark: Mark) -> Option<Time> {
        let (file, mut bytes) = (fs::File::open(progress_file(&self.out, member.seed)).ok()?, [0; _]);
        file.read_exact_at(&mut bytes, mark.offset()).ok().map(|()| Time::from_le_bytes(bytes))
    }

    fn relaunch(&mut self, trainer: &mut Trainer) -> Result<()> {
        // The manners take turns, so that even a short run has them all.
        let manners = Manner::ALL.len() as u64;
        let launch = random_u64() / manners * manners + trainer.launches % manners;
        let (model, now) = (trainer.model, self.recorder.now());
        trainer.launches += 1;
        let old = std::mem::take(&mut trainer.ranks);
        // Ranks that open again would fence the new launch, so they are ended, as a scheduler would end them.
        let reopens = model == Model::Adapter;
        trainer.zombies = old.into_iter().filter(|_| !reopens).collect();
        // A run's name is only a label, so the ranks that are left over may have the new launch's.
        if trainer.run.is_empty() || self.random.bool() {
            trainer.run = format!("run-{launch:x}");
        }
        if trainer.cut.pieces == 0 || self.random.bool() {
            trainer.cut = Cut {
                by_columns: self.random.u8(..),
                piece: 0,
                pieces: self.random.u32(1 + u32::from(reopens)..=MAX_RANKS),
            };
        }
        for piece in 0..trainer.cut.pieces {
            let rank = Rank { model, launch, run: trainer.run.clone(), cut: Cut { piece, ..trainer.cut } };
            let host = Some(self.random.usize(..=STORES)).filter(|host| *host < STORES).unwrap_or(BARE_HOST);
            let name = format!("{}-rank-{piece}", model.name());
            let mut member =
                Member { name, host, part: Part::Rank(rank), process: None, seed: 0, hit: false };
            self.start(&mut member)?;
            trainer.ranks.push(member);
        }
        // A rank dies before it opens, so the others are still waiting when the next attempt begins.
        if self.troupe == Troupe::Whole && self.random.u32(..STILLBORN_ONE_IN) == 0 {
            trainer.ranks[0].process = None;
        }
        (trainer.launched, trainer.failed) = (now, None);
        trainer.preempted = now + self.random.i64(2 * SECOND..30 * SECOND);
        Ok(())
    }
}

impl<'a> Crew<'a> {
    /// Starts nothing yet. `command_on` gives the `reshard` command as it runs on a host.
    pub fn new(
        recorder: &'a Recorder,
        out: &Path,
        seed: u64,
        share: Share,
        troupe: Troupe,
        command_on: CommandOn<'a>,
    ) -> Result<Self> {
        ["logs", "progress"].iter().try_for_each(|folder| fs::create_dir_all(out.join(folder)))?;
        let member = |(at, (host, part)): (usize, (usize, Part))| {
            let what = match &part {
                Part::Reader(model, _, habit) => format!("{model:?}-{habit:?}-reader"),
                Part::Holder(model) => format!("{model:?}-holder"),
                Part::Keeper(model, _) => format!("{model:?}-keeper"),
                Part::Curator(model) => format!("{model:?}-curator"),
                Part::Promoter(model) => format!("{model:?}-promoter"),
                _ => "poller".into(),
            };
            let name = format!("{}-{at}-on-host{host}", what.to_lowercase());
            Member { name, host, part, process: None, seed: 0, hit: false }
        };
        let is_ours = |member: &Member| {
            let is_played = troupe == Troupe::Whole || !matches!(member.part, Part::Keeper(..));
            is_played && member.host % share.count == share.index
        };
        let trainer = |model| Trainer {
            model,
            run: String::new(),
            cut: Cut { by_columns: 0, piece: 0, pieces: 0 },
            ranks: Vec::new(),
            zombies: Vec::new(),
            launches: 0,
            launched: 0,
            preempted: 0,
            failed: Some(0),
        };
        let random = fastrand::Rng::with_seed(seed ^ (share.index as u64) << 32);
        Ok(Self {
            launcher: Launcher { recorder, out: std::path::absolute(out)?, random, troupe, command_on },
            readers: cast().into_iter().enumerate().map(member).filter(is_ours).collect(),
            trainers: Model::ALL.into_iter().skip(share.index).step_by(share.count).map(trainer).collect(),
            calm: false,
        })
    }

    /// Starts whatever should be running and isn't.
    pub fn tend(&mut self) -> Result<()> {
        let (now, launcher) = (self.launcher.recorder.now(), &mut self.launcher);
        for reader in &mut self.readers {
            if !launcher.is_running(reader)? && !reader.hit {
                launcher.start(reader)?;
            }
        }
        for trainer in &mut self.trainers {
            for rank in &mut trainer.ranks {
                if !launcher.is_running(rank)? {
                    // Meanwhile the other ranks go on without it.
                    trainer.failed.get_or_insert(now + launcher.random.i64(0..1500 * MILLISECOND));
                }
            }
            trainer.zombies.iter_mut().try_for_each(|rank| launcher.is_running(rank).map(drop))?;
            trainer.zombies.retain(|rank| rank.process.is_some());
            if trainer.failed.is_some_and(|due| due <= now) || (!self.calm && trainer.preempted <= now) {
                launcher.relaunch(trainer)?;
            }
        }
        Ok(())
    }

    fn members(&mut self) -> impl Iterator<Item = &mut Member> {
        let ranks =
            self.trainers.iter_mut().flat_map(|trainer| trainer.ranks.iter_mut().chain(&mut trainer.zombies));
        self.readers.iter_mut().chain(ranks)
    }

    /// Kills or pauses the `pick`-th writer or reader, counting round, and gives its name.
    pub fn hit(&mut self, writer: bool, pick: usize, kill: bool) -> String {
        let wanted = |member: &&mut Member| match member.part {
            Part::Rank(_) => writer,
            Part::Poller => false,
            _ => !writer,
        };
        let mut members: Vec<_> = self.members().filter(wanted).collect();
        let member = members.swap_remove(pick % members.len());
        member.hit = true;
        member.process.take_if(|_| kill);
        member.process.iter_mut().for_each(|process| process.signal(Signal::STOP));
        member.name.clone()
    }

    /// Names a writer, or a reader without a node, that has begun a transfer since that time.
    pub fn transferring_since(&self, writer: bool, since: Time) -> Option<String> {
        let ranks = self.trainers.iter().flat_map(|trainer| &trainer.ranks).filter(|_| writer);
        let readers = self.readers.iter().filter(|reader| !writer && reader.host == BARE_HOST);
        let has_begun = |member: &&Member| self.launcher.has_marked_since(member, Mark::TransferBegan, since);
        ranks.chain(readers).find(has_begun).map(|member| member.name.clone())
    }

    /// The name and the host of a rank that has seen its version unsaved since that time, and has heard of no saving after.
    pub fn unsaved_since(&self, since: Time) -> Option<(String, usize)> {
        let waits = |rank: &&Member| {
            let seen = self.launcher.marked(rank, Mark::SeenUnsaved);
            seen > Some(since) && seen > self.launcher.marked(rank, Mark::SavingEnded)
        };
        let rank = self.trainers.iter().flat_map(|trainer| &trainer.ranks).find(waits)?;
        Some((rank.name.clone(), rank.host))
    }

    /// Kills all ranks of the launch that has a rank of this name.
    pub fn kill_launch_of(&mut self, name: &str) {
        let has_it = |trainer: &&mut Trainer| trainer.ranks.iter().any(|rank| rank.name == name);
        let ranks = self.trainers.iter_mut().filter(has_it).flat_map(|trainer| &mut trainer.ranks);
        ranks.for_each(|rank| rank.process = None);
    }

    /// Pauses the clients with this name until [`Self::release`].
    pub fn pause(&mut self, name: &str) {
        for member in self.members().filter(|member| member.name == name) {
            member.hit = true;
            member.process.iter_mut().for_each(|process| process.signal(Signal::STOP));
        }
    }

    /// Lets the present clients on a host run only half of the time, or undoes that.
    pub fn starve(&mut self, host: usize, is_starved: bool) {
        let processes =
            self.members().filter(|member| member.host == host).flat_map(|member| &member.process);
        processes.for_each(|process| process.signals().starve(is_starved));
    }

    /// Kills half of the clients that don't train. They start again with the URL as it is now.
    pub fn restart_half(&mut self) {
        self.readers.iter_mut().step_by(2).for_each(|reader| reader.process = None);
    }

    /// Undoes [`Self::hit`].
    pub fn release(&mut self, name: &str) {
        for member in self.members().filter(|member| member.name == name) {
            member.hit = false;
            member.process.iter_mut().for_each(|process| process.signal(Signal::CONT));
        }
    }

    /// Names the clients that haven't succeeded since that time, if there are any.
    pub fn idle_since(&self, since: Time) -> Option<String> {
        let members = self.readers.iter().chain(self.trainers.iter().flat_map(|trainer| &trainer.ranks));
        let idle = members.filter(|member| !self.launcher.has_succeeded_since(member, since));
        let names: Vec<_> = idle.map(|member| member.name.as_str()).collect();
        (!names.is_empty()).then(|| format!("no call of {} has succeeded", names.join(", ")))
    }

    /// Asks every client to leave, and kills those that don't.
    pub fn dismiss(&mut self) {
        let recorder = self.launcher.recorder;
        let mut processes: Vec<_> = self.members().filter_map(|member| member.process.take()).collect();
        processes.iter_mut().for_each(|process| process.signal(Signal::TERM));
        let deadline = recorder.now() + LEAVE_WITHIN;
        while processes.iter_mut().any(|process| process.exit_status().is_none()) && recorder.now() < deadline
        {
            sleep(TEND_EVERY);
        }
        (self.readers, self.trainers) = Default::default();
        _ = fs::remove_dir_all(self.launcher.out.join("progress"));
    }
}
