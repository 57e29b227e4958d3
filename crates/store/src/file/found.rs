//! Taking charge of the files that are on the disk at the start.

use std::{
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::Arc,
};

use reshard_base::{Context, Error, Result};
use reshard_wire::{Seal, chain::Link};

use super::{
    ExtentFile, Files, PROBE, SUFFIX, Slot,
    reading::{read_header, unreadable},
};
use crate::{
    coded::Coded,
    disk::Disk,
    fault::Fault,
    header::{DeltaFrame, HEADER_BYTES, HEADER_START_BYTES, Header, Label, read_link},
    parity::{MAX_BODY_BYTES, Shape},
};

/// A file that was on the disk at the start.
pub(crate) enum Found {
    /// It is known which extent or delta it holds. Its bytes aren't checked yet, but it may have a `flaw` already.
    Named { seal: Seal, link: Option<Link>, file: ExtentFile, flaw: Option<String> },
    /// Its header and the copy of that are wrong, or it `is_unread` because the disk gave an error instead. `claim` is
    /// what stands in the seal's place.
    Nameless { claim: Option<Seal>, file: ExtentFile, why: String, is_unread: bool },
}

impl Found {
    pub fn file(&self) -> &ExtentFile {
        let (Self::Named { file, .. } | Self::Nameless { file, .. }) = self;
        file
    }
}

impl Files {
    /// Takes charge of all the files that the folder lists at the start.
    pub(super) fn adopt_all(self: &Arc<Self>) -> Result<Vec<Found>> {
        let (paths, flaw) = self.list_unknown()?;
        flaw.as_ref()
            .inspect(|why| tracing::error!(why, "the folder hides some extents, and will be listed again"));
        let found = paths.into_iter().map(|path| self.adopt_listed(path)).collect::<Result<Vec<_>>>()?;
        flaw.is_none().then(|| self.known.lock().take());
        Ok(found.into_iter().flatten().collect())
    }

    /// Whether the disk has given an error in every listing of the folder so far.
    pub(crate) fn may_hide_files(&self) -> bool {
        self.known.lock().is_some()
    }

    /// Lists the folder again, and hands `keep` each file that an error has hidden until now.
    pub(crate) fn adopt_hidden(self: &Arc<Self>, mut keep: impl FnMut(Found)) -> Result<()> {
        let (paths, flaw) = self.list_unknown()?;
        for path in paths {
            // This process may have deleted one of its own since the listing.
            if !self.disk.attributes(&path).is_err_and(|error| error.kind() == ErrorKind::NotFound) {
                self.adopt_listed(path)?.into_iter().for_each(&mut keep);
            }
        }
        flaw.is_none().then(|| self.known.lock().take());
        Ok(())
    }

    /// The extent files that this process doesn't know yet, and the damage that has ended the listing, if any.
    fn list_unknown(&self) -> Result<(Vec<PathBuf>, Option<String>)> {
        let (mut paths, mut flaw, dir) = (Vec::new(), None, self.disk.dir());
        for path in self.disk.list()? {
            match path.map_err(|error| Fault::of_file(format!("listing {dir:?}"), error)) {
                Ok(path) => paths.push(path),
                Err(Fault::Damaged(why)) => flaw = Some(why),
                Err(fault) => return Err(fault.into()),
            }
        }
        let known = self.known.lock();
        let is_unknown = |path: &PathBuf| known.as_ref().is_some_and(|known| !known.contains(path));
        paths.retain(|path| path.extension().is_some_and(|suffix| suffix == SUFFIX) && is_unknown(path));
        Ok((paths, flaw))
    }

    /// [`Self::adopt`] for a file that is new to this process. An earlier one's probe is deleted.
    fn adopt_listed(self: &Arc<Self>, path: PathBuf) -> Result<Option<Found>> {
        if path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(PROBE)) {
            self.remove(&path);
            return Ok(None);
        }
        let found = self.adopt(path.clone())?;
        self.known.lock().as_mut().map(|known| known.insert(path));
        Ok(found)
    }

    /// Finds out what a file holds. A spare is deleted.
    ///
    /// A missing permission is an error and no damage: the operator can give it back, and all bytes are then there.
    pub(crate) fn adopt(self: &Arc<Self>, path: PathBuf) -> Result<Option<Found>> {
        let mut file_len = 0;
        let header = self.disk.read(&path).and_then(|file| {
            file_len = (file.size()? as usize).min(Shape { body_len: MAX_BODY_BYTES }.file_len());
            read_header(&*file)
        });
        let header = match header {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                return Err(Error::from(error).context(format!("reading {path:?}")));
            }
            header => header,
        };
        let is_unread = header.is_err();
        let (mut label, mut has_tail, mut flaw) = match header.map_err(|error| unreadable(&path, error)) {
            Ok(header) => (header.label().context(|| format!("reading {path:?}"))?, header.has_tail(), None),
            Err(Fault::Damaged(why)) => (Label::Damaged(None), false, Some(why)),
            Err(fault) => return Err(fault.into()),
        };
        if let Label::Damaged(_) = label {
            flaw.get_or_insert_with(|| format!("the header of {path:?} is wrong"));
            let second = self.second_header(&path, file_len).or_else(|| self.link_in_body(&path, file_len));
            (label, has_tail) = second.unwrap_or((label, false));
        }
        let (seal, link, coded) = match label {
            Label::Extent(seal) => (seal, None, None),
            Label::Coded(seal, coded) => (seal, None, Some(coded)),
            Label::Delta(link) => (link.seal.clone(), Some(link), None),
            Label::Damaged(claim) => {
                let file = self.account_for(Slot::new(path, file_len.saturating_sub(HEADER_BYTES), false));
                return Ok(Some(Found::Nameless { claim, file, why: flaw.unwrap_or_default(), is_unread }));
            }
            Label::Spare => {
                self.remove(&path);
                return Ok(None);
            }
        };
        let whole_len = coded.map_or(seal.len as usize, Coded::body_len);
        let body_len = link.as_ref().map_or(whole_len, |link| DeltaFrame::of(link).len());
        let _room_for_base = link.as_ref().map(|_| self.headroom.keep_for(seal.len));
        let file = self.account_for(Slot { _room_for_base, coded, ..Slot::new(path, body_len, has_tail) });
        link.as_ref().inspect(|_| file.never_reuse());
        let is_short = file_len < file.slot().file_len();
        let flaw = flaw.or(is_short.then(|| format!("{:?} is too short", file.path())));
        Ok(Some(Found::Named { seal, link, file, flaw }))
    }

    fn account_for(self: &Arc<Self>, slot: Slot) -> ExtentFile {
        if self.budget.claim(slot.bytes()).is_err() {
            *self.overdraft.lock() += slot.bytes();
        }
        self.hold(slot)
    }

    /// What the header's copy in the file's tail says, and that there is a tail.
    fn second_header(&self, path: &Path, file_len: usize) -> Option<(Label, bool)> {
        let (place, mut header) = (Shape::of_file(file_len)?.second_header(), Header([0; HEADER_BYTES]));
        let start = &mut header.0[..HEADER_START_BYTES];
        self.disk.read(path).and_then(|file| file.read_at(start, place.start)).ok()?;
        let label = header.label().ok().filter(|label| !matches!(label, Label::Damaged(_) | Label::Spare));
        Some((label?, true))
    }

    /// The link at the start of the body if the file is a delta's, and whether the file has a tail.
    fn link_in_body(&self, path: &Path, file_len: usize) -> Option<(Label, bool)> {
        let mut start = vec![0; file_len.checked_sub(HEADER_BYTES)?.min(HEADER_BYTES)];
        self.disk.read(path).and_then(|file| file.read_at(&mut start, HEADER_BYTES)).ok()?;
        let link = read_link(&start)?;
        let body_len = DeltaFrame::of(&link).len();
        // A whole extent's bytes could look like a link, but hardly like one that also gives the file's length.
        let has_tail = Shape { body_len }.file_len() == file_len;
        (has_tail || HEADER_BYTES + body_len == file_len).then_some((Label::Delta(link), has_tail))
    }
}
