//! A model's pins, which can be looked up both ways however many there are.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize, Serializer};

#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "BTreeMap<String, u64>")]
pub(super) struct Pins {
    by_name: BTreeMap<String, u64>,
    by_version: BTreeSet<(u64, String)>,
}

impl Pins {
    /// The version that has this pin.
    pub fn get(&self, name: &str) -> Option<u64> {
        self.by_name.get(name).copied()
    }

    pub fn by_name(&self) -> &BTreeMap<String, u64> {
        &self.by_name
    }

    /// The pins on one version, in order.
    pub fn on(&self, number: u64) -> impl Iterator<Item = &String> {
        let from_it_on = self.by_version.range((number, String::new())..);
        from_it_on.take_while(move |(pinned, _)| *pinned == number).map(|(_, name)| name)
    }

    /// Returns the version that had the name.
    pub fn insert(&mut self, name: String, number: u64) -> Option<u64> {
        let before = self.remove(&name);
        self.by_version.insert((number, name.clone()));
        self.by_name.insert(name, number);
        before
    }

    /// Returns the version that had the name.
    pub fn remove(&mut self, name: &str) -> Option<u64> {
        let (name, number) = self.by_name.remove_entry(name)?;
        self.by_version.remove(&(number, name));
        Some(number)
    }
}

impl From<BTreeMap<String, u64>> for Pins {
    fn from(by_name: BTreeMap<String, u64>) -> Self {
        Self { by_version: by_name.iter().map(|(name, number)| (*number, name.clone())).collect(), by_name }
    }
}

impl Serialize for Pins {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.by_name.serialize(serializer)
    }
}
