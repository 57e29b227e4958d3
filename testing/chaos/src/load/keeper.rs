//! A client that keeps holds until it is cut off, and then sees what has become of them.
//!
//! A pin keeps the version of the first, so that hold must be taken again after the heal. Nothing else keeps the others',
//! which have one tenure each. Only the lease may yield, and a hold whose version is deleted must say so.

use reshard_base::Result;
use reshard_client::{Held, Selector, Tenure};

use super::{Client, MAX_SILENCE};
use crate::{
    models::Model,
    record::{Call, SECOND, Time},
};

/// A hold that has lapsed gets this long, with the catalog in reach, to be taken again or to learn of its loss.
pub const RETAKEN_WITHIN: Time = 15 * SECOND;
/// The catalog counts as in reach while the answers to a client's questions are at most this far apart.
const MAX_GAP_IN_REACH: Time = 2 * SECOND;
/// How long the holds are watched once no pin helps them.
const WATCHED_FOR: Time = 4 * SECOND;
const MEAN_PAUSE_MS: u64 = 300;
const TENURES: [Tenure; 4] = [Tenure::UntilClosed, Tenure::UntilClosed, Tenure::Hour, Tenure::Lease];

impl Client {
    pub(super) async fn keep_through_cuts(&mut self, model: Model, parity: u64) -> Result<()> {
        loop {
            self.pause(MEAN_PAUSE_MS).await;
            let heard = self.now();
            let Some(holds) = self.hold_each(model, parity).await? else { continue };
            let (holds, since) = (Vec::from_iter(&holds), self.now());
            let Some(pin) = self.pin(model, holds[0].version().number).await? else { continue };
            self.watch_holds(model, &holds, heard, Time::MAX).await?;

            let (heard, listed) = self.await_reach(model, &holds).await?;
            for (held, _) in holds.iter().zip(TENURES).filter(|(_, tenure)| *tenure > Tenure::Lease) {
                self.record(model, since, Call::HeldInSilence(held.version().number))?;
            }
            let (alive, gone): (Vec<_>, Vec<_>) =
                holds.into_iter().partition(|held| listed.contains(&held.version().number));
            for held in gone {
                let (from, result) = (self.now(), self.read_held(model, held).await?);
                self.record(model, from, Call::ReadLapsed { version: held.version().number, result })?;
            }
            self.unpin(model, pin).await?;
            self.watch_holds(model, &alive, heard, self.now() + WATCHED_FOR).await?;
        }
    }

    /// Holds a version with this parity for each of [`TENURES`]. Gives up if a call fails.
    async fn hold_each(&self, model: Model, parity: u64) -> Result<Option<Vec<Held>>> {
        let (mut holds, mut after) = (Vec::new(), 0);
        while let Some(tenure) = TENURES.get(holds.len()) {
            let Some(held) = self.hold_for(model, Selector::After(after), *tenure).await? else {
                return Ok(None);
            };
            after = held.version().number;
            holds.extend(Some(held).filter(|_| after % 2 == parity));
        }
        Ok(Some(holds))
    }

    /// Reads and claims the holds until `until`, or until their leases may have ended. `heard` is when the
    /// last question was asked that the catalog answered.
    async fn watch_holds(
        &mut self,
        model: Model,
        holds: &[&Held],
        mut heard: Time,
        until: Time,
    ) -> Result<()> {
        let since = self.now();
        while self.now() < until {
            self.pause(MEAN_PAUSE_MS).await;
            let asked = self.now();
            let listed = self.versions(model).await?;
            // A read that timed out in a cut would go on, and take its hold again in place of the renewals.
            for held in holds.iter().filter(|_| listed.is_some()) {
                _ = self.read_held(model, held).await?;
            }
            if self.now() - heard > MAX_SILENCE {
                break;
            }
            holds.iter().try_for_each(|held| self.record(model, since, Call::Held(held.version().number)))?;
            let Some(listed) = listed else { continue };
            heard = asked;
            // A forced majority may have lost the version. The checker judges whether it could.
            if holds.iter().any(|held| !listed.contains(&held.version().number)) {
                break;
            }
        }
        Ok(())
    }

    /// Waits until the catalog has been in reach, and has listed the same of these holds' versions, for
    /// [`RETAKEN_WITHIN`]. Gives when it was last asked, and those versions.
    async fn await_reach(&mut self, model: Model, holds: &[&Held]) -> Result<(Time, Vec<u64>)> {
        let (mut since, mut heard, mut listed) = (self.now(), self.now(), Vec::new());
        loop {
            self.pause(MEAN_PAUSE_MS / 2).await;
            let asked = self.now();
            let Some(mut answer) = self.versions(model).await? else { continue };
            self.note_progress()?;
            answer.retain(|number| holds.iter().any(|held| held.version().number == *number));
            if self.now() - heard > MAX_GAP_IN_REACH || answer != listed {
                since = self.now();
            }
            (heard, listed) = (asked, answer);
            if asked - since > RETAKEN_WITHIN {
                return Ok((heard, listed));
            }
        }
    }
}
