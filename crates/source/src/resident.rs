//! An extent that is whole in memory, where a bit may flip at any time.
//!
//! A parcel gets a new checksum, which would vouch for such a flip. So a source makes the parcel, checksums it, and only then
//! checks the bytes that it read. Earlier damage fails that check, and later damage fails at the asker.

use std::{
    ops::{Deref, Range},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use parking_lot::Mutex;
use reshard_base::{Error, Result};
use reshard_memory::Buffer;
use reshard_plan::{CHUNK_BYTES, MAX_PARCEL_BYTES};
use reshard_session::Environment;
use reshard_wire::Seal;

/// An extent's bytes with their seal. Its clones share both.
#[derive(Clone)]
pub struct Resident {
    /// It may be longer than the extent.
    pub(crate) buffer: Arc<Buffer>,
    checks: Arc<Checks>,
}

struct Checks {
    seal: Seal,
    /// Counts up, to tell which checks began after which reads.
    order: AtomicU64,
    /// For each chunk, where in that order the last check that it passed began.
    passed: Vec<Mutex<u64>>,
}

impl Resident {
    /// `buffer` starts with the bytes of `seal`.
    pub fn new(seal: Seal, buffer: Arc<Buffer>) -> Self {
        let passed = (0..seal.len).step_by(CHUNK_BYTES).map(|_| Mutex::default()).collect();
        Self { buffer, checks: Arc::new(Checks { seal, order: AtomicU64::default(), passed }) }
    }

    /// The seal.
    pub fn seal(&self) -> &Seal {
        &self.checks.seal
    }

    /// Whether the two are the same memory.
    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.buffer, &other.buffer)
    }

    /// Has other bytes and remembers its checks, as failing memory would. It is for tests.
    pub fn damaged_to(&self, buffer: Buffer) -> Self {
        Self { buffer: buffer.into(), checks: self.checks.clone() }
    }

    /// The blocking work of checking the bytes that have been read from `span` before this call. Askers who come
    /// together share it, but a check that began before a read never counts for that read.
    pub fn check(&self, span: Range<usize>) -> impl FnOnce() -> Result<()> + Send + use<> {
        let (extent, read) = (self.clone(), self.checks.order.fetch_add(1, SeqCst));
        move || {
            let Checks { seal, order, passed } = &*extent.checks;
            let chunks = extent.chunks(CHUNK_BYTES).zip(passed).enumerate();
            for (chunk, (bytes, passed)) in
                chunks.take(span.end.div_ceil(CHUNK_BYTES)).skip(span.start / CHUNK_BYTES)
            {
                let mut passed = passed.lock();
                if *passed <= read {
                    let began = order.fetch_add(1, SeqCst);
                    if !seal.matches(chunk, bytes) {
                        extent.buffer.retire();
                        return Err(Error::not_found("it doesn't match its seal"));
                    }
                    *passed = began;
                }
            }
            Ok(())
        }
    }

    /// Runs [`Self::check`]. A short one costs about what a parcel's checksum does, so it waits for no thread.
    pub async fn verify(&self, environment: &Environment, span: Range<usize>) -> Result<()> {
        let (is_short, check) = (span.len() <= MAX_PARCEL_BYTES, self.check(span));
        if is_short { check() } else { environment.blocking(check).await }
    }
}

impl Deref for Resident {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.buffer[..self.checks.seal.len as usize]
    }
}

impl AsRef<[u8]> for Resident {
    fn as_ref(&self) -> &[u8] {
        self
    }
}
