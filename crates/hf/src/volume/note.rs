//! A local note of what an export has begun in a bucket.
//!
//! A bucket can't tell a killed export from a paused one. The note can, since it is locked for as long as its process lives.

use std::{
    fs::{self, File},
    io::{BufReader, Write},
    path::{Path, PathBuf},
};

use reshard_base::{Error, ErrorKind, Hash, Result, random_u64};
use reshard_objects::Bucket;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

/// Something that stays in the bucket if its export is killed.
#[derive(Serialize, Deserialize)]
pub enum Begun {
    Upload { key: String, id: String },
    Lock { key: String, owner: String },
}

/// Dropping it removes it.
pub struct Note {
    path: PathBuf,
    file: File,
}

impl Note {
    pub fn new(url: &Path) -> Result<Self> {
        let folder = reshard_net::runtime_dir()?;
        let path = folder.join(format!("{}{:016x}", prefix(url), random_u64()));
        let file: NamedTempFile = tempfile::Builder::new().append(true).tempfile_in(folder)?;
        file.as_file().lock()?;
        Ok(Self { file: file.persist(&path).map_err(|failure| failure.error)?, path })
    }

    pub fn add(&self, begun: &Begun) {
        if let Err(error) = (&self.file).write_all(&serde_json::to_vec(begun).expect("it is plain data")) {
            tracing::warn!("cannot write {:?}: {error}", self.path);
        }
    }

    /// Undoes what the killed exports to this URL have begun. A lock is noted last, so it goes only once none of its
    /// owner's uploads can be completed.
    pub async fn clear_abandoned(bucket: &Bucket, url: &Path) -> Result<()> {
        for entry in fs::read_dir(reshard_net::runtime_dir()?)?.flatten() {
            if entry.file_name().to_string_lossy().starts_with(&prefix(url))
                && let Ok(file) = File::options().read(true).write(true).open(entry.path())
                && file.try_lock().is_ok()
            {
                for begun in serde_json::Deserializer::from_reader(BufReader::new(&file)).into_iter() {
                    // The last record may be torn, and what it names was then never sent.
                    let Ok(begun) = begun else { break };
                    undo(bucket, begun).await?;
                }
                _ = fs::remove_file(entry.path());
            }
        }
        Ok(())
    }
}

impl Drop for Note {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
    }
}

async fn undo(bucket: &Bucket, begun: Begun) -> Result<()> {
    match begun {
        Begun::Upload { key, id } => bucket.abort_upload(&key, &id).await,
        Begun::Lock { key, owner } => match bucket.get(&key).await {
            Ok(found) if found == owner => bucket.delete_present(&key).await.map(drop),
            Ok(_) | Err(Error { kind: ErrorKind::NotFound, .. }) => Ok(()),
            Err(error) => Err(error),
        },
    }
}

fn prefix(url: &Path) -> String {
    format!("export-{}-", Hash::of(url.as_os_str().as_encoded_bytes()))
}
