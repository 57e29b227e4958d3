//! Readers at another site, and readers that are far behind.

use reshard_client::Durability;

use super::job::{Cost::*, *};
use crate::{common::WAIT, rig::*};

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_at_another_site_gets_coded_bytes_and_merged_changes() {
    read_at_another_site(&[]).await;
}

/// It asks the stores itself, where a keeper would do that for it.
#[tokio::test(flavor = "multi_thread")]
async fn a_reader_at_another_site_needs_no_keeper_for_coded_bytes() {
    read_at_another_site(&["--no-relay"]).await;
}

async fn read_at_another_site(node_args: &[&str]) {
    let far = reshard_kit::Site {
        name: "far".into(),
        hosts: [HOST].into(),
        mbit: 0.0,
        round_trip: Default::default(),
    };
    let spec = reshard_kit::ClusterSpec { sites: vec![far], ..spec(&[BOTH, STORE, STAGER], node_args) };
    let mut job = Job::on(Rig::on(reshard_kit::Cluster::launch(spec, WAIT).await.unwrap(), 3).await, 1).await;
    let mut worker = Worker::open(&job, true, columns).await;
    let mut skewed = job.version(1).clone();
    skewed.values_mut().for_each(|tensor| tensor.bytes.iter_mut().for_each(|byte| *byte %= 8));
    let version = job.publish(skewed).await;
    assert_eq!(worker.fetch(&job, version).await, Between);
    for steps in [1, 6] {
        for _ in 0..steps {
            job.step().await;
        }
        assert_eq!(worker.fetch(&job, job.newest()).await, Little);
    }
}

/// No deltas lead across the dense versions, as none do across those that retention has freed.
#[tokio::test(flavor = "multi_thread")]
async fn a_reader_at_a_pinned_base_gets_the_difference_either_way() {
    let mut job = Job::launch(2, &[]).await;
    job.store.pin(MODEL, 1, "base", WAIT).await.unwrap();
    job.configure(2, Durability::Disk).await;
    let workers = Worker::pair(&job, columns).await;
    job.dense_step().await;
    job.publish(job.version(1).clone()).await;
    let newest = job.step().await;
    for mut worker in workers {
        assert_eq!([worker.fetch(&job, newest).await, worker.fetch(&job, 1).await], [Little; 2]);
    }
}
