//! Why too few stores took an extent.

use std::collections::BTreeSet;

use reshard_base::{Error, ErrorKind};
use reshard_wire::Copies;

/// A round in which every store was tried, and too few took the extent.
#[derive(Debug, PartialEq, Eq)]
pub struct Shortfall {
    /// How many were needed.
    pub copies: Copies,
    /// The hosts that have a copy.
    pub holders: Vec<String>,
    /// Each failed store's host and error.
    pub failures: Vec<(String, Error)>,
}

impl Shortfall {
    /// Whether there would be enough copies if the stores with such errors recovered.
    pub fn is_mended_by(&self, recovers: impl Fn(&Error) -> bool) -> bool {
        let recovered = self.failures.iter().filter(|(_, error)| recovers(error)).map(|(host, _)| host);
        recovered.chain(&self.holders).collect::<BTreeSet<_>>().len() >= self.copies.count()
    }

    /// Whether there would be enough copies if the full stores had room, and the silent ones were back.
    pub fn lacks_room(&self) -> bool {
        self.is_mended_by(|error| error.is_transient() || error.kind == ErrorKind::Full)
    }

    /// The hosts on which every store that was tried has failed for the time being.
    pub fn silent_hosts(&self) -> Vec<String> {
        let has_answered = |host: &String| {
            self.holders.contains(host)
                || self.failures.iter().any(|(it, error)| it == host && !error.is_transient())
        };
        self.failures.iter().map(|(host, _)| host).filter(|host| !has_answered(host)).cloned().collect()
    }

    /// One failure of each kind. A lasting one leads, since an operator can act on it.
    pub fn error(&self) -> Error {
        let find = |transient| {
            self.failures.iter().map(|(_, error)| error).find(|error| error.is_transient() == transient)
        };
        let error = match (find(false), find(true)) {
            (Some(lasting), Some(passing)) => {
                Error { message: format!("{}; {}", lasting.message, passing.message), ..*lasting }
            }
            (Some(error), None) | (None, Some(error)) => error.clone(),
            (None, None) => {
                Error::unavailable(format!("the cluster needs stores on {} hosts", self.copies.word()))
            }
        };
        error.context(format!("can't store {} copies on different hosts", self.copies.word()))
    }
}
