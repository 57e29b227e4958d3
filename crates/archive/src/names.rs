//! The keys of an archive's objects, below its prefix.

use std::fmt;

use reshard_base::Hash;
use reshard_wire::message::ManifestName;

use crate::Origin;

/// The longest model name that is its own folder's name.
const MAX_PLAIN_BYTES: usize = 128;

/// A model's name may be any text, and a key may not.
fn model_folder(model: &str) -> String {
    let is_plain = model.len() <= MAX_PLAIN_BYTES
        && model.starts_with(|it: char| it.is_ascii_alphanumeric())
        && model.chars().all(|it| it.is_ascii_alphanumeric() || ".-_".contains(it));
    if is_plain { model.to_owned() } else { format!("_{}", Hash::of(model.as_bytes())) }
}

/// The folder of one model's manifests, or of all.
pub(crate) fn manifests_folder(model: Option<&str>) -> String {
    model.map_or("versions".into(), |model| format!("versions/{}", model_folder(model)))
}

/// Orders the manifests of one version. Two share a number only on a server without conditional writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Revision {
    pub number: u64,
    pub archived_ms: u64,
}

/// All that a manifest's key says.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key {
    pub model_folder: String,
    pub series: u64,
    pub number: u64,
    pub id: Hash,
}

impl Key {
    pub fn of(name: &ManifestName) -> Self {
        Self {
            model_folder: model_folder(&name.model),
            series: name.series,
            number: name.number,
            id: name.id,
        }
    }

    /// It is `None` for any object that is no manifest.
    pub fn parse(key: &str) -> Option<Self> {
        let [_, model_folder, series, file] = Vec::from_iter(key.split('/')).try_into().ok()?;
        let (number, id) = file.strip_suffix(".json")?.split_once('-')?;
        let parsed = Self {
            model_folder: model_folder.to_owned(),
            series: u64::from_str_radix(series, 16).ok()?,
            number: number.parse().ok()?,
            id: Hash(u128::from_str_radix(id, 16).ok()?.to_be_bytes()),
        };
        (parsed.manifest() == key).then_some(parsed)
    }

    pub fn manifest(&self) -> String {
        let Self { model_folder, series, number, id } = self;
        format!("versions/{model_folder}/{series:016x}/{number:020}-{id}.json")
    }

    /// The folder of the manifest's revisions.
    pub fn revisions(&self) -> String {
        self.manifest().trim_end_matches(".json").to_owned()
    }

    pub fn revision(&self, Revision { number, archived_ms }: Revision) -> String {
        format!("{}/{number:020}-{archived_ms:020}.revision", self.revisions())
    }

    /// It is `None` for any object that is no revision.
    pub fn parse_revision(key: &str) -> Option<(Self, Revision)> {
        let (folder, file) = key.strip_suffix(".revision")?.rsplit_once('/')?;
        let (number, archived_ms) = file.split_once('-')?;
        let revision = Revision { number: number.parse().ok()?, archived_ms: archived_ms.parse().ok()? };
        Some((Self::parse(&format!("{folder}.json"))?, revision))
    }

    /// The version's origin, unless its manifest names another.
    pub fn as_origin(&self) -> Origin {
        Origin { series: self.series, version: self.number }
    }

    /// The key of the mark that a version of this model was removed.
    pub fn removal(&self, Origin { series, version }: Origin) -> String {
        format!("versions/{}/{series:016x}/{version:020}.removed", self.model_folder)
    }

    /// The same mark outside all series' folders, since a copy of the version may outlast any of those.
    pub fn lasting_removal(&self, Origin { series, version }: Origin) -> String {
        format!("versions/{}/removed/{version:020}-{series:016x}.removed", self.model_folder)
    }

    /// The model's folder and the version that a mark of either kind names.
    pub fn parse_removal(key: &str) -> Option<(String, Origin)> {
        let [_, model_folder, series, file] = Vec::from_iter(key.split('/')).try_into().ok()?;
        let name = file.strip_suffix(".removed")?;
        let (number, series) = name.split_once('-').unwrap_or((name, series));
        let origin = Origin { series: u64::from_str_radix(series, 16).ok()?, version: number.parse().ok()? };
        Some((model_folder.to_owned(), origin))
    }

    /// The key of an object in the same series.
    pub fn object(&self, name: Hash) -> String {
        format!("objects/{}/{:016x}/{name}", self.model_folder, self.series)
    }
}

/// All that the key of a record of pins says.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RecordKey {
    pub model_folder: String,
    pub series: u64,
    pub changes: u64,
    /// The highest number that the series had archived.
    pub newest: u64,
}

impl RecordKey {
    /// It is `None` for any other object.
    pub fn parse(key: &str) -> Option<Self> {
        let [_, model_folder, series, file] = Vec::from_iter(key.split('/')).try_into().ok()?;
        let (changes, newest) = file.strip_suffix(".pins")?.split_once('-')?;
        let parsed = Self {
            model_folder: model_folder.to_owned(),
            series: u64::from_str_radix(series, 16).ok()?,
            changes: changes.parse().ok()?,
            newest: newest.parse().ok()?,
        };
        (parsed.to_string() == key).then_some(parsed)
    }
}

impl fmt::Display for RecordKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { model_folder, series, changes, newest } = self;
        write!(formatter, "versions/{model_folder}/{series:016x}/{changes:020}-{newest:020}.pins")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_model_name_gets_one_folder_of_its_own() {
        let hashed = model_folder("a/b");
        let models = ["a", "a/b", "..", "é", &hashed, &"x".repeat(512)];
        let keys =
            models.map(|it| Key { model_folder: model_folder(it), series: 1, number: 2, id: Hash::of(&[]) });
        assert!(
            keys.iter()
                .all(|key| Key::parse(&key.manifest()).as_ref() == Some(key) && key.manifest().len() < 256)
        );
        assert_eq!(BTreeSet::from(keys).len(), models.len());
    }
}
