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
use reshard_base::{Result, wire};
use serde::{Serialize, de::DeserializeOwned};

use crate::{WRITE_VARIABLE, hex, sampler::Sampling};

/// Decodes a message, and encodes it again.
type Echo = fn(&[u8]) -> Result<Vec<u8>>;

/// The samples of some messages.
#[derive(Default)]
pub struct Golden {
    sampling: Sampling,
    /// One line for each sample: its message, the variant that it is there for, and its bytes.
    lines: BTreeSet<String>,
    echoes: BTreeMap<&'static str, Echo>,
}

impl Golden {
    /// Has fields of this name take this value, whose encoding is a string of bytes that decoding checks.
    pub fn with(mut self, field: &'static str, value: &impl Serialize) -> Self {
        let bytes = wire::encode(value);
        self.sampling.bytes_by_field.insert(field, Decoder::new(&bytes).bytes().unwrap().to_vec());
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

    /// Checks that every kept sample is still read whole, and that today's samples are kept.
    pub fn check(self) {
        let writes = env::var_os(WRITE_VARIABLE).is_some();
        if let Err(fault) = self.check_in(Path::new("tests/golden/wire"), env!("CARGO_PKG_VERSION"), writes) {
            panic!("{fault}");
        }
    }

    fn check_in(&self, folder: &Path, version: &str, writes: bool) -> Result<(), String> {
        let unreleased = folder.join(format!("after-{version}.txt"));
        let mut new = self.lines.clone();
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
            }
        }
        new.iter().try_for_each(|line| self.read(line))?;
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
        let [name, variant, digits] = Vec::from_iter(line.split(' '))[..] else {
            return Err("a line is cut".into());
        };
        let byte = |at| u8::from_str_radix(&digits[at..at + 2], 16).unwrap();
        let bytes: Vec<u8> = (0..digits.len()).step_by(2).map(byte).collect();
        let echo = self.echoes.get(name).ok_or(format!("the message {name} is gone"))?;
        let again = leaves(&echo(&bytes).map_err(|error| format!("{name} {variant}: {error}"))?);
        match leaves(&bytes).difference(&again).next() {
            Some((path, _)) => Err(format!("{name}{path} is gone or has changed")),
            None => Ok(()),
        }
    }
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
        ($($variants:tt)*) => {{
            #[derive(Serialize, Deserialize)]
            enum Released { Put { len: u32, step: Option<i64> } }
            #[derive(Serialize, Deserialize)]
            enum Next { $($variants)* }
            let folder = tempfile::tempdir().unwrap();
            Golden::default().message::<Released>("M").check_in(folder.path(), "1", true).unwrap();
            let next = Golden::default().message::<Next>("M");
            next.check_in(folder.path(), "2", false).expect_err("no change goes unnoticed");
            next.check_in(folder.path(), "2", true).and_then(|()| next.check_in(folder.path(), "2", false))
        }};
    }

    #[test]
    fn a_release_may_add_but_not_take_away_or_reuse() {
        verdict!(Get, Put { #[serde(default)] sum: u64, len: u32, step: Option<i64> }).unwrap();
        for (fault, expected) in [
            (verdict!(Put { len: u32, step: Option<i64>, sum: u64 }), "missing field"),
            (verdict!(Put { len: u32 }), "\"step\" is gone"),
            (verdict!(Put { len: u32, epoch: Option<i64> }), "\"step\" is gone"),
            (verdict!(Put { len: String, step: Option<i64> }), "doesn't understand"),
            (verdict!(Store { len: u32, step: Option<i64> }), "unknown variant"),
        ] {
            assert!(fault.as_ref().is_err_and(|it| it.contains(expected)), "{fault:?}");
        }
    }
}
