//! Real voters, with openraft and recovery, on a simulated clock, network and disks.
//!
//! `RESHARD_SIM_SEEDS` sets how many seeds the random tests run, and `RESHARD_SIM_FIRST` the first.
//! `RESHARD_SIM_SCENARIO_SEEDS` and `RESHARD_SIM_REPLAYS` do the same for the other tests.

mod cluster;
mod copies;
mod disk;
mod forces;
mod forks;
mod history;
mod limps;
mod lost_logs;
mod members;
mod net;
mod old_copies;
mod operator;
mod random;
mod restores;
mod scenarios;
mod seats;
mod witness;

use std::{cell::Cell, env, panic, sync::Once, time::Duration};

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn setting(name: &str, default: u64) -> u64 {
    env::var(name).map_or(default, |text| text.parse().unwrap_or_else(|_| panic!("{name} is not a number")))
}

/// Runs `test` on a clock that jumps to the next timer. A panic in any task fails it.
fn simulate<T>(test: impl Future<Output = T>) -> T {
    thread_local!(static PANICS: Cell<u32> = const { Cell::new(0) });
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            PANICS.set(PANICS.get() + 1);
            report(info);
        }));
    });
    PANICS.set(0);
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    let result = runtime.block_on(test);
    assert_eq!(PANICS.get(), 0, "a task panicked");
    result
}
