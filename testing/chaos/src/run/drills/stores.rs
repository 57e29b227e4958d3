//! Drills on what the nodes have on their disks.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use fastrand::Rng;
use reshard_base::{Error, Result};
use reshard_client::{Selector, VersionInfo};

use super::{Run, Step};
use crate::{
    extents::{CHUNK_BYTES, HEADER_BYTES},
    models::Model,
    record::Event,
    run::{
        recovery::{ASK_WITHIN, describe_versions},
        testbed::host_name,
    },
};

/// The end of a header is padding, in the extents of this load.
const PADDING_AT: u64 = HEADER_BYTES as u64 - 1;
/// Of the extents with several chunks, one in this many gets a damaged header.
const PADDING_ONE_IN: u64 = 3;
/// Words that would make an operator destroy a sound log.
const BAD_ADVICE: [&str; 2] = ["damaged", "empty"];

impl Run<'_> {
    /// The files of each extent of a version that are intact, with their hosts.
    fn copies_of(&self, version: &VersionInfo) -> Result<BTreeMap<u64, Vec<(usize, PathBuf)>>> {
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        for (host, found) in self.bed.find_extents()?.into_iter().enumerate() {
            for (extent, path) in found.into_iter().filter(|(extent, _)| extent.is_of(version)) {
                copies.entry(extent.index).or_default().push((host, path));
            }
        }
        Ok(copies)
    }

    /// Damages every copy of one version, but no two in the same place. All of its bytes must come back.
    pub(super) fn flip_both_copies(&mut self, random: &mut Rng) -> Step<String> {
        let hold = |store: reshard_client::Store| async move {
            store.hold(Model::Large.name(), Selector::Latest, ASK_WITHIN).await
        };
        let held = self.require(Event::Stall, "with no fault", |run| run.bed.admin(hold))?;
        let (version, before) = (held.version(), self.copies_of(held.version())?);
        let mut hosts = Vec::new();
        for (index, copies) in &before {
            let mut places = places_in(&copies[0].1, index % PADDING_ONE_IN == 1, random)?;
            // A third copy is one that lost a race to be stored, and its file may soon hold another extent.
            for (host, path) in copies.iter().filter(|_| copies.len() == 2) {
                flip_bit(path, places.pop().expect("there are two places"))?;
                hosts.push(*host);
            }
        }
        hosts.sort();
        hosts.dedup();
        // A restart empties a store's memory, and starts its scrub.
        hosts.iter().try_for_each(|host| self.stop(*host))?;
        hosts.iter().try_for_each(|host| self.bed.cluster.start(*host))?;
        let what =
            format!("version {} of {} had a good copy of each chunk", version.number, Model::Large.name());
        self.require(Event::Loss, &what, |run| {
            let after = run.copies_of(version)?;
            let count = |index| after.get(index).map_or(0, Vec::len);
            match before.keys().find(|index| count(*index) < 2) {
                Some(index) => {
                    Err(Error::not_found(format!("extent {index} is intact on {} nodes", count(index))))
                }
                None => Ok(()),
            }
        })?;
        Ok(format!("hosts {hosts:?}"))
    }

    /// Starts one voter, or all, on a sound log that can't be written. Each must stop, and say what is wrong.
    pub(super) fn protect_logs(&mut self, random: &mut Rng) -> Step<String> {
        let cluster = &self.bed.cluster;
        let hosts = if random.bool() { cluster.voters() } else { vec![self.any_voter(random)] };
        hosts.iter().try_for_each(|host| self.stop(*host))?;
        for host in hosts.iter().copied() {
            self.bed.disks[host].set_log_immutable(true)?;
            self.refusing = Some(host);
            cluster.start(host)?;
            let ended = |run: &mut Self| run.refusal.take().ok_or_else(|| Error::timeout("it still runs"));
            let refusal = self.require(Event::Misadvice, "a voter that can't write its sound log", ended)?;
            self.refusing = None;
            if BAD_ADVICE.iter().any(|word| refusal.contains(word)) {
                let what = format!(
                    "{}'s log is sound but can't be written, and it says: {refusal}",
                    host_name(host)
                );
                self.recorder.write(self.recorder.now(), Event::Misadvice(what))?;
            }
            self.bed.disks[host].set_log_immutable(false)?;
        }
        hosts.iter().try_for_each(|host| cluster.start(*host))?;
        Ok(format!("hosts {hosts:?}"))
    }

    /// Moves all copies off a store that has some of a long-lived version. The run's end checks that they are freed.
    pub(super) fn drain_and_undo(&mut self, random: &mut Rng) -> Step<String> {
        let holders = self.require(Event::Stall, "with no fault", |run| {
            let infos = run.bed.admin(describe_versions)?;
            let pinned = infos.iter().filter(|info| !info.version.pins.is_empty());
            let oldest = pinned.min_by_key(|info| info.version.time_ms);
            let extent = oldest.and_then(|info| info.manifest.located().next());
            extent.map(|extent| extent.holders).ok_or_else(|| Error::timeout("nothing is pinned"))
        })?;
        let address = random.choice(holders).expect("an extent has holders");
        let host =
            self.bed.host_at(&address).ok_or_else(|| Error::invalid(format!("no host is at {address}")))?;
        let id = self.id_of(host)?.to_string();
        self.operate(&["drain", &id])?;
        self.operate(&["drain", "--undo", &id])?;
        Ok(host_name(host))
    }
}

/// Two offsets in an extent's file: in different chunks, or in one chunk and the header's padding.
fn places_in(path: &Path, with_padding: bool, random: &mut Rng) -> Result<Vec<u64>> {
    let len = fs::metadata(path)?.len();
    let chunks = (HEADER_BYTES as u64..len).step_by(CHUNK_BYTES);
    let mut places = random.choose_multiple(chunks, if with_padding { 1 } else { 2 });
    if places.len() == 1 {
        places.push(PADDING_AT);
    }
    random.shuffle(&mut places);
    Ok(places)
}

fn flip_bit(path: &Path, at: u64) -> Result<()> {
    let (file, mut byte) = (File::options().read(true).write(true).open(path)?, [0]);
    file.read_exact_at(&mut byte, at)?;
    file.write_all_at(&[byte[0] ^ 1], at)?;
    Ok(file.sync_data()?)
}
