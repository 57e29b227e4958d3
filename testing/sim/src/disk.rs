//! A store's disk, with a page cache that a loss of power empties.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    rc::Rc,
};

use reshard_base::NodeId;
use reshard_store::{FileReader, Space};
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

    /// Flips a bit after the header in this share of the files.
    pub fn damage_bodies(&mut self, share: f64) {
        self.damage(share, |bytes| bytes.get_mut(HEADER_BYTES..));
    }

    /// Flips a bit in the header of this share of the files.
    pub fn damage_headers(&mut self, share: f64) {
        self.damage(share, |bytes| bytes.get_mut(..HEADER_FIELDS_BYTES));
    }

    fn damage(&mut self, share: f64, part: impl Fn(&mut [u8]) -> Option<&mut [u8]>) {
        self.changes += 1;
        for file in self.files.values_mut().filter(|file| file.cached == file.synced && chance(share)) {
            let header = file.synced.get(..HEADER_FIELDS_BYTES).map(<[u8]>::to_vec);
            if let Some(part) = part(&mut Rc::make_mut(&mut file.synced)[..]).filter(|part| !part.is_empty())
            {
                flip_a_bit(part);
            }
            if let Some(header) = header.filter(|header| !file.synced.starts_with(header)) {
                file.sound_header.get_or_insert(header);
            }
            file.cached = file.synced.clone();
        }
    }

    fn file(&mut self, path: &Path) -> io::Result<&mut File> {
        self.files.get_mut(path).ok_or_else(|| ErrorKind::NotFound.into())
    }

    fn write(&mut self, path: &Path, new: bool, bytes: &[u8]) -> io::Result<()> {
        if self.full {
            return Err(ErrorKind::StorageFull.into());
        }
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
        (file.cached, file.sound_header) = (overlay(&file.cached, bytes), None);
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
        Ok(Space { total_bytes: DISK_BYTES, free_bytes: if self.0.borrow().full { 0 } else { DISK_BYTES } })
    }

    fn write(&self, path: &Path, new: bool, parts: [&[u8]; 2]) -> io::Result<()> {
        self.0.borrow_mut().write(path, new, &parts.concat())
    }

    fn sync_names(&self) -> io::Result<()> {
        self.0.borrow_mut().sync_names();
        Ok(())
    }

    fn read(&self, path: &Path) -> io::Result<Box<dyn FileReader>> {
        let bytes = self.0.borrow_mut().file(path)?.cached.clone();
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
