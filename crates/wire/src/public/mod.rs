//! The types that users give and get. `reshard_client` exports them, and commands print them as JSON.
//!
//! None of them is stored. Messages carry them, so a change here follows the rules of [`reshard_base::wire`].

mod archive;
mod health;
mod narrowing;
mod quota;
mod readers;
mod report;
mod timeline;
mod trace;
mod upgrade;
mod version;

pub use archive::*;
pub use health::risk_of_few_voters;
pub use quota::*;
pub use readers::*;
pub use report::*;
pub use timeline::*;
pub use trace::*;
pub use upgrade::*;
pub use version::*;
