//! The labels by which an operator has made a folder a store's or a voter's. `crates/FORMATS.md` describes the files.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, ErrorKind, Read},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use reshard_base::{Context, Error, NodeId, Result, checksum};
use reshard_net::{OpenDir, is_damaged_metadata};
use reshard_raft::Birth;
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};

use super::FolderId;

/// A longer file is no label.
const MAX_BYTES: u64 = 4096;

/// A place that may have a disk of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Part {
    Folder,
    Extents,
    Catalog,
}

impl Part {
    pub const INNER: [Self; 2] = [Self::Extents, Self::Catalog];

    /// Where it is in the node's folder `dir`.
    pub fn place(self, dir: &Path) -> PathBuf {
        if self == Self::Folder { dir.into() } else { dir.join(self.word()) }
    }

    fn word(self) -> &'static str {
        match self {
            Self::Folder => "folder",
            Self::Extents => "extents",
            Self::Catalog => "catalog",
        }
    }

    /// The backup recipe adds this file to its archives, since not every file system can tell a copy.
    fn mark_of_a_copy(self, dir: &OpenDir) -> PathBuf {
        dir.path().join(format!("{}.copy.label", self.word()))
    }

    /// A mark has the bytes of a label's file, and holds until that is written again. Earlier releases do so, but leave the mark.
    fn is_marked(self, dir: &OpenDir) -> io::Result<bool> {
        let bytes = |path: &Path| Ok::<_, io::Error>(read_bytes(path)?.map(|(_, bytes)| bytes));
        let Some(mark) = bytes(&self.mark_of_a_copy(dir))? else { return Ok(false) };
        Ok(self.files(dir).iter().any(|path| bytes(path).is_ok_and(|it| it.as_ref() == Some(&mark))))
    }

    /// Links may put two parts in one folder, so each has its own names.
    fn files(self, dir: &OpenDir) -> [PathBuf; 2] {
        [1, 2].map(|copy| dir.path().join(format!("{}.{copy}.label", self.word())))
    }
}

/// What a part says of itself. This is a stored type.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Label {
    pub cluster: u64,
    pub node: NodeId,
    /// Tells this part from others that the same node has had.
    pub serial: u64,
    /// Set by `reshard retire`.
    pub is_retired: bool,
    /// The serials of the inner parts. This field and the following ones are only used in the folder's own label.
    pub parts: BTreeMap<Part, u64>,
    /// The log was restored, and hasn't been seen to catch up since.
    pub has_restored_log: bool,
    /// Its store may replace one with last copies. No leader has ruled that out yet, and no operator has allowed it.
    pub is_on_trial: bool,
    /// The one folder in which its copy may run, if it is retired. Release 0.5 named none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub successor: Option<FolderId>,
}

/// One of a label's two files.
#[derive(Serialize, Deserialize)]
struct Stored {
    label: Label,
    /// That of this very file.
    birth: Birth,
}

/// A part's label as it was read.
#[derive(Clone, Debug)]
pub(super) struct Found {
    pub label: Label,
    /// Whether its files were made by copying others.
    pub is_copy: bool,
    /// Whether both files say the same.
    pub is_whole: bool,
}

impl Label {
    pub fn new(cluster: u64, node: NodeId) -> Self {
        Self {
            cluster,
            node,
            serial: reshard_base::random_u64(),
            is_retired: false,
            parts: BTreeMap::new(),
            has_restored_log: false,
            is_on_trial: false,
            successor: None,
        }
    }

    /// Gives `None` if both files are missing or damaged. An error says that the system kept them from being read.
    pub fn read(dir: &OpenDir, part: Part) -> Result<Option<Found>> {
        let [first, second] = part.files(dir).map(|path| read_file(&path));
        let is_whole = matches!((&first, &second), (Ok(Some(one)), Ok(Some(other))) if one == other);
        let (label, is_copy) = match (first, second) {
            (Ok(Some((label, is_copy))), Ok(Some((other, is_other_a_copy)))) if label == other => {
                (label, is_copy && is_other_a_copy)
            }
            (Ok(Some(sound)), _) | (_, Ok(Some(sound))) => sound,
            (Ok(None), Ok(None)) => return Ok(None),
            (Err(error), _) | (_, Err(error)) => {
                return Err(error).context(|| format!("cannot read the label in {:?}", dir.name()));
            }
        };
        let is_copy = is_copy
            || part.is_marked(dir).context(|| format!("cannot read the label in {:?}", dir.name()))?;
        Ok(Some(Found { label, is_copy, is_whole }))
    }

    /// Writes the files in place, since a replacement would have another birth. They are written and synced one after the
    /// other, a damaged one first, so a crash leaves a sound one. It is enough that one can be written, if no reader would
    /// prefer the other.
    pub fn write(&self, dir: &OpenDir, part: Part) -> Result<()> {
        let mut files = part.files(dir);
        files.sort_by_cached_key(|path| matches!(read_file(path), Ok(Some(_))));
        let failure = files.map(|path| self.write_file(&path).err()).into_iter().flatten().next();
        let is_stored = || Self::read(dir, part).is_ok_and(|it| it.is_some_and(|found| found.label == *self));
        let written = match failure {
            Some(error) if !(is_damaged_metadata(&error) && is_stored()) => Err(error),
            _ => remove_present([part.mark_of_a_copy(dir)]).and_then(|()| dir.sync()),
        };
        written.map_err(Error::from).context(|| format!("cannot write the label in {:?}", dir.name()))
    }

    pub fn remove(dir: &OpenDir, part: Part) -> Result<()> {
        remove_present(part.files(dir)).context(|| format!("cannot write in {:?}", dir.name()))
    }

    fn write_file(&self, path: &Path) -> io::Result<()> {
        let file = options().write(true).create(true).mode(0o600).open(path)?;
        let json = serde_json::to_string(&Stored { label: self.clone(), birth: Birth::of(&file)? })?;
        let line = format!("{:016x} {json}\n", checksum(json.as_bytes()));
        file.write_all_at(line.as_bytes(), 0)?;
        file.set_len(line.len() as u64)?;
        file.sync_all()
    }
}

fn remove_present(paths: impl IntoIterator<Item = PathBuf>) -> io::Result<()> {
    paths.into_iter().filter(|path| path.exists()).try_for_each(std::fs::remove_file)
}

/// A wrong bit in an inode can turn a file into a pipe, and opening a pipe would wait for ever.
fn options() -> std::fs::OpenOptions {
    let mut options = File::options();
    options.custom_flags(OFlags::NONBLOCK.bits() as i32);
    options
}

fn read_bytes(path: &Path) -> io::Result<Option<(File, Vec<u8>)>> {
    let file = match options().read(true).open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound || is_damaged_metadata(&error) => return Ok(None),
        opened => opened?,
    };
    let mut bytes = Vec::new();
    (&file).take(MAX_BYTES).read_to_end(&mut bytes)?;
    Ok(Some((file, bytes)))
}

/// The label in a sound file, and whether that file is a copy.
fn read_file(path: &Path) -> io::Result<Option<(Label, bool)>> {
    let Some((file, bytes)) = read_bytes(path)? else { return Ok(None) };
    let parse = || {
        let (sum, json) = str::from_utf8(&bytes).ok()?.lines().next()?.split_once(' ')?;
        let is_sound = sum == format!("{:016x}", checksum(json.as_bytes()));
        serde_json::from_str::<Stored>(json).ok().filter(|_| is_sound)
    };
    let birth = Birth::of(&file)?;
    Ok(parse().map(|stored| (stored.label, !stored.birth.may_be(&birth))))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn golden_labels_and_records_are_still_read() {
        use crate::folder::record::Record;
        reshard_golden::Golden::default().json::<Stored>("Label").json::<Record>("Record").check_as("folder");
    }

    #[test]
    fn a_mark_holds_only_for_the_label_that_it_was_made_from() {
        let home = tempfile::tempdir().unwrap();
        let (dir, part) = (OpenDir::open(home.path()).unwrap(), Part::Folder);
        let is_copy = || Label::read(&dir, part).unwrap().unwrap().is_copy;
        Label::new(7, NodeId(8)).write(&dir, part).unwrap();
        fs::copy(&part.files(&dir)[1], part.mark_of_a_copy(&dir)).unwrap();
        // A release that knows no marks restores the folder.
        let restored = Label::new(9, NodeId(8));
        for path in part.files(&dir) {
            assert!(is_copy());
            restored.write_file(&path).unwrap();
        }
        assert!(part.mark_of_a_copy(&dir).exists() && !is_copy());
    }

    #[test]
    fn a_wrong_bit_in_either_file_changes_nothing_and_in_both_leaves_no_label() {
        let home = tempfile::tempdir().unwrap();
        let (dir, label) = (OpenDir::open(home.path()).unwrap(), Label::new(7, NodeId(8)));
        label.write(&dir, Part::Extents).unwrap();
        let read = || Label::read(&dir, Part::Extents).unwrap().map(|it| (it.label, it.is_copy, it.is_whole));
        for path in Part::Extents.files(&dir) {
            let (sound, file) = (fs::read(&path).unwrap(), File::options().write(true).open(&path).unwrap());
            for bit in 0..sound.len() * 8 {
                file.write_all_at(&[sound[bit / 8] ^ 1 << (bit % 8)], bit as u64 / 8).unwrap();
                assert_eq!(read(), Some((label.clone(), false, false)), "bit {bit}");
                file.write_all_at(&sound, 0).unwrap();
            }
        }
        assert_eq!(read(), Some((label, false, true)));
        Part::Extents.files(&dir).iter().for_each(|path| fs::write(path, "damaged").unwrap());
        assert_eq!(read(), None);
    }
}
