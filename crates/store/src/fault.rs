//! Why a store can't give an extent's bytes.

use std::io;

use reshard_base::Error;
use rustix::io::Errno;

#[derive(Debug)]
pub(super) enum Fault {
    /// The store has no such bytes.
    Absent(String),
    /// The store has a file for them, which is wrong or which the disk can't read.
    Damaged(String),
    /// Another store may have them, and didn't answer.
    Unreachable(String),
    /// This process lacks something, such as memory or descriptors. It says nothing about the bytes.
    Failed(Error),
}

impl Fault {
    /// Sorts an error from reading one file.
    pub fn of_file(what: String, error: io::Error) -> Self {
        match is_damage(&error) {
            true => Self::Damaged(format!("{what}: {error}")),
            false => Self::Failed(Error::from(error).context(what)),
        }
    }
}

/// Whether an error from reading one file says that the file is damaged.
///
/// File systems report damage in many ways: ext4 alone has `EIO`, `EBADMSG` and `EUCLEAN`, and a wrong bit in an
/// inode can give almost any other. Quarantine destroys nothing, so it is the safe side to err on.
pub(super) fn is_damage(error: &io::Error) -> bool {
    let of_the_process = [Errno::MFILE, Errno::NFILE, Errno::NOMEM, Errno::INTR, Errno::AGAIN];
    Errno::from_io_error(error).is_none_or(|errno| !of_the_process.contains(&errno))
}

impl From<Error> for Fault {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

/// Peers are told only what to do next: to look elsewhere, or that the sources of a repair are at fault.
impl From<Fault> for Error {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::Absent(why) | Fault::Damaged(why) => Self::not_found(why),
            Fault::Unreachable(why) => Self::conflict(why),
            Fault::Failed(error) => error,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bad_inode_is_damage_and_a_lack_of_descriptors_is_not() {
        let is_damage =
            |errno: Errno| matches!(Fault::of_file("a file".into(), errno.into()), Fault::Damaged(_));
        assert!(
            [Errno::IO, Errno::BADMSG, Errno::UCLEAN, Errno::STALE, Errno::NOENT].into_iter().all(is_damage)
        );
        assert!(![Errno::MFILE, Errno::NFILE, Errno::NOMEM].into_iter().any(is_damage));
    }
}
