//! Whether this machine has the memory and the disk for its share.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use reshard_base::{Error, Result};
use reshard_lab::{default_parent, is_in_memory, proc_bytes};

use crate::{
    args::DurabilityArg,
    job::Job,
    text::Bytes,
    topology::{Host, Team},
};

/// What a process takes besides tensor bytes: stacks, buffers, tables and the kernel's share.
const RANK_BYTES: u64 = 2 << 20;
const NODE_BYTES: u64 = 16 << 20;
/// Every process keeps the layout, with all the tensors' names.
const BYTES_PER_TENSOR: u64 = 100;
/// A version is taken to travel and rest whole if more than this share of it changes.
const DENSE_FRACTION: f64 = 0.25;
/// A run may have any number of versions, and lists of shares are shorter than this.
const VERSIONS_LOOKED_AT: usize = 1000;
/// What a store's chains of deltas take, as a multiple of one whole version.
const CHAIN_FACTOR: f64 = 1.6;
/// A stager's patches take at most this share of its host's demand.
const PATCH_SHARE: f64 = 0.1;
/// A stager's default budget, as a share of the memory. A larger whole version spills to its folder.
const UNSPILLED_SHARE: f64 = 0.5;
/// The unit of a file's block count.
const BLOCK_BYTES: u64 = 512;

pub fn check(job: &Job) -> Result<()> {
    let (mut memory, mut disk) = (0, 0);
    for (_, host) in job.local_hosts() {
        let spills = host.is_stager()
            && host.union_bytes as f64 > reshard_memory::memory_limit() as f64 * UNSPILLED_SHARE;
        memory += memory_bytes(job, host, spills);
        disk += if spills { host.union_bytes } else { 0 };
        match job.args.durability {
            _ if !host.is_store() => {}
            DurabilityArg::Disk => disk += store_bytes(job),
            DurabilityArg::Memory => memory += store_bytes(job),
        }
    }
    let parent = job.args.dir.clone().unwrap_or_else(default_parent);
    let folder = parent.ancestors().find(|folder| folder.exists()).unwrap_or(Path::new("."));
    if is_in_memory(folder) {
        (memory, disk) = (disk.saturating_add(memory), 0);
    }
    let free_disk = rustix::fs::statvfs(folder).ok().map(|stats| stats.f_bavail * stats.f_frsize);
    for (what, needed, free) in
        [("memory".to_owned(), memory, free_memory()), (format!("disk in {parent:?}"), disk, free_disk)]
    {
        if let Some(free) = free.filter(|&free| free < needed) {
            return Err(Error::full(format!(
                "this run needs about {} of {what}, and {} is free. Take a smaller workload (--quick), spread it with \
                 --machines, or try anyway with --no-room-check",
                Bytes(needed),
                Bytes(free)
            )));
        }
    }
    Ok(())
}

fn store_bytes(job: &Job) -> u64 {
    let versions = job.workload.versions.min(u64::from(job.workload.retain()) + 1) as f64;
    let mut shares = (2..=job.workload.versions)
        .take(VERSIONS_LOOKED_AT)
        .map(|version| job.workload.changed_share(version));
    let is_dense = job.args.no_delta || shares.any(|share| share > DENSE_FRACTION);
    (job.topology.stored_bytes() as f64 * if is_dense { versions } else { versions.min(CHAIN_FACTOR) }) as u64
}

fn memory_bytes(job: &Job, host: &Host, spills: bool) -> u64 {
    // A writer has one snapshot. A whole version waits in the stager, or else in each reader.
    let copies = match host.team {
        Some(Team::Writers) => host.union_bytes,
        _ if spills => (host.union_bytes as f64 * PATCH_SHARE) as u64,
        _ if host.node.is_some() => host.union_bytes,
        _ => host.array_bytes,
    };
    // A store serves from disk what its memory can't hold, so its cache is not counted.
    let layout = BYTES_PER_TENSOR * job.workload.tensor_count;
    let processes =
        (RANK_BYTES + layout) * host.ranks.len() as u64 + host.node.map_or(0, |_| NODE_BYTES + layout);
    host.array_bytes + copies + processes
}

/// The disk space that the files in `folder` take. Files that go away meanwhile are left out.
pub fn used_bytes(folder: &Path) -> u64 {
    let of_entry = |entry: fs::DirEntry| {
        let metadata = entry.metadata().ok()?;
        Some(metadata.blocks() * BLOCK_BYTES + if metadata.is_dir() { used_bytes(&entry.path()) } else { 0 })
    };
    fs::read_dir(folder).into_iter().flatten().flatten().filter_map(of_entry).sum()
}

/// What the machine has free, or this process's limit if that is less.
fn free_memory() -> Option<u64> {
    proc_bytes("/proc/meminfo", "MemAvailable:").map(|free| free.min(reshard_memory::memory_limit()))
}
