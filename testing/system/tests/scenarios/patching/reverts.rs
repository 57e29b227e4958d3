//! Going back to an earlier version, under a new number.

use reshard_client::{Durability, Selector};

use super::job::{Cost::*, *};
use crate::{
    common::{WAIT, tensors::destinations},
    rig::*,
};

#[tokio::test(flavor = "multi_thread")]
async fn a_revert_is_patched_wherever_a_reader_is_and_training_goes_on() {
    let mut job = Job::launch(1, &[]).await;
    let mut workers = Worker::pair(&job, columns).await;
    for _ in 2..=5 {
        job.step().await;
    }
    let stored = async |job: &Job| {
        let counters = [job.counters(0).await, job.counters(1).await];
        counters.map(|it| it.stored_bytes + it.repaired_bytes)
    };
    // The reader has a later version than the one that comes back, the same, or an earlier one.
    for (has, back_to) in [(5, 4), (5, 2), (3, 3), (2, 1), (1, 3)] {
        let before = stored(&job).await;
        let reverted = job.revert(back_to).await;
        for worker in &mut workers {
            assert_eq!([worker.fetch(&job, has).await, worker.fetch(&job, reverted).await], [Little; 2]);
        }
        assert_eq!(stored(&job).await, before);
    }
    let next = job.step().await;
    for worker in &mut workers {
        assert_eq!(worker.fetch(&job, next).await, Little);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revert_outlives_its_original_and_is_repaired() {
    let mut job = Job::launch(2, &[]).await;
    job.step().await;
    job.step().await;
    let reverted = job.revert(2).await;
    job.configure(1, Durability::Disk).await;
    assert_eq!(job.versions().await, [reverted]);
    job.kill(1);
    job.wipe(1).unwrap();
    job.start(1).unwrap();
    until("its copies are back", async || job.status().await.problems().is_empty()).await;
    job.check(reverted, job.version(2)).await;
    let next = job.step().await;
    job.check(next, job.version(next)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_that_has_staged_the_original_reports_the_number_of_the_revert() {
    let mut job = Job::launch(3, &[]).await;
    for mut worker in Worker::pair(&job, columns).await {
        let original = job.step().await;
        worker.reader.stage(Selector::Latest, WAIT).await.unwrap().set_aside();
        let reverted = job.revert(original).await;
        worker.overwrite();
        let fetched =
            worker.reader.fetch(Selector::Latest, &mut destinations(&mut worker.arrays), WAIT).await;
        assert_eq!((fetched, worker.reader.version()), (Ok(reverted), Some(reverted)));
        worker.assert_holds(&job, reverted);
    }
}
