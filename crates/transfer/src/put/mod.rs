//! Which stores are offered a writer's extent, and when. Nothing here does I/O.
//!
//! A rank's [`Outlook`] lasts from publish to publish. Each extent is a [`Load`], and goes through [`Round`]s until its
//! [`Takers`] are enough.

mod load;
mod outlook;
mod pace;
mod round;
mod shortfall;
mod takers;

pub use load::{Load, WHOLES_IN_FLIGHT};
pub use outlook::{Outlook, Parent, WriterHost};
pub use pace::{EXTENTS_IN_FLIGHT, Pace};
pub use round::{Action, Event, Role, Round};
pub use shortfall::Shortfall;
pub use takers::{Kept, Taker, Takers};
