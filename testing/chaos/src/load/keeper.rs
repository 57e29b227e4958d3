//! A client that keeps two holds until it is cut off, and then sees what has become of them.
//!
//! A pin keeps the version of one hold, so that hold must be taken again after the heal. Nothing else keeps the
//! other's, so it is deleted if its lease ends, and the hold must then say so.

use reshard_base::Result;
use reshard_client::{Held, Selector};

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

impl Client {
    pub(super) async fn keep_through_cuts(&mut self, model: Model, parity: u64) -> Result<()> {
        loop {
            self.pause(MEAN_PAUSE_MS).await;
            let heard = self.now();
            let Some(pinned) = self.hold_next(model, 0, parity).await? else { continue };
            let number = pinned.version().number;
            let Some(unpinned) = self.hold_next(model, number, parity).await? else { continue };
            let Some(pin) = self.pin(model, number).await? else { continue };
            self.watch_holds(model, &[&pinned, &unpinned], heard, Time::MAX).await?;

            let (heard, listed) = self.await_reach(model, &[&pinned, &unpinned]).await?;
            let (alive, gone): (Vec<_>, Vec<_>) =
                [&pinned, &unpinned].into_iter().partition(|held| listed.contains(&held.version().number));
            for held in gone {
                let (from, result) = (self.now(), self.read_held(model, held).await?);
                self.record(model, from, Call::ReadLapsed { version: held.version().number, result })?;
            }
            self.unpin(model, pin).await?;
            self.watch_holds(model, &alive, heard, self.now() + WATCHED_FOR).await?;
        }
    }

    /// Holds a version that is newer than `after`, and has this parity. Gives up if a call fails.
    async fn hold_next(&self, model: Model, mut after: u64, parity: u64) -> Result<Option<Held>> {
        loop {
            match self.hold(model, Selector::After(after)).await? {
                Some(held) if held.version().number % 2 != parity => after = held.version().number,
                held => return Ok(held),
            }
        }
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
