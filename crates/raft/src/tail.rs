//! The newest small commits of a voter's log, one block each, until the database takes them all at once.
//!
//! The database rewrites nine pages for any commit, and most commits are one hold or one release. The file has a fixed
//! length, so a commit here writes and syncs one block and no metadata. `journal/ageing.md` has the figures.

#[cfg(test)]
mod tests;

use std::{
    fs::File,
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
};

use reshard_base::{checksum, decode, encode};
use rustix::fs::{Advice, fadvise};

use crate::{disk::Change, file::Failure};

pub(crate) const FILE: &str = "log.tail";
/// A commit never spans blocks. So a torn write harms no earlier commit, and a user's bytes never start a block.
pub(crate) const BLOCK_BYTES: usize = 4096;
pub(crate) const BLOCKS: usize = 128;

pub(crate) struct Tail {
    file: File,
    /// The commits that follow the database's last, by block. It is `None` while the database says that none do.
    commits: Option<Vec<Vec<Change>>>,
}

impl Tail {
    /// Reads the commits that follow number `after`, if the database says that the file `is_in_use`. In a copy,
    /// which may be newer than its database, they end at the first gap.
    pub fn open(dir: &Path, is_in_use: bool, after: u64, is_copy: bool) -> Result<Self, Failure> {
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(dir.join(FILE))?;
        if !is_in_use {
            return Ok(Self { file, commits: None });
        }
        let mut bytes = vec![0; BLOCKS * BLOCK_BYTES];
        file.read_exact_at(&mut bytes, 0)?;
        // Reading caches the file in large pieces, and the kernel would count a whole one as written for each block.
        _ = fadvise(&file, 0, None, Advice::DontNeed);
        // Blocks with lower numbers are left from earlier rounds. One that fails its checksum was torn, if it is the last.
        let blocks = bytes.chunks(BLOCK_BYTES).filter_map(read_block).filter(|(number, _)| *number > after);
        let commit = |(due, (number, changes))| match number == due {
            true => Ok(changes),
            false => Err(Failure::damage(format!("{FILE} has commit {number}, and commit {due} is missing"))),
        };
        let commits = (after + 1..).zip(blocks).map(commit).take_while(|commit| commit.is_ok() || !is_copy);
        Ok(Self { file, commits: Some(commits.collect::<Result<_, _>>()?) })
    }

    /// The changes that the database lacks, in order.
    pub fn changes(&self) -> impl Iterator<Item = &Change> {
        self.commits.iter().flatten().flatten()
    }

    /// How many commits those are.
    pub fn len(&self) -> u64 {
        self.commits.as_ref().map_or(0, Vec::len) as u64
    }

    /// Whether the database is incomplete without this file.
    pub fn is_in_use(&self) -> bool {
        self.commits.is_some()
    }

    /// Syncs commit `number`, or gives its changes back if there is no block for them.
    pub fn append(&mut self, number: u64, changes: Vec<Change>) -> io::Result<Result<(), Vec<Change>>> {
        let commits = self.commits.as_mut().filter(|commits| commits.len() < BLOCKS);
        let Some((commits, block)) = commits.zip(make_block(number, &changes)) else {
            return Ok(Err(changes));
        };
        self.file.write_all_at(&block, (commits.len() * BLOCK_BYTES) as u64)?;
        self.file.sync_data()?;
        commits.push(changes);
        Ok(Ok(()))
    }

    /// Gives the file its blocks, and clears whatever an earlier log has left in them. It must not be in use.
    pub fn prepare(&self, dir: &Path) -> io::Result<()> {
        for block in 0..BLOCKS {
            self.file.write_all_at(&[0; BLOCK_BYTES], (block * BLOCK_BYTES) as u64)?;
        }
        self.file.sync_all()?;
        File::open(dir)?.sync_all()
    }

    /// Follows a commit of the database that took all these changes, and said whether the file `is_in_use` from now on.
    pub fn restart(&mut self, is_in_use: bool) {
        self.commits = is_in_use.then(Vec::new);
    }
}

fn make_block(number: u64, changes: &[Change]) -> Option<Vec<u8>> {
    // This spares a snapshot the encoding.
    if changes.iter().any(|change| change.bytes() > BLOCK_BYTES) {
        return None;
    }
    let record = encode(&(number, changes));
    let mut block = encode(&(checksum(&record), &record[..]));
    (block.len() <= BLOCK_BYTES).then(|| {
        block.resize(BLOCK_BYTES, 0);
        block
    })
}

fn read_block(block: &[u8]) -> Option<(u64, Vec<Change>)> {
    let (sum, record): (u64, &[u8]) = decode(block, FILE).ok()?;
    decode(record, FILE).ok().filter(|_| checksum(record) == sum)
}
