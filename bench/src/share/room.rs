//! Whether this machine has the memory and the disk for its share.

use std::path::Path;

use reshard_base::{Error, Result};
use reshard_kit::{default_parent, is_in_memory, proc_bytes};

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
/// A host keeps a version while it collects the next.
const VERSIONS_IN_MEMORY: u64 = 2;

pub fn check(job: &Job) -> Result<()> {
    let (mut memory, mut disk) = (0, 0);
    let kept_versions = job.workload.versions.min(u64::from(job.retain()) + 1);
    for (_, host) in job.local_hosts() {
        memory += memory_bytes(job, host);
        if host.is_store() {
            disk += job.topology.stored_bytes().saturating_mul(kept_versions);
        }
    }
    let parent = job.args.dir.clone().unwrap_or_else(default_parent);
    let folder = parent.ancestors().find(|folder| folder.exists()).unwrap_or(Path::new("."));
    if job.args.durability == DurabilityArg::Memory || is_in_memory(folder) {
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

fn memory_bytes(job: &Job, host: &Host) -> u64 {
    let versions = job.workload.versions.min(VERSIONS_IN_MEMORY);
    let copies = match host.team {
        Some(Team::Writers) if job.args.no_delta => host.union_bytes,
        Some(Team::Writers) => host.union_bytes * versions,
        _ if host.node.is_some() => host.union_bytes * versions,
        _ => host.array_bytes * versions,
    };
    // A store serves from disk what its memory can't hold, so its cache is not counted.
    let layout = BYTES_PER_TENSOR * job.workload.tensor_count;
    let processes =
        (RANK_BYTES + layout) * host.ranks.len() as u64 + host.node.map_or(0, |_| NODE_BYTES + layout);
    host.array_bytes + copies + processes
}

/// What the machine has free, or this process's limit if that is less.
fn free_memory() -> Option<u64> {
    proc_bytes("/proc/meminfo", "MemAvailable:").map(|free| free.min(reshard_memory::memory_limit()))
}
