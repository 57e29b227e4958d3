//! Replacing a small file in one step.

use std::{fs::File, io};

use rustix::{
    fs::{AtFlags, Mode, OFlags, openat, renameat, unlinkat},
    io::Errno,
};

/// The name under which [`replace_file`] writes the file `name`.
pub fn draft_name(name: &str) -> String {
    format!("{name}.new")
}

/// Gives the private file `name` in the open `folder` the bytes that `fill` writes to an empty draft.
///
/// A crash leaves the old file or the whole new one, and the new one survives a loss of power once this has returned.
/// Only one caller at a time may replace a file.
pub fn replace_file<E: From<io::Error>>(
    folder: &File,
    name: &str,
    fill: impl FnOnce(&mut File) -> Result<(), E>,
) -> Result<(), E> {
    let draft = draft_name(name);
    let mut file = create_anew(folder, &draft)?;
    fill(&mut file)?;
    file.sync_all()?;
    renameat(folder, &draft, folder, name).map_err(io::Error::from)?;
    Ok(folder.sync_all()?)
}

/// A draft that a crash has left is not used again, since a file's time of birth tells it from its copies.
fn create_anew(folder: &File, name: &str) -> io::Result<File> {
    match unlinkat(folder, name, AtFlags::empty()) {
        Ok(()) | Err(Errno::NOENT) => {}
        Err(error) => return Err(error.into()),
    }
    let flags = OFlags::RDWR | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    Ok(openat(folder, name, flags, Mode::RUSR | Mode::WUSR)?.into())
}

#[cfg(test)]
mod tests {
    use std::{fs, io::Write};

    use super::*;

    #[test]
    fn a_failed_replacement_leaves_the_old_bytes_and_the_next_has_none_of_its_draft() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, path) = (File::open(dir.path()).unwrap(), dir.path().join("note"));
        replace_file(&folder, "note", |file| file.write_all(b"old")).unwrap();

        let failing = |file: &mut File| file.write_all(b"half of it").and(Err(io::Error::other("cut off")));
        replace_file(&folder, "note", failing).unwrap_err();
        assert_eq!(fs::read(&path).unwrap(), b"old");

        replace_file(&folder, "note", |file| file.write_all(b"new")).unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"new");
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
    }
}
