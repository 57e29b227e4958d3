//! The verdict.

use std::{
    collections::BTreeMap,
    fmt,
    io::{self, Write},
    path::PathBuf,
};

use reshard_base::{Context, Result};
use serde::Serialize;

use crate::record::FaultKind;

/// The most violations of one rule that are spelled out.
const MAX_SHOWN_PER_RULE: usize = 5;

/// What a violation breaks. `docs/guarantees.md` ties each to its promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Rule {
    /// An acknowledged version is on two nodes' disks, and one that is only committed outlives any one node.
    Copies,
    /// A read gives the bytes that were written.
    Bytes,
    /// A version is one whole publish of one group that wasn't fenced, and is called saved only once it is.
    Commits,
    /// Commits and `latest` are linearizable.
    Order,
    /// A version stays while it is retained, pinned or held, and what is deleted stays deleted.
    Kept,
    /// Memory and disk come back.
    Freed,
    /// A fault gives no error that blames the caller.
    Errors,
    /// No process crashes.
    Crash,
    /// Work goes on once faults are undone.
    Progress,
}

#[derive(Debug, Serialize)]
pub struct Violation {
    pub rule: Rule,
    /// Seconds from the start of the record.
    pub at_s: f64,
    pub what: String,
}

/// How much evidence the verdict rests on.
#[derive(Debug, Default, Serialize)]
pub struct Checked {
    pub launches: u64,
    pub versions: u64,
    pub reads: u64,
    pub read_bytes: u64,
    /// Commits and answers in the linearizability check.
    pub ordered_calls: u64,
    pub failed_calls: u64,
    /// Once for each survey that had to find the version.
    pub versions_on_disk: u64,
}

/// How often the ways that only some runs take were seen.
#[derive(Debug, Default, Serialize)]
pub struct Reached {
    /// In deltas.
    pub longest_chain: u64,
    /// Listings of a node in which a delta rested on another launch's extent.
    pub chains_across_launches: u64,
    /// Those whose base a survey found.
    pub compactions: u64,
    pub faults_in_compaction: u64,
    pub faults_in_relay: u64,
    pub pauses_in_transfer: u64,
    /// The versions that a client saw between their commit and their saving.
    pub unsaved_versions: u64,
    /// Once for each survey that had to find such a version before its acknowledgement.
    pub unsaved_on_disk: u64,
    /// The deltas that surveys found without their base, as a stand-in has them.
    pub loose_deltas: u64,
    pub faults_in_window: BTreeMap<FaultKind, u64>,
    /// These count reads.
    pub patches: u64,
    pub patches_of_changed_arrays: u64,
    pub patches_of_mirrors: u64,
    pub patches_into_new_layouts: u64,
    pub patches_of_shared_memory: u64,
    pub patches_by_polling: u64,
    pub patches_after_assuming: u64,
    pub patches_after_assuming_wrongly: u64,
    pub spills: u64,
    pub reverts: u64,
    /// The versions that readers got by waiting for a pin to move.
    pub moves_followed: u64,
}

impl Reached {
    fn counts(&self) -> [(&'static str, u64); 21] {
        [
            ("deltas in one chain", self.longest_chain),
            ("chains across launches", self.chains_across_launches),
            ("compactions", self.compactions),
            ("faults in a compaction", self.faults_in_compaction),
            ("faults on a relaying host", self.faults_in_relay),
            ("pauses in a transfer", self.pauses_in_transfer),
            ("unsaved versions", self.unsaved_versions),
            ("unsaved versions on the disks", self.unsaved_on_disk),
            ("deltas without their base", self.loose_deltas),
            ("faults before a saving", self.faults_in_window.values().sum()),
            ("patches in place", self.patches),
            ("patches of changed arrays", self.patches_of_changed_arrays),
            ("patches of mirrors", self.patches_of_mirrors),
            ("patches into new layouts", self.patches_into_new_layouts),
            ("patches of shared memory", self.patches_of_shared_memory),
            ("patches by polling", self.patches_by_polling),
            ("patches after assuming", self.patches_after_assuming),
            ("patches after assuming wrongly", self.patches_after_assuming_wrongly),
            ("spills", self.spills),
            ("reverts", self.reverts),
            ("moves of a pin followed", self.moves_followed),
        ]
    }

    /// What was never seen.
    pub fn missed(&self) -> Vec<&'static str> {
        self.counts().into_iter().filter(|(_, count)| *count == 0).map(|(name, _)| name).collect()
    }
}

#[derive(Debug, Default, Serialize)]
pub struct Report {
    pub seed: Option<u64>,
    pub seconds: f64,
    pub fault_count: u64,
    /// Those that were aimed at the leader, and found it.
    pub leader_fault_count: u64,
    pub faults: BTreeMap<FaultKind, u64>,
    /// The kinds that this machine can't do, and why.
    pub skipped: BTreeMap<FaultKind, String>,
    /// The longest wait, after faults were undone, for repair and for every client to succeed.
    pub slowest_recovery_s: Option<f64>,
    pub checked: Checked,
    pub reached: Reached,
    /// The verdict says nothing about these.
    pub unreached: Vec<&'static str>,
    pub violation_count: u64,
    pub violations: Vec<Violation>,
    /// Where the record and the logs are, if they were kept.
    pub record: Option<PathBuf>,
}

impl Report {
    pub fn add(&mut self, violation: Violation) {
        self.violation_count += 1;
        if self.violations.iter().filter(|shown| shown.rule == violation.rule).count() < MAX_SHOWN_PER_RULE {
            self.violations.push(violation);
        }
    }

    pub fn print(&self, json: bool) -> Result<()> {
        let text =
            if json { serde_json::to_string(self).map_err(io::Error::other)? } else { self.to_string() };
        match writeln!(io::stdout(), "{text}") {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            written => written.context(|| "cannot print the report"),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.seed.iter().try_for_each(|seed| writeln!(out, "seed      {seed}"))?;
        let kinds: String = self.faults.iter().map(|(kind, count)| format!(", {count} {kind}")).collect();
        match (self.fault_count, self.leader_fault_count, self.seconds) {
            (0, _, seconds) => writeln!(out, "faults    none recorded in {seconds:.0} s")?,
            (all, aimed, seconds) => {
                writeln!(out, "faults    {all} in {seconds:.0} s ({aimed} aimed at the leader){kinds}")?
            }
        }
        self.skipped.iter().try_for_each(|(kind, why)| writeln!(out, "skipped   {kind}: {why}"))?;
        self.slowest_recovery_s.iter().try_for_each(|time| writeln!(out, "recovery  {time:.1} s at most"))?;
        let Checked { launches, versions, reads, read_bytes, ordered_calls, failed_calls, versions_on_disk } =
            &self.checked;
        writeln!(
            out,
            "checked   {versions} versions of {launches} launches, {reads} reads ({} MB), the order of \
             {ordered_calls} calls, {failed_calls} errors, {versions_on_disk} versions on the disks",
            read_bytes / 1_000_000
        )?;
        let counts = self.reached.counts().map(|(name, count)| format!("{count} {name}"));
        writeln!(out, "reached   {}", counts.join(", "))?;
        if !self.unreached.is_empty() {
            writeln!(out, "UNREACHED so not checked: {}", self.unreached.join(", "))?;
        }
        for Violation { rule, at_s, what } in &self.violations {
            writeln!(out, "VIOLATION {} at {at_s:.3} s: {what}", format!("{rule:?}").to_lowercase())?;
        }
        self.record.iter().try_for_each(|folder| writeln!(out, "record    {folder:?}"))?;
        write!(out, "{} violations", self.violation_count)
    }
}
