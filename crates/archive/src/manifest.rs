//! The small object that makes a version part of an archive.

use std::collections::BTreeMap;

use reshard_base::{Error, ErrorCode, Hash, Result, checksum};
use reshard_wire::message::ArchiveOrigin;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::value::{RawValue, to_raw_value};

use crate::{FORMAT, damaged};

/// An archived version. The fields are stored under these names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Its model.
    pub model: String,
    /// Its number.
    pub version: u64,
    /// Tells it from any other version with that number.
    #[serde(with = "hexadecimal")]
    pub id: Hash,
    /// The training step that its writers gave.
    pub step: Option<i64>,
    /// The text of the JSON that they gave.
    pub meta: Option<String>,
    /// The launch that published it.
    pub run: String,
    /// The pins that it had when it was archived.
    pub pins: Vec<String>,
    /// Its size.
    pub bytes: u64,
    /// When it was committed, in Unix milliseconds.
    pub time_ms: u64,
    /// When it was archived.
    pub archived_ms: u64,
    /// The object that has its layout.
    #[serde(with = "hexadecimal")]
    pub layout: Hash,
    /// The object that lists its extents' objects.
    #[serde(with = "hexadecimal")]
    pub extents: Hash,
    /// By the name of a series, the highest number that it supersedes there. Release 0.5 didn't record that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub follows: Option<BTreeMap<String, u64>>,
    /// The id of the archived version of which it is only a copy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copy_of: Option<String>,
    /// Its origin, if that is in another series.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<Origin>,
    /// Whether it is a copy of what was the newest version.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_newest: bool,
    /// The pins on this version and on the archived ones before it. Release 0.5 didn't record them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub model_pins: Option<Pins>,
    /// How many changes its series' record of pins had by then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pin_changes: Option<u64>,
    /// A hash of the job that has started from an id, and of that id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub job: Option<String>,
    /// Above that of any manifest of the version that its writer has seen. It is 0 for the first, unless that was pushed.
    #[serde(default, skip_serializing_if = "reshard_base::wire::is_default")]
    pub revision: u64,
}

/// A model's pins, each with its version.
pub type Pins = BTreeMap<String, Origin>;

/// The stored form of an [`ArchiveOrigin`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Origin {
    #[serde(with = "series_name")]
    pub(crate) series: u64,
    pub(crate) version: u64,
}

impl From<ArchiveOrigin> for Origin {
    fn from(ArchiveOrigin { series, number }: ArchiveOrigin) -> Self {
        Self { series, version: number }
    }
}

impl From<Origin> for ArchiveOrigin {
    fn from(Origin { series, version }: Origin) -> Self {
        Self { series, number: version }
    }
}

/// Converts pins between their stored form and the catalog's.
pub(crate) fn convert_pins<A: Copy + Into<B>, B>(pins: &BTreeMap<String, A>) -> BTreeMap<String, B> {
    pins.iter().map(|(name, origin)| (name.clone(), (*origin).into())).collect()
}

#[derive(Serialize, Deserialize)]
struct Envelope<'a> {
    format: u32,
    /// Of the text of `manifest`.
    checksum: &'a str,
    #[serde(borrow)]
    manifest: &'a RawValue,
}

/// All that a later format is sure to have.
#[derive(Deserialize)]
struct Numbered {
    format: u32,
}

fn checksum_of(manifest: &RawValue) -> String {
    format!("{:016x}", checksum(manifest.get().as_bytes()))
}

/// Wraps a manifest, or a record of pins.
pub(crate) fn encode(contents: &impl Serialize) -> Vec<u8> {
    let manifest = &to_raw_value(contents).expect("it is plain data");
    let envelope = Envelope { format: FORMAT.into(), checksum: &checksum_of(manifest), manifest };
    serde_json::to_vec(&envelope).expect("it is plain data")
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let malformed = |error| damaged(&format!("a manifest can't be read: {error}"));
    let Numbered { format } = serde_json::from_slice(bytes).map_err(malformed)?;
    if format != u32::from(FORMAT) {
        let message = format!("the manifest has format {format}, which needs a later release of reshard");
        return Err(Error::invalid(message).with_code(ErrorCode::UnknownMessage));
    }
    let Envelope { checksum, manifest, .. } = serde_json::from_slice(bytes).map_err(malformed)?;
    if checksum != checksum_of(manifest) {
        return Err(damaged("a manifest doesn't match its checksum"));
    }
    serde_json::from_str(manifest.get()).map_err(malformed)
}

pub(crate) fn by_series_name(numbers: &BTreeMap<u64, u64>) -> BTreeMap<String, u64> {
    numbers.iter().map(|(series, number)| (series_name(*series), *number)).collect()
}

pub(crate) fn by_series(numbers: &BTreeMap<String, u64>) -> impl Iterator<Item = (u64, u64)> {
    numbers.iter().filter_map(|(name, number)| Some((u64::from_str_radix(name, 16).ok()?, *number)))
}

pub(crate) fn series_name(series: u64) -> String {
    format!("{series:016x}")
}

pub(crate) mod series_name {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(series: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&super::series_name(*series))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        u64::from_str_radix(&String::deserialize(deserializer)?, 16).map_err(D::Error::custom)
    }
}

mod hexadecimal {
    use reshard_base::Hash;
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(hash: &Hash, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(hash)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Hash, D::Error> {
        let number =
            u128::from_str_radix(&String::deserialize(deserializer)?, 16).map_err(D::Error::custom)?;
        Ok(Hash(number.to_be_bytes()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_manifest_with_any_bit_flipped_is_refused() {
        let (id, step, run, pins, bytes, time_ms, archived_ms, layout, extents) = Default::default();
        let (model, meta) = ("m".into(), Some(r#"{"loss": 1.50}"#.into()));
        let manifest = Manifest {
            model,
            version: 3,
            id,
            step,
            meta,
            run,
            pins,
            bytes,
            time_ms,
            archived_ms,
            layout,
            extents,
            follows: Some([("00000000000000a1".into(), 2)].into()),
            copy_of: None,
            origin: Some(Origin { series: 0xa1, version: 2 }),
            was_newest: true,
            model_pins: None,
            pin_changes: None,
            job: None,
            revision: 0,
        };
        let bytes = encode(&manifest);
        assert_eq!(decode::<Manifest>(&bytes), Ok(manifest));
        for bit in 0..8 * bytes.len() {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(decode::<Manifest>(&flipped).is_err(), "bit {bit}");
        }
    }
}
