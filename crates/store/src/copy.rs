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
use reshard_proto::{
    Seal,
    chain::{Link, State},
    salvage::Outline,
};

use super::{
    fault::Fault,
    file::{ExtentFile, Files},
    header::{DeltaFrame, Header},
    index::Index,
    read::Reads,
    scrub::Schedule,
};

/// This store's copy of one extent, or of its delta.
pub(super) struct ExtentCopy {
    pub seal: Seal,
    pub digest: Hash,
    /// Present if the copy is a delta.
    pub link: Option<Link>,
    /// The whole extent. Beside a delta, it is only what a read has rebuilt.
    pub memory: Mutex<Option<Arc<Buffer>>>,
    pub delta: Mutex<Option<DeltaBuffer>>,
    pub file: OnceLock<ExtentFile>,
    /// Whether this process has written or verified it. Only then does it count towards a commit.
    pub checked: AtomicBool,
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
            file: OnceLock::new(),
            checked: is_fresh.into(),
            quarantined: false.into(),
            freed: false.into(),
            scrub: Mutex::new(Schedule::new(is_fresh)),
            reads: Default::default(),
        }
    }

    /// A whole extent that has arrived and was checked.
    pub fn of_whole(seal: Seal, buffer: Buffer) -> Arc<Self> {
        let copy = Self::new(seal, None, true);
        *copy.memory.lock() = Some(Arc::new(buffer));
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

    pub fn is_on_disk(&self) -> bool {
        self.file.get().is_some()
    }

    /// Writes the copy to the disk and syncs it, unless it is there. See [`Files::write`] for the credit.
    pub fn save(&self, files: &Arc<Files>, credit_bytes: u64) -> Result<()> {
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
            (None, Some(whole), _) => files.write(&Header::of_extent(&self.seal), &whole, credit_bytes)?,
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
        if let Some(delta) = self.cached_delta() {
            return Ok((delta, true));
        }
        let link = self.link.as_ref().expect("the copy is a delta");
        let bytes = self.with_file(index, |file| file.read_delta(link))?;
        let is_right = checksum(&bytes) == link.sum;
        if !is_right {
            index.lock().quarantine(self, "a delta's checksum is wrong");
        }
        Ok((bytes.into(), is_right))
    }

    pub fn cached_delta(&self) -> Option<Bytes> {
        self.delta.lock().clone().map(Bytes::from_owner)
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
    outline: Mutex<Option<Outline>>,
}

impl Nameless {
    pub fn new(file: ExtentFile, claim: Option<Seal>) -> Arc<Self> {
        file.never_reuse();
        Arc::new(Self { file, claim, outline: Mutex::default() })
    }

    /// Reads the whole file the first time.
    pub fn outline(&self) -> Result<Outline> {
        let mut kept = self.outline.lock();
        match &*kept {
            Some(outline) => Ok(outline.clone()),
            None => Ok(kept.insert(self.file.outline()?).clone()),
        }
    }
}
