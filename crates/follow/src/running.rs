//! What a load does with the requests that an engine is running. See `journal/running-requests.md`.

use std::str::FromStr;

use reshard_base::Error;
use serde::Serialize;

/// Under each of these, a request that starts after a load reuses nothing that the old weights computed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Running {
    /// They keep their tokens, and the new weights compute their KV cache again.
    #[default]
    Recompute,
    /// They go on with their KV cache, so tokens stop only for the pause and a step. It is not the default, since their
    /// later tokens are then no one version's exact work. Use it if the trainer corrects for the sampler's probabilities.
    Keep,
    /// They end on the old weights, while new ones wait. It is not the default, since the longest request then holds up
    /// the replica. Use it if each answer must be one version's.
    Finish,
}

impl FromStr for Running {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        match text {
            "recompute" => Ok(Self::Recompute),
            "keep" => Ok(Self::Keep),
            "finish" => Ok(Self::Finish),
            _ => Err(Error::invalid(format!("running must be recompute, keep or finish, not {text:?}"))),
        }
    }
}
