//! How much of a tensor changes in each version.

use serde::{Deserialize, Serialize};
use serde_json::Value;

/// The share of elements that changes in each version from the second on. The last share repeats.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Value", into = "Value")]
pub struct Shares(Vec<f64>);

impl Shares {
    pub fn constant(share: f64) -> Self {
        Self(vec![share])
    }

    /// The share that differs between `version` and the one before. The first version counts as the second.
    pub fn at(&self, version: u64) -> f64 {
        self.0[(version.saturating_sub(2) as usize).min(self.0.len() - 1)]
    }

    pub fn least(&self) -> f64 {
        self.0.iter().copied().fold(1.0, f64::min)
    }

    /// The sum of `term` over the shares of versions 1 to `version`, at a cost that doesn't grow with `version`.
    pub fn sum_to(&self, version: u64, term: impl Fn(f64) -> f64) -> f64 {
        let listed = version.min(self.0.len() as u64);
        let head: f64 = (1..=listed).map(|version| term(self.at(version))).sum();
        head + (version - listed) as f64 * term(self.at(version))
    }
}

impl TryFrom<Value> for Shares {
    type Error = &'static str;

    fn try_from(value: Value) -> Result<Self, Self::Error> {
        let items = value.as_array().map_or(std::slice::from_ref(&value), Vec::as_slice);
        let share = |item: &Value| item.as_f64().filter(|share| (0.0..=1.0).contains(share));
        let shares = items.iter().map(share).collect::<Option<Vec<_>>>().filter(|shares| !shares.is_empty());
        shares.map(Self).ok_or("must be a number between 0 and 1, or a list of one or more such numbers")
    }
}

impl From<Shares> for Value {
    fn from(Shares(shares): Shares) -> Self {
        if let [share] = shares[..] { share.into() } else { shares.into() }
    }
}
