//! Reading and writing the files that users name.

#![forbid(unsafe_code)]

mod draft;

use std::{
    fs::{self, DirBuilder, File, Permissions},
    io::{self, Read, Write},
    os::unix::{
        ffi::OsStrExt,
        fs::{DirBuilderExt, MetadataExt, PermissionsExt},
    },
    path::{Path, PathBuf},
};

pub use draft::{Draft, sync_folder};
use reshard_base::{Error, ErrorKind, Result};

/// Far above any URL, settings file or index, and it stops a wrong path from filling memory.
pub const MAX_TEXT_BYTES: u64 = 256 << 20;

/// The mode of a file that only its owner may read.
pub const PRIVATE: u32 = 0o600;
/// The mode of a file that follows the user's umask.
pub const ORDINARY: u32 = 0o666;

/// An error about a path that the user gave, where trying again won't help.
pub fn path_error(doing: &str, path: &Path, error: io::Error) -> Error {
    let error = Error::from(error).context(format_args!("cannot {doing} {path:?}"));
    if error.kind == ErrorKind::Full { error } else { Error::invalid(error.message) }
}

/// Whether `path` still names this open file.
pub fn is_at(file: &File, path: &Path) -> bool {
    match (file.metadata(), fs::metadata(path)) {
        (Ok(open), Ok(named)) => (open.dev(), open.ino()) == (named.dev(), named.ino()),
        _ => false,
    }
}

/// The folder that `path` is in.
pub fn parent(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Makes a folder, and those above it, for this user alone.
pub fn create_private_dir(dir: &Path) -> Result<()> {
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(dir)
        .map_err(|error| path_error("create", dir, error))
}

/// A whole file. One of more than `limit` bytes gives `None`.
pub fn read(path: &Path, limit: u64) -> Result<Option<Vec<u8>>> {
    let mut bytes = Vec::new();
    fs::File::open(path)
        .and_then(|file| file.take(limit + 1).read_to_end(&mut bytes))
        .map_err(|error| path_error("read", path, error))?;
    Ok(Some(bytes).filter(|bytes| bytes.len() as u64 <= limit))
}

/// A whole file of text.
pub fn read_text(path: &Path) -> Result<String> {
    decode_text(path, read(path, MAX_TEXT_BYTES)?)
}

/// Takes what [`read`] gave as UTF-8, or in the encoding that its byte-order mark names.
pub fn decode_text(path: &Path, bytes: Option<Vec<u8>>) -> Result<String> {
    let bytes =
        bytes.ok_or_else(|| Error::invalid(format!("{path:?} is longer than {MAX_TEXT_BYTES} bytes")))?;
    let (text, encoding, malformed) = encoding_rs::UTF_8.decode(&bytes);
    if malformed {
        return Err(Error::invalid(format!("cannot read {path:?}: it is not {} text", encoding.name())));
    }
    Ok(text.into_owned())
}

/// Writes one line, which only this user can read.
pub fn write_private(path: &Path, line: &str) -> Result<()> {
    PrivateLine::prepare(path, line)?.commit()
}

/// [`write_private`], up to the step after which others can see the line.
pub enum PrivateLine {
    /// For a regular file, which is replaced whole.
    Draft(Draft),
    /// A device, a pipe or a link is written into, and stays what it is.
    Open(File, PathBuf, String),
}

impl PrivateLine {
    /// Finds what is wrong with the path, and changes nothing.
    pub fn prepare(path: &Path, line: &str) -> Result<Self> {
        let cannot_write = |error| path_error("write", path, error);
        if path.is_dir()
            || !path.file_name().is_some_and(|name| path.as_os_str().as_bytes().ends_with(name.as_bytes()))
        {
            return Err(cannot_write(io::ErrorKind::IsADirectory.into()));
        }
        let line = format!("{line}\n");
        if path.try_exists().map_err(cannot_write)? && (path.is_symlink() || !path.is_file()) {
            let file = File::options().write(true).open(path).map_err(cannot_write)?;
            return Ok(Self::Open(file, path.to_owned(), line));
        }
        Draft::with_bytes(path, PRIVATE, line.as_bytes()).map(Self::Draft)
    }

    /// Writes the line.
    pub fn commit(self) -> Result<()> {
        let write = |mut file: File, line: String| {
            let is_regular = file.metadata()?.is_file();
            if is_regular {
                file.set_permissions(Permissions::from_mode(PRIVATE))?;
                file.set_len(0)?;
            }
            file.write_all(line.as_bytes())?;
            if is_regular { file.sync_all() } else { Ok(()) }
        };
        match self {
            Self::Draft(draft) => Draft::commit([draft]),
            Self::Open(file, path, line) => {
                write(file, line).map_err(|error| path_error("write", &path, error))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{FileTypeExt, symlink};

    use super::*;

    #[test]
    fn a_pipe_and_a_link_are_written_into_and_stay() {
        let folder = tempfile::tempdir().unwrap();
        let [pipe, link, linked] = ["pipe", "link", "linked"].map(|name| folder.path().join(name));
        rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, PRIVATE.into()).unwrap();
        let mut end = File::options().read(true).write(true).open(&pipe).unwrap();
        fs::write(&linked, "something longer").unwrap();
        symlink(&linked, &link).unwrap();
        [&pipe, &link].into_iter().for_each(|path| write_private(path, "new").unwrap());

        assert!(pipe.metadata().unwrap().file_type().is_fifo() && link.is_symlink());
        let mut line = [0; 4];
        end.read_exact(&mut line).unwrap();
        assert_eq!((&line[..], &fs::read(&linked).unwrap()[..]), (&b"new\n"[..], &b"new\n"[..]));
        assert_eq!(linked.metadata().unwrap().mode() & 0o777, PRIVATE);
    }
}
