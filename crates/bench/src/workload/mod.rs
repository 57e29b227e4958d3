//! Workloads: the tensors, who writes and reads which boxes of them, when, and under which faults.

mod file;
mod group;
mod mesh;
mod part;
mod places;
mod relaunch;
mod shares;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, HashSet},
    fs,
    io::Read,
    path::Path,
    sync::Arc,
    time::Duration,
};

pub use file::{Action, Changes, Element, Fault, Phase, RANKS_PER_HOST, SiteLink, Target};
use file::{File, TensorEntry};
pub use group::Group;
pub use mesh::Mesh;
pub use part::{Part, shards};
use relaunch::{Relaunch, relaunches};
use reshard_base::{Context, Error, Hash, Result};
use reshard_wire::Settings;
use serde_json::Value;
pub use shares::Shares;

use crate::args::JobArgs;

const MAX_FILE_BYTES: u64 = 64 << 20;
const MAX_TENSORS: u64 = 1 << 24;
const MAX_DIMENSIONS: usize = 8;
/// Small enough that sums over all ranks can't overflow.
const MAX_MODEL_BYTES: u64 = 1 << 43;
/// The entropy of one step of [`Changes::Steps`], sign included.
const STEP_BITS: f64 = 2.2;

macro_rules! built_in {
    ($($name:literal),*) => {
        &[("quick", include_str!("quick.json")),
            $(($name, include_str!(concat!("../../../../bench/workloads/", $name, ".json")))),*]
    };
}

const BUILT_IN: &[(&str, &str)] = built_in!(
    "bulk",
    "columns",
    "come-and-go",
    "disjoint",
    "disjoint-full",
    "disturbed",
    "doubling",
    "eventful",
    "experts",
    "far-half-replaced",
    "far-long-load",
    "far-sick-keepers",
    "from-checkpoint",
    "frozen-layers",
    "halvard",
    "halvard-delta",
    "halvard-faults",
    "halvard-full",
    "halvard-real",
    "halvard-real-eighth",
    "halvard-real-eighth-events",
    "halvard-real-events",
    "halvard-real-shuffled",
    "halvard-small",
    "hot-layers",
    "hot-shard",
    "hot-tensors",
    "laggards",
    "late-readers",
    "llama70b",
    "limping-leader",
    "long-run",
    "lost-rack",
    "many-groups",
    "moe",
    "narrow-columns",
    "old-version",
    "one-writer",
    "overlapping",
    "paused-node",
    "pipeline-stages",
    "real-slice",
    "real-slice-events",
    "replicas",
    "site-outage",
    "small-version",
    "target-counts",
    "tiny-tensors",
    "tp2-and-tp4",
    "two-sites"
);

/// A workload that has passed every check.
#[derive(Debug)]
pub struct Workload {
    pub name: String,
    /// The hash of the file's text.
    pub hash: Hash,
    pub seed: u64,
    pub versions: u64,
    /// Whether one more version follows the last, which reverts to the one before it.
    pub revert: bool,
    /// The least time from one publish to the next.
    pub interval: Duration,
    pub changed_fraction: Shares,
    tensors: Arc<[TensorEntry]>,
    pub changes: Changes,
    pub spoiled_fraction: f64,
    pub tensor_count: u64,
    pub model_bytes: u64,
    /// The mesh of the first launch.
    pub writers: Mesh,
    /// By the version that each publishes first.
    pub relaunches: BTreeMap<u64, Relaunch>,
    pub groups: Vec<Group>,
    pub faults: Vec<Fault>,
    /// Names for the versions that are reported together.
    pub events: BTreeMap<String, Vec<u64>>,
    /// All but the trainer's.
    pub sites: BTreeMap<String, SiteLink>,
    /// How many racks the stores and voters are dealt to.
    pub racks: Option<usize>,
}

impl Workload {
    pub fn load(job: &JobArgs) -> Result<Self> {
        let text = match &job.workload {
            Some(path) => read(path)?,
            None => built_in(if job.quick { "quick" } else { "halvard-small" }.as_ref())?,
        };
        amend(text, &job.set).and_then(|text| Self::parse(&text)).context(|| "the workload is wrong")
    }

    pub fn readers(&self) -> u32 {
        self.groups.iter().map(Group::ranks).sum()
    }

    /// The number of the last version, be it a revert.
    pub fn last_version(&self) -> u64 {
        self.versions + u64::from(self.revert)
    }

    /// If `version` is the revert, the version whose contents it has.
    pub fn reverted_to(&self, version: u64) -> Option<u64> {
        (version > self.versions).then(|| self.versions - 1)
    }

    /// The shares of the entries of `tensors` that have their own, by their places.
    pub fn entry_fractions(&self) -> BTreeMap<u64, Shares> {
        let own = |(place, tensor): (u64, &TensorEntry)| Some((place, tensor.changed_fraction.clone()?));
        (0..).zip(&*self.tensors).filter_map(own).collect()
    }

    /// How many versions the model must retain for its most lagging readers.
    pub fn retain(&self) -> u32 {
        let last_opening = |group: &Group| if group.has_churn() { self.versions } else { group.from_version };
        let assumed =
            |group: &Group| group.starts_with.map_or(0, |it| last_opening(group).saturating_sub(it));
        self.groups
            .iter()
            .map(|group| group.lag.max(assumed(group)).min(u16::MAX.into()) as u32 + 1)
            .fold(Settings::default().retain, u32::max)
    }

    /// The share of the model's bytes that lie in elements which change in `version`.
    pub fn changed_share(&self, version: u64) -> f64 {
        self.mean_over_bytes(version, |share, _| share)
    }

    /// The least share of the model's bytes in which the step to `version` could be told.
    pub fn information_share(&self, version: u64) -> f64 {
        self.mean_over_bytes(version, |share, dtype| {
            let bits = 8.0 * dtype.bytes() as f64;
            let surprise = |odds: f64| if odds > 0.0 { -odds * odds.log2() } else { 0.0 };
            let change_bits = if self.changes == Changes::Steps { STEP_BITS } else { bits };
            ((surprise(share) + surprise(1.0 - share) + share * change_bits) / bits).min(1.0)
        })
    }

    /// The mean of a `figure` of each tensor's changed share and dtype. In the first version all is new, so it is 1.
    fn mean_over_bytes(&self, version: u64, figure: impl Fn(f64, Element) -> f64) -> f64 {
        let weighted = |tensor: &TensorEntry| {
            let share = tensor.changed_fraction.as_ref().unwrap_or(&self.changed_fraction).at(version);
            let elements = tensor.shape.iter().product::<u64>() * tensor.count.unwrap_or(1);
            (elements * tensor.dtype.bytes()) as f64 * figure(share, tensor.dtype)
        };
        match version {
            ..=1 => 1.0,
            _ => self.tensors.iter().map(weighted).sum::<f64>() / self.model_bytes.max(1) as f64,
        }
    }

    pub fn parse(text: &str) -> Result<Self> {
        let file = File::parse(text)?;
        require(file.versions >= 1, "versions", "must be at least 1")?;
        require(!file.revert || file.versions >= 2, "revert", "needs at least 2 `versions`")?;
        places::check(&file)?;
        let shares = file.tensors.iter().map(|tensor| tensor.changed_fraction.as_ref());
        let least_share = shares.map(|own| own.unwrap_or(&file.changed_fraction).least()).fold(1.0, f64::min);
        let spoiled_fraction = file.spoiled_fraction.unwrap_or(least_share.floor());
        require((0.0..=1.0).contains(&spoiled_fraction), "spoiled_fraction", "must lie between 0 and 1")?;
        let (tensor_count, model_bytes) = measure(&file.tensors)?;
        let tensors = Arc::<[_]>::from(file.tensors);

        let writers =
            Mesh::new("writers", file.writers.mesh.clone(), file.writers.rules.clone(), tensors.clone())?;
        if let Some(name) = &writers.unmatched {
            return Err(Error::invalid(format!("writers.rules: none fits tensor {name:?}")));
        }
        let mut groups = Vec::<Group>::new();
        for (at, entry) in file.readers.into_iter().enumerate() {
            let (key, late) = (format!("readers[{at}]"), entry.late);
            let mut group =
                Group::new(&key, entry, tensors.clone(), mix(file.seed, at as u64), &file.faults)?;
            let late = late.map(|late| group.split_off(&key, late)).transpose()?;
            for group in [group].into_iter().chain(late) {
                let unique = groups.iter().all(|other| other.name != group.name);
                require(unique, &format!("{key}.name"), &format!("{:?} is used twice", group.name))?;
                groups.push(group);
            }
        }
        let relaunches = relaunches(&file.writers, file.versions, &tensors)?;
        let is_played = file.events.values().flatten().all(|version| (1..=file.versions).contains(version));
        require(is_played, "events", "each version must lie between 1 and `versions`")?;
        for (at, fault) in file.faults.iter().enumerate() {
            check_fault(&format!("faults[{at}]"), fault, file.versions)?;
        }
        let File { name, seed, versions, changed_fraction, changes, faults, events, .. } = file;
        let hash = Hash::of(text.as_bytes());
        Ok(Self {
            name,
            hash,
            seed,
            versions,
            revert: file.revert,
            interval: Duration::from_millis(file.interval_ms.into()),
            changed_fraction,
            tensors,
            changes,
            spoiled_fraction,
            tensor_count,
            model_bytes,
            writers,
            relaunches,
            groups,
            faults,
            events,
            sites: file.sites,
            racks: file.racks,
        })
    }
}

fn check_fault(key: &str, fault: &Fault, versions: u64) -> Result<()> {
    require(
        (1..=versions).contains(&fault.version),
        &format!("{key}.version"),
        "must lie between 1 and `versions`",
    )?;
    require((0.0..=1.0).contains(&fault.at), &format!("{key}.at"), "must lie between 0 and 1")?;
    let may_last =
        fault.action.may_last() || fault.action.hits_link() && matches!(fault.node, Target::Site(_));
    let has_one_end = fault.for_ms.is_some() != fault.until_version.is_some();
    require(has_one_end, &format!("{key}.for_ms"), "must be given, or else `until_version`")?;
    require(
        fault.until_version.is_none_or(|until| until >= fault.version && may_last),
        &format!("{key}.until_version"),
        "must not be before `version`, and goes only with slow, slow_disk, hang_disk, half_cpu, limp and a site's partition",
    )?;
    let Some(killed_before) = fault.killed_before() else {
        return require(
            fault.down_from.is_none(),
            &format!("{key}.down_from"),
            "goes only with the action \"return\"",
        );
    };
    require(fault.node != Target::Leader, &format!("{key}.node"), "a node that returns can't be the leader")?;
    require(
        (1..=fault.version).contains(&killed_before),
        &format!("{key}.down_from"),
        "must lie between 1 and `version`",
    )
}

/// Deals ranks to hosts: in order, or at random if there is a seed.
pub fn deal(ranks: u32, ranks_per_host: u32, seed: Option<u64>) -> Vec<Vec<u32>> {
    let mut ranks: Vec<u32> = (0..ranks).collect();
    if let Some(seed) = seed {
        ranks.sort_by_cached_key(|&rank| mix(seed, rank.into()));
    }
    ranks.chunks(ranks_per_host as usize).map(Vec::from).collect()
}

/// Word `at` of the SplitMix64 stream that starts from `key`.
pub fn mix(key: u64, at: u64) -> u64 {
    let word = key.wrapping_add(at.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}

/// Applies settings such as `readers.0.shuffled=true` to a workload's text.
fn amend(text: String, settings: &[String]) -> Result<String> {
    if settings.is_empty() {
        return Ok(text);
    }
    let mut file: Value = serde_json::from_str(&text).map_err(|error| Error::invalid(error.to_string()))?;
    for setting in settings {
        let wrong = |problem: &str| Error::invalid(format!("--set {setting:?}: {problem}"));
        let (path, value) = setting.split_once('=').ok_or_else(|| wrong("must be KEY=JSON"))?;
        let value =
            serde_json::from_str(value).map_err(|error| wrong(&format!("the value is no JSON: {error}")))?;
        let pointer = format!("/{}", path.replace('.', "/"));
        let (parent, key) = pointer.rsplit_once('/').expect("the pointer starts with a slash");
        let object = file.pointer_mut(parent).and_then(Value::as_object_mut);
        object.ok_or_else(|| wrong("the workload has no object there"))?.insert(key.to_owned(), value);
    }
    Ok(file.to_string())
}

fn read(path: &Path) -> Result<String> {
    if path.is_dir() || !path.exists() {
        return built_in(path);
    }
    let mut text = String::new();
    let read = fs::File::open(path).and_then(|file| file.take(MAX_FILE_BYTES).read_to_string(&mut text));
    read.map_err(|error| Error::invalid(format!("cannot read the workload {path:?}: {error}")))?;
    Ok(text)
}

fn built_in(wanted: &Path) -> Result<String> {
    let found =
        BUILT_IN.iter().find(|(name, _)| wanted == *name || wanted == format!("{name}.json").as_str());
    found.map(|(_, text)| (*text).to_owned()).ok_or_else(|| {
        let names = BUILT_IN.iter().map(|(name, _)| *name).collect::<Vec<_>>().join(", ");
        Error::not_found(format!("{wanted:?} is neither a file nor a built-in workload ({names})"))
    })
}

/// Checks the tensors, and returns their number and their bytes.
fn measure(tensors: &[TensorEntry]) -> Result<(u64, u64)> {
    require(!tensors.is_empty(), "tensors", "must not be empty")?;
    let (mut names, mut model_bytes) = (HashSet::new(), 0u64);
    for (at, tensor) in tensors.iter().enumerate() {
        let key = |key: &str| format!("tensors[{at}].{key}");
        let count = tensor.count.unwrap_or(1);
        let fits = count >= 1 && count <= MAX_TENSORS - names.len() as u64;
        require(fits, &key("count"), &format!("must be at least 1, and at most {MAX_TENSORS} in all"))?;
        require(
            count == 1 || tensor.name.contains("{i}"),
            &key("name"),
            "needs {i}, since there is a count",
        )?;
        require(!tensor.name.is_empty(), &key("name"), "must not be empty")?;
        require(tensor.shape.len() <= MAX_DIMENSIONS, &key("shape"), "has more than 8 dimensions")?;

        // An empty tensor's other dimensions are bounded too, since boxes multiply them.
        let bytes = tensor
            .shape
            .iter()
            .fold(count * tensor.dtype.bytes(), |bytes, &size| bytes.saturating_mul(size.max(1)));
        require(bytes <= MAX_MODEL_BYTES - model_bytes, &key("shape"), "takes the model past 8 TiB")?;
        model_bytes += if tensor.shape.contains(&0) { 0 } else { bytes };
        for name in (0..count).map(|index| part::tensor_name(&tensor.name, index)) {
            if let Some(name) = names.replace(name) {
                return Err(Error::invalid(format!("{}: {name:?} is used twice", key("name"))));
            }
        }
    }
    Ok((names.len() as u64, model_bytes))
}

fn require(holds: bool, key: &str, problem: &str) -> Result<()> {
    if holds { Ok(()) } else { Err(Error::invalid(format!("{key}: {problem}"))) }
}
