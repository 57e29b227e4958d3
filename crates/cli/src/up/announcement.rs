//! The file through which this user's clients find a running `reshard up`.
//!
//! Several may run at once. The newest takes the file, and when it stops another takes it over. Its owner keeps it
//! locked, which tells it from the file of one that was killed.

use std::{
    fs::{self, File},
    path::PathBuf,
};

use reshard_base::Result;
use reshard_net::{FolderLock, Url, runtime_dir};

use crate::files;

/// Removes the file when dropped, if it still names this cluster.
pub struct Announcement {
    path: PathBuf,
    url: Url,
    locked: Option<File>,
}

impl Announcement {
    pub fn new(url: &Url) -> Result<Self> {
        let mut announcement = Self { path: runtime_dir()?.join("up.url"), url: url.clone(), locked: None };
        let _turn = announcement.take_turn()?;
        announcement.write()?;
        Ok(announcement)
    }

    /// Writes the file again if nobody has it.
    pub fn renew(&mut self) -> Result<()> {
        let _turn = self.take_turn()?;
        let has_owner = File::open(&self.path).is_ok_and(|file| file.try_lock_shared().is_err());
        if has_owner { Ok(()) } else { self.write() }
    }

    fn write(&mut self) -> Result<()> {
        files::write_url(&self.path, &self.url)?;
        let file = File::options().write(true).open(&self.path)?;
        file.lock()?;
        self.locked = Some(file);
        Ok(())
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
