//! `node.json`, which says whose folder this is.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{ErrorKind, Write},
    path::{Path, PathBuf},
};

use reshard_base::{Context, Error, NodeId, Result};
use reshard_net::{is_damaged_metadata, replace_file, shown};
use serde::{Deserialize, Serialize};

/// The version of the folder's format, which covers the catalog's commands and state, and the extent files.
pub(super) const FORMAT: u32 = 4;
pub(super) const LAST_FORMAT_WITHOUT_LABELS: u32 = 3;
pub(super) const FILE: &str = "node.json";
/// Holds the record while [`FILE`] has a bad inode, and so can be neither read nor replaced.
const SPARE: &str = "node.spare.json";
/// The last record that was found damaged.
const DAMAGED: &str = "node.json.damaged";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Record {
    pub format: u32,
    pub id: NodeId,
    /// Unknown until the node first runs.
    pub cluster: Option<u64>,
    /// Kept so that a restarted node refuses them before it has heard from the catalog.
    pub revoked: BTreeSet<u64>,
    /// Their warrants in Base64, by id in hexadecimal.
    #[serde(default)]
    pub warrants: BTreeMap<String, String>,
}

/// The fields that every later format keeps.
#[derive(Deserialize)]
struct Header {
    format: u32,
    /// The format again, which tells a later release's record from a damaged digit. Formats 1 and 2 lack it.
    format_again: Option<u32>,
}

impl Header {
    /// Whether `format` is what one wrong bit makes of a format that this release reads.
    fn is_garbled(&self) -> bool {
        let written = self.format_again.map_or(1..=2, |again| again..=again.min(FORMAT));
        self.format <= 9 && written.into_iter().any(|written| (written ^ self.format).is_power_of_two())
    }
}

/// A record as it is written.
#[derive(Serialize)]
struct Saved<'a> {
    #[serde(flatten)]
    record: &'a Record,
    format_again: u32,
}

pub(super) enum Found {
    Missing,
    Damaged(serde_json::Error),
    Sound(Box<Record>),
}

impl Record {
    pub fn new(id: NodeId) -> Self {
        Self { format: FORMAT, id, cluster: None, revoked: BTreeSet::new(), warrants: BTreeMap::new() }
    }

    /// An error says nothing about the record itself: the system kept it from being read, or a later release wrote it.
    pub fn read(dir: &Path) -> Result<Found> {
        let path = shown(&path_in(dir));
        let bytes = match fs::read(path_in(dir)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Found::Missing),
            read => read.context(|| format!("cannot read {path:?}"))?,
        };
        if let Ok(header @ Header { format, .. }) = serde_json::from_slice(&bytes)
            && format > FORMAT
        {
            if header.is_garbled() {
                return Ok(Found::Damaged(serde::de::Error::custom(format!(
                    "format {format} is one bit off"
                ))));
            }
            return Err(Error::invalid(format!(
                "{path:?} has format {format}, and this release reads 1 to {FORMAT}"
            )));
        }
        Ok(serde_json::from_slice(&bytes).map_or_else(Found::Damaged, Found::Sound))
    }

    /// Makes the file in `dir` hold this record, and writes nothing if it does already.
    pub fn save(&self, dir: &Path) -> Result<()> {
        let (path, name) = (path_in(dir), shown(&path_in(dir)));
        match Self::read(dir)? {
            Found::Sound(saved) if *saved == *self => return Ok(()),
            Found::Damaged(error) => {
                tracing::warn!("{name:?} is damaged ({error}); it is kept as {DAMAGED} and written again");
                fs::rename(&path, dir.join(DAMAGED)).context(|| format!("cannot move {name:?}"))?;
            }
            Found::Sound(_) | Found::Missing => {}
        }
        let write = || {
            replace_file(&File::open(dir)?, name_in(dir), |file| {
                file.write_all(&serde_json::to_vec(&Saved { record: self, format_again: self.format })?)
            })
        };
        write().context(|| format!("cannot write {name:?}"))
    }
}

fn path_in(dir: &Path) -> PathBuf {
    dir.join(name_in(dir))
}

fn name_in(dir: &Path) -> &'static str {
    let is_unusable = fs::metadata(dir.join(FILE)).is_err_and(|error| is_damaged_metadata(&error));
    if is_unusable { SPARE } else { FILE }
}

/// Whether `saved` is what damage to one digit makes of the random id `true_id`. The record has no checksum, and
/// such damage leaves it valid. Two ids that were drawn apart are this close about once in 10^17 times.
pub(super) fn is_garbled(saved: u64, true_id: u64) -> bool {
    let (saved, true_id) = (saved.to_string(), true_id.to_string());
    if saved.len() == true_id.len() {
        return saved.bytes().zip(true_id.bytes()).filter(|(saved, true_digit)| saved != true_digit).count()
            == 1;
    }
    // A first or last digit may have become a space.
    saved == true_id[1..] || saved == true_id[..true_id.len() - 1]
}
