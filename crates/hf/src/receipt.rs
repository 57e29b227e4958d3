//! Tells the files that an export wrote, which the next export may replace, from those that a user has saved or edited.
//!
//! A receipt has each file's checksum. It is written before the files get their names, so that it also covers what a killed
//! export leaves, and again afterwards with their stamps, which spare the next export from reading the weights.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use reshard_base::{Error, Result, checksum};
use serde::{Deserialize, Serialize};

use crate::{
    index,
    volume::{Found, Staged, Volume},
};

const FOLDERS_RECEIPT: &str = ".exported-checksums.json";

#[derive(Default, PartialEq, Deserialize, Serialize)]
struct Record {
    /// It has several while an export replaces the file.
    checksums: BTreeSet<String>,
    stamp: Option<String>,
}

/// By each file's path in the folder.
type Records = BTreeMap<String, Record>;

/// The receipt for the files that one export writes.
pub struct Receipt<'a> {
    volume: &'a Volume,
    folder: &'a Path,
    pub path: PathBuf,
    /// Those of the new files.
    checksums: BTreeMap<String, u64>,
    /// Those of them that get stamps. Equal small files thus give equal folders.
    weights: Vec<String>,
    records: Records,
}

impl<'a> Receipt<'a> {
    pub fn of_folder(
        volume: &'a Volume,
        folder: &'a Path,
        checksums: BTreeMap<String, u64>,
        weights: Vec<String>,
    ) -> Result<Self> {
        let path = folder.join(FOLDERS_RECEIPT);
        Ok(Self { volume, folder, records: read(volume, &path)?, path, checksums, weights })
    }

    /// A file that is exported alone has its own, since exports of its neighbours in a bucket share no lock.
    pub fn of_file(volume: &'a Volume, folder: &'a Path, name: &str, checksum: u64) -> Result<Self> {
        let path = own_receipt(folder, name);
        // For a new object, an export needs no right to list its folder.
        let records = if volume.has(&folder.join(name)) { read(volume, &path)? } else { Records::new() };
        Ok(Self {
            volume,
            folder,
            path,
            checksums: [(name.into(), checksum)].into(),
            weights: vec![name.into()],
            records,
        })
    }

    /// The draft to place before any file changes. It still names the old files.
    pub fn begin(&mut self) -> Result<Staged> {
        self.records.values_mut().for_each(|record| record.stamp = None);
        for (name, sum) in &self.checksums {
            self.records.entry(name.clone()).or_default().checksums.insert(text(*sum));
        }
        self.draft()
    }

    /// Writes it again once all files are in place.
    pub fn finish(mut self) -> Result<()> {
        let Self { volume, folder, .. } = self;
        volume.refresh();
        self.records.retain(|name, _| !self.checksums.contains_key(name) && volume.has(&folder.join(name)));
        for (name, sum) in &self.checksums {
            let stamp =
                if self.weights.contains(name) { volume.open(&folder.join(name))?.stamp() } else { None };
            self.records.insert(name.clone(), Record { checksums: [text(*sum)].into(), stamp });
        }
        volume.place_and_sync(vec![self.draft()?])
    }

    fn draft(&self) -> Result<Staged> {
        let draft =
            self.volume.stage(&self.path, &serde_json::to_vec(&self.records).expect("it is plain data"))?;
        draft.sync().map(|()| draft)
    }
}

/// Fails if the folder has one of these files, and it isn't as an export wrote it.
pub fn check_exported<'a>(
    volume: &Volume,
    folder: &Path,
    names: impl Iterator<Item = &'a str>,
) -> Result<()> {
    let (shared, mut records) = (folder.join(FOLDERS_RECEIPT), None);
    for name in names {
        let (path, own) = (folder.join(name), own_receipt(folder, name));
        // An empty file, as from `mktemp`, has nothing to lose.
        while volume.has(&path) && volume.find(&path) != Ok(Found::File { bytes: 0 }) {
            let records = match &mut records {
                Some(records) => records,
                None => records.insert(read(volume, &shared)?),
            };
            let own_records = read(volume, &own)?;
            let is_exported = is_as_recorded(volume, &path, records.get(name), &shared)
                || is_as_recorded(volume, &path, own_records.get(name), &own);
            if is_exported || index::is_unfinished(volume, &path) {
                break;
            }
            // Another export may have been replacing the file. That changes its receipt first.
            let before = std::mem::replace(records, read(volume, &shared)?);
            if before == *records && own_records == read(volume, &own)? && volume.has(&path) {
                return Err(Error::invalid(format!(
                    "the export would destroy {path:?}, and has no receipt to show that an export wrote it as it is; \
                     choose another place, or add --overwrite"
                )));
            }
        }
    }
    volume.check_answered()
}

fn is_as_recorded(volume: &Volume, path: &Path, record: Option<&Record>, receipt: &Path) -> bool {
    let Some((record, Ok(file))) = record.map(|record| (record, volume.open(path))) else { return false };
    // A second write within one tick of a file system's clock leaves the stamp as it was.
    let is_settled = matches!(volume, Volume::Remote(_))
        || volume.open(receipt).is_ok_and(|receipt| file.arrived_at() < receipt.arrived_at());
    (is_settled && record.stamp.is_some() && record.stamp == file.stamp())
        || file.checksum().is_ok_and(|sum| record.checksums.contains(&text(sum)))
}

/// A missing or damaged receipt proves nothing.
fn read(volume: &Volume, path: &Path) -> Result<Records> {
    let text = if volume.has(path) { volume.read_text(path).unwrap_or_default() } else { String::new() };
    volume.check_answered().map(|()| serde_json::from_str(&text).unwrap_or_default())
}

fn own_receipt(folder: &Path, name: &str) -> PathBuf {
    folder.join(format!(".exported-{}.json", text(checksum(name.as_bytes()))))
}

fn text(sum: u64) -> String {
    format!("{sum:016x}")
}
