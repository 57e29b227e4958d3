//! reshard's messages, and the types that they carry. Nothing here touches a socket, a disk or a clock.
//!
//! | Types | Module | A change needs |
//! |---|---|---|
//! | Public | `public` | A line in the changelog, and what the wire needs |
//! | Wire | [`message`] | A default for each new field, and a feature level if the field matters |
//! | Stored | [`change`], and all else that `reshard-catalog` keeps | A new feature level |
//! | Names | `ids` | They never change. |

#![forbid(unsafe_code)]

pub mod chain;
pub mod change;
mod ids;
mod inventory;
pub mod launch;
pub mod limits;
pub mod message;
mod place;
pub mod placement;
mod public;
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
