//! Telling an extent that is lost from one that repair has moved.

use reshard_wire::Manifest;

/// How often both holders of an extent must lack it, with the manifest unchanged, before the leader is asked.
const ASK_AFTER_ROUNDS: u32 = 4;

/// Follows a version's manifest while a staging is stuck.
#[derive(Debug)]
pub struct LossCheck {
    manifest: Manifest,
    rounds: u32,
}

impl LossCheck {
    /// Starts from the manifest that the staging was given.
    pub fn new(manifest: Manifest) -> Self {
        Self { manifest, rounds: 0 }
    }

    /// Takes the catalog's manifest after a parcel got stuck, and whether both holders lacked its extent. Tells
    /// whether to ask the leader if the extent is lost. Only the leader knows whether repair can still make it up.
    pub fn next_round(&mut self, current: &Manifest, lacking: bool) -> bool {
        self.rounds = if *current == self.manifest { self.rounds + u32::from(lacking) } else { 0 };
        self.manifest.clone_from(current);
        self.rounds >= ASK_AFTER_ROUNDS
    }
}
