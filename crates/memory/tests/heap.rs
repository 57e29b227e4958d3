//! A process of its own, since the heap and its settings are the whole process's.

use std::{fs, hint::black_box, sync::Barrier, thread};

use reshard_memory::{limit_heap_slack, trim_heap};

const MIB: usize = 1 << 20;
const THREADS: usize = 8;

fn heap_bytes() -> usize {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.split_whitespace().next().unwrap().parse::<usize>().unwrap() << 10
}

#[test]
fn a_trim_gives_back_what_other_threads_have_freed() {
    limit_heap_slack();
    let (before, all_have_theirs) = (heap_bytes(), Barrier::new(THREADS));
    // One large block that is freed would raise the allocator's own limits.
    drop(black_box(vec![1_u8; 24 * MIB]));
    thread::scope(|scope| {
        for _ in 0..THREADS {
            scope.spawn(|| {
                let blocks = black_box(Vec::from_iter((0..24).map(|_| vec![1_u8; MIB])));
                all_have_theirs.wait();
                drop(blocks);
            });
        }
    });
    trim_heap();
    let kept = heap_bytes().saturating_sub(before);
    assert!(kept < THREADS * 6 * MIB, "{kept} bytes are still on the heap");
}
