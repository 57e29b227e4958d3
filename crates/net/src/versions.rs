//! Which versions of the protocol a process speaks.

use std::fmt;

use reshard_base::{Error, ErrorCode, Result};

/// The versions that this release speaks. A new field or request needs no new one. A change to the framing or to a
/// request's meaning does, and code that depends on it asks [`Connection::protocol`](crate::Connection::protocol).
pub const PROTOCOL_VERSIONS: Versions = Versions { lowest: 8, highest: 8 };

/// A range of versions, with both its ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the ends need no more words")]
pub struct Versions {
    pub lowest: u16,
    pub highest: u16,
}

impl Versions {
    /// The highest version that the peer speaks too.
    pub(crate) fn agree_with(self, peer: Self) -> Result<u16> {
        let highest = self.highest.min(peer.highest);
        if highest >= self.lowest.max(peer.lowest) {
            return Ok(highest);
        }
        let advice = if peer.highest < self.lowest { "upgrade it" } else { "upgrade this process" };
        let message = format!("it speaks protocol {peer} and this process speaks {self}; {advice}");
        Err(Error::invalid(message).with_code(ErrorCode::NoCommonProtocol))
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.lowest == self.highest {
            true => write!(formatter, "version {}", self.lowest),
            false => write!(formatter, "versions {} to {}", self.lowest, self.highest),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_sides_pick_the_highest_version_in_common() {
        let ranges = Vec::from_iter(
            (5..10).flat_map(|lowest| (lowest..10).map(move |highest| Versions { lowest, highest })),
        );
        for (ours, theirs) in ranges.iter().flat_map(|ours| ranges.iter().map(move |theirs| (ours, theirs))) {
            let common =
                (ours.lowest..=ours.highest).rfind(|it| (theirs.lowest..=theirs.highest).contains(it));
            assert_eq!(
                ours.agree_with(*theirs).map_err(|error| error.code),
                common.ok_or(ErrorCode::NoCommonProtocol)
            );
        }
    }
}
