//! How users name, describe and keep versions.

use std::{fmt, iter::Sum, str::FromStr};

use reshard_base::{Error, Hash, Result};
use serde::{Deserialize, Serialize};

use crate::{
    PublishId,
    limits::{MAX_META_BYTES, MAX_VERSION, STEP_PREFIX, check_pin},
};

/// Which version a call means.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Selector {
    /// The newest.
    Latest,
    /// The one with this number.
    Number(u64),
    /// The one with this pin.
    Pin(String),
    /// The newest that exists above this number, once there is one.
    After(u64),
    /// The one with this pin, once the pin exists and names another version than this number.
    Changed(String, u64),
    /// The only one that has this training step.
    Step(i64),
}

impl FromStr for Selector {
    type Err = Error;

    /// Digits are a number, and anything else is [a name](Self::named).
    fn from_str(text: &str) -> Result<Self> {
        text.parse().map(Self::Number).or_else(|_| Self::named(text))
    }
}

impl Selector {
    /// A step, spelled as `step:60`, or else a pin's name. A pin from before release 0.7 may be `step:0060`.
    pub fn named(name: &str) -> Result<Self> {
        match name.strip_prefix(STEP_PREFIX).map(str::parse::<i64>) {
            Some(Ok(step)) if name == format!("{STEP_PREFIX}{step}") => Ok(Self::Step(step)),
            Some(Ok(_)) => Ok(Self::Pin(name.to_owned())),
            Some(Err(_)) => Err(Error::invalid(format!(
                "{name:?} names no step; write {STEP_PREFIX} and then a whole number, such as {STEP_PREFIX}60"
            ))),
            None => check_pin(name).map(|()| Self::Pin(name.to_owned())),
        }
    }

    /// Whether a call with it waits until there is such a version.
    pub fn waits(&self) -> bool {
        matches!(self, Self::After(_) | Self::Changed(..))
    }
}

/// What a model's versions survive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Durability {
    /// Two copies in memory: the loss of one node.
    Memory,
    /// Two copies synced to disk: that, and every node losing power at once.
    #[default]
    Disk,
}

impl FromStr for Durability {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text {
            "disk" => Ok(Self::Disk),
            "memory" => Ok(Self::Memory),
            _ => Err(Error::invalid(format!("durability is \"disk\" or \"memory\", not {text:?}"))),
        }
    }
}

impl fmt::Display for Durability {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(if *self == Self::Disk { "disk" } else { "memory" })
    }
}

/// A model's settings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// How many of the newest versions are kept.
    pub retain: u32,
    /// What new versions survive.
    pub durability: Durability,
    /// How many stores hold each extent.
    #[serde(default)]
    pub copies: Copies,
}

/// How many stores hold each extent of a model: two by default, or three.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Copies(u8);

impl Copies {
    /// Any one store may be lost.
    pub const TWO: Self = Self(2);
    /// Any two stores may be lost.
    pub const THREE: Self = Self(3);

    /// Checks a user's number.
    pub fn new(count: u32) -> Result<Self> {
        match count {
            2 => Ok(Self::TWO),
            3 => Ok(Self::THREE),
            _ => Err(Error::invalid(format!("copies is 2 or 3, not {count}"))),
        }
    }

    /// The number. No message can put it out of range.
    pub fn count(self) -> usize {
        self.clamp(Self::TWO, Self::THREE).0.into()
    }

    /// The number as a word.
    pub fn word(self) -> &'static str {
        if self > Self::TWO { "three" } else { "two" }
    }
}

impl Default for Copies {
    fn default() -> Self {
        Self::TWO
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self { retain: 4, durability: Durability::Disk, copies: Copies::TWO }
    }
}

/// What a rank may say about the version that it publishes. Ranks that give a field must agree on it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishOptions {
    /// A number higher than any before. The default is the next one.
    pub version: Option<u64>,
    /// JSON to keep with the version.
    pub meta: Option<String>,
    /// A pin to set in the entry that saves the version.
    pub pin: Option<String>,
    /// The training step. If one rank gives it, all must give the same. It need not grow.
    pub step: Option<i64>,
    /// Whether `pin` may be taken from another version. It is enough that one rank says so.
    pub move_pin: bool,
    /// For a restore from an archive: what was restored, and what the archive had besides.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restored: Option<Box<crate::message::ArchiveDescent>>,
}

impl PublishOptions {
    /// Checks the fields against their limits.
    pub fn check(&self) -> Result<()> {
        if let Some(number) = self.version.filter(|number| !(1..=MAX_VERSION).contains(number)) {
            return Err(Error::invalid(format!("a version number is 1 to {MAX_VERSION}, not {number}")));
        }
        if let Some(len) = self.meta.as_ref().map(String::len).filter(|len| *len > MAX_META_BYTES) {
            return Err(Error::invalid(format!("meta has {len} bytes, and the limit is {MAX_META_BYTES}")));
        }
        if self.restored.as_ref().is_some_and(|it| !it.is_bounded()) {
            return Err(Error::invalid("a restored version names too many series or pins"));
        }
        self.pin.as_deref().map_or(Ok(()), check_pin)
    }
}

/// A committed version, without its manifest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionInfo {
    /// Its number.
    pub number: u64,
    /// The JSON that the writers gave.
    pub meta: Option<String>,
    /// The launch that published it.
    pub run: String,
    /// When it was committed, in Unix milliseconds on the leader's clock.
    pub time_ms: u64,
    /// Its pins.
    pub pins: Vec<String>,
    /// The size of one copy.
    pub bytes: u64,
    /// What it survives.
    pub durability: Durability,
    /// The hash of its layout.
    pub layout: Hash,
    /// The publish that made it.
    pub publish: PublishId,
    /// The training step that the writers gave.
    pub step: Option<i64>,
    /// What it has changed and added. Versions from before release 0.4 have none.
    pub footprint: Option<Footprint>,
    /// If a revert has made it, the version that was first published with its contents. For a parked commit that is the
    /// version which its promotion made.
    pub reverted_to: Option<u64>,
    /// How safe it is.
    #[serde(default)]
    pub state: VersionState,
    /// How many versions its model had lost when this was asked. A reader that sees it grow no longer trusts its base.
    #[serde(default)]
    pub lost_count: u64,
    /// How far its archiving has come, if it was ever due.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive: Option<crate::ArchiveState>,
}

/// How safe a version is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum VersionState {
    /// It has its number and can be read, but its copies have yet to be read back.
    Committed,
    /// Each extent has two copies that their holders have confirmed. So have all versions of earlier formats.
    #[default]
    Saved,
    /// It was committed, and can never be saved.
    Lost,
}

impl VersionState {
    /// The word for it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Committed => "committed",
            Self::Saved => "saved",
            Self::Lost => "lost",
        }
    }
}

impl VersionInfo {
    /// See [`Footprint::changed_fraction`].
    pub fn changed_fraction(&self) -> Option<f64> {
        self.footprint?.changed_fraction()
    }

    /// See [`Footprint::stored_bytes`].
    pub fn stored_bytes(&self) -> Option<u64> {
        Some(self.footprint?.stored_bytes)
    }
}

/// What a version, or a part of one, has changed and added. It is only shown, and nothing is decided by it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footprint {
    /// What one copy has added to the disks, with its files' headers and parity.
    pub stored_bytes: u64,
    /// Its elements. One of 8 bytes counts as two.
    pub elements: u64,
    /// Those that its writers have compared with the version before.
    pub compared: u64,
    /// Those that differed. For an extent that went whole, this is estimated from a sample.
    pub changed: u64,
}

impl Footprint {
    /// The share of the elements that differ from the version before, if all were compared with it.
    pub fn changed_fraction(self) -> Option<f64> {
        (self.compared == self.elements && self.elements > 0)
            .then(|| self.changed as f64 / self.elements as f64)
    }
}

impl Sum for Footprint {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self {
            stored_bytes: sum.stored_bytes.saturating_add(part.stored_bytes),
            elements: sum.elements.saturating_add(part.elements),
            compared: sum.compared.saturating_add(part.compared),
            changed: sum.changed.saturating_add(part.changed),
        })
    }
}

/// A share for people to read, with two digits however small it is.
pub fn percent(fraction: f64) -> String {
    let percent = 100.0 * fraction;
    let decimals = if percent > 0.0 { (1.0 - percent.log10().floor()).clamp(0.0, 9.0) as usize } else { 0 };
    format!("{percent:.decimals$}%")
}
