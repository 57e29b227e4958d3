//! Golden files that pin an encoding, with a sample of every variant of every enum that a message can contain.
//!
//! Nobody lists the samples: they are made from the types' own `Deserialize`. So a variant or a field that is added,
//! removed or moved, at any depth, changes the file.

#![forbid(unsafe_code)]

mod sampler;

use std::{
    any::type_name,
    collections::{BTreeMap, BTreeSet, VecDeque},
    env,
    fmt::Write as _,
    fs::{self, File},
    io::Write as _,
    path::Path,
};

use reshard_base::{decode, encode};
use sampler::Sampler;
use serde::{Serialize, de::DeserializeOwned};

/// If this variable is set, a golden file that doesn't exist is written. One that exists never is.
const WRITE_VARIABLE: &str = "RESHARD_WRITE_GOLDEN";

/// The samples of some messages.
#[derive(Default)]
pub struct Golden {
    /// One line for each sample: its message, the variant that it is there for, and its bytes.
    samples: Vec<String>,
    /// The names of each struct's fields. Two fields of one type could change places with no change in the bytes.
    fields: BTreeSet<String>,
    /// The enums whose variants have their samples, or are waiting for them.
    enums: BTreeSet<&'static str>,
    bytes_by_field: BTreeMap<&'static str, Vec<u8>>,
}

impl Golden {
    /// Has fields of this name take this value, whose encoding is a string of bytes that decoding checks.
    pub fn with(mut self, field: &'static str, value: &impl Serialize) -> Self {
        self.bytes_by_field.insert(field, decode(&encode(value), "a string of bytes").unwrap());
        self
    }

    /// Adds the samples of a message.
    pub fn message<T: Serialize + DeserializeOwned>(mut self, name: &str) -> Self {
        let mut waiting = VecDeque::from([Vec::new()]);
        while let Some(choices) = waiting.pop_front() {
            let mut sampler = Sampler::new(&mut self, choices);
            let sample = T::deserialize(&mut sampler)
                .unwrap_or_else(|error| panic!("cannot make a sample of {}: {error}", type_name::<T>()));
            let Sampler { variant, others, .. } = sampler;
            waiting.extend(others);

            let bytes = encode(&sample);
            assert_eq!(encode(&decode::<T>(&bytes, name).unwrap()), bytes, "{name} {variant} doesn't decode");
            let mut line = format!("{name} {variant} ");
            bytes.iter().for_each(|byte| write!(line, "{byte:02x}").unwrap());
            self.samples.push(line);
        }
        self
    }

    /// Compares the samples with those of this protocol version, in the tested crate's `tests/golden`.
    pub fn check_wire(self, protocol: u16) {
        let advice = "The wire has changed. Raise PROTOCOL_VERSION, unless that version is unreleased";
        self.check(&format!("wire-{protocol}.txt"), advice);
    }

    /// Compares the samples with a file in the tested crate's `tests/golden`. `advice` says what a change needs.
    pub fn check(self, file: &str, advice: &str) {
        let path = Path::new("tests/golden").join(file);
        let text: String = self.samples.iter().chain(&self.fields).map(|line| format!("{line}\n")).collect();
        if env::var_os(WRITE_VARIABLE).is_some() && !path.exists() {
            fs::create_dir_all("tests/golden").unwrap();
            File::create_new(&path).unwrap().write_all(text.as_bytes()).unwrap();
        }
        let golden = fs::read_to_string(&path)
            .unwrap_or_else(|error| panic!("cannot read {path:?}: {error}. {WRITE_VARIABLE}=1 writes it."));
        assert!(
            text == golden,
            "{advice}. Then delete {path:?}, and run this test with {WRITE_VARIABLE}=1.\nGone:\n{}\nNew:\n{}",
            only_in(&golden, &text),
            only_in(&text, &golden)
        );
    }
}

fn only_in(text: &str, other: &str) -> String {
    let other: BTreeSet<_> = other.lines().collect();
    text.lines().filter(|line| !other.contains(line)).collect::<Vec<_>>().join("\n")
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Serialize, Deserialize)]
    enum Outer {
        Plain,
        Nested { flag: bool, inner: Option<Vec<Inner>> },
    }

    #[derive(Serialize, Deserialize)]
    enum Inner {
        Small(u8),
        Pair(u16, String),
    }

    #[test]
    fn every_variant_has_a_sample_however_deep_it_is() {
        let golden = Golden::default().message::<Outer>("M");
        let expected = ["M - 00", "M Outer::Nested 010101010008", "M Inner::Pair 0101010101c00c0174"];
        assert_eq!(golden.samples, expected);
        let fields =
            ["Outer::Nested { flag, inner }", "enum Inner { Small, Pair }", "enum Outer { Plain, Nested }"];
        assert_eq!(Vec::from_iter(golden.fields), fields);
    }
}
