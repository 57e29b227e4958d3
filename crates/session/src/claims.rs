//! How a hold that a node took for a reader outlives that node, even if the reader is paused.
//!
//! With each hold the node gives its reader a *claim*: descriptors that the reader keeps until it is done. The kernel keeps
//! them for a paused process, and closes them for a dead one. A listed reader has a claim too, under an id that no hold has.
//!
//! | Descriptor | What it does |
//! |---|---|
//! | A locked file beside the node's socket, named after the hold | The node's next process renews the holds whose files are still locked. |
//! | The node's lifeline | The leader sees it close only once the node and these readers are all gone. |

use std::{
    collections::BTreeSet,
    fs::{self, File, TryLockError},
    io,
    os::fd::OwnedFd,
    path::{Path, PathBuf},
    time::Duration,
};

use parking_lot::Mutex;
use reshard_base::{Error, Result};
use reshard_proto::HoldId;

/// How long a renewal waits for the folder, whose disk may hang, before it goes by its last survey.
pub(crate) const SURVEY_WITHIN: Duration = Duration::from_secs(1);
/// How long a hold waits for its claim, before it does without.
pub(crate) const CLAIM_WITHIN: Duration = Duration::from_secs(5);

/// A lifeline's name, and its descriptor if readers can be given that.
pub(crate) type SharedLifeline = (u64, Option<OwnedFd>);

/// The claims that readers have, from this process or an earlier one.
#[derive(Clone, Default)]
pub(crate) struct Survey {
    pub holds: BTreeSet<HoldId>,
    /// Whether each of them has the present lifeline. Only then would its end show that none is left.
    pub all_have_lifeline: bool,
}

/// The folder of one node's claims. Its calls may block.
pub(crate) struct Claims {
    folder: PathBuf,
    /// Locked while the folder is used, so that a survey neither misses a new claim nor deletes it.
    lifeline: Mutex<Option<SharedLifeline>>,
}

impl Claims {
    pub fn beside(socket: &Path) -> Self {
        Self { folder: socket.with_added_extension("holds"), lifeline: Mutex::default() }
    }

    /// Gives this lifeline to readers from now on.
    pub fn set_lifeline(&self, lifeline: SharedLifeline) {
        *self.lifeline.lock() = Some(lifeline);
    }

    /// Makes a claim's descriptors. `serial` tells it from the other claims on the hold.
    pub fn make(&self, hold: HoldId, serial: u64, with_lifeline: bool) -> Result<Vec<OwnedFd>> {
        let lifeline = self.lifeline.try_lock_for(SURVEY_WITHIN).ok_or_else(|| self.failure("it hangs"))?;
        let shared = lifeline.as_ref().and_then(|(name, fd)| Some((*name, fd.as_ref()?)));
        let (name, fd) = shared.filter(|_| with_lifeline).unzip();
        let path = self.folder.join(format!("{:x}-{:x}-{serial:x}", hold.0, name.unwrap_or(0)));
        let make = || -> Result<_> {
            reshard_net::make_private_dir(&self.folder)?;
            File::create_new(&path)?;
            // Only for reading, since the reader has no business filling this disk.
            let file = File::open(&path)?;
            file.try_lock_shared().map_err(io::Error::from)?;
            Ok([file.into()].into_iter().chain(fd.map(OwnedFd::try_clone).transpose()?).collect())
        };
        make().map_err(|error| self.failure(&error.message))
    }

    /// Finds the claims that readers still have, and deletes the files of the others.
    pub fn survey(&self) -> Result<Survey> {
        let lifeline = self.lifeline.try_lock_for(SURVEY_WITHIN).ok_or_else(|| self.failure("it hangs"))?;
        let present = lifeline.as_ref().map(|(name, _)| *name);
        let mut survey = Survey { all_have_lifeline: true, ..Survey::default() };
        let entries = match fs::read_dir(&self.folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(survey),
            entries => entries?,
        };
        for entry in entries {
            let entry = entry?;
            let Some((hold, name)) = entry.file_name().to_str().and_then(parse) else { continue };
            // NFS gives an exclusive lock only on a file that is open for writing.
            match File::options().read(true).write(true).open(entry.path())?.try_lock() {
                Ok(()) => _ = fs::remove_file(entry.path()),
                Err(TryLockError::WouldBlock) => {
                    survey.holds.insert(hold);
                    survey.all_have_lifeline &= present == Some(name);
                }
                Err(TryLockError::Error(error)) => return Err(error.into()),
            }
        }
        // This fails unless it is empty.
        _ = fs::remove_dir(&self.folder);
        Ok(survey)
    }

    pub fn failure(&self, cause: &str) -> Error {
        Error::unavailable(format!("the node cannot note a hold in {:?}: {cause}", self.folder))
    }
}

/// The hold and the lifeline in a file's name.
fn parse(name: &str) -> Option<(HoldId, u64)> {
    let mut numbers = name.split('-').map(|digits| u64::from_str_radix(digits, 16).ok());
    Some((HoldId(numbers.next()??), numbers.next()??))
}
