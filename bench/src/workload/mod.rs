//! Workloads: the tensors, who writes and reads which boxes of them, when, and under which faults.

mod file;
mod mesh;
mod part;
#[cfg(test)]
mod tests;

use std::{collections::HashSet, fs, io::Read, path::Path, sync::Arc, time::Duration};

pub use file::{Action, Element, Fault, Phase, Target};
use file::{File, ReadersEntry, TensorEntry};
pub use mesh::Mesh;
pub use part::{Part, shards};
use reshard_base::{Context, Error, Hash, Result};

use crate::args::JobArgs;

const MAX_FILE_BYTES: u64 = 64 << 20;
const MAX_TENSORS: u64 = 1 << 24;
const MAX_DIMENSIONS: usize = 8;
/// Small enough that sums over all ranks can't overflow.
const MAX_MODEL_BYTES: u64 = 1 << 43;

macro_rules! built_in {
    ($($name:literal),*) => {
        &[("quick", include_str!("quick.json")),
            $(($name, include_str!(concat!("../../workloads/", $name, ".json")))),*]
    };
}

const BUILT_IN: &[(&str, &str)] = built_in!(
    "bulk",
    "columns",
    "disjoint",
    "disjoint-full",
    "disturbed",
    "halvard",
    "halvard-delta",
    "halvard-faults",
    "halvard-full",
    "halvard-small",
    "hot-shard",
    "hot-tensors",
    "late-readers",
    "llama70b",
    "many-groups",
    "moe",
    "narrow-columns",
    "old-version",
    "one-writer",
    "overlapping",
    "small-version",
    "tiny-tensors"
);

/// A workload that has passed every check.
#[derive(Debug)]
pub struct Workload {
    pub name: String,
    /// The hash of the file's text.
    pub hash: Hash,
    pub seed: u64,
    pub versions: u64,
    pub changed_fraction: f64,
    pub tensor_count: u64,
    pub model_bytes: u64,
    pub writers: Mesh,
    pub groups: Vec<Group>,
    pub faults: Vec<Fault>,
}

/// Readers that share a mesh and a schedule.
#[derive(Debug)]
pub struct Group {
    pub name: String,
    pub mesh: Mesh,
    pub every: u64,
    pub lag: u64,
    pub start_delay: Duration,
    pub from_version: u64,
}

impl Group {
    fn new(key: &str, entry: ReadersEntry, tensors: Arc<[TensorEntry]>) -> Result<Self> {
        require(entry.every >= 1, &format!("{key}.every"), "must be at least 1")?;
        require(entry.from_version >= 1, &format!("{key}.from_version"), "must be at least 1")?;
        Ok(Self {
            name: entry.name,
            mesh: Mesh::new(key, entry.mesh, entry.rules, tensors)?,
            every: entry.every,
            lag: entry.lag.into(),
            start_delay: Duration::from_millis(entry.start_delay_ms.into()),
            from_version: entry.from_version,
        })
    }

    /// The version that the group reads when `newest` is published, if it reads then.
    pub fn reads(&self, newest: u64) -> Option<u64> {
        let due = newest >= self.from_version && newest.is_multiple_of(self.every) && newest > self.lag;
        due.then(|| newest - self.lag)
    }

    /// Whether the group already waits when a publish begins.
    pub fn is_prompt(&self) -> bool {
        self.lag == 0 && self.start_delay.is_zero()
    }
}

impl Workload {
    pub fn load(job: &JobArgs) -> Result<Self> {
        let text = match &job.workload {
            Some(path) => read(path)?,
            None => built_in(if job.quick { "quick" } else { "halvard-small" }.as_ref())?,
        };
        Self::parse(&text).context(|| "the workload is wrong")
    }

    pub fn readers(&self) -> u32 {
        self.groups.iter().map(|group| group.mesh.ranks()).sum()
    }

    pub fn parse(text: &str) -> Result<Self> {
        let file = File::parse(text)?;
        require(file.versions >= 1, "versions", "must be at least 1")?;
        require(
            (0.0..=1.0).contains(&file.changed_fraction),
            "changed_fraction",
            "must lie between 0 and 1",
        )?;
        let (tensor_count, model_bytes) = measure(&file.tensors)?;
        let tensors = Arc::<[_]>::from(file.tensors);

        let writers = Mesh::new("writers", file.writers.mesh, file.writers.rules, tensors.clone())?;
        if let Some(name) = &writers.unmatched {
            return Err(Error::invalid(format!("writers.rules: none fits tensor {name:?}")));
        }
        let mut groups = Vec::<Group>::new();
        for (at, entry) in file.readers.into_iter().enumerate() {
            let unique = groups.iter().all(|group| group.name != entry.name);
            require(unique, &format!("readers[{at}].name"), &format!("{:?} is used twice", entry.name))?;
            groups.push(Group::new(&format!("readers[{at}]"), entry, tensors.clone())?);
        }
        for (at, fault) in file.faults.iter().enumerate() {
            let published = (1..=file.versions).contains(&fault.version);
            require(published, &format!("faults[{at}].version"), "must lie between 1 and `versions`")?;
            require(
                (0.0..=1.0).contains(&fault.at),
                &format!("faults[{at}].at"),
                "must lie between 0 and 1",
            )?;
        }
        let File { name, seed, versions, changed_fraction, faults, .. } = file;
        let hash = Hash::of(text.as_bytes());
        Ok(Self {
            name,
            hash,
            seed,
            versions,
            changed_fraction,
            tensor_count,
            model_bytes,
            writers,
            groups,
            faults,
        })
    }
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
