//! Keeping glibc's heap near what is in use. `journal/slow-parts.md` has the measurements.

/// Makes [`trim_heap`] reach nearly all free memory. Call it before any other thread starts.
///
/// Each thread allocates from an arena of its own, and a trim leaves the free end of every arena but the first. Only
/// a free shortens that, and by default only beyond a limit that grows to 64 MiB.
pub fn limit_heap_slack() {
    #[cfg(target_env = "gnu")]
    {
        /// The most free memory that stays at the end of an arena.
        const SLACK_BYTES: i32 = 2 << 20;
        /// Setting the slack stops this limit from growing too. It would stay at 128 KiB, and all larger blocks would
        /// be mapped afresh each time. So it starts where it would have ended.
        const MAPPED_FROM_BYTES: i32 = 32 << 20;
        // SAFETY: these only change when the allocator asks the kernel for memory, and when it gives some back.
        unsafe {
            libc::mallopt(libc::M_MMAP_THRESHOLD, MAPPED_FROM_BYTES);
            libc::mallopt(libc::M_TRIM_THRESHOLD, SLACK_BYTES);
        }
    }
}

/// Gives the heap's free pages back to the kernel. glibc keeps those below its highest allocation for ever.
pub fn trim_heap() {
    // SAFETY: it only releases memory that is free.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}
