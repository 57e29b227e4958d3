//! The record: one file of JSON lines for each process, with what it sent and what it got back.

use std::{
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
    time::{SystemTime, UNIX_EPOCH},
};

use reshard_base::{Context, Error, Result, random_u64};
use reshard_client::{Durability, Selector, VersionState};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::{
    extents::{Chains, Extent, Loose, Publish},
    models::{Edition, Model, Region},
};

const SUFFIX: &str = "record";

/// Nanoseconds since 1970.
pub type Time = i64;
pub const MILLISECOND: Time = 1_000_000;
pub const SECOND: Time = 1000 * MILLISECOND;

/// The monotonic clock, set once by the wall clock. One machine's processes agree exactly, and different
/// machines as closely as their wall clocks did.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Clock(Time);

impl Clock {
    pub fn set_now() -> Self {
        let wall = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        Self(wall.as_nanos() as Time - Self(0).now())
    }

    pub fn now(self) -> Time {
        let time = clock_gettime(ClockId::Monotonic);
        self.0 + time.tv_sec * SECOND + time.tv_nsec
    }
}

/// Something that happened between two times.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// The process, from its file's name.
    #[serde(skip)]
    pub who: String,
    pub from: Time,
    pub to: Time,
    pub event: Event,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Call(Model, Call),
    Fault {
        kind: FaultKind,
        on: String,
        #[serde(default)]
        on_leader: bool,
    },
    /// One node's stored copies were destroyed.
    Harm,
    /// A fault is about to hit a store that has just begun or finished a new base.
    Compacting,
    /// A fault is about to hit a stager that has just sent bytes to another.
    Relaying,
    /// A client was paused just after it had begun to send or to pull a version.
    Transferring,
    /// A fault is about to hit, and a rank that has just seen its version unsaved still waits for the saving.
    InWindow(FaultKind),
    /// All that was harmed has two copies again.
    Repaired,
    /// A majority was forced. The survivor had every change that was made before this entry began. From then
    /// until its end, the catalog may have forgotten any.
    Forced,
    /// An operator was releasing silent holds.
    Releasing,
    /// The intact extents on one node's disk.
    Listing {
        survey: String,
        node: String,
        extents: Vec<Extent>,
        loose: Vec<Loose>,
        chains: Chains,
    },
    /// The model has three copies throughout the run.
    ThreeCopies(Model),
    /// A process ended by itself, or panicked.
    Crash(String),
    /// Something didn't move on after every fault was undone.
    Stall(String),
    /// Memory or disk didn't come back after every version was deleted.
    Leak(String),
    /// A fault that leaves a copy of every byte has lost some.
    Loss(String),
    /// An error names the wrong cause, or advises destroying what is sound.
    Misadvice(String),
}

/// A call on one model. One that changes something is written before it is made, in case its process dies.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Call {
    Open {
        launch: u64,
        run: String,
        rank: u32,
        world_size: u32,
        result: Result<()>,
    },
    Publishing {
        edition: Edition,
        rank: u32,
        version: Option<u64>,
        pin: Option<String>,
    },
    /// The publish is committed. An error other than a timeout says that this publish will never be a version.
    Published {
        edition: Edition,
        result: Result<u64>,
    },
    /// The version was committed and unsaved at some time during the call.
    Unsaved(u64),
    /// The version is saved, or never will be. After a timeout that is unknown.
    Saved {
        version: u64,
        result: Result<()>,
    },
    Latest(Result<Option<u64>>),
    Versions(Result<Vec<u64>>),
    /// The first of a reader's calls with this `after` or this number is about to begin. The others continue it, until one
    /// has read a version.
    Watching(Selector),
    /// A stage, hold, info or get.
    Resolve {
        selector: Selector,
        result: Result<Found>,
    },
    /// The checksum of each region, as it was in the reader's own buffers.
    Read {
        version: u64,
        regions: Vec<Region>,
        result: Result<Vec<u64>>,
    },
    /// How the version came that a reader has just applied.
    Came(Way),
    /// A read failed, and had changed its destinations.
    Scribbled,
    /// What a reader said that its arrays hold, and the version that its last successful read gave.
    Claimed {
        said: Option<u64>,
        read: Option<u64>,
    },
    /// A read through a hold whose version had long been gone, by a client that had long been connected.
    ReadLapsed {
        version: u64,
        result: Result<()>,
    },
    /// The client had a hold or a staged version for the whole time, but may have been cut off. Only a release can end that.
    HeldInSilence(u64),
    /// The client held this version for the whole time, and was never cut off for long.
    Held(u64),
    Pinned {
        name: String,
        version: u64,
    },
    Unpinning(String),
    Unpinned(String),
    Removing(u64),
    Removed(u64),
    /// The pin that moves is to go to this version, has gone there, or was refused.
    Moving(u64),
    Moved(u64),
    Unmoved(u64),
    Reverting(u64),
    Reverted {
        to: u64,
        result: Result<u64>,
    },
}

/// How a version reached a reader's arrays.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Way {
    Whole,
    /// Whole, through a spill file.
    Spilled,
    /// As patches for the arrays.
    Patched,
    /// As patches for arrays that the caller had changed.
    Mended,
    /// As patches for the reader's mirror.
    Mirrored,
    /// As patches, though the reader had a version in another layout.
    Bridged,
    /// As patches for two readers that wrote the same memory at once.
    Shared,
    /// As patches, through calls with a short timeout.
    Polled,
    /// As patches for a new reader, whose arrays had the version that it assumed.
    Assumed,
    /// The same, though they didn't.
    Misassumed,
}

/// The version that a call resolved to. `get` doesn't tell its origin.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Found {
    pub version: u64,
    pub origin: Option<Origin>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Origin {
    pub run: String,
    /// From the version's `meta`; `None` if that isn't an edition.
    pub edition: Option<Edition>,
    pub publish: Publish,
    pub durability: Durability,
    #[serde(default)]
    pub is_revert: bool,
    pub state: VersionState,
}

/// The kinds of fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    Kill,
    Stop,
    Pause,
    Wipe,
    RollBack,
    FlipExtents,
    FlipLog,
    FillDisk,
    PowerCut,
    PowerCutAll,
    Partition,
    OneWay,
    Noise,
    ClockJump,
    KillWriter,
    PauseWriter,
    KillReader,
    PauseReader,
    CutLink,
    SlowDisk,
    HangDisk,
    HalfCpu,
    Trickle,
    PauseTransfer,
    KillRack,
    PauseRack,
    CutRack,
    KillSite,
    CutSite,
    SlowSite,
    // The kinds from here on are drills.
    BrokenLink,
    CutHolders,
    FlipBoth,
    ReadOnlyLog,
    Drain,
    ReplaceVoter,
    Regrow,
    OldBackup,
    OldBackupCut,
    ForceMajority,
    LoseUpFolder,
    WipeRack,
}

impl FaultKind {
    /// Whether it strikes a whole rack.
    pub fn needs_racks(self) -> bool {
        matches!(self, Self::KillRack | Self::PauseRack | Self::CutRack | Self::WipeRack)
    }

    /// Whether it strikes the far site.
    pub fn needs_sites(self) -> bool {
        matches!(self, Self::KillSite | Self::CutSite | Self::SlowSite)
    }

    /// Whether this is a drill: a series of steps that starts on a healthy cluster, and overlaps no other fault.
    pub fn is_drill(self) -> bool {
        self >= Self::BrokenLink
    }
}

impl std::fmt::Display for FaultKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(clap::ValueEnum::to_possible_value(self).expect("none is hidden").get_name())
    }
}

/// Writes one process's entries.
pub struct Recorder {
    file: File,
    pub clock: Clock,
}

impl Recorder {
    pub fn create(folder: &Path, name: &str, clock: Clock) -> Result<Self> {
        fs::create_dir_all(folder).context(|| format!("cannot make the folder {folder:?}"))?;
        let path = folder.join(format!("{name}-{:08x}.{SUFFIX}", random_u64() >> 32));
        let file = File::create_new(&path).context(|| format!("cannot create {path:?}"))?;
        Ok(Self { file, clock })
    }

    pub fn now(&self) -> Time {
        self.clock.now()
    }

    /// Writes something that began at `from` and has just ended.
    pub fn write(&self, from: Time, event: Event) -> Result<()> {
        let entry = Entry { who: String::new(), from, to: self.now(), event };
        let mut line = serde_json::to_vec(&entry).expect("entries have a JSON form");
        line.push(b'\n');
        (&self.file).write_all(&line).context(|| "cannot write the record")
    }

    /// Searches the logs in `out`, because a task can panic without ending its process.
    pub fn write_panics(&self, out: &Path) -> Result<()> {
        for item in fs::read_dir(out.join("logs"))? {
            let item = item?;
            let text = String::from_utf8_lossy(&fs::read(item.path())?).into_owned();
            if let Some(at) = text.find("panicked at") {
                let lines: Vec<_> = text[at..].lines().take(2).collect();
                self.write(self.now(), Event::Crash(format!("{:?}: {}", item.file_name(), lines.join(" "))))?;
            }
        }
        Ok(())
    }
}

/// Reads every record in these folders and below.
pub fn read(folders: &[PathBuf]) -> Result<Vec<Entry>> {
    let (mut entries, mut pending) = (Vec::new(), folders.to_vec());
    while let Some(folder) = pending.pop() {
        for item in fs::read_dir(&folder).context(|| format!("cannot list {folder:?}"))? {
            let item = item?;
            if item.file_type()?.is_dir() {
                pending.push(item.path());
            } else if item.path().extension().is_some_and(|suffix| suffix == SUFFIX) {
                read_file(&item.path(), &mut entries)?;
            }
        }
    }
    if entries.is_empty() {
        return Err(Error::invalid(format!("there is no record in {folders:?}")));
    }
    entries.sort_by_key(|entry| entry.to);
    Ok(entries)
}

fn read_file(path: &Path, entries: &mut Vec<Entry>) -> Result<()> {
    let text = fs::read_to_string(path).context(|| format!("cannot read {path:?}"))?;
    let who = path.file_stem().unwrap_or_default().to_string_lossy();
    // A process that is killed may leave half a line.
    for (at, line) in text.split_inclusive('\n').take_while(|line| line.ends_with('\n')).enumerate() {
        let damaged = |why: String| Error::invalid(format!("line {} of {path:?} is damaged: {why}", at + 1));
        let entry: Entry = serde_json::from_str(line).map_err(|error| damaged(error.to_string()))?;
        if let Event::Call(model, Call::Read { regions, .. }) = &entry.event
            && !regions.iter().all(|region| model.has(region))
        {
            return Err(damaged("a region is outside its model".into()));
        }
        entries.push(Entry { who: who.to_string(), ..entry });
    }
    Ok(())
}
