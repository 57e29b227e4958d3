//! The bytes of commands and snapshots on a voter's disk. Each one says which format it has, since a log
//! that an earlier release began holds several.

mod format_1;
mod format_2;
mod format_3;
mod upgrade;

use reshard_base::{Error, Result, decode, wire};
use serde::{Serialize, de::DeserializeOwned};

use super::{Catalog, Command};
use reshard_wire::FeatureLevels;

/// The format that this release writes.
const FORMAT: u8 = 4;
/// Comes before the format's number. Format 1 has no such header and starts with a varint, and postcard never
/// writes these bytes for one: they are zero with a needless second byte.
const MARK: [u8; 2] = [0x80, 0x00];

impl Command {
    /// The command's bytes in the log.
    pub fn to_stored(&self) -> Vec<u8> {
        write(self)
    }

    /// Reads a command of any released format.
    pub fn from_stored(bytes: &[u8]) -> Result<Self> {
        let command = read::<_, format_3::Command, format_2::Command, format_1::Command>(
            bytes,
            "a command in the catalog's log",
        )?;
        if let Self::RaiseLevel { to } = command {
            FeatureLevels::own().check_stored(to)?;
        }
        Ok(command)
    }
}

impl Catalog {
    /// The catalog's bytes in a snapshot.
    pub fn to_stored(&self) -> Vec<u8> {
        write(self)
    }

    /// Reads a snapshot of any released format.
    pub fn from_stored(bytes: &[u8]) -> Result<Self> {
        let catalog: Self = read::<_, format_3::Catalog, format_2::Catalog, format_1::Catalog>(
            bytes,
            "the catalog's snapshot",
        )?;
        FeatureLevels::own().check_stored(catalog.feature_level())?;
        Ok(catalog)
    }
}

fn write(value: &impl Serialize) -> Vec<u8> {
    wire::encode_after([&MARK[..], &[FORMAT]].concat(), value)
}

fn read<Live, Format3, Format2, Format1>(bytes: &[u8], what: &str) -> Result<Live>
where
    Live: DeserializeOwned + Serialize,
    Format3: DeserializeOwned + Serialize,
    Format2: DeserializeOwned + Into<Format3>,
    Format1: DeserializeOwned + Into<Format2>,
{
    let old: Format3 = match bytes.strip_prefix(&MARK).and_then(<[u8]>::split_first) {
        None => decode::<Format1>(bytes, what)?.into().into(),
        Some((2, value)) => decode::<Format2>(value, what)?.into(),
        Some((3, value)) => decode(value, what)?,
        // A voter that skipped a field would go on with another catalog than the rest.
        Some((&FORMAT, value)) => return wire::decode_whole(value, what),
        Some((format, _)) => {
            return Err(Error::invalid(format!(
                "{what} has format {format}, and this release reads 1 to {FORMAT}"
            )));
        }
    };
    wire::decode(&wire::encode(&old), what)
}

#[cfg(test)]
mod tests {
    use reshard_golden::{Golden, Positional};

    use super::*;

    fn header(format: u8, bytes: &[u8]) -> Vec<u8> {
        [&MARK[..], &[format], bytes].concat()
    }

    /// The fixtures pin what stored bytes mean. This also pins the variants that no fixture has, and converts each.
    #[test]
    fn format_2_keeps_every_variant_and_field() {
        Positional::default()
            .record::<format_2::Command>("Command", |bytes| Command::from_stored(&header(2, bytes)).map(drop))
            .record::<format_2::Catalog>("Catalog", |bytes| Catalog::from_stored(&header(2, bytes)).map(drop))
            .check("format-2.txt");
    }

    #[test]
    fn format_3_keeps_every_variant_and_field() {
        Positional::default()
            .record::<format_3::Command>("Command", |bytes| Command::from_stored(&header(3, bytes)).map(drop))
            .record::<format_3::Catalog>("Catalog", |bytes| Catalog::from_stored(&header(3, bytes)).map(drop))
            .check("format-3.txt");
    }

    /// Digests and extents' files hold the first two, and both ends of a pull checksum the third.
    #[test]
    fn golden_records_keep_their_bytes() {
        Positional::default()
            .frozen::<reshard_wire::SealRecord>("SealRecord")
            .frozen::<reshard_wire::chain::LinkRecord>("LinkRecord")
            .frozen::<reshard_wire::message::Shapes>("Shapes")
            .check("frozen.txt");
    }

    #[test]
    fn golden_commands_and_snapshots_are_still_read() {
        Golden::default().logged::<Command>("Command", Command::level).stored::<Catalog>("Catalog").check();
    }
}
