//! Small files in a node's folder that have a checksum, and that the node can do without.

use std::{
    ffi::OsStr,
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use reshard_base::{checksum, decode, encode};
use reshard_net::replace_file;
use serde::{Serialize, de::DeserializeOwned};

const SUM_BYTES: usize = size_of::<u64>();

/// What the file holds. One that can't be trusted counts as none. `what` completes "this node forgets ...".
pub(crate) fn load<T: DeserializeOwned + Default>(path: &Path, what: &str) -> T {
    read(path).unwrap_or_else(|error| {
        if error.kind() != ErrorKind::NotFound {
            tracing::warn!("cannot use {:?}, so this node forgets {what}: {error}", reshard_net::shown(path));
        }
        T::default()
    })
}

fn read<T: DeserializeOwned>(path: &Path) -> io::Result<T> {
    let bytes = fs::read(path)?;
    match bytes.split_first_chunk::<SUM_BYTES>() {
        Some((sum, record)) if u64::from_le_bytes(*sum) == checksum(record) => {
            decode(record, "its record").map_err(io::Error::other)
        }
        _ => Err(io::Error::other("it is damaged")),
    }
}

fn summed(value: &impl Serialize) -> Vec<u8> {
    let record = encode(value);
    [&checksum(&record).to_le_bytes()[..], &record].concat()
}

/// Writes the file in place, with no sync. A crash of the machine may leave the old value, or a damaged file.
pub(crate) fn overwrite(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let (bytes, mut file) =
        (summed(value), File::options().create(true).write(true).truncate(false).mode(0o600).open(path)?);
    file.write_all(&bytes)?;
    file.set_len(bytes.len() as u64)
}

/// Replaces the file in one step.
pub(crate) fn save(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let folder = File::open(path.parent().expect("the file is in a folder"))?;
    let name = path.file_name().and_then(OsStr::to_str).expect("the node names its own files");
    replace_file(&folder, name, |file| file.write_all(&summed(value)))
}

#[cfg(test)]
mod tests {
    /// The Raft crate pins the records of `seen`.
    #[test]
    fn golden_records_keep_their_bytes() {
        reshard_golden::Positional::default()
            .frozen::<reshard_base::FeatureLevel>("Level")
            .frozen::<crate::revoked::Saved>("Revoked")
            .check("frozen.txt");
    }
}
