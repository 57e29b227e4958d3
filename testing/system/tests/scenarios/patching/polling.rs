//! A poll keeps its timeout. A loop of them with `after` or a number makes progress, and any other call's answer is as fresh as ever.

use std::time::{Duration, Instant};

use reshard_client::{ErrorKind, Result, Selector};

use super::job::{Cost::*, *};
use crate::{
    common::{
        WAIT,
        tensors::{assert_filled, cut, destinations, poisoned, shards},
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

async fn fetch_within(worker: &mut Worker, selector: Selector, timeout: Duration) -> Result<u64> {
    worker.reader.fetch(selector, &mut destinations(&mut worker.arrays), timeout).await
}

async fn fetch_briefly(worker: &mut Worker, selector: Selector) -> Result<u64> {
    fetch_within(worker, selector, NO_TIME).await
}

/// Leaves the reader as a call does whose work has finished after its timeout.
async fn leave_finished(worker: &Worker, selector: &Selector) {
    worker.reader.stage(selector.clone(), WAIT).await.unwrap().set_aside();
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
        assert_eq!(
            poll(async || fetch_briefly(&mut worker, Selector::After(0)).await).await,
            Ok(job.newest())
        );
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
        for selector in [Selector::Latest, Selector::Pin("best".into()), Selector::Changed("best".into(), 1)]
        {
            let older = job.step().await;
            job.store.move_pin(MODEL, older, "best", WAIT).await.unwrap();
            leave_finished(&worker, &selector).await;
            let newer = job.step().await;
            job.store.move_pin(MODEL, newer, "best", WAIT).await.unwrap();
            assert_eq!(fetch_within(&mut worker, selector, WAIT).await, Ok(newer));
            worker.assert_holds(&job, newer);
        }
        // A refusal doesn't outlast its cause, and a removed version is refused although it is staged.
        let next = Selector::Number(job.newest() + 1);
        assert_eq!(
            fetch_within(&mut worker, next.clone(), WAIT).await.unwrap_err().kind,
            ErrorKind::NotFound
        );
        _ = fetch_briefly(&mut worker, next.clone()).await;
        let version = job.step().await;
        leave_finished(&worker, &next).await;
        job.store.remove(MODEL, Some(version), WAIT).await.unwrap();
        assert_eq!(fetch_within(&mut worker, next, WAIT).await.unwrap_err().kind, ErrorKind::NotFound);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watch_gives_overtaken_work_but_nothing_below_what_its_client_was_told() {
    let mut job = Job::launch(6, &[]).await;
    for mut worker in Worker::pair(&job, columns).await {
        let watch = Selector::After(job.newest());
        let older = job.step().await;
        leave_finished(&worker, &watch).await;
        job.step().await;
        assert_eq!(poll(async || fetch_briefly(&mut worker, watch.clone()).await).await, Ok(older));
        worker.assert_holds(&job, older);

        leave_finished(&worker, &watch).await;
        let newest = job.step().await;
        assert_eq!(worker.store.latest(MODEL, WAIT).await, Ok(Some(newest)));
        assert_eq!(poll(async || fetch_briefly(&mut worker, watch.clone()).await).await, Ok(newest));

        // A version that is gone can't be waited for.
        job.store.remove(MODEL, Some(newest), WAIT).await.unwrap();
        assert_eq!(poll(async || fetch_briefly(&mut worker, watch.clone()).await).await, Ok(newest - 1));
        worker.assert_holds(&job, newest - 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watch_succeeds_although_a_version_comes_between_any_two_calls() {
    let mut job = Job::launch(4, &[]).await;
    for mut worker in Worker::pair(&job, columns).await {
        for is_dense in [false, true] {
            let after = job.newest();
            let fetch = async || {
                _ = if is_dense { job.dense_step().await } else { job.step().await };
                fetch_briefly(&mut worker, Selector::After(after)).await
            };
            let version = poll(fetch).await.unwrap();
            assert!(version > after);
            worker.assert_holds(&job, version);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_poll_by_number_succeeds_although_its_client_is_told_of_newer_versions() {
    let mut job = Job::launch(8, &[]).await;
    for mut worker in Worker::pair(&job, columns).await {
        for is_dense in [false, true] {
            let number = if is_dense { job.dense_step().await } else { job.step().await };
            let fetch = async || {
                job.step().await;
                worker.store.latest(MODEL, WAIT).await?;
                fetch_briefly(&mut worker, Selector::Number(number)).await
            };
            assert_eq!(poll(fetch).await, Ok(number));
            worker.assert_holds(&job, number);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_poll_lets_go_of_a_version_that_its_pin_has_left() {
    let mut job = Job::launch(7, &[]).await;
    for mut worker in Worker::pair(&job, columns).await {
        let (follow, version) = (Selector::Changed("prod".into(), 1), job.step().await);
        job.store.move_pin(MODEL, version, "prod", WAIT).await.unwrap();
        leave_finished(&worker, &follow).await;
        job.store.move_pin(MODEL, 1, "prod", WAIT).await.unwrap();
        until("the version is released", async || {
            assert_eq!(
                fetch_briefly(&mut worker, follow.clone()).await.unwrap_err().kind,
                ErrorKind::Timeout
            );
            job.status().await.holds.is_empty()
        })
        .await;
        job.store.move_pin(MODEL, version, "prod", WAIT).await.unwrap();
        assert_eq!(fetch_within(&mut worker, follow, WAIT).await, Ok(version));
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

#[tokio::test(flavor = "multi_thread")]
async fn a_read_leaves_a_version_whose_stores_are_gone() {
    let rig = Rig::launch(&[VOTER, STORE, STORE, STORE, STORE], &[]).await;
    let (old, new) = (weights(1), weights(2));
    rig.publish(&old).await.unwrap();
    for host in rig.disks_with(&old, 0) {
        rig.kill(host);
    }
    let expected = cut(&new, &[]);
    let (reader, mut arrays) =
        (rig.store.reader(MODEL, shards(&expected), WAIT).await.unwrap(), poisoned(&shards(&expected)));
    let publish = async {
        until("the reader holds the old version", async || !rig.status().await.holds.is_empty()).await;
        rig.publish(&new).await
    };
    let mut into = destinations(&mut arrays);
    assert_eq!(tokio::join!(reader.fetch(Selector::After(0), &mut into, WAIT), publish), (Ok(2), Ok(2)));
    drop(into);
    assert_filled(&arrays, &expected);
}
