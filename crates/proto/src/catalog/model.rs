//! One model's versions, pins and retention.

use std::collections::BTreeMap;

use reshard_base::{Error, Result};

use super::{Commit, NewGroup};
use crate::{Durability, ModelSummary, Placed, Selector, Settings, VersionInfo, limits::MAX_VERSION};

/// A committed version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version {
    /// Its description. The pins are kept in the model.
    pub info: VersionInfo,
    /// Its manifest.
    pub extents: Vec<Placed>,
    pub(super) holds: u64,
    /// Removed by a user: hidden from new readers, and deleted when the last hold goes.
    pub(super) removed: bool,
}

/// A named series of versions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Model {
    pub(super) name: String,
    /// Its settings.
    pub settings: Settings,
    /// The highest number ever committed, or 0. Removing versions doesn't lower it.
    pub latest: u64,
    /// The versions that still exist.
    pub versions: BTreeMap<u64, Version>,
    pub(super) pins: BTreeMap<String, u64>,
    /// Its open writer group.
    pub group: Option<u64>,
    /// Whether a user has removed it, and nobody has used the name since.
    pub removed: bool,
}

impl Model {
    pub(super) fn new(name: &str) -> Self {
        Self {
            name: name.to_owned(),
            settings: Settings::default(),
            latest: 0,
            versions: BTreeMap::new(),
            pins: BTreeMap::new(),
            group: None,
            removed: false,
        }
    }

    /// The versions that a new reader can get, oldest first.
    pub fn visible(&self) -> impl DoubleEndedIterator<Item = &Version> {
        self.versions.values().filter(|version| !version.removed)
    }

    /// The newest version that a new reader can get. It is below [`Self::latest`] if that has been removed.
    pub fn newest(&self) -> Option<u64> {
        self.visible().next_back().map(|version| version.info.number)
    }

    /// The number of the version that `selector` means now.
    pub fn resolve(&self, selector: &Selector) -> Result<u64> {
        let name = &self.name;
        let number = match selector {
            Selector::Number(number) => *number,
            Selector::Pin(pin) => *self.pins.get(pin).ok_or_else(|| self.no_pin(pin))?,
            Selector::Latest if self.latest == 0 => {
                return Err(Error::not_found(format!("model {name:?} has no version yet")));
            }
            Selector::Latest => self.latest,
            Selector::After(after) => self.newest().filter(|newest| newest > after).ok_or_else(|| {
                Error::not_found(format!("model {name:?} has no version after {after} yet"))
            })?,
        };
        match self.versions.get(&number) {
            Some(version) if !version.removed => Ok(number),
            _ => Err(self.no_version(number)),
        }
    }

    /// The model as `ls` shows it.
    pub fn summary(&self) -> ModelSummary {
        ModelSummary {
            name: self.name.clone(),
            latest: (self.latest > 0).then_some(self.latest),
            settings: self.settings,
            versions: self
                .visible()
                .map(|version| VersionInfo { meta: None, ..self.info(version) })
                .collect(),
        }
    }

    pub(super) fn info(&self, version: &Version) -> VersionInfo {
        VersionInfo { pins: self.pins_on(version.info.number).cloned().collect(), ..version.info.clone() }
    }

    pub(super) fn no_version(&self, number: u64) -> Error {
        let (name, latest) = (&self.name, self.latest);
        Error::not_found(match number > latest {
            true => format!("model {name:?} has no version {number} yet; its latest is {latest}"),
            false => format!(
                "version {number} of model {name:?} was deleted or never published; the latest is {latest}"
            ),
        })
    }

    /// Numbers up to `floor` may have been used by commits that were lost.
    pub(super) fn add(&mut self, group: &NewGroup, commit: Commit, floor: u64) -> Result<u64> {
        let (name, latest) = (&self.name, self.latest);
        let number = commit.options.version.unwrap_or(latest.max(floor).saturating_add(1));
        if latest < number && number <= floor {
            return Err(Error::conflict(format!(
                "version {number} of model {name:?} may have named a commit that a forced majority has lost; \
                 numbers go on above {floor}"
            )));
        }
        if number <= latest || number > MAX_VERSION {
            return Err(Error::conflict(format!(
                "version {number} of model {name:?} is taken: numbers only grow, and the latest is {latest}"
            )));
        }
        if let Some(pin) = commit.options.pin {
            if commit.options.move_pin {
                self.pins.remove(&pin);
            }
            self.set_pin(number, pin)?;
        }
        let info = VersionInfo {
            number,
            meta: commit.options.meta,
            run: group.run.clone(),
            time_ms: commit.time_ms,
            pins: Vec::new(),
            bytes: group.bytes,
            durability: commit.durability,
            layout: group.layout,
            publish: commit.publish,
            step: commit.options.step,
        };
        self.versions.insert(number, Version { info, extents: commit.extents, holds: 0, removed: false });
        self.latest = number;
        Ok(number)
    }

    pub(super) fn hold(&mut self, selector: &Selector) -> Result<u64> {
        let number = self.resolve(selector)?;
        self.versions.get_mut(&number).expect("just resolved").holds += 1;
        Ok(number)
    }

    pub(super) fn release(&mut self, number: u64) {
        self.versions.get_mut(&number).expect("a held version exists").holds -= 1;
    }

    pub(super) fn pin(&mut self, number: u64, pin: String) -> Result<()> {
        self.resolve(&Selector::Number(number))?;
        self.set_pin(number, pin)
    }

    pub(super) fn move_pin(&mut self, number: u64, pin: String) -> Result<()> {
        self.resolve(&Selector::Number(number))?;
        self.pins.insert(pin, number);
        Ok(())
    }

    pub(super) fn unpin(&mut self, pin: &str) -> Result<()> {
        self.pins.remove(pin).map(drop).ok_or_else(|| self.no_pin(pin))
    }

    pub(super) fn configure(&mut self, retain: Option<u32>, durability: Option<Durability>) {
        self.removed = false;
        self.settings.retain = retain.unwrap_or(self.settings.retain);
        self.settings.durability = durability.unwrap_or(self.settings.durability);
    }

    /// Removes one version, or all.
    pub(super) fn remove(&mut self, only: Option<u64>) -> Result<()> {
        match only {
            Some(number) => _ = self.resolve(&Selector::Number(number))?,
            None if self.removed => return Err(super::no_model(&self.name)),
            None => {}
        }
        let doomed = |number: u64| only.is_none_or(|only| only == number);
        if let Some((pin, number)) = self.pins.iter().find(|(_, number)| doomed(**number)) {
            let name = &self.name;
            return Err(Error::conflict(format!(
                "version {number} of model {name:?} is pinned as {pin:?}; unpin it first"
            )));
        }
        for (number, version) in &mut self.versions {
            version.removed |= doomed(*number);
        }
        if only.is_none() {
            (self.removed, self.settings) = (true, Settings::default());
        }
        Ok(())
    }

    /// Takes out the versions that are neither retained, pinned nor held.
    pub(super) fn take_unkept(&mut self) -> Vec<Version> {
        let oldest_retained =
            self.visible().nth_back(self.settings.retain as usize - 1).map_or(0, |v| v.info.number);
        let pins = &self.pins;
        let unkept = |number: &u64, version: &mut Version| {
            (version.removed || *number < oldest_retained)
                && version.holds == 0
                && !pins.values().any(|pinned| pinned == number)
        };
        self.versions.extract_if(.., unkept).map(|(_, version)| version).collect()
    }

    /// Moving a pin could let the version that had it be deleted, so the caller must ask for that.
    fn set_pin(&mut self, number: u64, pin: String) -> Result<()> {
        if let Some(other) = self.pins.get(&pin).filter(|other| **other != number) {
            let name = &self.name;
            return Err(Error::conflict(format!(
                "pin {pin:?} is on version {other} of model {name:?}; ask to move it, or unpin it first"
            )));
        }
        self.pins.insert(pin, number);
        Ok(())
    }

    fn pins_on(&self, number: u64) -> impl Iterator<Item = &String> {
        self.pins.iter().filter(move |(_, pinned)| **pinned == number).map(|(pin, _)| pin)
    }

    fn no_pin(&self, pin: &str) -> Error {
        Error::not_found(format!("model {:?} has no pin {pin:?}", self.name))
    }
}
