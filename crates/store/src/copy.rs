//! One thing that a store keeps of an extent, in memory or in a file: the whole, or the delta from its parent.

use std::{
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use reshard_base::{Hash, Result, checksum};
use reshard_memory::Buffer;
use reshard_plan::CHUNK_BYTES;
use reshard_source::Resident;
use reshard_wire::{
    Seal,
    chain::{Link, State},
    salvage::{Outline, Scraps},
};
use tokio::time::Instant;

use super::{
    fault::Fault,
    file::{ExtentFile, Files, Form, Wanted},
    header::{DeltaFrame, Header},
    index::Index,
    parity::Tail,
    schedule::Schedule,
};

/// The recent reads of a copy that had left memory.
#[derive(Default)]
pub(super) struct Reads {
    pub chunks: usize,
    pub last: Option<Instant>,
}

/// This store's copy of one extent, or of its delta.
pub(super) struct ExtentCopy {
    pub seal: Seal,
    pub digest: Hash,
    /// Present if the copy is a delta.
    pub link: Option<Link>,
    /// The whole extent. Beside a delta, it is only what a read has rebuilt.
    pub memory: Mutex<Option<Resident>>,
    pub delta: Mutex<Option<DeltaBuffer>>,
    /// The tail of a whole extent's file, if that was made as the extent arrived and isn't written yet.
    pub tail: Mutex<Option<Tail>>,
    pub file: OnceLock<ExtentFile>,
    /// Whether a whole extent is to be written coded, if its other files have settled that.
    is_coded: Option<bool>,
    /// The bytes of a whole extent that was damaged in memory and has no file, for the chunks that are still right. They
    /// are outside the budget, which their replacement needs.
    remains: OnceLock<Box<[u8]>>,
    /// Whether this process has written or verified it. Only then does it count towards a commit.
    pub checked: AtomicBool,
    /// Whether this process has read its file back. Only then may it replace a file in quarantine.
    pub was_read_back: AtomicBool,
    /// When it was made, or when its last reading back began.
    pub proven: Mutex<Instant>,
    /// Whether this process has read the delta's chain back since its publish closed, and seen it give the bytes of its seal.
    pub was_rebuilt: AtomicBool,
    /// Whether this process has vouched for it in a commit, which a pass follows.
    pub was_committed: AtomicBool,
    pub quarantined: AtomicBool,
    freed: AtomicBool,
    pub scrub: Mutex<Schedule>,
    pub reads: tokio::sync::Mutex<Reads>,
}

/// A delta in memory, laid out as the body of its file.
#[derive(Clone)]
pub(super) struct DeltaBuffer {
    buffer: Arc<Buffer>,
    delta: Range<usize>,
}

impl DeltaBuffer {
    pub fn capacity(&self) -> usize {
        self.buffer.len()
    }
}

impl AsRef<[u8]> for DeltaBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.buffer[self.delta.clone()]
    }
}

impl ExtentCopy {
    fn new(seal: Seal, link: Option<Link>, is_fresh: bool) -> Self {
        Self {
            digest: seal.digest(),
            seal,
            link,
            memory: Mutex::default(),
            delta: Mutex::default(),
            tail: Mutex::default(),
            file: OnceLock::new(),
            is_coded: None,
            remains: OnceLock::new(),
            checked: is_fresh.into(),
            proven: Instant::now().into(),
            was_read_back: false.into(),
            was_rebuilt: false.into(),
            was_committed: false.into(),
            quarantined: false.into(),
            freed: false.into(),
            scrub: Mutex::new(Schedule::new(is_fresh)),
            reads: Default::default(),
        }
    }

    /// A whole extent that has arrived and was checked.
    pub fn of_whole(seal: Seal, buffer: Buffer) -> Arc<Self> {
        Self::of_whole_as(seal, buffer, None)
    }

    /// [`Self::of_whole`] for an extent whose other files may have settled its form.
    pub fn of_whole_as(seal: Seal, buffer: Buffer, is_coded: Option<bool>) -> Arc<Self> {
        let mut copy = Self::new(seal, None, true);
        copy.is_coded = is_coded;
        *copy.memory.lock() = Some(Resident::new(copy.seal.clone(), buffer.into()));
        Arc::new(copy)
    }

    /// A delta that has arrived and was checked. `buffer` has it in the place that its [`DeltaFrame`] gives.
    pub fn of_delta(link: Link, mut buffer: Buffer) -> Arc<Self> {
        let frame = DeltaFrame::of(&link);
        frame.surround(&mut buffer);
        let copy = Self::new(link.seal.clone(), Some(link), true);
        *copy.delta.lock() = Some(DeltaBuffer { buffer: Arc::new(buffer), delta: frame.delta() });
        Arc::new(copy)
    }

    /// A file that this process hasn't checked yet, unless it `is_fresh`.
    pub fn of_file(seal: Seal, link: Option<Link>, file: ExtentFile, is_fresh: bool) -> Arc<Self> {
        let copy = Self::new(seal, link, is_fresh);
        copy.file.get_or_init(|| file);
        Arc::new(copy)
    }

    pub fn state(&self) -> State {
        State { id: self.seal.id, digest: self.digest }
    }

    pub fn parent(&self) -> Option<State> {
        self.link.as_ref().map(|link| link.parent)
    }

    /// What it takes of the disk, or else of the memory.
    pub fn bytes(&self) -> u64 {
        let in_memory = || self.delta.lock().as_ref().map_or(self.seal.len as usize, DeltaBuffer::capacity);
        self.file.get().map_or_else(|| in_memory() as u64, ExtentFile::bytes)
    }

    pub fn is_on_disk(&self) -> bool {
        self.file.get().is_some()
    }

    /// Writes the copy to the disk and syncs it, unless it is there. See [`Files::write`] for the credit.
    pub fn save(&self, files: &Arc<Files>, credit_bytes: u64) -> Result<()> {
        self.save_if(files, credit_bytes, |_| Ok(()))
    }

    /// [`Self::save`], if `admit` accepts the bytes that a whole extent's file will take.
    pub fn save_if(
        &self,
        files: &Arc<Files>,
        credit_bytes: u64,
        admit: impl FnOnce(u64) -> Result<()>,
    ) -> Result<()> {
        // Memory is let go of only after the file is set, so it is looked at first.
        let (whole, delta) = (self.memory.lock().clone(), self.delta.lock().clone());
        if self.is_on_disk() {
            return Ok(());
        }
        let file = match (&self.link, whole, delta) {
            (Some(link), _, Some(delta)) => {
                let body = &delta.buffer[..DeltaFrame::of(link).len()];
                files.write(&Header::of_delta(link), body, credit_bytes).inspect(ExtentFile::never_reuse)?
            }
            (None, Some(whole), _) => {
                let tail = self.tail.lock().take();
                let credit = |file_bytes| admit(file_bytes).map(|()| credit_bytes);
                files.write_whole(&self.seal, &whole, (self.is_coded, tail), credit)?
            }
            _ => return Err(reshard_base::Error::unavailable(format!("{} has left memory", self.seal.id))),
        };
        if let Err(second) = self.file.set(file) {
            second.free();
        }
        Ok(())
    }

    /// Runs `work` on the file. A copy that turns out to be damaged goes into quarantine.
    pub fn with_file<T>(
        self: &Arc<Self>,
        index: &Mutex<Index>,
        work: impl FnOnce(&ExtentFile) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        let file = self.file.get().ok_or_else(|| Fault::Absent(format!("{} has no file", self.seal.id)))?;
        let result = work(file);
        if let Err(Fault::Damaged(why)) = &result {
            index.lock().quarantine(self, why);
        }
        result
    }

    /// The bytes of a delta, and whether they are right. Wrong ones may still be right for most chunks.
    pub fn read_delta(self: &Arc<Self>, index: &Mutex<Index>) -> Result<(Bytes, bool), Fault> {
        if let Some(delta) = self.cached_delta(index) {
            return Ok((delta, true));
        }
        let link = self.link.as_ref().expect("the copy is a delta");
        match self.with_file(index, |file| file.read_delta(link)) {
            Err(Fault::Damaged(_)) => {
                let Scraps { bytes, .. } = self.with_file(index, |file| file.read_scraps(link))?;
                let is_right = checksum(&bytes) == link.sum;
                Ok((bytes.into(), is_right))
            }
            read => Ok((read?.into(), true)),
        }
    }

    /// [`Self::read_delta`] for a rebuild, which checks its result and soon gives the memory back.
    pub fn borrow_delta(self: &Arc<Self>, index: &Mutex<Index>, wanted: Wanted) -> Result<Bytes, Fault> {
        let from_file = || self.file.get()?.borrow_delta(self.link.as_ref()?, wanted).ok();
        self.cached_delta(index).or_else(from_file).map_or_else(|| Ok(self.read_delta(index)?.0), Ok)
    }

    /// Fills `bytes` with a whole copy's chunks from `first_chunk` on, checked, and mended if need be.
    pub fn read_chunks(
        self: &Arc<Self>,
        index: &Mutex<Index>,
        first_chunk: usize,
        bytes: &mut [u8],
    ) -> Result<(), Fault> {
        if let Some(remains) = self.remains.get().filter(|_| !self.is_on_disk()) {
            let chunks = remains.get(first_chunk * CHUNK_BYTES..).and_then(|rest| rest.get(..bytes.len()));
            let chunks = chunks.filter(|chunks| self.seal.matches(first_chunk, chunks));
            return chunks
                .map(|chunks| bytes.copy_from_slice(chunks))
                .ok_or_else(|| self.damaged_in_memory());
        }
        match self.with_file(index, |file| file.read(&self.seal, first_chunk, bytes)) {
            Err(Fault::Damaged(_)) => {
                self.with_file(index, |file| file.read_mending(&self.seal, file.form(), first_chunk, bytes))
            }
            read => read,
        }
    }

    /// Takes its file out of the page cache, so that checking every base takes no fresh memory.
    pub fn forget_cache(&self) {
        self.file.get().inspect(|file| file.forget_cache());
    }

    /// The delta, if it is in memory and is right there.
    pub fn cached_delta(self: &Arc<Self>, index: &Mutex<Index>) -> Option<Bytes> {
        let delta = self.delta.lock().clone().map(Bytes::from_owner)?;
        if checksum(&delta) == self.link.as_ref()?.sum {
            return Some(delta);
        }
        self.delta.lock().take()?.buffer.retire();
        self.note_damaged_memory(index, self.is_on_disk());
        None
    }

    /// Lets go of whole bytes that have failed a check, so that they are read again.
    pub fn drop_damaged(self: &Arc<Self>, index: &Mutex<Index>, bytes: &Resident) {
        let can_be_read_again = self.is_on_disk() || self.link.is_some();
        if !can_be_read_again {
            self.remains.get_or_init(|| bytes[..].into());
        }
        if self.memory.lock().take_if(|cached| cached.is(bytes)).is_some() {
            self.note_damaged_memory(index, can_be_read_again);
        }
    }

    /// Checks a copy that has no file, and blocks meanwhile. A damaged one goes into quarantine.
    pub fn check_memory(self: &Arc<Self>, index: &Mutex<Index>) -> Result<(), Fault> {
        let is_sound = if self.link.is_some() {
            self.cached_delta(index).is_some()
        } else {
            let whole = self.memory.lock().clone();
            whole.is_some_and(|it| {
                it.check(0..it.len())().inspect_err(|_| self.drop_damaged(index, &it)).is_ok()
            })
        };
        is_sound.then_some(()).ok_or_else(|| self.damaged_in_memory())
    }

    fn damaged_in_memory(&self) -> Fault {
        Fault::Damaged(format!("{} is damaged in this store's memory", self.seal.id))
    }

    fn note_damaged_memory(self: &Arc<Self>, index: &Mutex<Index>, can_be_read_again: bool) {
        tracing::warn!("{} was damaged in this host's memory", self.seal.id);
        if !can_be_read_again {
            index.lock().quarantine(self, "it was only in memory");
        }
    }

    /// Lets go of the whole extent's memory, unless nothing else has its bytes.
    pub fn uncache(&self) -> bool {
        (self.is_on_disk() || self.link.is_some()) && self.memory.lock().take().is_some()
    }

    /// Lets go of the delta's memory, if the disk has the delta too.
    pub fn uncache_delta(&self) -> bool {
        self.is_on_disk() && self.delta.lock().take().is_some()
    }

    /// Lets the file go once its last reader is done, even if it is still being written.
    pub fn free(&self) {
        self.freed.store(true, Relaxed);
    }
}

impl Drop for ExtentCopy {
    fn drop(&mut self) {
        if *self.freed.get_mut() {
            self.file.get().inspect(|file| file.free());
        }
    }
}

/// A file in quarantine whose header doesn't say which extent it holds.
pub(super) struct Nameless {
    pub file: ExtentFile,
    /// What stands in the seal's place.
    pub claim: Option<Seal>,
    /// Whether the disk gave an error for its header, and so may give the header next time.
    pub is_unread: bool,
    /// What its marks say, and its outlines.
    survey: Mutex<Option<(Form, Vec<Outline>)>>,
}

impl Nameless {
    pub fn new(file: ExtentFile, claim: Option<Seal>, is_unread: bool) -> Arc<Self> {
        file.never_reuse();
        Arc::new(Self { file, claim, is_unread, survey: Mutex::default() })
    }

    /// Has the file read again if the disk gave an error for some of it, since that may have passed.
    pub fn forget_errors(&self) {
        self.survey
            .lock()
            .take_if(|(_, outlines)| outlines.iter().any(|outline| outline.sums.contains(&None)));
    }

    /// Reads the whole file the first time.
    pub fn outlines(&self) -> Result<Vec<Outline>> {
        Ok(self.survey()?.1)
    }

    /// The forms in which it may hold this extent, the likeliest first.
    pub fn forms_for(&self, seal: &Seal) -> Result<impl Iterator<Item = Form> + use<>> {
        Ok(self.file.forms_for(seal, self.survey()?.0))
    }

    fn survey(&self) -> Result<(Form, Vec<Outline>)> {
        // The lock isn't held while the file is read, since a disk that hangs would keep every asker's thread.
        if let Some(survey) = self.survey.lock().clone() {
            return Ok(survey);
        }
        let marked = self.file.mark()?;
        let outlines = self.file.outlines(marked)?;
        Ok(self.survey.lock().insert((marked, outlines)).clone())
    }
}
