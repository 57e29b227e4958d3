//! A store's disk, with a page cache that a loss of power empties.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    rc::Rc,
};

use reshard_base::NodeId;
use reshard_store::{Attributes, FileReader, Space};
use send_wrapper::SendWrapper;

use crate::{
    network::flip_a_bit,
    world::{below, chance, mishap, note},
};

const DISK_BYTES: u64 = 1 << 40;
/// The bytes at the start of a store's file that say what it holds.
const HEADER_BYTES: usize = 4096;
/// How many of those are in use, at least.
const HEADER_FIELDS_BYTES: usize = 24;
/// The unit in which a disk loses bytes.
const BLOCK_BYTES: usize = 4096;
/// The end of a file's last whole block, which repeats its header.
const SECOND_HEADER_BYTES: usize = 512;
/// The chance that the machine fails during one write.
const INTERRUPTION: f64 = 0.001;

#[derive(Clone, Default)]
struct File {
    /// What reads give.
    cached: Rc<Vec<u8>>,
    /// What is sure to survive a loss of power.
    synced: Rc<Vec<u8>>,
    is_name_synced: bool,
    /// The start of its header before a fault damaged that.
    sound_header: Option<Vec<u8>>,
    /// Whether a fault has changed any of it since it was written.
    is_harmed: bool,
}

/// Which files a fault may hit.
#[derive(Clone, Copy)]
pub enum Kind {
    Any,
    Wholes,
    Deltas,
}

impl File {
    fn is(&self, kind: Kind) -> bool {
        let magic = self.synced.get(8..15);
        self.cached == self.synced
            && match kind {
                Kind::Any => true,
                Kind::Wholes => magic == Some(b"RSHDEXT"),
                Kind::Deltas => magic == Some(b"RSHDDLT"),
            }
    }

    fn harm(&mut self, change: impl FnOnce(&mut Vec<u8>)) {
        change(Rc::make_mut(&mut self.synced));
        (self.cached, self.is_harmed) = (self.synced.clone(), true);
    }
}

/// All that a machine keeps.
#[derive(Clone, Default)]
pub struct Disk {
    pub id: NodeId,
    /// A voter's snapshot of the catalog.
    pub snapshot: Option<Vec<u8>>,
    pub full: bool,
    /// Counts the changes to the files.
    pub changes: u64,
    /// What stores have read from it, and written to it. A judge may read while it has the disk borrowed.
    pub moved_bytes: Cell<u64>,
    /// How the disk was in the middle of the last write, if the machine is to have failed then.
    pub interrupted: Option<Box<Disk>>,
    files: BTreeMap<PathBuf, File>,
    /// The files that were deleted since the names were last synced.
    deleted: BTreeMap<PathBuf, File>,
}

impl Disk {
    pub fn new(id: NodeId) -> Self {
        Self { id, ..Self::default() }
    }

    /// Only what is sure to survive a loss of power.
    pub fn synced_part(&self) -> Self {
        let synced = self.files.iter().filter(|(_, file)| file.is_name_synced);
        let files =
            synced.map(|(path, file)| (path.clone(), File { cached: file.synced.clone(), ..file.clone() }));
        Self { files: files.collect(), ..Self::new(self.id) }
    }

    /// The synced files that aren't deltas.
    pub fn whole_part(&self) -> Self {
        let mut disk = self.synced_part();
        disk.files.retain(|_, file| !file.is(Kind::Deltas));
        disk
    }

    /// The synced files of several disks together.
    pub fn pooled(disks: impl Iterator<Item = Self>) -> Self {
        Self { files: disks.flat_map(|disk| disk.synced_part().files).collect(), ..Self::default() }
    }

    /// The synced part as it would be had no header been damaged, if any was.
    pub fn with_sound_headers(&self) -> Option<Self> {
        let mut disk = self.synced_part();
        let mut was_damaged = false;
        for file in disk.files.values_mut() {
            let Some(header) = file.sound_header.take() else { continue };
            (file.cached, was_damaged) = (overlay(&file.cached, &header), true);
        }
        was_damaged.then_some(disk)
    }

    /// Only the synced files whose header was damaged, as they were before that.
    pub fn headerless_part(&self) -> Self {
        let mut disk = self.synced_part();
        disk.files.retain(|_, file| file.sound_header.is_some());
        disk.with_sound_headers().unwrap_or(disk)
    }

    /// Whatever wasn't synced may have reached the disk, wholly, partly or not at all.
    pub fn lose_power(&mut self) {
        self.changes += 1;
        self.files.retain(|_, file| file.is_name_synced || chance(0.5));
        self.files.extend(std::mem::take(&mut self.deleted).into_iter().filter(|_| chance(0.5)));
        for file in self.files.values_mut() {
            if file.cached != file.synced {
                note("unsynced write torn", ());
                let arrived = below(file.cached.len() + 1);
                file.synced = overlay(&file.synced, &file.cached[..arrived]);
            }
            (file.cached, file.is_name_synced) = (file.synced.clone(), true);
        }
    }

    /// Flips a bit in every block after the header, which is more than parity can mend, in this share of the files.
    pub fn damage_bodies(&mut self, kind: Kind, share: f64) {
        for file in self.pick(kind, share) {
            file.harm(|bytes| bytes.chunks_mut(BLOCK_BYTES).skip(1).for_each(flip_a_bit));
        }
    }

    /// Spoils one block after the header, in this share of the files that are still as they were written.
    pub fn rot(&mut self, share: f64) {
        for file in
            self.pick(Kind::Any, share).filter(|file| !file.is_harmed && file.synced.len() > HEADER_BYTES)
        {
            file.harm(|bytes| {
                let place = 1 + below(bytes.len().div_ceil(BLOCK_BYTES) - 1);
                let block = bytes.chunks_mut(BLOCK_BYTES).nth(place).expect("it is below their number");
                if chance(0.5) { flip_a_bit(block) } else { block.fill(0) }
            });
        }
    }

    /// Flips a bit in the header of this share of the files. Most that are otherwise sound lose its copy too.
    pub fn damage_headers(&mut self, share: f64) {
        for file in self.pick(Kind::Any, share).filter(|file| file.synced.len() > HEADER_BYTES) {
            let loses_both = !file.is_harmed && chance(0.8);
            file.sound_header.get_or_insert(file.synced[..HEADER_FIELDS_BYTES].to_vec());
            file.harm(|bytes| {
                flip_a_bit(&mut bytes[..HEADER_FIELDS_BYTES]);
                let second = bytes.len() - bytes.len() % BLOCK_BYTES - SECOND_HEADER_BYTES;
                loses_both.then(|| flip_a_bit(&mut bytes[second..][..HEADER_FIELDS_BYTES]));
            });
        }
    }

    /// Deletes or empties this share of the files.
    pub fn lose_files(&mut self, kind: Kind, share: f64) {
        self.pick(kind, share).for_each(|file| file.harm(Vec::clear));
        self.files.retain(|_, file| !file.is_harmed || !file.synced.is_empty() || chance(0.5));
        self.files
            .values_mut()
            .filter(|file| file.synced.is_empty())
            .for_each(|file| file.sound_header = None);
    }

    /// Moves its files of one kind to another disk.
    #[cfg(test)]
    pub fn hand_over(&mut self, kind: Kind, other: &mut Self) {
        other.files.extend(self.files.extract_if(.., |_, file| file.is(kind)));
        (self.changes, other.changes) = (self.changes + 1, other.changes + 1);
    }

    /// Gives each file of one kind a twin, like a freed file that has yet to be deleted.
    #[cfg(test)]
    pub fn duplicate(&mut self, kind: Kind) {
        for (path, file) in self.files.clone().into_iter().filter(|(_, file)| file.is(kind)) {
            let name = format!("twin-{}", path.file_name().unwrap().display());
            self.files.insert(path.with_file_name(name), file);
        }
        self.changes += 1;
    }

    fn pick(&mut self, kind: Kind, share: f64) -> impl Iterator<Item = &mut File> {
        self.changes += 1;
        self.files.values_mut().filter(move |file| file.is(kind) && chance(share))
    }

    fn file(&mut self, path: &Path) -> io::Result<&mut File> {
        self.files.get_mut(path).ok_or_else(|| ErrorKind::NotFound.into())
    }

    fn write(&mut self, path: &Path, new: bool, bytes: &[u8]) -> io::Result<()> {
        if self.full {
            return Err(ErrorKind::StorageFull.into());
        }
        self.moved_bytes.update(|moved| moved + bytes.len() as u64);
        if new {
            assert!(self.files.insert(path.into(), File::default()).is_none(), "{path:?} isn't new");
        }
        if mishap(INTERRUPTION) {
            let mut midway = Self { interrupted: None, ..self.clone() };
            let file = midway.file(path)?;
            let written = if chance(0.5) { bytes.len() } else { below(bytes.len()) };
            file.cached = overlay(&file.cached, &bytes[..written]);
            self.interrupted = Some(Box::new(midway));
        }
        let file = self.file(path)?;
        (file.cached, file.sound_header, file.is_harmed) = (overlay(&file.cached, bytes), None, false);
        self.sync(path)?;
        if new {
            self.sync_names();
        }
        Ok(())
    }

    fn sync(&mut self, path: &Path) -> io::Result<()> {
        let file = self.file(path)?;
        let was_synced = Rc::ptr_eq(&file.cached, &file.synced);
        file.synced = file.cached.clone();
        self.changes += u64::from(!was_synced);
        Ok(())
    }

    fn sync_names(&mut self) {
        self.deleted.clear();
        for file in self.files.values_mut().filter(|file| !file.is_name_synced) {
            file.is_name_synced = true;
            self.changes += 1;
        }
    }
}

/// `old`, with `new` written over its start.
fn overlay(old: &[u8], new: &[u8]) -> Rc<Vec<u8>> {
    Rc::new([new, old.get(new.len()..).unwrap_or_default()].concat())
}

/// A disk, as a store is given it.
#[derive(Clone)]
pub struct Mounted(SendWrapper<Rc<RefCell<Disk>>>);

impl Mounted {
    pub fn new(disk: Rc<RefCell<Disk>>) -> Box<Self> {
        Box::new(Self(SendWrapper::new(disk)))
    }
}

impl reshard_store::Disk for Mounted {
    fn dir(&self) -> &Path {
        Path::new("extents")
    }

    fn list(&self) -> io::Result<Vec<io::Result<PathBuf>>> {
        Ok(self.0.borrow().files.keys().cloned().map(Ok).collect())
    }

    fn space(&self) -> io::Result<Space> {
        Ok(Space {
            total_bytes: DISK_BYTES,
            free_bytes: if self.0.borrow().full { 0 } else { DISK_BYTES },
            free_files: None,
        })
    }

    fn write(&self, path: &Path, new: bool, parts: [&[u8]; 3]) -> io::Result<Attributes> {
        self.0.borrow_mut().write(path, new, &parts.concat())?;
        self.attributes(path)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.0.borrow_mut().sync_names();
        Ok(())
    }

    /// Only the store writes to its files, so their times tell it nothing.
    fn attributes(&self, path: &Path) -> io::Result<Attributes> {
        Ok(Attributes {
            len: self.0.borrow_mut().file(path)?.cached.len() as u64,
            inode: 0,
            modified_ns: 0,
            access: [0; 3],
        })
    }

    fn read(&self, path: &Path) -> io::Result<Box<dyn FileReader>> {
        let bytes = self.0.borrow().files.get(path).ok_or(ErrorKind::NotFound)?.cached.clone();
        Ok(Box::new(OpenFile { disk: self.clone(), path: path.into(), bytes }))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        let disk = &mut *self.0.borrow_mut();
        let file = disk.files.remove(path).ok_or(ErrorKind::NotFound)?;
        disk.deleted.insert(path.into(), file);
        disk.changes += 1;
        Ok(())
    }
}

struct OpenFile {
    disk: Mounted,
    path: PathBuf,
    bytes: Rc<Vec<u8>>,
}

impl FileReader for OpenFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.bytes.len() as u64)
    }

    fn read_at(&self, bytes: &mut [u8], offset: usize) -> io::Result<()> {
        self.disk.0.borrow().moved_bytes.update(|moved| moved + bytes.len() as u64);
        bytes.copy_from_slice(self.bytes.get(offset..offset + bytes.len()).ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.0.borrow_mut().sync(&self.path)
    }

    fn forget_cache(&self) -> io::Result<()> {
        Ok(())
    }
}
