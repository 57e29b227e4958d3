//! The released formats that store no names, and so may not change at all.

use std::{collections::BTreeSet, env, fs, path::Path};

use reshard_base::{Result, decode, encode};
use serde::{Serialize, de::DeserializeOwned};

use crate::{hex, sampler::Sampling};

/// The samples of some records.
#[derive(Default)]
pub struct Positional {
    sampling: Sampling,
    /// One line for each sample: its record, the variant that it is there for, and its bytes.
    lines: Vec<String>,
}

impl Positional {
    /// Adds the samples of a record, each of which `read` must take.
    pub fn record<T: DeserializeOwned>(mut self, name: &str, read: impl Fn(&[u8]) -> Result<()>) -> Self {
        for sample in self.sampling.samples::<T>() {
            read(&sample.positional).unwrap_or_else(|error| panic!("{name} {}: {error}", sample.variant));
            self.lines.push(format!("{name} {} {}", sample.variant, hex(&sample.positional)));
        }
        self
    }

    /// Adds the samples of a type that is written as it is read.
    pub fn frozen<T: Serialize + DeserializeOwned>(self, name: &str) -> Self {
        self.record::<T>(name, |bytes| {
            decode(bytes, name).map(|it: T| assert_eq!(encode(&it), bytes, "{name}"))
        })
    }

    /// Adds bytes that are put together by hand.
    pub fn bytes(mut self, name: &str, bytes: &[u8]) -> Self {
        self.lines.push(format!("{name} - {}", hex(bytes)));
        self
    }

    /// Compares the samples with a file in the tested crate's `tests/golden`. It has the names of the fields too, since two
    /// of one type could change places with no change in the bytes.
    pub fn check(self, file: &str) {
        let path = Path::new("tests/golden").join(file);
        let text: String =
            self.lines.iter().chain(&self.sampling.fields).map(|line| format!("{line}\n")).collect();
        if env::var_os(crate::WRITE_VARIABLE).is_some() && !path.exists() {
            fs::create_dir_all("tests/golden").unwrap();
            fs::write(&path, &text).unwrap();
        }
        let golden = fs::read_to_string(&path).unwrap_or_default();
        assert!(
            text == golden,
            "{path:?} is of a released format, whose types must not change.\nGone:\n{}\nNew:\n{}",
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
        let golden = Positional::default().frozen::<Outer>("M");
        let expected = ["M - 00", "M Outer::Nested 010101010008", "M Inner::Pair 0101010101c00c0174"];
        assert_eq!(golden.lines, expected);
        let fields =
            ["Outer::Nested { flag, inner }", "enum Inner { Small, Pair }", "enum Outer { Plain, Nested }"];
        assert_eq!(Vec::from_iter(golden.sampling.fields), fields);
    }
}
