//! A whole run on one machine: a cluster, the load, and rounds of overlapping faults.

mod aim;
mod clock;
mod disk;
mod drills;
mod faults;
mod plan;
mod recovery;
mod saving;
mod testbed;

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsString,
    fs,
    path::{Path, PathBuf},
    process::Command,
    thread::sleep,
    time::{Duration, Instant},
};

use plan::{Fault, Planner, Round};
use reshard_base::{Context, Error, Result};
use reshard_kit::Scratch;
use reshard_net::Role;
use testbed::{Testbed, host_name};

use crate::{
    ChaosArgs,
    args::Share,
    check, extents,
    load::{BARE_HOST, Crew, TEND_EVERY, Troupe},
    record::{self, Clock, Event, Recorder},
    report::Report,
};

/// A voter that has met a full disk may take this long to exit.
const EXITS_WITHIN: Duration = Duration::from_secs(10);

struct Run<'a> {
    bed: &'a Testbed,
    recorder: &'a Recorder,
    crew: Crew<'a>,
    /// Hosts whose disks are kept full. A voter may stop there.
    full: BTreeSet<usize>,
    /// When each of the others last was.
    last_full: BTreeMap<usize, Instant>,
    /// A host whose node is meant to refuse to start, and the last line of its log once it has.
    refusing: Option<usize>,
    refusal: Option<String>,
    /// How to run the `reshard` command.
    program: &'a [OsString],
    backups: drills::Backups,
    surveys: u64,
    slowest_recovery: Duration,
}

pub fn run(args: &ChaosArgs, seed: u64, program: Vec<OsString>) -> Result<Report> {
    let scratch = Scratch::new(&args.dir.clone().unwrap_or_else(std::env::temp_dir), false)?;
    let out = args.out.clone().unwrap_or_else(|| scratch.path().join("out"));
    if fs::read_dir(&out).is_ok_and(|mut items| items.next().is_some()) {
        return Err(Error::invalid(format!("{out:?} is not empty, and two runs' records don't mix")));
    }
    // The mounts belong to this thread, so the scratch folder can be removed from outside it.
    let play = || play(args, seed, &program, scratch.path(), &out);
    let played = std::thread::scope(|scope| scope.spawn(play).join());
    let Report { skipped, slowest_recovery_s, .. } =
        played.unwrap_or_else(|panic| std::panic::resume_unwind(panic)).context(|| format!("seed {seed}"))?;
    let mut report = check::judge(&record::read(std::slice::from_ref(&out))?, 0);
    report.record = match &args.out {
        None if report.violation_count > 0 => Some(keep(&out)?),
        out => out.clone(),
    };
    Ok(Report { seed: Some(seed), skipped, slowest_recovery_s, ..report })
}

fn keep(out: &Path) -> Result<PathBuf> {
    let folder = tempfile::Builder::new().prefix("reshard-chaos-").tempdir()?.keep();
    disk::copy(out, &folder).map(|()| folder)
}

/// Gives the parts of the report that aren't in the record.
fn play(args: &ChaosArgs, seed: u64, program: &[OsString], folder: &Path, out: &Path) -> Result<Report> {
    let recorder = Recorder::create(out, "faults", Clock::set_now())?;
    let bed = Testbed::launch(program, args, folder)?;
    if args.racks {
        recorder.write(recorder.now(), Event::ThreeCopies(testbed::TRIPLED))?;
    }
    let mut planner = Planner::new(seed, &args.faults, &bed)?;
    let command_on = Box::new(|host| bed.cluster.command_on(host, &crate::tool(), Role::Admin));
    let mut run = Run {
        bed: &bed,
        recorder: &recorder,
        crew: Crew::new(&recorder, out, seed, Share { index: 0, count: 1 }, Troupe::Whole, command_on)?,
        full: BTreeSet::new(),
        last_full: BTreeMap::new(),
        refusing: None,
        refusal: None,
        program,
        backups: Default::default(),
        surveys: 0,
        slowest_recovery: Duration::ZERO,
    };
    let played = run.rounds(&mut planner, Duration::from_secs(args.seconds));
    disk::copy(&bed.cluster.folder().join("logs"), &out.join("logs"))?;
    played?;
    recorder.write_panics(out)?;
    let slowest_recovery_s = Some(run.slowest_recovery.as_secs_f64());
    Ok(Report { skipped: bed.skipped.clone(), slowest_recovery_s, ..Default::default() })
}

impl Run<'_> {
    /// A cluster that doesn't recover ends the run: further faults could pass what the promises cover.
    fn rounds(&mut self, planner: &mut Planner, length: Duration) -> Result<()> {
        if !self.recover()? {
            return Ok(());
        }
        let began = Instant::now();
        loop {
            let round = planner.next_round(length.saturating_sub(began.elapsed()));
            if round.recover_first && !self.recover()? {
                return Ok(());
            }
            match round.faults.as_slice() {
                [Fault { kind, seed, .. }] if kind.is_drill() => {
                    let started = Instant::now();
                    if !self.drill(*kind, *seed)? {
                        return Ok(());
                    }
                    planner.note_drill(started.elapsed());
                }
                _ => self.play_round(&round)?,
            }
            let is_last = began.elapsed() >= length;
            if (round.then_recover || is_last) && !self.recover()? {
                return Ok(());
            } else if is_last {
                self.crew.dismiss();
                let mut awaited = None;
                self.wait_for(Event::Stall, |run| run.check_saving(&mut awaited))?;
                self.survey()?;
                return self.delete_everything();
            }
        }
    }

    fn play_round(&mut self, round: &Round) -> Result<()> {
        let faults = round.faults.iter().enumerate();
        let mut moments: Vec<_> =
            faults.flat_map(|(at, fault)| [(fault.starts, at), (fault.ends, at)]).collect();
        moments.sort();
        let mut active: Vec<_> = round.faults.iter().map(|_| None).collect();
        self.survey()?;
        let began = Instant::now();
        for (moment, at) in moments {
            while began.elapsed() < moment {
                self.tend()?;
            }
            match active[at].take() {
                None => active[at] = Some(self.inflict(&round.faults[at])?),
                Some(fault) => self.undo(fault)?,
            }
        }
        Ok(())
    }

    /// Looks after the processes, and lets a moment pass.
    fn tend(&mut self) -> Result<()> {
        self.crew.tend()?;
        self.full.iter().try_for_each(|host| self.bed.disks[*host].fill())?;
        self.tend_nodes()?;
        sleep(TEND_EVERY);
        Ok(())
    }

    fn tend_nodes(&mut self) -> Result<()> {
        let cluster = &self.bed.cluster;
        while let Err(error) = cluster.check_alive() {
            let is_named =
                |host: &usize| error.message.starts_with(&format!("the node on {} ", host_name(*host)));
            let host = (0..BARE_HOST).find(is_named).ok_or_else(|| error.clone())?;
            cluster.kill(host);
            let last_line = error.message.lines().last().unwrap_or_default();
            if self.refusing == Some(host) {
                self.refusal = Some(last_line.trim().to_owned());
                continue;
            } else if last_line.contains("(os error 28)") && self.was_just_full(host) {
                if self.full.contains(&host) {
                    continue;
                }
            } else {
                self.recorder.write(self.recorder.now(), Event::Crash(error.message))?;
            }
            return cluster.start(host);
        }
        Ok(())
    }

    fn was_just_full(&self, host: usize) -> bool {
        self.full.contains(&host) || self.last_full.get(&host).is_some_and(|at| at.elapsed() < EXITS_WITHIN)
    }

    /// Does something that destroys copies, and says so in the record.
    fn harm(&self, act: impl FnOnce(&Self) -> Result<()>) -> Result<()> {
        let from = self.recorder.now();
        act(self)?;
        self.recorder.write(from, Event::Harm)
    }

    /// Records what is on each store's disk.
    fn survey(&mut self) -> Result<Vec<extents::Holdings>> {
        self.surveys += 1;
        let from = self.recorder.now();
        let disks = self.bed.find_extents()?;
        for (host, holdings) in disks.iter().enumerate() {
            self.recorder.write(from, holdings.listing(self.surveys.to_string(), host_name(host)))?;
        }
        Ok(disks)
    }
}

/// Runs a system tool, and gives what it printed.
fn tool(command: &mut Command) -> Result<Vec<u8>> {
    let name = command.get_program().to_owned();
    let output = command.output().context(|| format!("cannot run {name:?}"))?;
    match output.status.success() {
        true => Ok(output.stdout),
        false => Err(Error::unavailable(format!(
            "{name:?} failed: {}",
            String::from_utf8_lossy(&output.stderr).trim()
        ))),
    }
}
