//! Finding out whether a disk works, apart from any one of its files.

use std::{io, path::Path};

use super::{HEADER_BYTES, Header};
use crate::disk::Disk;

/// A full disk fails if none of so many of its files can be read.
const FILES_TRIED: usize = 8;

/// Writes a small file at `path`, and reads it back. A disk that has no room for it must give back one of its files.
pub(super) fn try_disk(disk: &dyn Disk, path: &Path) -> io::Result<()> {
    let header = Header::of_spare();
    match disk.write(path, true, [&header.0, &header.0, &[]]) {
        Err(error) if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => {
            read_any(disk, path)
        }
        written => written.and_then(|_| read(disk, path, HEADER_BYTES)).and_then(|body| {
            (body == header.0).then_some(()).ok_or_else(|| io::Error::other("it gives back other bytes"))
        }),
    }
}

fn read_any(disk: &dyn Disk, except: &Path) -> io::Result<()> {
    let mut outcome = Ok(());
    let reads = disk.list()?.into_iter().flatten().filter(|it| it != except).map(|it| read(disk, &it, 0));
    // A file that is short or has just been freed shows nothing.
    let tells = |read: &io::Result<_>| {
        !read
            .as_ref()
            .is_err_and(|it| matches!(it.kind(), io::ErrorKind::UnexpectedEof | io::ErrorKind::NotFound))
    };
    for read in reads.filter(tells).take(FILES_TRIED) {
        outcome = read.map(drop);
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}

fn read(disk: &dyn Disk, path: &Path, offset: usize) -> io::Result<[u8; HEADER_BYTES]> {
    let (file, mut bytes) = (disk.read(path)?, [0; HEADER_BYTES]);
    file.forget_cache()?;
    file.read_at(&mut bytes, offset).map(|()| bytes)
}

#[cfg(test)]
mod tests {
    use std::path::PathBuf;

    use rustix::io::Errno;

    use super::*;
    use crate::disk::{Attributes, FileReader, Space};

    /// It has these files, and gives only the one that is called "good".
    struct FullDisk(&'static [&'static str]);

    impl Disk for FullDisk {
        fn dir(&self) -> &Path {
            Path::new("")
        }
        fn list(&self) -> io::Result<Vec<io::Result<PathBuf>>> {
            Ok(self.0.iter().map(|name| Ok(name.into())).collect())
        }
        fn space(&self) -> io::Result<Space> {
            unreachable!()
        }
        fn write(&self, _: &Path, _: bool, _: [&[u8]; 3]) -> io::Result<Attributes> {
            Err(Errno::NOSPC.into())
        }
        fn sync_names(&self) -> io::Result<()> {
            unreachable!()
        }
        fn attributes(&self, _: &Path) -> io::Result<Attributes> {
            unreachable!()
        }
        fn read(&self, path: &Path) -> io::Result<Box<dyn FileReader>> {
            if path == "good" { Ok(Box::new(Self(&[]))) } else { Err(Errno::IO.into()) }
        }
        fn remove(&self, _: &Path) -> io::Result<()> {
            unreachable!()
        }
    }

    impl FileReader for FullDisk {
        fn size(&self) -> io::Result<u64> {
            unreachable!()
        }
        fn read_at(&self, _: &mut [u8], _: usize) -> io::Result<()> {
            Ok(())
        }
        fn sync(&self) -> io::Result<()> {
            unreachable!()
        }
        fn forget_cache(&self) -> io::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn a_full_disk_is_judged_by_the_files_that_it_has() {
        let error = |files| {
            try_disk(&FullDisk(files), Path::new("probe")).err().and_then(|it| Errno::from_io_error(&it))
        };
        assert_eq!([&[][..], &["bad", "good"], &["bad", "bad"]].map(error), [None, None, Some(Errno::IO)]);
    }
}
