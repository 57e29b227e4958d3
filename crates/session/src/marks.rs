//! The highest version numbers that a client has been told.
//!
//! A forced majority can lose a model's last commits. Until the model commits again, its newest version is then older
//! than one that some clients know, and they must not be given it as the latest.

use std::collections::BTreeMap;

use reshard_base::{Error, Result};
use reshard_wire::{
    Selector, VersionInfo,
    limits::{BAND, GROUPS_PER_ERA},
    message::{CatalogRequest, CatalogResponse},
};

/// What a client knew of a model when a call began.
#[derive(Clone, Copy, Default)]
pub struct Mark {
    read: u64,
    /// The last version that its own writers committed.
    committed: u64,
    /// The highest number that a call has given to its caller. Unlike `read`, it leaves out work in the background.
    returned: u64,
}

impl Mark {
    /// The highest version that the client's user has been told of.
    pub fn told(self) -> u64 {
        self.returned.max(self.committed)
    }

    /// Checks the version that a call gave as the latest.
    pub fn check(self, model: &str, number: u64) -> Result<()> {
        let seen = self.read.max(self.committed);
        if number >= seen {
            return Ok(());
        }
        Err(Error::conflict(format!(
            "this client has seen version {seen} of model {model:?}, which a forced majority of the voters has lost; \
             wait for the next version, or ask for an older one by its number"
        )))
    }
}

#[derive(Default)]
pub struct Marks {
    by_model: BTreeMap<String, Mark>,
    /// For each model, the last writer group that this client joined.
    groups: BTreeMap<String, u64>,
    /// For each model, the highest version that this client has read or committed, and the era of that commit.
    contents: BTreeMap<String, (u64, u64)>,
}

impl Marks {
    pub fn of(&self, model: &str) -> Mark {
        self.by_model.get(model).copied().unwrap_or_default()
    }

    pub fn note_read(&mut self, model: &str, number: u64) {
        if number > self.of(model).read {
            self.by_model.entry(model.to_owned()).or_default().read = number;
        }
    }

    /// Notes a number that a call gives to its caller.
    pub fn note_returned(&mut self, model: &str, number: u64) {
        if number > self.of(model).returned {
            self.by_model.entry(model.to_owned()).or_default().returned = number;
        }
        self.note_read(model, number);
    }

    /// Notes which era a version is from, and refuses it if this client may know other contents for its number.
    pub fn note_version(&mut self, model: &str, version: &VersionInfo) -> Result<()> {
        self.note_contents(model, version.number, version.publish.group, version.reverted_to.is_some())
    }

    /// Other contents take a model which only lost voters knew, and which has started again. Its groups are of a later era.
    fn note_contents(&mut self, model: &str, number: u64, group: u64, is_revert: bool) -> Result<()> {
        // A revert has the group of its original. If a force came between the two, the revert's number has leapt.
        let written_in = group / GROUPS_PER_ERA;
        let committed_in = if is_revert { written_in.max(number / BAND) } else { written_in };
        match self.contents.get(model) {
            Some(&(seen, era)) if number <= seen && written_in > era => {
                return Err(Error::conflict(format!(
                    "this client has seen versions of model {model:?} up to {seen}, which a forced majority of the \
                     voters has lost, and {number} now names other contents; connect again to use it"
                )));
            }
            Some(&(seen, _)) if number <= seen => {}
            _ => _ = self.contents.insert(model.to_owned(), (number, committed_in)),
        }
        Ok(())
    }

    /// The mark against which the answer to `request` is checked.
    pub(super) fn before(&self, request: &CatalogRequest) -> Mark {
        use CatalogRequest::{Info, Latest, Resolve};
        match request {
            Latest { model }
            | Info { model, selector: Selector::Latest }
            | Resolve { model, selector: Selector::Latest, .. } => self.of(model),
            _ => Mark::default(),
        }
    }

    /// Checks an answer, and notes its numbers.
    pub(super) fn after(
        &mut self,
        mark: Mark,
        request: &CatalogRequest,
        response: &mut CatalogResponse,
    ) -> Result<()> {
        use {CatalogRequest::*, CatalogResponse::*};
        match (request, response) {
            (Latest { model }, Numbers(numbers)) => {
                // A commit that was acknowledged has been the latest, even if it is now gone like a removed one.
                let latest = numbers.first().copied().unwrap_or(0);
                if mark.read <= latest && latest < mark.committed {
                    *numbers = vec![mark.committed];
                    return Ok(());
                }
                mark.check(model, latest)?;
                self.note_returned(model, latest);
            }
            (Versions { model, .. } | Revert { model, .. } | Promote { model, .. }, Numbers(numbers)) => {
                self.note_returned(model, numbers.last().copied().unwrap_or(0))
            }
            (Info { model, .. } | Resolve { model, .. }, Resolved(resolved)) => {
                mark.check(model, resolved.version.number)?;
                self.note_version(model, &resolved.version)?;
                self.note_read(model, resolved.version.number);
                if matches!(request, Info { .. }) {
                    self.note_returned(model, resolved.version.number);
                }
            }
            (CatalogRequest::Models, CatalogResponse::Models(models)) => {
                models.iter().for_each(|model| self.note_returned(&model.name, model.latest.unwrap_or(0)));
            }
            (Open(opening), Opened(opened)) => _ = self.groups.insert(opening.model.clone(), opened.group),
            (Receipt(receipt), Committed { version, .. }) => {
                if let Some((model, _)) =
                    self.groups.iter().find(|(_, group)| **group == receipt.publish.group)
                {
                    let model = model.clone();
                    // The commit stands whatever this client knew, so it is not refused.
                    _ = self.note_contents(&model, *version, receipt.publish.group, false);
                    let mark = self.by_model.entry(model).or_default();
                    mark.committed = mark.committed.max(*version);
                }
            }
            _ => {}
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_that_was_seen_is_refused_from_a_later_era() {
        let mut marks = Marks::default();
        assert_eq!(marks.note_contents("m", 2, 7, false), Ok(()));
        assert_eq!(marks.note_contents("m", 1, 5, false), Ok(()));
        assert!(marks.note_contents("m", 2, GROUPS_PER_ERA + 1, false).is_err());
        assert_eq!(marks.note_contents("m", 3, GROUPS_PER_ERA + 1, false), Ok(()));
    }
}
