//! The file through which this user's clients find a running `reshard up`.
//!
//! Several may run at once. The newest takes the file, and when it stops another takes it over.

use std::{fs, path::PathBuf};

use reshard_base::Result;
use reshard_net::{FolderLock, Url, runtime_dir};

use crate::files;

/// Removes the file when dropped, if it still names this cluster.
pub struct Announcement {
    path: PathBuf,
    url: Url,
}

impl Announcement {
    pub fn new(url: &Url) -> Result<Self> {
        let announcement = Self { path: runtime_dir()?.join("up.url"), url: url.clone() };
        let _turn = announcement.take_turn()?;
        files::write_url(&announcement.path, url)?;
        Ok(announcement)
    }

    /// Writes the file again if nobody has it.
    pub fn renew(&self) -> Result<()> {
        let _turn = self.take_turn()?;
        if self.path.exists() { Ok(()) } else { files::write_url(&self.path, &self.url) }
    }

    /// Keeps every other `up` from changing the file until the result is dropped.
    fn take_turn(&self) -> Result<FolderLock> {
        Ok(FolderLock::take(files::parent(&self.path))?)
    }
}

impl Drop for Announcement {
    fn drop(&mut self) {
        if let Ok(_turn) = self.take_turn()
            && files::read_url(&self.path).is_ok_and(|url| url.reveal() == self.url.reveal())
        {
            let _ = fs::remove_file(&self.path);
        }
    }
}
