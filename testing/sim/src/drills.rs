//! What an operator does to a cluster that is well again, under a trainer with sparse steps. Each run ends with one.

use std::{collections::BTreeMap, rc::Rc, time::Duration};

use reshard_base::NodeId;
use reshard_catalog::Catalog;
use reshard_session::Session;
use reshard_wire::{
    ExtentId,
    change::Change,
    message::{CatalogRequest, CatalogResponse},
    sizing::Job,
};
use tokio::time::sleep;

use crate::{
    Promise, faults,
    judge::{
        broken, copies,
        progress::{copies_return, eventually, launch_succeeds},
        saving,
    },
    node, operator,
    process::Process,
    silences,
    tensor::{COLUMNS, MODELS, ROWS},
    trainer::Launch,
    voter::EXTENT_BYTES,
    world::{below, chance, note, now, sleep_ms, until, world},
};

/// The model that drills publish. Nothing pins its versions, and no worker reads them.
pub const MODEL: &str = "drill";
/// How long a restarted store may take to be called healthy.
const HEALTHY_WITHIN: Duration = Duration::from_secs(60);

pub async fn run_one() {
    let session = Process::new(0).session(None);
    remove_models(&session).await;
    // A store that is gone for good has come back empty, under a new id.
    (0..world().store_count()).for_each(node::start);
    until_healthy(&session).await;
    silences::outwait_a_holder(&session).await;
    split_a_chain(&session).await;
    match below(4) {
        3 => silences::publish_past_silent_readers(&session).await,
        0 => publish_on_small_disks(&session).await,
        1 => restart_in_turn(&session).await,
        _ => restore_a_fresh_backup(&session).await,
    }
    copies_return().await;
}

pub async fn remove_models(session: &Session) {
    for model in MODELS {
        let summary = world().log.borrow().catalog.models.get(model).map(|model| model.summary(Vec::new()));
        for name in summary.into_iter().flat_map(|it| it.versions).flat_map(|version| version.pins) {
            _ = operator::change(session, Change::Unpin { model: model.into(), name }).await;
        }
        _ = operator::change(session, Change::Remove { model: model.into(), version: None }).await;
    }
    until_empty().await;
}

pub async fn until_empty() {
    let is_empty = |machine| copies::inventory(machine).is_none_or(|has| has.publishes().is_empty());
    until(500, || (0..world().store_count()).all(is_empty)).await;
}

/// Asks as often as a script would.
pub async fn until_healthy(session: &Session) {
    let deadline = now() + HEALTHY_WITHIN;
    loop {
        let Ok(CatalogResponse::Status(status)) = session.call(&CatalogRequest::Status).await else {
            panic!("the leader gives no status")
        };
        // The simulation's voters keep their seats when they lose their disks, so only stores are judged.
        let problems = reshard_wire::ClusterStatus { voters: Vec::new(), ..status }.problems();
        if problems.is_empty() {
            return;
        }
        if now() > deadline {
            return broken(Promise::Progress, format!("the cluster stays degraded: {problems:?}"));
        }
        sleep(Duration::from_millis(100)).await;
    }
}

/// One holder of a chain loses deltas, and the other its base, whose own version is gone. Random faults seldom hit
/// both holders of such a chain.
async fn split_a_chain(session: &Session) {
    let world = world();
    if !chance(0.5) {
        return;
    }
    _ = operator::change(
        session,
        Change::Configure {
            model: MODEL.into(),
            retain: Some(1),
            durability: None,
            copies: None,
            archive: None,
        },
    )
    .await;
    launch_succeeds(Launch::sparse(MODEL, 1, 6)).await;
    sleep_ms(2000..3000).await;
    let newest =
        world.log.borrow().catalog.models[MODEL].visible().next_back().map(|it| it.extents[0].holders);
    if let Some(&[Some(first), Some(second)]) =
        newest.map(|holders| holders.map(saving::machine_of)).as_deref()
        && saving::allow_loss(false)
    {
        faults::split_chains(first, second);
        (0..world.machines.len()).for_each(node::start);
        copies_return().await;
    }
    _ = operator::change(session, Change::Remove { model: MODEL.into(), version: None }).await;
    until_empty().await;
    until_healthy(session).await;
}

/// The disks have the planned size, which must outlast many versions.
async fn publish_on_small_disks(session: &Session) {
    note("small disks", ());
    shrink_disks(session, 0.04, 1).await;
    launch_succeeds(Launch::sparse(MODEL, 1, 40)).await;
}

/// Gives the stores the planned size for so many `versions`, of which the model retains one.
pub async fn shrink_disks(session: &Session, changed_share: f64, versions: u32) {
    let model_bytes = ROWS * COLUMNS * size_of::<u16>() as u64;
    let extents = model_bytes.div_ceil(EXTENT_BYTES as u64) as u32;
    let job = Job {
        model_bytes,
        extents,
        changed_share,
        retain: versions,
        copies: Default::default(),
        archive_every: None,
    };
    for store in 0..world().store_count() {
        world().machines[store].disk_limit_bytes.set(job.disk_bytes(world().store_count()));
        faults::crash(store, false);
        node::start(store);
    }
    let retention = Change::Configure {
        model: MODEL.into(),
        retain: Some(1),
        durability: None,
        copies: None,
        archive: None,
    };
    _ = operator::change(session, retention).await;
}

/// Each store is away for a few versions, and so loses its chains.
async fn restart_in_turn(session: &Session) {
    note("rolling restart", ());
    let restarts = async {
        sleep_ms(2000..3000).await;
        for store in 0..world().store_count() {
            faults::crash(store, false);
            sleep_ms(1000..2000).await;
            node::start(store);
            until_healthy(session).await;
        }
    };
    let first_rank = world().ranks.borrow().len();
    futures::join!(restarts, launch_succeeds(Launch::sparse(MODEL, 8, 40)));
    let world = world();
    let host = |rank: &Rc<Process>| world.machines[rank.machine].host.clone();
    // Each rank's rows are one extent.
    let writers: Vec<_> = world.ranks.borrow()[first_rank..].iter().map(host).collect();
    eventually(Promise::Progress, async || unevenness(&world.log.borrow().catalog, &writers)).await;
}

/// A chain of the newest version that could move to a store with at least two fewer. `writers` has the host of each
/// extent's writer, whose own store is meant to keep its copy.
fn unevenness(catalog: &Catalog, writers: &[String]) -> Option<String> {
    let extents = &catalog.models.get(MODEL)?.visible().next_back()?.extents;
    let mut chains: BTreeMap<NodeId, usize> = catalog.stores.keys().map(|store| (*store, 0)).collect();
    extents.iter().flat_map(|placed| placed.holders).for_each(|store| *chains.entry(store).or_default() += 1);
    let can_move = |[from, kept]: [NodeId; 2]| {
        chains.iter().any(|(to, count)| count + 2 <= chains[&from] && catalog.are_apart([kept, *to]))
    };
    let mut copies = extents.iter().zip(writers).flat_map(|(placed, writer)| {
        let own_store = catalog.stores.iter().find(|(_, store)| store.host == *writer).map(|(id, _)| *id);
        let [first, second] = placed.holders[..] else { panic!("the simulation keeps two copies") };
        [[first, second], [second, first]].into_iter().filter(move |[from, _]| Some(*from) != own_store)
    });
    copies.any(can_move).then(|| format!("the stores' chains stay uneven: {chains:?}"))
}

/// The status must not be healthy while the store lacks the versions since its backup.
async fn restore_a_fresh_backup(session: &Session) {
    let world = world();
    let restore = async {
        sleep_ms(3000..5000).await;
        let store = below(world.store_count());
        let backup = world.machines[store].disk.borrow().clone();
        sleep_ms(500..1500).await;
        if !saving::allow_loss(false) {
            return;
        }
        let (id, before) = (backup.id, world.log.borrow().catalog.clone());
        faults::replace_disk("fresh backup restored", store, backup);
        node::start(store);
        until_healthy(session).await;
        let is_here = |extent: ExtentId| copies::replicas(store).contains_key(&extent);
        let log = world.log.borrow();
        let mut expected = log.catalog.extents().filter(|(extent, placed)| {
            placed.holders.contains(&id) && before.version_of(extent.publish).is_some()
        });
        if let Some((extent, _)) = expected.find(|(extent, _)| !is_here(*extent)) {
            broken(Promise::Recovery, format!("the status is healthy, and store {id} lacks {extent}"));
        }
    };
    futures::join!(restore, launch_succeeds(Launch::sparse(MODEL, 4, 14)));
}
