//! Which parcel a host pulls from where, and when it turns to another source. Nothing here does I/O.
//!
//! [`Routes`] gives each parcel its sources, best first. The [`Scheduler`] asks them in turn, and moves parcels away
//! from a source that would finish long after the others. See `journal/owners.md` and `journal/takeover.md`.

mod deal;
mod far;
mod last_keeper;
mod loss;
mod meter;
#[cfg(test)]
mod peer_tests;
mod routes;
mod scheduler;
mod source;
mod takeover;
#[cfg(test)]
mod tests;

pub use deal::deal;
pub use far::FarWindow;
pub use last_keeper::Hindsight;
pub use loss::LossCheck;
pub use meter::Meter;
pub use routes::{Owners, Routes};
pub use scheduler::{Action, Circumstances, Ending, RequestId, Scheduler, Windows};
