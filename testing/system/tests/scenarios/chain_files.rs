//! A trainer whose versions make a chain, and the files of that chain as the tests read and harm them.

use std::{fs, ops::Range, os::unix::fs::FileExt, path::PathBuf};

use reshard_base::{checksum, decode};
use reshard_wire::{Seal, chain::Link};

use crate::{
    common::{WAIT, tensors::Model},
    damage::{BLOCK_BYTES, extent_files, spoil_parity},
    rig::*,
};

/// Two chunks, in one extent.
pub const BYTES: u64 = 2 * MIB;
pub const STORES: [usize; 2] = [1, 2];

/// Changes about one byte in three hundred.
pub fn train(model: &mut Model, seed: u64) {
    let (mut random, bytes) = (fastrand::Rng::with_seed(seed), &mut model.get_mut("w").unwrap().bytes);
    for _ in 0..bytes.len() / 300 {
        let place = random.usize(..bytes.len());
        bytes[place] ^= 1;
    }
}

/// What version `number` of a [`Trainer`] is.
pub fn model(number: u64) -> Model {
    let mut model = sized(0, BYTES);
    (2..=number).for_each(|step| train(&mut model, step));
    model
}

/// One rank, which publishes a model that changes a little each time.
pub struct Trainer {
    ranks: [Rank; 1],
    model: Model,
    pub version: u64,
}

impl Trainer {
    /// Opens a new writer, which carries on after `version`.
    pub async fn launch(rig: &Rig, version: u64) -> Self {
        let model = model(version);
        Self { ranks: [Rank::open(&rig.store, &model, 0, 1).await], model, version }
    }

    pub async fn run_to(&mut self, last: u64) {
        while self.version < last {
            self.version += 1;
            (self.version > 1).then(|| train(&mut self.model, self.version));
            assert_eq!(commit(&mut self.ranks, &self.model).await, self.version);
        }
    }

    pub async fn close(self) {
        let [rank] = self.ranks;
        rank.writer.close(WAIT).await.unwrap();
    }
}

pub async fn check(rig: &Rig, versions: impl IntoIterator<Item = u64>) {
    for version in versions {
        rig.check(version, &model(version)).await;
    }
}

/// A file of a whole extent or of a delta, by its header.
#[derive(Clone, Debug)]
pub struct File {
    pub path: PathBuf,
    pub seal: Seal,
    pub link: Option<Link>,
}

impl File {
    fn read(path: PathBuf) -> Option<Self> {
        let bytes = fs::read(&path).ok()?;
        let (magic, fields) = (bytes.get(8..15)?, bytes.get(16..HEADER_BYTES)?);
        let link = (magic == b"RSHDDLT")
            .then(|| decode::<reshard_wire::chain::LinkRecord>(fields, "a link").unwrap().into());
        (link.is_some() || magic == b"RSHDEXT").then(|| Self {
            path,
            seal: decode::<reshard_wire::SealRecord>(fields, "a seal").unwrap().into(),
            link,
        })
    }

    /// The version, if one trainer has published them all.
    pub fn version(&self) -> u64 {
        self.seal.id.publish.sequence + 1
    }

    /// The id of the store that has it.
    pub fn store_id(&self) -> u64 {
        let record = fs::read(self.path.parent().unwrap().with_file_name("node.json")).unwrap();
        serde_json::from_slice::<serde_json::Value>(&record).unwrap()["id"].as_u64().unwrap()
    }

    /// Flips a bit in the middle of what belongs to one of the two chunks, and spoils the file's parity.
    pub fn harm_chunk(&self, chunk: usize) {
        self.harm_beyond_parity(self.contents().len() * (2 * chunk + 1) / 4);
    }

    /// Flips a bit of this byte of the extent or the delta, and spoils the file's parity.
    pub fn harm_beyond_parity(&self, at: usize) {
        self.rewrite(|bytes| {
            bytes[self.contents().start + at] ^= 4;
            spoil_parity(bytes, self.contents().end - HEADER_BYTES);
        });
    }

    /// Inverts these blocks of the file, and spoils its parity. The header's copy goes with the header, which is block 0.
    pub fn spoil_blocks(&self, blocks: Range<usize>) {
        self.rewrite(|bytes| {
            let end = bytes.len();
            let second_header = if blocks.start == 0 { end - 512..end } else { 0..0 };
            let places = (blocks.start * BLOCK_BYTES..blocks.end * BLOCK_BYTES).chain(second_header);
            places.for_each(|at| bytes[at] ^= 0xff);
            spoil_parity(bytes, self.contents().end - HEADER_BYTES);
        });
    }

    /// Zeroes one block, as a disk would: nothing that the file system knows of the file changes.
    pub fn rot(&self, block: usize) {
        let file = fs::File::options().write(true).open(&self.path).unwrap();
        let modified = file.metadata().unwrap().modified().unwrap();
        file.write_all_at(&[0; BLOCK_BYTES], (block * BLOCK_BYTES) as u64).unwrap();
        file.set_modified(modified).unwrap();
    }

    /// Where the extent or the delta is in the file.
    pub fn contents(&self) -> Range<usize> {
        let (skipped, len) =
            self.link.as_ref().map_or((0, self.seal.len), |link| (link.record().len(), link.len));
        HEADER_BYTES + skipped..HEADER_BYTES + skipped + len as usize
    }

    pub fn cut_to(&self, len: u64) {
        fs::File::options().write(true).open(&self.path).unwrap().set_len(len).unwrap();
    }

    pub fn zero_header(&self) {
        self.rewrite(|bytes| bytes[..HEADER_BYTES].fill(0));
    }

    fn rewrite(&self, change: impl FnOnce(&mut [u8])) {
        let mut bytes = fs::read(&self.path).unwrap();
        change(&mut bytes);
        fs::write(&self.path, bytes).unwrap();
    }

    /// Writes the whole file that compacting at this delta would make.
    pub fn compacted(&self) -> Self {
        let mut bytes = [&[0; 8], b"RSHDEXT\x01", &self.seal.record()[..]].concat();
        bytes.resize(HEADER_BYTES, 0);
        let sum = checksum(&bytes[8..]);
        bytes[..8].copy_from_slice(&sum.to_le_bytes());
        bytes.extend(&model(self.version())["w"].bytes);
        let path = self.path.with_file_name("compacted.extent");
        fs::write(&path, bytes).unwrap();
        Self { path, seal: self.seal.clone(), link: None }
    }
}

/// Oldest first.
pub fn files(rig: &Rig, host: usize) -> Vec<File> {
    let mut files: Vec<_> = extent_files(rig, host).into_iter().filter_map(File::read).collect();
    files.sort_by_key(|file| (file.seal.id, file.link.is_none()));
    files
}

/// The versions of a store's whole files, and of its deltas.
pub fn versions_on(rig: &Rig, host: usize) -> (Vec<u64>, Vec<u64>) {
    let (wholes, deltas): (Vec<_>, Vec<_>) =
        files(rig, host).into_iter().partition(|file| file.link.is_none());
    (wholes.iter().map(File::version).collect(), deltas.iter().map(File::version).collect())
}

pub fn crash(rig: &Rig, hosts: &[usize]) {
    hosts.iter().for_each(|host| rig.kill(*host));
    hosts.iter().for_each(|host| rig.start(*host).unwrap());
}

/// Checks that each of the two stores can give these versions without the other.
pub async fn check_each_store(rig: &Rig, stores: [usize; 2], versions: &[u64]) {
    for host in stores {
        rig.kill(host);
        check(rig, versions.iter().copied()).await;
        rig.start(host).unwrap();
    }
}
