//! How much disk and memory a job needs. `docs/operations/sizing.md` explains the parts.

use crate::{
    Copies,
    limits::{MAX_KEPT_FOR_ARCHIVE, MAX_UNSAVED_VERSIONS},
};

/// The most that a delta takes for each changed byte: the new value, and its place.
const DELTA_BYTES_PER_CHANGED_BYTE: f64 = 1.25;
/// Versions that are stored whole beside the chains: one that is dense, and the first of a new layout.
const UPSETS: f64 = 2.0;
/// Versions that are stored beside the retained ones: the one that arrives, and one that a reader still holds.
const VERSIONS_IN_TRANSIT: f64 = 2.0;
/// A chain gets a new base after so many deltas, whatever that frees.
const DELTAS_PER_BASE: f64 = 64.0;
/// A store may have this much more than the mean before levelling moves any of it.
const UNEVENNESS: f64 = 9.0 / 8.0;
/// What a file takes for each of its bytes, with its parity and checksums.
const FILE_BYTES_PER_BYTE: f64 = 1.04;
/// What a file takes besides, for its header and its padding.
const BYTES_PER_FILE: f64 = 20480.0;
/// A store calls itself short of room once more than this part of its disk is in use.
const USABLE: f64 = 7.0 / 8.0;
/// How many versions' changes a host keeps for its readers.
const VERSIONS_STAGED: f64 = 3.0;
/// What a keeper needs for each byte of its extents, with their deltas.
const KEPT_BYTES_PER_BYTE: f64 = 1.5;
/// How many times its size a model's unsaved versions may take.
const MAX_UNSAVED_MODELS: f64 = 2.0;

/// How many deltas a store keeps behind a running trainer's newest version, for readers that skip.
pub const DELTAS_KEPT_FOR_READERS: usize = 24;
/// How many it keeps for a reader at a far site, at most. Each is a file, however little it changes.
pub const MAX_DELTAS_FOR_FAR_SITES: usize = 512;

/// The most that one copy of a model's unsaved versions may take, with the files' headers.
pub fn max_unsaved_bytes(model_bytes: u64, extents: usize) -> f64 {
    MAX_UNSAVED_MODELS * model_bytes as f64 * FILE_BYTES_PER_BYTE
        + (MAX_UNSAVED_VERSIONS * extents) as f64 * BYTES_PER_FILE
}

/// The most that so many files take, with these bytes between them.
pub fn max_file_bytes(bytes: u64, files: u64) -> u64 {
    (bytes as f64 * FILE_BYTES_PER_BYTE + files as f64 * BYTES_PER_FILE) as u64
}

/// What the sizes follow from.
#[derive(Clone, Copy, Debug)]
pub struct Job {
    /// The size of one version.
    pub model_bytes: u64,
    /// How many extents that is.
    pub extents: u32,
    /// The share of those bytes that changes in the densest of its usual steps.
    pub changed_share: f64,
    /// How many versions are retained.
    pub retain: u32,
    /// How many stores hold each extent.
    pub copies: Copies,
    /// Every how many versions one is archived, if the model has an archive. With 0, only pushed and pinned ones are.
    pub archive_every: Option<u32>,
}

impl Job {
    fn delta_share(&self) -> f64 {
        (DELTA_BYTES_PER_CHANGED_BYTE * self.changed_share).min(1.0)
    }

    /// How many more files an extent has while a dead bucket's backlog is at its bound, and how many whole extents they
    /// amount to. The last archived version and the one that is being uploaded may be of any age, so they are whole.
    fn backlog(&self) -> (f64, f64) {
        let Some(every) = self.archive_every else { return (0.0, 0.0) };
        let steps = if every == 0 { DELTAS_PER_BASE } else { f64::from(every).min(DELTAS_PER_BASE) };
        let (later, each) =
            ((MAX_KEPT_FOR_ARCHIVE - 1) as f64, steps * (self.delta_share() + 1.0 / DELTAS_PER_BASE));
        (2.0 + later * steps, 2.0 + later * each.min(1.0))
    }

    /// The `--disk` of each of so many stores. It outlasts a dense step, a new layout, a dead bucket and the loss of as many stores as
    /// its copies allow, all at once.
    pub fn disk_bytes(&self, stores: usize) -> u64 {
        let copies = self.copies.count();
        let part_of_the_model =
            (UNEVENNESS * copies as f64 / stores.saturating_sub(copies - 1).max(copies) as f64).min(1.0);
        let extents = (part_of_the_model * f64::from(self.extents)).ceil();
        let versions = f64::from(self.retain) + VERSIONS_IN_TRANSIT;
        let wholes = (1.0 + UPSETS + (versions - 1.0) * self.delta_share()).min(versions);
        // Versions that are saved by their commit, as dense ones are, leave no trail.
        let unsaved = if self.delta_share() < 1.0 { MAX_UNSAVED_VERSIONS as f64 } else { 0.0 };
        let (versions, wholes) =
            (versions + unsaved, wholes + (unsaved * self.delta_share()).min(MAX_UNSAVED_MODELS));
        let (versions, wholes) = (versions + self.backlog().0, wholes + self.backlog().1);
        let extent_bytes = self.model_bytes as f64 / f64::from(self.extents.max(1));
        let bytes =
            extents * (wholes * extent_bytes * FILE_BYTES_PER_BYTE + (versions + UPSETS) * BYTES_PER_FILE);
        (bytes / USABLE).ceil() as u64
    }

    /// The most that one step's deltas take.
    pub fn step_bytes(&self) -> u64 {
        (self.model_bytes as f64 * self.delta_share()).round() as u64
    }

    /// By how many of the densest steps a reader at a far site can fall behind, and still get a change.
    pub fn far_steps_behind(&self) -> usize {
        ((1.0 / self.delta_share()) as usize).min(MAX_DELTAS_FOR_FAR_SITES)
    }

    /// The `--keep-memory` with which so many reader `hosts` of one site keep the whole model.
    pub fn keep_memory_bytes(&self, hosts: usize, is_far: bool) -> u64 {
        let keepers = crate::message::Keepers { hosts: vec![String::new(); hosts], ..Default::default() };
        let copies = usize::from(keepers.serve(is_far)) + if is_far { crate::message::SPARES } else { 0 };
        let extents = (copies.min(hosts) * self.extents as usize).div_ceil(hosts.max(1));
        (KEPT_BYTES_PER_BYTE * self.model_bytes as f64 * extents as f64 / f64::from(self.extents.max(1)))
            .ceil() as u64
    }

    /// The `--stage-memory` of one of so many reader `hosts`: a whole version of its demand and of the extents that it
    /// takes for the others, and the changes of the next few.
    pub fn stage_memory_bytes(&self, demand_bytes: u64, hosts: usize) -> u64 {
        let whole_bytes = demand_bytes + self.model_bytes.div_ceil(hosts.max(1) as u64);
        (whole_bytes as f64 * (1.0 + VERSIONS_STAGED * self.delta_share()).min(VERSIONS_STAGED)).ceil() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sparse_job_has_room_for_three_whole_versions_and_a_dense_one_for_all() {
        let shares_with = |changed_share, stores, archive_every| {
            let job = Job {
                model_bytes: 140_000_000_000,
                extents: 4352,
                changed_share,
                retain: 4,
                copies: Copies::TWO,
                archive_every,
            };
            let share_bytes = 2.0 * job.model_bytes as f64 / stores as f64;
            (10.0 * job.disk_bytes(stores) as f64 / share_bytes).round() / 10.0
        };
        let shares = |changed_share, stores| shares_with(changed_share, stores, None);
        let archiving = [(0.02, 1), (0.02, 10), (0.02, 0), (1.0, 1)];
        assert_eq!(
            archiving.map(|(changed, every)| shares_with(changed, 32, Some(every))),
            [8.6, 12.2, 18.3, 20.7]
        );
        assert_eq!(
            [shares(0.02, 2), shares(0.02, 32), shares(0.3, 32), shares(1.0, 32)],
            [4.7, 5.5, 9.5, 8.3]
        );
    }
}
