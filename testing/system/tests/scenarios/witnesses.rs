//! After a forced majority, a model that only the lost voters knew never starts again, whatever the stores say.

use std::{fs, time::Duration};

use reshard_client::{Store, Writer, WriterOptions};
use reshard_kit::Process;
use reshard_net::{Endpoint, Role};
use reshard_session::Session;
use reshard_wire::{
    Condition, Inventory, Peer, Standing,
    message::{CatalogRequest, Heartbeat},
};

use crate::{
    common::{
        WAIT,
        tensors::{cut, publish, shards, sources},
    },
    histories::{back_up, first_of_era, force, newcomer, restore_unseen},
    rig::*,
};

const LOST: &str = "unheard";
const WITNESSES: [usize; 2] = [1, 2];

/// Leaves a forced voter that lacks the model `LOST`, and every store down. The witnesses' extents show the loss. In some
/// runs one of the rig's idle clients does too, since it has happened to call the lost catalog.
async fn lose_a_model(stores: usize) -> Rig {
    let rig = Rig::launch(&[[VOTER].as_slice(), &vec![STORE; stores]].concat(), &[]).await;
    rig.store.close(WAIT).await;
    (3..=stores).for_each(|host| rig.kill(host));
    let backup = back_up(&rig, 0).await;
    rig.start(0).unwrap();
    let client = newcomer(&rig, 0).await;
    assert_eq!(publish(&client, LOST, &weights(1)).await, Ok(1));
    client.close(WAIT).await;
    for host in 1..=stores {
        rig.kill(host);
        _ = fs::remove_file(rig.data_dir(host).join("seen"));
    }
    // A forced copy would wait for a store that remembers the catalog.
    restore_unseen(&rig, 0, &backup);
    force(&rig, 0);
    rig
}

/// Starts a store that serves whoever calls, and whose own calls reach no voter: its URL names only itself.
fn start_unheard(rig: &Rig, host: usize) -> Process {
    let (name, address) = (format!("host{host}"), rig.address(host));
    let url = rig.url().unwrap().with_addresses(vec![address.into()]).issue(Role::Node).unwrap();
    let mut command =
        rig.command_on(host, &[env!("CARGO_BIN_EXE_reshard-tested").into()], Role::Node).unwrap();
    command.env("RESHARD_URL", url.reveal());
    command.args(["node", "--store", "--threads", "2", "--host-id", &name, "--listen", address]);
    command.arg("--dir").arg(rig.data_dir(host)).arg("--socket").arg(rig.socket(host));
    Process::spawn(name.clone(), command, &rig.log(&name)).unwrap()
}

/// Runs `work` while the leader gets from the witnesses only heartbeats that were made before they had any extent.
async fn with_late_heartbeats<T>(rig: &Rig, work: impl Future<Output = T>) -> T {
    let _stores = WITNESSES.map(|host| start_unheard(rig, host));
    let session = Session::new(Endpoint::new(rig.url().unwrap()).unwrap(), true, None);
    let beat = async || {
        for host in WITNESSES {
            let stats = rig.counters(host).await;
            let heartbeat = Heartbeat {
                place: Default::default(),
                peer: Peer { id: stats.id, address: stats.address },
                host: stats.host,
                store: true,
                inventory: Some(Inventory::default()),
                standing: Standing { process: stats.process, ..Default::default() }.into(),
                keeping: Default::default(),
                sequel: None,
                repeats: Vec::new(),
                readings: Default::default(),
                usage: Default::default(),
                condition: Condition {
                    feature_levels: reshard_base::FeatureLevels::own(),
                    ..Default::default()
                },
            };
            session.call(&CatalogRequest::Heartbeat(heartbeat)).await.unwrap();
        }
    };
    beat().await;
    let beats = async {
        loop {
            tokio::time::sleep(Duration::from_millis(200)).await;
            beat().await;
        }
    };
    tokio::select! {
        result = work => result,
        never = beats => never,
    }
}

async fn open(client: &Store) -> Writer {
    client.writer(LOST, shards(&cut(&weights(0), &[])), WriterOptions::default(), WAIT).await.unwrap()
}

async fn first_number(writer: &mut Writer) -> u64 {
    let pieces = cut(&weights(2), &[]);
    let commit = writer.publish(&sources(&pieces), Default::default(), WAIT).await.unwrap();
    commit.wait(WAIT).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_heartbeat_from_before_a_lost_commit_does_not_clear_its_store() {
    let rig = lose_a_model(2).await;
    let client = newcomer(&rig, 0).await;
    assert_eq!(
        with_late_heartbeats(&rig, publish(&client, LOST, &weights(2))).await,
        Ok(first_of_era(&client, 1).await)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn stores_that_start_long_after_the_force_are_heard_before_the_first_commit() {
    let rig = lose_a_model(2).await;
    let client = newcomer(&rig, 0).await;
    // This returns once the leader has given up on the stores.
    client.next_number(LOST, WAIT).await.unwrap();
    let mut writer = open(&client).await;
    assert_eq!(with_late_heartbeats(&rig, first_number(&mut writer)).await, first_of_era(&client, 1).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn stores_that_take_no_part_in_the_commit_are_heard_although_the_model_has_been_configured() {
    let rig = lose_a_model(4).await;
    let _witnesses = WITNESSES.map(|host| start_unheard(&rig, host));
    let client = newcomer(&rig, 0).await;
    for host in WITNESSES {
        let id = rig.counters(host).await.id;
        client.drain(id, WAIT).await.unwrap();
    }
    [3, 4].into_iter().for_each(|host| rig.start(host).unwrap());
    client.configure(LOST, Some(2), None, None, WAIT).await.unwrap();
    assert_eq!(first_number(&mut open(&client).await).await, first_of_era(&client, 1).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_is_gone_for_good_does_not_stop_a_new_model() {
    let rig = Rig::launch(&[VOTER, STORE, STORE, STORE], &[]).await;
    rig.stop(0, WAIT).await.unwrap();
    rig.kill(3);
    force(&rig, 0);
    assert_eq!(rig.publish(&weights(1)).await, Ok(first_of_era(&rig.store, 1).await));
}
