//! Reading a node's extent files. It shares no code with the store but the checksum, and asks no process.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, Read},
    path::{Path, PathBuf},
};

use reshard_base::{Context, Error, Result, checksum};
use reshard_client::VersionInfo;
use serde::{Deserialize, Serialize};

use crate::{
    models::tally,
    record::{Clock, Event, Recorder},
};

pub const HEADER_BYTES: usize = 4096;
const MAGIC: &[u8] = b"RSHDEXT\x01";
pub const CHUNK_BYTES: usize = 1 << 20;
/// An extent may move to another file or node during one pass, but not again during the next.
const PASSES: usize = 2;

/// An extent whose header and bytes match their checksums.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Extent {
    /// The writer group, and the publish's place in it.
    pub publish: (u64, u64),
    pub index: u64,
    pub tally: u64,
}

impl Extent {
    /// Whether this is one of that version's.
    pub fn is_of(&self, version: &VersionInfo) -> bool {
        self.publish == (version.publish.group, version.publish.sequence)
    }
}

/// The extent files in a node's folder.
pub fn files(node: &Path) -> Result<Vec<PathBuf>> {
    let folder = node.join("extents");
    let paths = fs::read_dir(&folder).and_then(|items| items.map(|item| Ok(item?.path())).collect());
    match paths {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        paths => paths.context(|| format!("cannot list {folder:?}")),
    }
}

/// The intact extents in each of these nodes' folders, with their files. The nodes may be running.
pub fn find(nodes: &[&Path]) -> Result<Vec<BTreeMap<Extent, PathBuf>>> {
    let mut found = vec![(BTreeMap::new(), BTreeSet::new()); nodes.len()];
    for _ in 0..PASSES {
        for (node, (extents, verified)) in nodes.iter().zip(&mut found) {
            for path in files(node)? {
                let Some((file, header)) = open(&path) else { continue };
                if !verified.contains(&header)
                    && let Some(extent) = verify(file, &header)
                {
                    extents.insert(extent, path);
                    verified.insert(header);
                }
            }
        }
    }
    Ok(found.into_iter().map(|(extents, _)| extents).collect())
}

/// The intact extents in one node's folder.
fn list(node: &Path) -> Result<Vec<Extent>> {
    Ok(find(&[node])?.into_iter().flat_map(BTreeMap::into_keys).collect())
}

/// Runs `reshard chaos --list-extents`.
pub fn write_listing(node: &Path, survey: &str, out: &Path) -> Result<()> {
    // Its id tells two nodes from one that was listed twice.
    let path = node.join("node.json");
    let identity =
        fs::read(&path).map_err(|error| Error::invalid(format!("cannot read {path:?}: {error}")))?;
    let identity = serde_json::from_slice::<serde_json::Value>(&identity).ok();
    let id = identity.as_ref().and_then(|identity| identity.get("id"));
    let id = id.ok_or_else(|| Error::invalid(format!("{path:?} names no node")))?;
    let recorder = Recorder::create(out, "extents", Clock::set_now())?;
    let from = recorder.now();
    recorder
        .write(from, Event::Listing { survey: survey.to_owned(), node: id.to_string(), extents: list(node)? })
}

fn open(path: &Path) -> Option<(File, Vec<u8>)> {
    let (mut file, mut header) = (File::open(path).ok()?, vec![0; HEADER_BYTES]);
    file.read_exact(&mut header).ok().map(|()| (file, header))
}

/// The header holds its own checksum, the magic, and then varints: group, sequence, index, length, the number
/// of chunks, and each chunk's checksum.
fn verify(mut file: File, header: &[u8]) -> Option<Extent> {
    let (sum, rest) = header.split_first_chunk()?;
    let mut fields = rest.strip_prefix(MAGIC).filter(|_| u64::from_le_bytes(*sum) == checksum(rest))?;
    let mut next = || varint(&mut fields);
    let (publish, index, mut left, chunks) = ((next()?, next()?), next()?, next()?, next()?);
    let (mut buffer, mut total) = (vec![0; left.min(CHUNK_BYTES as u64) as usize], 0u64);
    for _ in 0..chunks {
        let chunk = &mut buffer[..left.min(CHUNK_BYTES as u64) as usize];
        file.read_exact(chunk).ok()?;
        next().filter(|sum| *sum == checksum(chunk))?;
        (total, left) = (total.wrapping_add(tally(chunk)), left - chunk.len() as u64);
    }
    (left == 0).then_some(Extent { publish, index, tally: total })
}

fn varint(bytes: &mut &[u8]) -> Option<u64> {
    let len = bytes.iter().take(10).position(|byte| byte & 0x80 == 0)? + 1;
    let digits = bytes.split_off(..len)?;
    Some(digits.iter().rev().fold(0, |value, byte| value << 7 | u64::from(byte & 0x7f)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_intact_files_are_listed() {
        let body = vec![7; CHUNK_BYTES + 10];
        let sums: Vec<_> = body.chunks(CHUNK_BYTES).map(checksum).collect();
        let mut header =
            [MAGIC, &reshard_base::encode(&(300u64, 2u64, 5u32, body.len() as u32, sums))].concat();
        header.resize(HEADER_BYTES - 8, 0);
        let file = [&checksum(&header).to_le_bytes()[..], &header, &body].concat();
        let node = tempfile::tempdir().unwrap();
        fs::create_dir(node.path().join("extents")).unwrap();
        let listed = |bytes: &[u8]| {
            fs::write(node.path().join("extents/a.extent"), bytes).unwrap();
            list(node.path()).unwrap()
        };
        assert_eq!(listed(&file), [Extent { publish: (300, 2), index: 5, tally: tally(&body) }]);
        assert_eq!(listed(&file[..file.len() - 1]), []);
        for at in [0, 17, HEADER_BYTES, file.len() - 1] {
            let mut flipped = file.clone();
            flipped[at] ^= 1;
            assert_eq!(listed(&flipped), [], "byte {at}");
        }
    }
}
