//! Messages with tagged fields, which may grow but lose nothing.
//!
//! `tests/golden/wire/after-V.txt` has the samples that were added while the workspace's version was V. Only the current
//! version's file is ever written, so raising the version for a release freezes that release's samples.

use std::{
    collections::{BTreeMap, BTreeSet},
    env, fs,
    path::Path,
};

use minicbor::{Decoder, data::Type};
use reshard_base::{Error, FeatureLevel, FeatureLevels, Result, wire};
use serde::{Serialize, de::DeserializeOwned};

use crate::{WRITE_VARIABLE, hex, sampler::Sampling};

/// Decodes a message, and encodes it again.
type Echo = fn(&[u8]) -> Result<Vec<u8>>;
type Read = fn(&[u8]) -> Result<()>;
/// Decodes a command, and gives the level that it waits for.
type LevelOf = Box<dyn Fn(&[u8]) -> FeatureLevel>;

/// The name of the line that has a release's highest feature level.
const LEVEL: &str = "FeatureLevel";

/// The samples of some messages.
#[derive(Default)]
pub struct Golden {
    sampling: Sampling,
    /// One line for each sample: its message, the variant that it is there for, and its bytes.
    lines: BTreeSet<String>,
    echoes: BTreeMap<&'static str, Echo>,
    readers: BTreeMap<&'static str, Read>,
    /// The messages whose readers skip no field.
    stored: BTreeSet<&'static str>,
    levels: BTreeMap<&'static str, LevelOf>,
    /// The fields and variants that went with an earlier protocol.
    dropped: Vec<&'static str>,
}

impl Golden {
    /// Has fields of this name take this value, whose encoding is a string of bytes that decoding checks.
    pub fn with(mut self, field: &'static str, value: &impl Serialize) -> Self {
        let bytes = wire::encode(value);
        self.sampling.bytes_by_field.insert(field, Decoder::new(&bytes).bytes().unwrap().to_vec());
        self
    }

    /// Passes over the released samples that have one of these fields or variants. Only a release that speaks none of their
    /// protocols may drop one, and never from what is stored.
    pub fn without(mut self, names: &[&'static str]) -> Self {
        self.dropped.extend(names);
        self
    }

    /// Adds the samples of a message.
    pub fn message<T: Serialize + DeserializeOwned>(mut self, name: &'static str) -> Self {
        for sample in self.sampling.samples::<T>() {
            self.lines.insert(format!("{name} {} {}", sample.variant, hex(&wire::encode(&sample.value))));
        }
        self.echoes.insert(name, |bytes| wire::decode(bytes, "it").map(|value: T| wire::encode(&value)));
        self
    }

    /// Adds the samples of a record that an earlier release must be able to read back, so that a new field is left out until it is used.
    pub fn stored<T: Serialize + DeserializeOwned>(mut self, name: &'static str) -> Self {
        self.stored.insert(name);
        self.message::<T>(name)
    }

    /// The same for a command. If it has anything that no release has had, its `level` must be above those of all releases.
    pub fn logged<T: Serialize + DeserializeOwned + 'static>(
        mut self,
        name: &'static str,
        level: fn(&T) -> FeatureLevel,
    ) -> Self {
        self.levels.insert(name, Box::new(move |bytes| level(&wire::decode(bytes, name).unwrap())));
        self.lines.insert(format!("{LEVEL} - {}", hex(&wire::encode(&FeatureLevels::own().highest))));
        self.echoes.insert(LEVEL, |bytes| Ok(bytes.into()));
        self.stored::<T>(name)
    }

    /// Adds bytes that a message or a file carries in an encoding of their own. `read` must take those of every release, and
    /// check what they mean.
    pub fn opaque(mut self, name: &'static str, bytes: &[u8], read: Read) -> Self {
        self.lines.insert(format!("{name} - {}", hex(bytes)));
        self.readers.insert(name, read);
        self
    }

    /// Adds the samples of a file in JSON, which must be written back as it was read.
    pub fn json<T: Serialize + DeserializeOwned>(mut self, name: &'static str) -> Self {
        let read = |bytes: &[u8]| {
            let value: T =
                serde_json::from_slice(bytes).map_err(|error| Error::invalid(error.to_string()))?;
            let is_same = serde_json::to_value(value).ok() == serde_json::from_slice(bytes).ok();
            is_same.then_some(()).ok_or_else(|| Error::invalid("it isn't written back as it was"))
        };
        for sample in self.sampling.samples::<T>() {
            self = self.opaque(name, &serde_json::to_vec(&sample.value).unwrap(), read);
        }
        self
    }

    /// Checks that every kept sample is still read whole, and that today's samples are kept.
    pub fn check(self) {
        self.check_as("wire");
    }

    /// [`Self::check`], with the samples in another folder of `tests/golden`.
    pub fn check_as(self, folder: &str) {
        let writes = env::var_os(WRITE_VARIABLE).is_some();
        if let Err(fault) =
            self.check_in(&Path::new("tests/golden").join(folder), env!("CARGO_PKG_VERSION"), writes)
        {
            panic!("{fault}");
        }
    }

    fn check_in(&self, folder: &Path, version: &str, writes: bool) -> Result<(), String> {
        let unreleased = folder.join(format!("after-{version}.txt"));
        let (mut new, mut released) = (self.lines.clone(), Vec::new());
        fs::create_dir_all(folder).unwrap();
        for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
            let advice = match path == unreleased {
                true if writes => continue,
                true => format!("It is unreleased: if you meant this, run the test with {WRITE_VARIABLE}=1"),
                false => "It is released: keep every name and type, and give a new field a default".into(),
            };
            for line in fs::read_to_string(&path).unwrap().lines() {
                self.read(line).map_err(|fault| format!("{fault}, in a sample of {path:?}. {advice}"))?;
                new.remove(line);
                released.extend((path != unreleased).then(|| line.to_owned()));
            }
        }
        new.iter().try_for_each(|line| self.read(line))?;
        self.check_levels(&released)?;
        match new.first() {
            _ if writes => {
                fs::write(unreleased, String::from_iter(new.iter().map(|it| format!("{it}\n")))).unwrap()
            }
            Some(line) => {
                return Err(format!("run this test with {WRITE_VARIABLE}=1, to keep the new sample {line}"));
            }
            None => {}
        }
        Ok(())
    }

    /// What was read must be written again as it was, or the release that wrote it couldn't read ours.
    fn read(&self, line: &str) -> Result<(), String> {
        let (name, variant, bytes) = parse(line);
        if let Some(read) = self.readers.get(name) {
            return read(&bytes).map_err(|error| format!("{name}: {error}"));
        }
        let echo = self.echoes.get(name).ok_or(format!("the message {name} is gone"))?;
        let kept = leaves(&bytes);
        let is_dropped = |text: &String| self.dropped.iter().any(|it| text.contains(&format!("{it:?}")));
        if !self.stored.contains(name)
            && kept.iter().any(|(path, value)| is_dropped(path) || is_dropped(value))
        {
            return Ok(());
        }
        let again = leaves(&echo(&bytes).map_err(|error| format!("{name} {variant}: {error}"))?);
        if let Some((path, _)) = kept.difference(&again).next() {
            return Err(format!("{name}{path} is gone or has changed"));
        }
        match again.difference(&kept).next().filter(|_| self.stored.contains(name)) {
            Some((path, _)) => {
                Err(format!("{name}{path} is written though it isn't used; give it `skip_serializing_if`"))
            }
            None => Ok(()),
        }
    }

    /// No leader may log what a released voter doesn't know, at a level which that voter supports.
    fn check_levels(&self, released: &[String]) -> Result<(), String> {
        let named =
            |name| released.iter().map(|line| parse(line)).filter(move |it| it.0 == name).map(|it| it.2);
        let highest = named(LEVEL).map(|bytes| wire::decode::<FeatureLevel>(&bytes, LEVEL).unwrap()).max();
        for (name, variant, bytes) in self.lines.iter().map(|line| parse(line)) {
            let Some(level) = self.levels.get(name).map(|level| level(&bytes)) else { continue };
            let known = BTreeSet::from_iter(named(name).flat_map(|bytes| leaves(&bytes)));
            // Every release reads every error's code, and no command's effect depends on one.
            let is_new = |leaf: &(String, String)| !known.contains(leaf) && !leaf.0.ends_with("/\"code\"");
            if let Some((path, _)) =
                leaves(&bytes).into_iter().find(is_new).filter(|_| Some(level) <= highest)
            {
                return Err(format!(
                    "{name}{path} of {variant} is new, and would be logged at the released level {level}; give it a new level"
                ));
            }
        }
        Ok(())
    }
}

/// A line's message, variant and bytes.
fn parse(line: &str) -> (&str, &str, Vec<u8>) {
    let [name, variant, digits] = Vec::from_iter(line.split(' '))[..] else { panic!("{line:?} is cut") };
    let byte = |at| u8::from_str_radix(&digits[at..at + 2], 16).unwrap();
    (name, variant, (0..digits.len()).step_by(2).map(byte).collect())
}

/// Each plain value in some CBOR, with the keys and positions that lead to it.
fn leaves(bytes: &[u8]) -> BTreeSet<(String, String)> {
    let mut found = BTreeSet::new();
    visit(&mut Decoder::new(bytes), "", &mut found);
    found
}

fn visit(decoder: &mut Decoder<'_>, path: &str, found: &mut BTreeSet<(String, String)>) {
    match decoder.datatype().unwrap() {
        Type::Array => {
            (0..decoder.array().unwrap().unwrap())
                .for_each(|at| visit(decoder, &format!("{path}/{at}"), found));
        }
        Type::Map => {
            for _ in 0..decoder.map().unwrap().unwrap() {
                let key = next_as_text(decoder);
                visit(decoder, &format!("{path}/{key}"), found);
            }
        }
        _ => _ = found.insert((path.into(), next_as_text(decoder))),
    }
}

fn next_as_text(decoder: &mut Decoder<'_>) -> String {
    let start = decoder.position();
    decoder.skip().unwrap();
    let item = &decoder.input()[start..decoder.position()];
    Decoder::new(item).str().map_or_else(|_| hex(item), |text| format!("{text:?}"))
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    /// What the test says of a release that changes `Put { len: u32, step: Option<i64> }` to these variants.
    macro_rules! verdict {
        ($($level:literal =>)? { $($variants:tt)* }) => {{
            #[derive(Serialize, Deserialize)]
            enum Released { Put { len: u32, step: Option<i64> } }
            #[derive(Serialize, Deserialize)]
            enum Next { $($variants)* }
            let folder = tempfile::tempdir().unwrap();
            Golden::default().message::<Released>("M")$(.logged::<Released>("M", |_| FeatureLevel(1.min($level))))?.check_in(folder.path(), "1", true).unwrap();
            let next = Golden::default().message::<Next>("M")$(.logged::<Next>("M", |_| FeatureLevel($level)))?;
            next.check_in(folder.path(), "2", false).expect_err("no change goes unnoticed");
            next.check_in(folder.path(), "2", true).and_then(|()| next.check_in(folder.path(), "2", false))
        }};
    }

    #[test]
    fn a_release_may_add_but_not_take_away_or_reuse() {
        verdict!({ Get, Put { #[serde(default)] sum: u64, len: u32, step: Option<i64> } }).unwrap();
        for (fault, expected) in [
            (verdict!({ Put { len: u32, step: Option<i64>, sum: u64 } }), "missing field"),
            (verdict!({ Put { len: u32 } }), "\"step\" is gone"),
            (verdict!({ Put { len: u32, epoch: Option<i64> } }), "\"step\" is gone"),
            (verdict!({ Put { len: String, step: Option<i64> } }), "doesn't understand"),
            (verdict!({ Store { len: u32, step: Option<i64> } }), "unknown variant"),
        ] {
            assert!(fault.as_ref().is_err_and(|it| it.contains(expected)), "{fault:?}");
        }
    }

    #[test]
    fn what_is_new_in_the_log_waits_for_a_new_level() {
        verdict!(99 => { Get, Put { len: u32, step: Option<i64> } }).unwrap();
        for (fault, expected) in [
            (verdict!(1 => { Put { len: u32, step: Option<i64> }, Get }), "give it a new level"),
            (verdict!(99 => { Put { len: u32, step: Option<i64>, sum: Option<u64> } }), "isn't used"),
            (
                verdict!(1 => {
                    Put { len: u32, step: Option<i64>, #[serde(skip_serializing_if = "Option::is_none")] sum: Option<u64> }
                }),
                "give it a new level",
            ),
        ] {
            assert!(fault.as_ref().is_err_and(|it| it.contains(expected)), "{fault:?}");
        }
    }
}
