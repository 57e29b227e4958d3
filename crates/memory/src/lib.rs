//! The memory that tensor bytes travel from and to: mappings, pools of them, and the budgets that bound them.

mod buffers;
mod limit;
mod mapping;

pub use buffers::{Budget, Buffer, Pool};
pub use limit::{memory_available, memory_limit, trim_heap};
pub use mapping::{HUGE_PAGE_BYTES, Mapping, Memory};
