//! The bytes of commands and snapshots on a voter's disk. Each one says which format it has, since a log
//! that an earlier release began holds several.

mod convert;
mod format_1;
mod format_2;
mod format_3;
mod upgrade;

use reshard_base::{Error, Result, decode, encode};
use serde::{Serialize, de::DeserializeOwned};

use self::convert::Stores;
use super::{Catalog, Command};

/// The format that this release writes.
const FORMAT: u8 = 3;
/// Comes before the format's number. Format 1 has no such header and starts with a varint, and postcard never
/// writes these bytes for one: they are zero with a needless second byte.
const MARK: [u8; 2] = [0x80, 0x00];

impl Command {
    /// The command's bytes in the log.
    pub fn to_stored(&self) -> Vec<u8> {
        write(&format_3::Command::store(self))
    }

    /// Reads a command of any released format.
    pub fn from_stored(bytes: &[u8]) -> Result<Self> {
        read::<format_3::Command, format_2::Command, format_1::Command>(
            bytes,
            "a command in the catalog's log",
        )
        .map(Stores::load)
    }
}

impl Catalog {
    /// The catalog's bytes in a snapshot.
    pub fn to_stored(&self) -> Vec<u8> {
        write(&format_3::Catalog::store(self))
    }

    /// Reads a snapshot of any released format.
    pub fn from_stored(bytes: &[u8]) -> Result<Self> {
        read::<format_3::Catalog, format_2::Catalog, format_1::Catalog>(bytes, "the catalog's snapshot")
            .map(Stores::load)
    }
}

fn write(value: &impl Serialize) -> Vec<u8> {
    encode(&(MARK, FORMAT, value))
}

fn read<Current, Format2, Format1>(bytes: &[u8], what: &str) -> Result<Current>
where
    Current: DeserializeOwned,
    Format2: DeserializeOwned + Into<Current>,
    Format1: DeserializeOwned + Into<Format2>,
{
    match bytes.strip_prefix(&MARK).and_then(<[u8]>::split_first) {
        None => decode::<Format1>(bytes, what).map(|old| old.into().into()),
        Some((2, value)) => decode::<Format2>(value, what).map(Into::into),
        Some((&FORMAT, value)) => decode(value, what),
        Some((format, _)) => {
            Err(Error::invalid(format!("{what} has format {format}, and this release reads 1 to {FORMAT}")))
        }
    }
}

#[cfg(test)]
mod tests {
    use reshard_golden::Golden;

    use super::*;

    /// The fixtures pin what stored bytes mean. This also pins the variants that no fixture has.
    #[test]
    fn format_2_keeps_every_variant_and_field() {
        let advice = "A stored type has changed. Format 2 is released, so freeze its form of that type";
        Golden::default()
            .message::<format_2::Command>("Command")
            .message::<format_2::Catalog>("Catalog")
            .check("format-2.txt", advice);
    }

    #[test]
    fn format_3_keeps_every_variant_and_field() {
        let advice = "A stored type has changed. Add a format 4 instead, unless format 3 is unreleased";
        Golden::default()
            .message::<format_3::Command>("Command")
            .message::<format_3::Catalog>("Catalog")
            .check("format-3.txt", advice);
    }
}
