//! What tests need beside `reshard-lab`'s clusters: an S3 server with faults, and a way to skip.

mod proxy;
mod s3;
mod skip;

use std::time::Duration;

pub use proxy::{Fault, Request};
pub use reshard_lab::*;
pub use s3::{S3Server, has_own_network};
pub use skip::skip;

const POLL: Duration = Duration::from_millis(50);
