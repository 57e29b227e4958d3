//! Drills: faults and operators' recipes that take several steps. Each starts on a healthy cluster, under the load.

mod backups;
mod both;
mod links;
mod members;
mod stores;
mod up;

use std::{
    process::Stdio,
    time::{Duration, Instant},
};

pub use backups::Backups;
use fastrand::Rng;
use reshard_base::{Error, Result};
use reshard_kit::Process;
use reshard_net::Role;

use super::Run;
use crate::{
    load::BARE_HOST,
    record::{
        Event,
        FaultKind::{self, *},
    },
};

/// Why a drill ended early.
enum Halt {
    /// The cluster broke a promise, and the record says so.
    Violation,
    /// The harness itself failed.
    Error(Error),
}

impl From<Error> for Halt {
    fn from(error: Error) -> Self {
        Self::Error(error)
    }
}

type Step<T = ()> = Result<T, Halt>;

impl Run<'_> {
    /// Gives whether the drill came to its end.
    pub(super) fn drill(&mut self, kind: FaultKind, seed: u64) -> Result<bool> {
        let (since, random) = (self.recorder.now(), &mut Rng::with_seed(seed));
        let outcome = match kind {
            BrokenLink => self.work_around_a_link(random),
            CutHolders => self.cut_holders(),
            FlipBoth => self.flip_both_copies(random),
            ReadOnlyLog => self.protect_logs(random),
            WipeRack => self.wipe_rack(random),
            Drain => self.drain_and_undo(random),
            ReplaceVoter => self.replace_voter(random),
            Regrow => self.regrow(random),
            OldBackup | OldBackupCut => self.restore_old_backup(kind == OldBackupCut, random),
            ForceMajority => self.force_majority(random),
            LoseUpFolder => self.lose_up_folder(random),
            _ => unreachable!("{kind} is no drill"),
        };
        let (on, ended) = match outcome {
            Ok(on) => (on, true),
            Err(Halt::Violation) => ("a cluster that failed the drill".into(), false),
            Err(Halt::Error(error)) => return Err(error.context(format!("the drill {kind}"))),
        };
        self.recorder.write(since, Event::Fault { kind, on, on_leader: false })?;
        Ok(ended)
    }

    /// Lets the load run.
    fn pass(&mut self, length: Duration) -> Result<()> {
        let began = Instant::now();
        while began.elapsed() < length {
            self.tend()?;
        }
        Ok(())
    }

    /// Waits until `attempt` succeeds. If it doesn't in time, that is a `failure`, and `what` begins its text.
    fn require<T>(
        &mut self,
        failure: fn(String) -> Event,
        what: &str,
        mut attempt: impl FnMut(&mut Self) -> Result<T>,
    ) -> Step<T> {
        let mut value = None;
        self.wait_for(failure, |run| {
            value = Some(attempt(run).map_err(|error| error.context(what))?);
            Ok(())
        })?;
        value.ok_or(Halt::Violation)
    }

    /// Waits until every client has succeeded once more. `when` says in what state the cluster is.
    fn require_progress(&mut self, when: &str) -> Step {
        let since = self.recorder.now();
        self.crew.calm = true;
        let idle =
            |run: &mut Self| run.crew.idle_since(since).map_or(Ok(()), |idle| Err(Error::timeout(idle)));
        self.require(Event::Stall, when, idle)?;
        self.crew.calm = false;
        Ok(())
    }

    /// Runs a `reshard` command as an operator would: again and again, until it succeeds.
    fn operate(&mut self, args: &[&str]) -> Step {
        self.require(Event::Stall, "a step of a recipe", |run| {
            if args.contains(&"--check") {
                run.release_holds_of_the_dead()?;
            }
            let mut command = run.bed.cluster.command_on(BARE_HOST, run.program, Role::Admin)?;
            command.args(args).stdin(Stdio::null()).stdout(Stdio::null());
            let name = format!("`reshard {}`", args.join(" "));
            let mut process = Process::spawn(name, command, &run.bed.cluster.log("operator"))?;
            loop {
                match process.exit_status() {
                    Some(status) if status.success() => return Ok(()),
                    Some(status) => return Err(process.failure(format!("failed ({status})"))),
                    None => run.tend()?,
                }
            }
        })
    }
}
