//! One safetensors file of a checkpoint.

use std::{
    path::{Path, PathBuf},
    thread,
};

use reshard_base::{Context, Error, Result};

use super::{
    header::Header,
    volume::{OpenFile, Volume},
};

/// A remote header takes two round trips, and a checkpoint may have hundreds of files.
const OPENED_AT_ONCE: usize = 16;

pub struct Part {
    pub path: PathBuf,
    pub header: Header,
    pub file: OpenFile,
    /// Where the tensors' bytes start.
    pub data_start: u64,
}

impl Part {
    pub fn open(volume: &Volume, path: &Path) -> Result<Self> {
        let file = volume.open(path)?;
        let (header, data_start) = Header::read(file.reader(), file.bytes())
            .map_err(|error| Error::invalid(error.message))
            .context(|| format!("{path:?}"))?;
        Ok(Self { path: path.to_owned(), header, file, data_start })
    }

    pub fn open_all(volume: &Volume, paths: &[PathBuf]) -> Result<Vec<Self>> {
        if let Volume::Local = volume {
            return paths.iter().map(|path| Self::open(volume, path)).collect();
        }
        let open_together = |paths: &[PathBuf]| {
            thread::scope(|scope| {
                let threads =
                    Vec::from_iter(paths.iter().map(|path| scope.spawn(|| Self::open(volume, path))));
                Vec::from_iter(
                    threads.into_iter().map(|thread| thread.join().expect("opening doesn't panic")),
                )
            })
        };
        paths.chunks(OPENED_AT_ONCE).flat_map(open_together).collect()
    }
}
