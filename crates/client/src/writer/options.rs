//! What a rank says of itself when it opens.

use reshard_base::{Error, Result};
use reshard_wire::{
    launch::LaunchId,
    limits::{check_name, check_rank},
};

use crate::Succession;

/// A rank's place in its launch. The default is a trainer of one rank.
#[derive(Clone, Debug)]
pub struct WriterOptions {
    /// From 0.
    pub rank: u32,
    /// How many ranks open together.
    pub world_size: u32,
    /// What [`Store::launch`](crate::Store::launch) gave rank 0. Several ranks need it, and their steps grow within it.
    pub launch: Option<LaunchId>,
    /// A label for people, which each version keeps. Rank 0's counts.
    pub run: String,
    /// More names for tensors, as (alias, tensor). Tied weights are stored once this way.
    pub aliases: Vec<(String, String)>,
    /// By default a launch that is given takes over, and a single rank without one continues.
    pub succession: Option<Succession>,
}

impl Default for WriterOptions {
    #[expect(clippy::disallowed_methods, reason = "the simulation names its runs")]
    fn default() -> Self {
        Self {
            rank: 0,
            world_size: 1,
            launch: None,
            run: format!("{:016x}", reshard_base::random_u64()),
            aliases: Vec::new(),
            succession: None,
        }
    }
}

impl WriterOptions {
    pub(super) fn succession(&self) -> Succession {
        let default = self.launch.map_or(Succession::Continues, |_| Succession::TakesOver);
        self.succession.unwrap_or(default)
    }

    pub(super) fn check(&self) -> Result<()> {
        check_name("run", &self.run)?;
        check_rank(self.rank, self.world_size)?;
        if self.world_size > 1 && self.launch.is_none() {
            return Err(Error::invalid(format!(
                "{} ranks need `launch=`: call `store.launch()` in rank 0 each time the job starts, and broadcast \
                 the result. `run` is only a label, since a rank that is left from an earlier start may have it too",
                self.world_size
            )));
        }
        Ok(())
    }
}
