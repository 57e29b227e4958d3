//! reshard's messages and state machines. Nothing here touches a socket, a disk or a clock: time is an
//! argument, so the same code runs in a node and in a simulation.

mod attempt;
pub mod catalog;
pub mod chain;
mod health;
mod inventory;
pub mod leader;
pub mod limits;
pub mod message;
pub mod placement;
pub mod pull;
pub mod rejoin;
mod report;
pub mod salvage;
mod timeline;
mod version;

pub use attempt::Attempt;
pub use inventory::*;
pub use report::*;
pub use timeline::*;
pub use version::*;

/// Time since some fixed moment on a monotonic clock.
pub type Time = std::time::Duration;
