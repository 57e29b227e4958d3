//! The memory that tensor bytes travel from and to: mappings, pools of them, and the budgets that bound them.

mod aliases;
mod buffers;
mod heap;
mod limit;
mod mapping;
mod sharing;

pub use aliases::refuse_mapped_twice;
pub use buffers::{Budget, Buffer, Pool};
pub use heap::{limit_heap_slack, trim_heap};
pub use limit::{memory_available, memory_limit};
pub use mapping::{HUGE_PAGE_BYTES, Mapping, Memory};
pub use sharing::{Sharing, read_only_addresses};
