//! Writing a whole extent's file, coded if that shortens it.
//!
//! Only files of one form mend each other block by block. So an extent that an earlier release may have written plain stays
//! plain on every store, and any other takes the form that its bytes give.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::{Condvar, Mutex};
use reshard_base::{Error, ErrorKind, Result};
use reshard_memory::Buffer;
use reshard_plan::CHUNK_BYTES;
use reshard_wire::{Fraction, Seal};
use tokio::time::Instant;

use super::{ExtentFile, Files, chunk_len};
use crate::{
    coded::{Coded, MAX_ROOM_BYTES, decode_slot, may_be_coded},
    header::Header,
    parity::Tail,
};

/// How many coded files are written at a time. Each has a buffer outside the budget, and so many keep any disk busy.
const CODED_AT_ONCE: usize = 8;

/// How long the leader is told of a refused file's length. A writer waits for room for no longer.
const SHRINKAGE_TOLD_FOR: Duration = reshard_base::timing::STORES_UNREACHABLE_FOR;

/// How short the coded files are for which there was no room, by writer group. Writers know only the plain lengths.
#[derive(Default)]
pub(crate) struct Shrinkage(Mutex<BTreeMap<u64, (Fraction, Instant)>>);

impl Shrinkage {
    fn note(&self, seal: &Seal, coded: Coded) {
        let share = Fraction::of(coded.body_len() as u64, seal.len.into());
        let mut groups = self.0.lock();
        let least = groups.get(&seal.id.publish.group).map_or(share, |(known, _)| share.min(*known));
        groups.insert(seal.id.publish.group, (least, Instant::now()));
    }

    pub fn recent(&self) -> BTreeMap<u64, Fraction> {
        let mut groups = self.0.lock();
        groups.retain(|_, (_, when)| when.elapsed() < SHRINKAGE_TOLD_FOR);
        groups.iter().map(|(group, (share, _))| (*group, *share)).collect()
    }
}

/// Counts the coded files that are being written.
#[derive(Default)]
pub(super) struct Turns {
    taken: Mutex<usize>,
    ended: Condvar,
}

struct Turn<'a>(&'a Turns);

impl Turns {
    fn take(&self) -> Turn<'_> {
        let mut taken = self.taken.lock();
        self.ended.wait_while(&mut taken, |taken| *taken == CODED_AT_ONCE);
        *taken += 1;
        Turn(self)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        *self.0.taken.lock() -= 1;
        self.0.ended.notify_one();
    }
}

impl Files {
    /// Fails for as long as the form of these bytes isn't known, unless they have just come from their writer.
    pub fn check_form_is_known(&self, bytes: &[u8]) -> Result<()> {
        match self.last_plain_group.lock().is_none() && may_be_coded(bytes) {
            true => Err(Error::unavailable("this store has yet to hear from the catalog's leader")),
            false => Ok(()),
        }
    }

    /// [`Self::write`] for a whole extent. `is_coded` is the form of its other files, if it has any. `tail` is that of its
    /// plain file, if that has been made, and `credit` is told what the file will take.
    ///
    /// A fault of the encoder would spoil both copies, so coded bytes are written only once they have given the seal's
    /// checksums. Otherwise the file is plain, and [is in doubt](ExtentFile::is_in_doubt).
    pub fn write_whole(
        self: &Arc<Self>,
        seal: &Seal,
        bytes: &[u8],
        (is_coded, tail): (Option<bool>, Option<Tail>),
        credit: impl FnOnce(u64) -> Result<u64>,
    ) -> Result<ExtentFile> {
        let mut is_in_doubt = false;
        let stays_plain = self.last_plain_group.lock().is_some_and(|last| seal.id.publish.group <= last);
        if is_coded.unwrap_or_else(|| !stays_plain && may_be_coded(bytes)) {
            let (_turn, mut room) = (self.coding_turns.take(), self.rooms.take(MAX_ROOM_BYTES)?);
            if let Some(coded) = Coded::encode(bytes, &mut room) {
                let header = Header::of_coded(seal, coded);
                if let Some(tail) = self.prove(seal, coded, &header, &room)? {
                    let write = |credit| self.write_with(&header, &room[..coded.body_len()], &tail, credit);
                    let written = credit(crate::file_bytes(coded.body_len())).and_then(write);
                    if written.as_ref().is_err_and(|error| error.kind == ErrorKind::Full) {
                        self.shrinkage.note(seal, coded);
                    }
                    return written;
                }
                tracing::error!(
                    "{} doesn't give its checksums once coded; this host's memory may be failing",
                    seal.id
                );
                is_in_doubt = true;
            }
        }
        let (header, credit_bytes) = (Header::of_extent(seal), credit(crate::file_bytes(bytes.len()))?);
        let file = match tail {
            Some(tail) => self.write_with(&header, bytes, &tail, credit_bytes)?,
            None => self.write(&header, bytes, credit_bytes)?,
        };
        file.attributes.lock().take_if(|_| is_in_doubt);
        Ok(file)
    }

    /// The tail of a coded body, if the body gives the sealed bytes.
    fn prove(&self, seal: &Seal, coded: Coded, header: &Header, body: &Buffer) -> Result<Option<Tail>> {
        let (mut tail, mut buffer) = (self.begin_tail(header, coded.body_len())?, self.chunk_buffer()?);
        let is_right = (0..(seal.len as usize).div_ceil(CHUNK_BYTES)).all(|chunk| {
            let (slot, bytes) = (coded.slot(chunk), &mut buffer[..chunk_len(seal, chunk)]);
            tail.add(slot.start, &body[slot.clone()]);
            decode_slot(&body[slot], bytes).is_some() && seal.matches(chunk, bytes)
        });
        Ok(is_right.then_some(tail))
    }
}

impl ExtentFile {
    /// Whether nothing vouches for what was written, so that it must be read back before it is acknowledged.
    pub fn is_in_doubt(&self) -> bool {
        self.attributes.lock().is_none()
    }
}
