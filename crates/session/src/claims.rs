//! How a hold that a node took for a reader outlives that node, even if the reader is paused.
//!
//! With each hold the node gives its reader a *claim*: descriptors that the reader keeps until it is done. The kernel keeps
//! them for a paused process, and closes them for a dead one. A listed reader has a claim too, under an id that no hold has.
//!
//! | Descriptor | What it does |
//! |---|---|
//! | A locked file beside the node's socket, named after the hold | The node's next process renews the holds whose files are still locked. |
//! | The node's lifeline | The leader sees it close only once the node and these readers are all gone. |
//!
//! A missing file proves nothing, since a cleaner of /tmp may have deleted it. So the folder has a *token*, an empty file with a
//! random name from which the node's id as a holder follows. The token is replaced whenever a file has gone missing, and
//! then nobody disowns the holds that were taken under the old id.

use std::{
    collections::BTreeSet,
    ffi::OsString,
    fs::{self, File, TryLockError},
    io,
    os::fd::OwnedFd,
    path::{Path, PathBuf},
    time::Duration,
};

use parking_lot::{Mutex, MutexGuard};
use reshard_base::{Error, Result};
use reshard_wire::HoldId;

/// How long a renewal waits for the folder, whose disk may hang, before it goes by its last survey.
pub(crate) const SURVEY_WITHIN: Duration = Duration::from_secs(1);
/// How long a hold waits for its claim, before it does without.
pub(crate) const CLAIM_WITHIN: Duration = Duration::from_secs(5);

const TOKEN_PREFIX: &str = "token.";

/// A lifeline's name, and its descriptor if readers can be given that.
pub(crate) type SharedLifeline = (u64, Option<OwnedFd>);

/// The claims that readers have, from this process or an earlier one.
#[derive(Clone, Default)]
pub(crate) struct Survey {
    pub holds: BTreeSet<HoldId>,
    /// Whether each of them has the present lifeline. Only then would its end show that none is left.
    pub all_have_lifeline: bool,
    /// The holds whose last claims it has found closed.
    pub closed: BTreeSet<HoldId>,
    /// No claim that was made under this token is missing.
    pub token: Option<u64>,
}

#[derive(Default)]
struct State {
    lifeline: Option<SharedLifeline>,
    /// The files that should be there.
    files: BTreeSet<OsString>,
    /// The last token that this process made.
    own_token: Option<u64>,
}

/// The folder of one node's claims. Its calls may block.
pub(crate) struct Claims {
    folder: PathBuf,
    /// Locked while the folder is used, so that a survey neither misses a new claim nor deletes it.
    state: Mutex<State>,
}

impl Claims {
    pub fn beside(socket: &Path) -> Self {
        Self { folder: socket.with_added_extension("holds"), state: Mutex::default() }
    }

    /// Gives this lifeline to readers from now on.
    pub fn set_lifeline(&self, lifeline: SharedLifeline) {
        self.state.lock().lifeline = Some(lifeline);
    }

    /// Makes a claim's descriptors. `serial` tells it from the other claims on the hold.
    pub fn make(&self, hold: HoldId, serial: u64, with_lifeline: bool) -> Result<Vec<OwnedFd>> {
        let State { lifeline, files, .. } = &mut *self.lock()?;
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
        let descriptors = make().map_err(|error| self.failure(&error.message))?;
        files.extend(path.file_name().map(Into::into));
        Ok(descriptors)
    }

    /// Finds the claims that readers still have, and deletes the files of the others. If the folder has no valid token, it
    /// gets the `spare` one.
    pub fn survey(&self, spare: Option<u64>) -> Result<Survey> {
        let mut state = self.lock()?;
        let present = state.lifeline.as_ref().map(|(name, _)| *name);
        let mut survey = Survey { all_have_lifeline: true, ..Survey::default() };
        let (names, mut locked) = (self.list()?, BTreeSet::new());
        for name in &names {
            let (path, text) = (self.folder.join(name), name.to_str().unwrap_or_default());
            match parse_token(text) {
                Some(token) if state.files.is_subset(&names) => survey.token = Some(token),
                Some(_) => fs::remove_file(&path)?,
                None => {}
            }
            let Some((hold, lifeline)) = parse(text) else { continue };
            // NFS gives an exclusive lock only on a file that is open for writing.
            match File::options().read(true).write(true).open(&path)?.try_lock() {
                Ok(()) => {
                    state.files.remove(name);
                    survey.closed.insert(hold);
                    _ = fs::remove_file(path);
                }
                Err(TryLockError::WouldBlock) => {
                    locked.insert(name.clone());
                    survey.holds.insert(hold);
                    survey.all_have_lifeline &= present == Some(lifeline);
                }
                Err(TryLockError::Error(error)) => return Err(error.into()),
            }
        }
        state.files = locked;
        survey.closed.retain(|hold| !survey.holds.contains(hold));
        if survey.token.is_none() {
            state.own_token = spare.filter(|token| self.make_token(*token).is_ok());
            survey.token = state.own_token;
        }
        // This fails unless it is empty.
        _ = fs::remove_dir(&self.folder);
        Ok(survey)
    }

    /// Deletes the folder if it has only its token, for a node that leaves no hold to disown.
    ///
    /// An earlier process's token stays, since the catalog may still have holds that were taken under it.
    pub fn remove(&self) -> Result<()> {
        if let Survey { token: Some(token), holds, .. } = self.survey(None)?
            && holds.is_empty()
            && self.lock()?.own_token == Some(token)
        {
            fs::remove_file(self.token_path(token))?;
            fs::remove_dir(&self.folder)?;
        }
        Ok(())
    }

    fn lock(&self) -> Result<MutexGuard<'_, State>> {
        self.state.try_lock_for(SURVEY_WITHIN).ok_or_else(|| self.failure("it hangs"))
    }

    fn list(&self) -> io::Result<BTreeSet<OsString>> {
        match fs::read_dir(&self.folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeSet::new()),
            entries => entries?.map(|entry| Ok(entry?.file_name())).collect(),
        }
    }

    fn make_token(&self, token: u64) -> Result<File> {
        reshard_net::make_private_dir(&self.folder)?;
        Ok(File::create_new(self.token_path(token))?)
    }

    fn token_path(&self, token: u64) -> PathBuf {
        self.folder.join(format!("{TOKEN_PREFIX}{token:x}"))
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

fn parse_token(name: &str) -> Option<u64> {
    u64::from_str_radix(name.strip_prefix(TOKEN_PREFIX)?, 16).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_outlasts_its_node_but_not_the_loss_of_any_file() {
        for doomed in [TOKEN_PREFIX, "7-"] {
            let dir = tempfile::tempdir().unwrap();
            let start = || Claims::beside(&dir.path().join("node.sock"));
            assert_eq!(start().survey(Some(1)).unwrap().token, Some(1));
            let (_claim, node) = (start().make(HoldId(7), 0, false).unwrap(), start());
            assert_eq!(node.survey(Some(2)).unwrap().token, Some(1));
            let name = node.list().unwrap().into_iter().find(|it| it.to_str().unwrap().starts_with(doomed));
            fs::remove_file(node.folder.join(name.unwrap())).unwrap();
            assert_eq!(node.survey(Some(3)).unwrap().token, Some(3));
            assert_eq!(start().survey(None).unwrap().token, Some(3));
        }
    }

    #[test]
    fn only_the_process_that_made_a_token_deletes_it() {
        let dir = tempfile::tempdir().unwrap();
        let [maker, heir] = [1, 2].map(|spare| {
            let node = Claims::beside(&dir.path().join("node.sock"));
            assert_eq!(node.survey(Some(spare)).unwrap().token, Some(1));
            node
        });
        heir.remove().unwrap();
        assert_eq!(heir.survey(None).unwrap().token, Some(1));
        maker.remove().unwrap();
        assert!(!maker.folder.exists());
    }
}
