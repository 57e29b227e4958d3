//! Taking and ending holds. The leader decides when a silent one ends.

use reshard_base::{Error, Result};
use serde::{Deserialize, Serialize};

use super::{Catalog, no_model};
use reshard_wire::{HoldId, Selector, Tenure, limits::MAX_HOLDS_PER_MODEL};

/// A hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// The model.
    pub model: String,
    /// The version.
    pub version: u64,
    /// Whether a node took it for its readers.
    pub by_node: bool,
    /// It only rises.
    #[serde(default)]
    pub tenure: Tenure,
    /// That of its only holder, who could neither renew nor close it after a revocation.
    #[serde(default)]
    pub credential: Option<u64>,
}

impl Catalog {
    /// Takes the `wish`, on the version that the selector means.
    pub(super) fn hold(&mut self, id: HoldId, selector: &Selector, wish: Hold) -> Result<u64> {
        if wish.credential.is_some_and(|credential| self.revoked.contains(&credential)) {
            return Err(Error::denied("the holder's credential has been revoked"));
        }
        if let Some(hold) = self.holds.get_mut(&id) {
            if hold.model == wish.model && hold.tenure < wish.tenure {
                (hold.tenure, hold.credential) = (wish.tenure, wish.credential);
            }
            return Ok(hold.version);
        }
        let version =
            self.models.get_mut(&wish.model).ok_or_else(|| no_model(&wish.model))?.hold(selector)?;
        self.holds.insert(id, Hold { version, ..wish });
        Ok(version)
    }

    /// Fails if this hold would be a new one beyond its model's limit. The leader asks, since the log's entries must keep
    /// their effect.
    pub fn check_hold_count(&self, id: HoldId, model: &str) -> Result<()> {
        let count = || self.models.get(model).map_or(0, |it| it.versions.values().map(|it| it.holds).sum());
        if self.holds.len() as u64 >= MAX_HOLDS_PER_MODEL
            && !self.holds.contains_key(&id)
            && count() >= MAX_HOLDS_PER_MODEL
        {
            return Err(Error::full(format!(
                "model {model:?} has {MAX_HOLDS_PER_MODEL} holds and leases, which is the limit; close those that are \
                 done with, or end those of vanished holders with `reshard release`"
            )));
        }
        Ok(())
    }

    /// Whether a leader has seen proof that the hold's holder is dead.
    pub fn is_orphaned(&self, id: HoldId) -> bool {
        self.orphaned_holds.contains(&id)
    }

    pub(super) fn note_deaths(&mut self, dead: &[HoldId], alive: &[HoldId]) {
        self.orphaned_holds.extend(dead.iter().filter(|id| self.holds.contains_key(id)));
        alive.iter().for_each(|id| _ = self.orphaned_holds.remove(id));
    }

    pub(super) fn release(&mut self, ids: &[HoldId]) {
        self.note_deaths(&[], ids);
        for hold in ids.iter().filter_map(|id| self.holds.remove(id)).collect::<Vec<_>>() {
            self.models.get_mut(&hold.model).expect("models stay").release(hold.version);
            self.collect(&hold.model, [hold.version]);
        }
    }

    /// An entry that has raised a lease may have overtaken the leader's decision.
    pub(super) fn yield_leases(&mut self, ids: &[HoldId]) {
        let is_lease = |id: &HoldId| self.holds.get(id).is_some_and(|hold| hold.tenure == Tenure::Lease);
        self.release(&Vec::from_iter(ids.iter().copied().filter(is_lease)));
    }

    pub(super) fn revoke(&mut self, credential: u64) {
        self.revoked.insert(credential);
        let own = self.holds.iter().filter(|(_, hold)| hold.credential == Some(credential));
        self.release(&Vec::from_iter(own.map(|(id, _)| *id)));
    }
}
