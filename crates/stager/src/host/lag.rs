//! How far behind the newest version a host reads.
//!
//! Only hosts that are equally far behind are in one roster. A host that is busy with an old version would be a
//! slow owner of the new one's parcels, and would find no owner for its own.

#[derive(Default)]
pub(super) struct Lag {
    versions: u64,
    /// The last version that a reader staged while it was the newest.
    followed: Option<u64>,
    /// The newest version at the last note, and the one that was newest before it.
    newest: [Option<u64>; 2],
}

impl Lag {
    pub fn versions(&self) -> u64 {
        self.versions
    }

    /// Notes that a reader stages version `number`, and returns whether that changes the lag. A host that
    /// also has a prompt reader stays prompt, whichever of the two asks first.
    pub fn note(&mut self, number: u64, newest: u64) -> bool {
        if self.newest[0] < Some(newest) {
            self.newest = [Some(newest), self.newest[0]];
        }
        if number >= newest {
            self.followed = self.followed.max(Some(number));
        }
        let prompt = self.followed.is_some() && self.newest.contains(&self.followed);
        let versions = if prompt { 0 } else { newest.saturating_sub(number) };
        std::mem::replace(&mut self.versions, versions) != versions
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lags(reads: &[(u64, u64)]) -> Vec<u64> {
        let mut lag = Lag::default();
        let note = |&(number, newest): &(u64, u64)| {
            lag.note(number, newest);
            lag.versions()
        };
        reads.iter().map(note).collect()
    }

    #[test]
    fn a_host_lags_only_while_none_of_its_readers_is_prompt() {
        assert_eq!(lags(&[(1, 4), (2, 5), (6, 6)]), [3, 3, 0]);
        assert_eq!(lags(&[(40, 40), (20, 50), (50, 50), (30, 60), (40, 70)]), [0, 0, 0, 0, 30]);
    }
}
