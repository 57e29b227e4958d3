/// The process that made something. A forked child must leave its parent's sockets and mappings alone.
#[derive(Clone, Copy, PartialEq)]
pub struct Creator(u32);

impl Creator {
    /// This process.
    pub fn current() -> Self {
        Self(std::process::id())
    }

    /// Whether it is this process, and not a parent from before a fork.
    pub fn is_current(self) -> bool {
        self == Self::current()
    }
}
