//! reshard's messages and state machines. Nothing here touches a socket, a disk or a clock: time is an
//! argument, so the same code runs in a node and in a simulation.
//!
//! | Types | Module | A change needs |
//! |---|---|---|
//! | Public | `public` | A line in the changelog, and what the wire needs |
//! | Wire | [`message`], with the parts that it takes from the state machines | A default for each new field, and a feature level if the field matters |
//! | Stored | `catalog::stored` | A new feature level |
//! | Names | `ids` | They never change. |

#![forbid(unsafe_code)]

pub mod catalog;
pub mod chain;
mod ids;
mod inventory;
pub mod launch;
pub mod leader;
pub mod limits;
pub mod message;
mod place;
pub mod placement;
mod public;
pub mod pull;
pub mod salvage;
pub mod sizing;

pub use ids::*;
pub use inventory::*;
pub use message::manifest::*;
pub use place::Place;
pub use public::*;
pub use reshard_base::{FeatureLevel, FeatureLevels};

/// Time since some fixed moment on a monotonic clock.
pub type Time = std::time::Duration;
