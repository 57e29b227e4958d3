//! A loop of calls that time out makes progress, and its answers are as fresh as any other call's.

use std::time::{Duration, Instant};

use reshard_client::{ErrorKind, Result, Selector};

use super::job::{Cost::*, *};
use crate::{
    common::{
        WAIT,
        tensors::{assert_filled, destinations, shards},
    },
    rig::*,
};

/// No answer from another process comes within this.
const NO_TIME: Duration = Duration::ZERO;

/// Repeats a call until it doesn't time out.
async fn poll<T>(mut call: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + WAIT;
    loop {
        match call().await {
            Err(error) if error.kind == ErrorKind::Timeout => assert!(Instant::now() < deadline, "{error}"),
            outcome => return outcome,
        }
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}

async fn fetch_briefly(worker: &mut Worker, selector: Selector) -> Result<u64> {
    worker.reader.fetch(selector, &mut destinations(&mut worker.arrays), NO_TIME).await
}

#[tokio::test(flavor = "multi_thread")]
async fn short_fetches_get_each_byte_once_whatever_the_arrays_lack() {
    let mut job = Job::launch(1, &[]).await;
    type Spoil = fn(&mut Worker);
    let rounds: [(Spoil, Cost); 5] = [
        (|_| {}, Little),
        (|worker| worker.arrays[0][1000] ^= 1, Little),
        (Worker::overwrite, Whole),
        (Worker::overwrite, Whole),
        (Worker::overwrite, Little),
    ];
    for has_node in [true, false] {
        let mut worker = Worker::open(&job, has_node, columns).await;
        assert_eq!(poll(async || fetch_briefly(&mut worker, Selector::Latest).await).await, Ok(job.newest()));
        assert_eq!(worker.cost(&job).await, Whole);
        for (spoil, cost) in rounds {
            let version = job.step().await;
            spoil(&mut worker);
            let fetched = poll(async || fetch_briefly(&mut worker, Selector::After(version - 1)).await).await;
            assert_eq!(fetched, Ok(version));
            worker.assert_holds(&job, version);
            assert_eq!(worker.cost(&job).await, cost, "version {version}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn short_applies_that_block_get_what_the_arrays_lack() {
    let mut job = Job::launch(2, &[]).await;
    let workers = Worker::pair(&job, columns).await;
    let version = job.step().await;
    for mut worker in workers {
        let mut staged = worker.stage(version).await;
        staged.set_timeout(NO_TIME);
        worker.overwrite();
        poll(async || staged.apply(&mut destinations(&mut worker.arrays))).await.unwrap();
        worker.assert_holds(&job, version);
        assert_eq!(worker.cost(&job).await, Whole);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_never_returns_what_was_right_only_for_an_earlier_one() {
    let mut job = Job::launch(3, &[]).await;
    for mut worker in Worker::pair(&job, columns).await {
        for selector in [Selector::Latest, Selector::After(1), Selector::Pin("best".into())] {
            let older = job.step().await;
            job.store.move_pin(MODEL, older, "best", WAIT).await.unwrap();
            worker.stage(older).await;
            _ = fetch_briefly(&mut worker, selector.clone()).await;
            let newer = job.step().await;
            job.store.move_pin(MODEL, newer, "best", WAIT).await.unwrap();
            assert_eq!(poll(async || fetch_briefly(&mut worker, selector.clone()).await).await, Ok(newer));
            worker.assert_holds(&job, newer);
        }
        // Neither a refusal nor a version outlasts its cause.
        let next = Selector::Number(job.newest() + 1);
        let refused = poll(async || fetch_briefly(&mut worker, next.clone()).await).await;
        assert_eq!(refused.unwrap_err().kind, ErrorKind::NotFound);
        _ = fetch_briefly(&mut worker, next.clone()).await;
        let version = job.step().await;
        poll(async || worker.reader.stage(next.clone(), NO_TIME).await).await.unwrap().set_aside();
        job.store.remove(MODEL, Some(version), WAIT).await.unwrap();
        let refused = poll(async || fetch_briefly(&mut worker, next.clone()).await).await;
        assert_eq!(refused.unwrap_err().kind, ErrorKind::NotFound);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn short_calls_succeed_although_a_version_comes_between_any_two() {
    let mut job = Job::launch(4, &[]).await;
    for mut worker in Worker::pair(&job, columns).await {
        let fetch = async || {
            job.step().await;
            fetch_briefly(&mut worker, Selector::Latest).await
        };
        let version = poll(fetch).await.unwrap();
        assert_eq!(version, job.newest());
        worker.assert_holds(&job, version);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn short_reads_of_a_held_version_get_each_byte_once() {
    let job = Job::launch(5, &[]).await;
    let (mut worker, expected) = (Worker::open(&job, false, columns).await, columns(job.version(1)));
    let (held, view) = (worker.store.hold(MODEL, Selector::Latest, WAIT).await.unwrap(), shards(&expected));
    poll(async || held.read(&view, &mut destinations(&mut worker.arrays), NO_TIME).await).await.unwrap();
    assert_filled(&worker.arrays, &expected);
    assert_eq!(worker.cost(&job).await, Whole);
}
