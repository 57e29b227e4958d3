//! The models that a credential is for.

use std::{fmt, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{Error, Hash, NodeId, Result, encode};

/// The most bytes that a scope's patterns take when they are encoded. Every handshake carries them.
pub const MAX_SCOPE_BYTES: usize = 1024;
/// The bits of a stager's id that name its scope. The other 40 keep the stagers of one scope apart.
const BRAND_BITS: u64 = !0 << 40;

/// Whether `name` fits `pattern`, in which `*` stands for any text and every other character for itself.
pub fn fits_pattern(pattern: &str, name: &str) -> bool {
    let Some((start, parts)) = pattern.split_once('*') else { return pattern == name };
    let (middle, end) = parts.rsplit_once('*').unwrap_or(("", parts));
    let between = name.strip_prefix(start).and_then(|rest| rest.strip_suffix(end));
    between
        .and_then(|text| middle.split('*').try_fold(text, |rest, part| Some(rest.split_once(part)?.1)))
        .is_some()
}

/// Either the whole cluster, or only the models whose names fit one of some patterns.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Scope(Option<Arc<[String]>>);

impl Scope {
    /// The whole cluster.
    pub const ALL: Self = Self(None);

    /// Only the models that fit one of these patterns. See [`fits_pattern`].
    pub fn of(patterns: impl IntoIterator<Item = impl Into<String>>) -> Result<Self> {
        let mut patterns: Vec<String> = patterns.into_iter().map(Into::into).collect();
        patterns.sort();
        patterns.dedup();
        if patterns.is_empty() || patterns.iter().any(|it| it.is_empty() || it.trim() != it) {
            return Err(Error::invalid(
                "a pattern for models can't be empty, or start or end with a space; one is like 'team-a/*'",
            ));
        }
        let scope = Self(Some(patterns.into()));
        match encode(&scope).len() {
            ..=MAX_SCOPE_BYTES => Ok(scope),
            bytes => Err(Error::invalid(format!(
                "a credential's patterns take at most {MAX_SCOPE_BYTES} bytes, and these take {bytes}"
            ))),
        }
    }

    /// Its patterns, unless it is the whole cluster.
    pub fn patterns(&self) -> Option<&[String]> {
        self.0.as_deref()
    }

    /// Whether it is less than the whole cluster. Even the pattern `*` is, since it stands only for models.
    pub fn is_limited(&self) -> bool {
        self.0.is_some()
    }

    /// Whether the model is in it.
    pub fn has(&self, model: &str) -> bool {
        self.patterns().is_none_or(|patterns| patterns.iter().any(|pattern| fits_pattern(pattern, model)))
    }

    /// Whether all of `other` is in it. Only a `*` fits a `*`, so a pattern that fits another takes all its names.
    pub fn contains(&self, other: &Self) -> bool {
        other.patterns().map_or(!self.is_limited(), |patterns| patterns.iter().all(|it| self.has(it)))
    }

    /// The error for something outside it. `what` must tell the caller nothing that it didn't send.
    pub fn refuse(&self, what: impl fmt::Display) -> Error {
        Error::denied(format!("the credential is only for {self}, and not for {what}"))
    }

    /// The id under which a node with this scope reports. The leader takes no other from it, so it can't pass for
    /// the node of another scope.
    pub fn brand(&self, id: NodeId) -> NodeId {
        let brand = |patterns| u128::from_be_bytes(Hash::of(&encode(patterns)).0) as u64;
        self.patterns().map_or(id, |patterns| NodeId(brand(patterns) & BRAND_BITS | id.0 & !BRAND_BITS))
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(patterns) = self.patterns() else { return formatter.write_str("the whole cluster") };
        let quoted: Vec<_> = patterns.iter().map(|pattern| format!("{pattern:?}")).collect();
        write!(formatter, "the models {}", quoted.join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every text of up to `len` of these characters.
    fn texts(characters: &str, len: usize) -> Vec<String> {
        let Some(shorter) = len.checked_sub(1) else { return vec![String::new()] };
        let longer = |text: String| characters.chars().map(move |last| format!("{text}{last}"));
        texts(characters, shorter).into_iter().flat_map(longer).chain([String::new()]).collect()
    }

    fn fits_by_trial(pattern: &[char], name: &[char]) -> bool {
        match pattern.split_first() {
            None => name.is_empty(),
            Some(('*', rest)) => (0..=name.len()).any(|taken| fits_by_trial(rest, &name[taken..])),
            Some((first, rest)) => name.first() == Some(first) && fits_by_trial(rest, &name[1..]),
        }
    }

    #[test]
    fn a_star_stands_for_any_text_and_nothing_else_is_special() {
        let names = texts("aé?*", 4);
        for pattern in texts("aé?*", 5) {
            for name in &names {
                let expected = fits_by_trial(&Vec::from_iter(pattern.chars()), &Vec::from_iter(name.chars()));
                assert_eq!(fits_pattern(&pattern, name), expected, "{pattern:?} and {name:?}");
            }
        }
    }

    #[test]
    fn a_scope_contains_only_what_it_has_every_model_of() {
        let scopes: Vec<_> = texts("ab*", 3).into_iter().filter_map(|it| Scope::of([it]).ok()).collect();
        let names = texts("abc", 4);
        for outer in &scopes {
            assert!(outer.contains(outer) && Scope::ALL.contains(outer) && !outer.contains(&Scope::ALL));
            for inner in scopes.iter().filter(|inner| outer.contains(inner)) {
                assert!(names.iter().all(|name| outer.has(name) || !inner.has(name)), "{outer} and {inner}");
            }
        }
    }

    #[test]
    fn patterns_that_are_surely_mistakes_are_refused() {
        for patterns in [&[][..], &[""], &["a/*", " b/*"], &["a".repeat(MAX_SCOPE_BYTES).as_str()]] {
            assert!(Scope::of(patterns.iter().copied()).is_err(), "{patterns:?}");
        }
        assert_eq!(Scope::of(["b", "a", "b"]), Scope::of(["a", "b"]));
    }
}
