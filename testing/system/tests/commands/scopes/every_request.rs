//! One team's credentials try every kind of request on every port and socket, with the real names, ids and hashes of
//! another team's model.

use std::{collections::BTreeSet, fmt::Debug, time::Instant};

use reshard_base::{
    Hash, NodeId, Result, Scope,
    wire::{decode, encode},
};
use reshard_client::{Durability, ErrorKind::*, Selector, WriterOptions};
use reshard_net::{Endpoint, Lane, Url};
use reshard_plan::{Demand, Gather};
use reshard_session::{CatalogCall, Errand, Session, Signed, call_voter};
use reshard_wire::{
    ExtentId, HoldId, HolderId, Located, NodeStats, PublishId, Seal, Tenure, Usage, WholeRead,
    chain::{Link, State},
    change::Change,
    message::{
        self, Ask, Base, CatalogRequest, CatalogResponse, Descent, Form, Goal, Heartbeat, LocalRequest,
        Notice, Order, ParcelName, PeerRequest, PeerResponse, Receipt, Request, RosterKey, StoreRequest,
        Subject, Tier,
    },
    salvage::RepairOrder,
};
use serde::Serialize;

use super::{OTHER, OWN, SECRET, issue};
use crate::common::{
    Cluster, Home, WAIT, assert_error,
    raw::{Door, ask_catalog, ask_data, connect, doors, heartbeat, opening},
    tensors::{Model, check_fetch, cut, publish, random_model, shards, small_model, sources},
};

/// What team A would have to know to ask for team B's things.
struct Known {
    publish: PublishId,
    layout: Hash,
    extent: Located,
    store: NodeId,
    hold: HoldId,
    /// The hash of a long answer that the leader has given.
    answer: Hash,
    view: Demand,
    /// A publish of team A's own.
    own: PublishId,
    /// An id that team A's stagers may have.
    own_node: NodeId,
}

/// What team A may get for a request.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Gets {
    Refusal,
    /// The error that it would get if the thing didn't exist.
    Absence,
    /// An answer, which must tell nothing of team B.
    Answer,
}

/// A new kind of request doesn't compile until it is here. Add it to [`catalog_requests`] too.
fn from_catalog(request: &CatalogRequest) -> Gets {
    use CatalogRequest::*;
    match request {
        Ping | Lifeline(_) | Renew { .. } | Models | Status | SilentHolds | Timeline { .. } => Gets::Answer,
        Names | Quotas | Fleets | ChangesMade | AwaitRoll { .. } | Listen { .. } => Gets::Answer,
        Revocations { .. } | Revoke { .. } | Promote { .. } => Gets::Refusal,
        Trace(message::TraceQuery::Summaries) => Gets::Answer,
        Trace(_) | Report(_) | Readers { .. } | WaitApplied { .. } | Follow(_) => Gets::Refusal,
        Census | Clients(_) | FinishUpgrade | ArchivedModels => Gets::Refusal,
        Layout(_) | Answer(_) => Gets::Absence,
        ByHash(request) => from_catalog(&decode(request, "a request").unwrap()),
        Open(_) | Attend { .. } | Leave { .. } | Align { .. } | Receipt(_) | Awaited { .. } => Gets::Refusal,
        Keep { .. }
        | AwaitSaved(_)
        | Archiving { .. }
        | MakeRoom { .. }
        | Verify { .. }
        | Resolve { .. }
        | Release(_)
        | ReleaseSilent { .. }
        | Change { .. }
        | Revert { .. } => Gets::Refusal,
        Watch { .. }
        | WatchPin { .. }
        | Upcoming { .. }
        | Enlist { .. }
        | Latest { .. }
        | Versions { .. }
        | Owner { .. }
        | Bidders { .. }
        | History { .. } => Gets::Refusal,
        NextNumber { .. } | Info { .. } | IsLost(_) | Heartbeat(_) | Vet { .. } => Gets::Refusal,
    }
}

/// The same for [`store_requests`].
fn from_store(request: &StoreRequest) -> Gets {
    use StoreRequest::*;
    match request {
        Put { .. } | CatchUp { .. } | Confirm { .. } | Repair { .. } | Ancestry(_) => Gets::Refusal,
        ReadDelta(_) | ReadScraps { .. } | Witness | ReadBack { .. } | Forecast { .. } => Gets::Refusal,
        Archive { .. } | Survey { .. } | ReadChunk { .. } | ReadChunkScraps { .. } => Gets::Refusal,
        ReadExtent { .. } | CountHops { .. } => Gets::Refusal,
    }
}

/// The same for [`peer_requests`].
fn from_peer(request: &PeerRequest) -> Gets {
    use PeerRequest::*;
    match request {
        Stats | Voters => Gets::Answer,
        Layout(_) | Answer(_) => Gets::Absence,
        Ask(_) | Expect(_) | Keepers { .. } => Gets::Refusal,
    }
}

/// The same for [`local_requests`].
fn from_own_node(request: &LocalRequest) -> Gets {
    use LocalRequest::*;
    match request {
        Keep(_) | Stage { .. } | Ping | Release => Gets::Answer,
        HasVersion { .. } | Register { .. } | Hold { .. } | Adopt { .. } | Report(_) => Gets::Refusal,
    }
}

fn catalog_requests(known: &Known) -> Vec<CatalogRequest> {
    use CatalogRequest::*;
    let Known { publish, layout, hold, answer, store, .. } = *known;
    let (model, group, selector) = (|| OTHER.to_owned(), publish.group, || Selector::Latest);
    let (next, tenure) = (PublishId { sequence: publish.sequence + 1, ..publish }, Tenure::UntilClosed);
    let mut requests = vec![
        opening(model(), 1),
        Attend { group, rank: 0, stores: Hash::default(), own_store: None, site: None },
        Leave {
            group,
            rank: 0,
            reason: "left".into(),
            code: Default::default(),
            lacks_room: false,
            ends_launch: false,
        },
        Align { publish: next, rank: 0, first_step: 0, step: 0, beginning: Default::default() },
        Receipt(self::Receipt { publish: next, rank: 0, extents: vec![], closing: None }),
        Owner { model: model() },
        Bidders { model: model() },
        Awaited { model: model(), launch: reshard_client::LaunchId::draw(|| 1) },
        Resolve { model: model(), selector: selector(), hold: HoldId(1), by_node: false, heard: None },
        Resolve { model: OWN.into(), selector: selector(), hold, by_node: false, heard: None },
        Renew {
            holder: HolderId(1),
            name: "reader".into(),
            holds: vec![hold],
            lifeline: None,
            tenures: vec![(hold, tenure)],
            inherited: vec![hold],
            process: 0,
        },
        Keep { hold, model: OWN.into(), version: 1, by_node: false, tenure, credential: None },
        Keep { hold: HoldId(1), model: model(), version: 1, by_node: false, tenure, credential: None },
        MakeRoom { group, lack: Default::default() },
        SilentHolds,
        Lifeline(1 << 16),
        ReleaseSilent { model: model() },
        Ping,
        Release(hold),
        Watch { model: model(), after: 0, seen: None },
        WatchPin { model: model(), pin: SECRET.into(), from: 0 },
        Upcoming { model: model() },
        Enlist {
            enlistment: message::Enlistment {
                watcher: 1,
                id: 1,
                model: model(),
                wait: message::Wait::Group,
                by_hash: false,
            },
            done: [].into(),
        },
        Listen { watcher: 1, name: Default::default(), done: [].into(), is_spare: false },
        Layout(layout),
        Latest { model: model() },
        Versions { model: model(), polled: None },
        History { model: model(), pin: Some(SECRET.into()) },
        NextNumber { model: model() },
        AwaitSaved(reshard_wire::message::SaveQuery::new(model(), 1, None)),
        Archiving { model: model(), version: 1 },
        Info { model: model(), selector: selector() },
        IsLost(ExtentId { publish, index: 0 }),
        Models,
        Names,
        ChangesMade,
        Census,
        Clients(message::ClientList { census: Default::default(), node: store, clients: vec![] }),
        FinishUpgrade,
        Status,
        Revert { request: 1.into(), model: model(), selector: selector() },
        Promote { request: 1.into(), model: model(), publish },
        Timeline { detail: Some(publish) },
        Answer(answer),
        Vet { scope: Scope::ALL, subject: Subject::Group(group) },
        Report(message::Report {
            reporter: 1,
            sequence: 1,
            follows: None,
            changed: vec![forged_reader()],
            closed: vec![],
            ended: vec![],
            lifeline: None,
        }),
        Report(message::Report {
            reporter: 2,
            sequence: 1,
            follows: None,
            changed: vec![],
            closed: vec![],
            ended: vec![forged_reader()],
            lifeline: None,
        }),
        Trace(message::TraceQuery::Summaries),
        Trace(message::TraceQuery::Model { model: model(), version: None, replicas: 8, history: true }),
        AwaitRoll { reporter: 1, heard: Default::default() },
        Revocations { known: [(1, Default::default())].into() },
        Revoke { credential: 1, warrant: Default::default() },
        Readers { model: model() },
        Fleets,
        Quotas,
        ArchivedModels,
        Verify { model: model(), version: 1, pin: "pin".into() },
        WaitApplied { model: model(), version: 1, among: reshard_wire::Among::count(1), within_ms: 0 },
        Follow(message::FollowerReport {
            site: None,
            model: model(),
            pin: None,
            follower: 1,
            sequence: 0,
            limit: std::num::NonZeroU32::MIN,
            replica: Default::default(),
            heard: Default::default(),
        }),
    ];
    requests.extend(changes(store).map(|change| Change { request: 1.into(), change }));
    requests.extend(heartbeats(known).map(Heartbeat));
    let by_hash = requests.iter().filter(|it| !matches!(it, Lifeline(_))).map(|it| ByHash(encode(it).into()));
    by_hash.chain(requests.clone()).collect()
}

fn forged_reader() -> message::ReaderReport {
    let (model, name, host) = (OTHER.into(), "forged".into(), "host".into());
    message::ReaderReport { model, name, host, ranks: 1, version: Some(1), ..Default::default() }
}

fn changes(store: NodeId) -> [Change; 18] {
    let (model, name) = (|| OTHER.to_owned(), || "pin".to_owned());
    [
        Change::Pin { model: model(), version: 1, name: name() },
        Change::Unpin { model: model(), name: SECRET.into() },
        Change::Remove { model: model(), version: None },
        Change::Remove { model: model(), version: Some(1) },
        Change::Configure { model: model(), retain: Some(1), durability: None, copies: None, archive: None },
        Change::Drain { node: store, draining: true },
        Change::DrainSpare(store),
        Change::Fence { model: model() },
        Change::Claim { model: model(), from: None, to: reshard_client::ClaimId::NOBODY },
        Change::RemoveNode(store),
        Change::Revoke(1),
        Change::FinishJob,
        Change::Quota { models: Scope::of([OWN]).unwrap(), limit_bytes: None },
        Change::Archive { model: model(), version: 1 },
        // Not even for its own model, since the stores would write with their credentials.
        Change::Configure {
            model: OWN.into(),
            retain: None,
            durability: None,
            copies: None,
            archive: Some(reshard_wire::change::ArchiveChange::Stop),
        },
        Change::Discard { model: model(), publish: PublishId::default() },
        Change::MovePin { model: model(), version: 1, name: name() },
        Change::BidForPin { model: model(), version: 1, name: name() },
    ]
}

fn heartbeats(known: &Known) -> [Heartbeat; 7] {
    let of = |id| match heartbeat(id, false) {
        CatalogRequest::Heartbeat(beat) => beat,
        _ => unreachable!(),
    };
    let readings = [(RosterKey { model: OTHER.into(), lag: 0 }, Default::default())].into();
    let mut whole = of(known.own_node);
    whole.condition.whole_reads.push(WholeRead { model: OTHER.into(), version: 1, reason: String::new() });
    [
        of(known.store),
        of(Scope::of(["team-b/*"]).unwrap().brand(NodeId(1))),
        Heartbeat { store: true, ..of(known.own_node) },
        Heartbeat { inventory: Some(Default::default()), ..of(known.own_node) },
        Heartbeat { readings, ..of(known.own_node) },
        Heartbeat { keeping: [(OTHER.into(), Default::default())].into(), ..of(known.own_node) },
        whole,
    ]
}

fn store_requests(known: &Known) -> Vec<StoreRequest> {
    use StoreRequest::*;
    let Known { publish, layout, store, own, .. } = *known;
    let (id, digest, durability) = (ExtentId { publish, index: 0 }, known.extent.digest, Durability::Disk);
    let (state, seal) = (State { id, digest }, || Seal::of(id, b"x"));
    let link = || Link { seal: seal(), parent: state, count: 1, len: 1, sum: 0 };
    let put = |seal, base| Put { store, turn: 0, insists: false, seal, durability, base };
    let (base, holders) = (Base { publish, digest }, known.extent.addresses().map(Into::into).collect());
    let descent = Descent {
        base,
        holders,
        stand_ins: vec![],
        is_for_stand_in: false,
        change: message::Change::of_delta(&reshard_plan::Summed::new(b"x".into()), Default::default()),
    };
    let order = RepairOrder {
        id,
        digest,
        durability,
        sources: vec![],
        wanted_for: Default::default(),
        insists: false,
        archived: None,
        more_archived: Vec::new(),
        lacks_only_deltas: false,
        min_room_bytes: 0,
        hopeless_for: None,
    };
    let manifest =
        message::ManifestName { url: String::new(), model: OTHER.into(), series: 1, number: 1, id: digest };
    let upload = message::ArchiveOrder {
        is_checked: false,
        manifest,
        layout,
        part: message::ArchivePart::Extent { state, base: None },
    };
    vec![
        put(seal(), None),
        put(Seal::of(ExtentId { publish: own, index: 0 }, b"x"), Some(descent)),
        CatchUp { store, state, holders: vec![] },
        ReadBack { store, parts: vec![], pass: Default::default() },
        Forecast { store, deletions: Default::default() },
        Confirm { store, publish, extents: vec![], durability, occasion: message::Occasion::Revert },
        Witness,
        Repair { store, order },
        Archive { store, order: upload.into() },
        Ancestry(state),
        ReadDelta(link()),
        ReadScraps { link: link(), skip: 0 },
        Survey { id, digest },
        ReadChunk { seal: seal(), chunk: 0 },
        ReadChunkScraps { seal: seal(), chunk: 0, skip: 0 },
        ReadExtent { id, digest },
        CountHops { base: own, states: vec![State { id: ExtentId { publish: own, ..id }, digest }, state] },
    ]
}

fn local_requests(known: &Known) -> Vec<LocalRequest> {
    use LocalRequest::*;
    vec![
        Register { model: OTHER.into(), view: known.view.clone() },
        Hold { model: OTHER.into(), selector: Selector::Latest, waiter: None, is_own: false },
        Adopt { model: OTHER.into(), number: 1, hold: HoldId(1), tenure: Tenure::Lease },
        Adopt { model: OWN.into(), number: 1, hold: known.hold, tenure: Tenure::Lease },
        Keep(Tenure::Hour),
        Stage {
            view: known.view.hash(),
            known: None,
            basis: None,
            damaged: None,
            relapse: None,
            selector: None,
        },
        Ping,
        Release,
        HasVersion { model: OTHER.into(), number: 1 },
        Report(forged_reader()),
    ]
}

fn peer_requests(known: &Known) -> Vec<PeerRequest> {
    use PeerRequest::*;
    let Known { publish, layout, own, .. } = *known;
    let digest = known.extent.digest;
    let mut requests = vec![
        Stats,
        Layout(layout),
        Answer(known.answer),
        Voters,
        Expect(Notice { model: OTHER.into(), layout, asker: 1, stencils: vec![] }),
        Keepers { model: OTHER.into() },
    ];
    let name = ParcelName { digest, demand: known.view.hash(), order: Hash::default(), index: 0 };
    for tier in [Tier::Store, Tier::Keeper, Tier::Owner, Tier::Relay] {
        for (model, publish) in [(OTHER, publish), (OWN, publish), (OTHER, own)] {
            let goal = Goal { model: model.into(), model_bytes: 0, layout, publish, base: None };
            let forms = [Form::Uncut, Form::Packed(name, Gather::of_range(0..1))];
            let orders =
                forms.map(|form| Order { extent: known.extent.clone().into(), form }).into_iter().collect();
            requests.push(Ask(self::Ask {
                tier,
                is_optional: false,
                takes_coded: false,
                crossing: None,
                goal,
                orders,
            }));
        }
    }
    requests
}

/// Checks that the samples have every variant of their enum.
fn assert_complete<T: Serialize + serde::de::DeserializeOwned>(samples: &[T]) {
    // The frozen encoding starts with the variant's number.
    let tried: BTreeSet<u8> = samples.iter().map(|sample| reshard_base::encode(sample)[0]).collect();
    let count = tried.len() as u8;
    assert_eq!(tried, (0..count).collect(), "a kind of request isn't tried");
    let unknown = |number| reshard_base::decode::<T>(&[number], "a request").err();
    assert_eq!(unknown(count), unknown(100), "the last kind of request isn't tried");
}

/// A refusal may repeat what the request said, and nothing more.
#[track_caller]
fn judge<T: Debug>(request: &impl Debug, gets: Gets, outcome: &Result<T>) {
    let (asked, told) = (format!("{request:?}"), format!("{outcome:?}"));
    let kind = outcome.as_ref().err().map(|error| error.kind);
    let is_right = match gets {
        Gets::Refusal => kind == Some(Denied),
        Gets::Absence => kind == Some(NotFound),
        Gets::Answer => kind.is_none() || told.contains("holds no version"),
    };
    assert!(is_right && (asked.contains(SECRET) || !told.contains(SECRET)), "{asked} got {told}");
}

/// Sends a request to one door, plainly and as one that is to be passed on. A node that doesn't lead may name the leader.
async fn try_catalog(url: &str, door: &Door, leader: &str, request: &CatalogRequest) {
    let signed = Signed::new(&Endpoint::new(&url.parse().unwrap()).unwrap(), request);
    let call = CatalogCall::new(Default::default(), Errand::Around { leader: leader.into(), signed });
    let passed_on = call_voter(connect(url, door, Lane::Catalog).await.unwrap(), &call).await.unwrap();
    for outcome in [ask_catalog(url, door, request).await, passed_on.response] {
        match &outcome {
            Ok(CatalogResponse::Elsewhere(_)) => {}
            Err(error) if error.is_transient() => assert!(!error.message.contains(SECRET), "{error}"),
            _ => judge(request, from_catalog(request), &outcome),
        }
    }
}

/// Checks the answers that could tell of team B without naming it.
fn check_counts(request: &CatalogRequest, response: CatalogResponse, own_extents: u64) {
    match (request, response) {
        (CatalogRequest::Renew { holds, .. }, CatalogResponse::Renewed { lapsed, .. }) => {
            assert_eq!(&lapsed, holds)
        }
        (_, CatalogResponse::Status(status)) => {
            assert_eq!(
                (status.extents, status.catalog_bytes, &status.revoked[..]),
                (own_extents, 0, &[][..])
            );
            assert_eq!(status.nodes.iter().map(|node| node.extents).sum::<u64>(), 2 * own_extents);
            assert!(status.nodes.iter().all(|node| node.usage == Usage::default()), "{status:?}");
        }
        _ => {}
    }
}

/// A model whose layout and manifest are long enough to be sent by their hashes.
fn secret_model(seed: u64) -> Model {
    let names: Vec<_> = (0..64)
        .map(|index| format!("{SECRET}.{:x}", Hash::of(&[index]).0[0] as u64 * 997 + index as u64))
        .collect();
    let shapes: Vec<_> = (1..=64).map(|rows| [rows, 8]).collect();
    let tensors =
        names.iter().zip(&shapes).map(|(name, shape)| (&name[..], safetensors::Dtype::U8, &shape[..]));
    random_model(seed, &Vec::from_iter(tensors))
}

async fn learn(cluster: &Cluster, url_b: &str, view: Demand) -> Known {
    let (store, hold) = (cluster.store().await, HoldId(7));
    // This model has no version, so nothing is sent to the bucket.
    cluster.run(&["configure", &format!("{OTHER}-{SECRET}"), "--archive", "s3://bucket/prefix"]).ok();
    let info = store.info(OTHER, Selector::Latest, WAIT).await.unwrap();
    let session = session(url_b);
    let resolve = CatalogRequest::Resolve {
        model: OTHER.into(),
        selector: Selector::Latest,
        hold,
        by_node: false,
        heard: None,
    };
    session.call(&resolve).await.unwrap();
    let by_hash = CatalogRequest::ByHash(encode(&CatalogRequest::Layout(info.version.layout)).into());
    let Ok(CatalogResponse::Hashed(answer)) = session.call(&by_hash).await else { panic!("no hash") };
    Known {
        publish: info.version.publish,
        layout: info.version.layout,
        extent: info.manifest.located().next().unwrap(),
        store: info.manifest.stores[0].id,
        hold,
        answer,
        view,
        own: store.info(OWN, Selector::Latest, WAIT).await.unwrap().version.publish,
        own_node: Scope::of(["team-a/*"]).unwrap().brand(NodeId(1)),
    }
}

fn session(url: &str) -> std::sync::Arc<Session> {
    Session::new(Endpoint::new(&url.parse::<Url>().unwrap()).unwrap(), true, None)
}

async fn try_everything(cluster: &Cluster, url: &str, known: &Known) {
    let (to_catalog, to_stores) = (catalog_requests(known), store_requests(known));
    let (to_peers, to_own_node) = (peer_requests(known), local_requests(known));
    assert_complete(&to_catalog);
    assert_complete(&changes(known.store));
    assert_complete(&to_stores);
    assert_complete(&to_peers);
    assert_complete(&to_own_node);
    let (admin, session) = (cluster.store().await, session(url));
    let own_extents = admin.info(OWN, Selector::Latest, WAIT).await.unwrap().manifest.extents.len() as u64;
    let voters = admin.status(WAIT).await.unwrap().voters;
    let leader = &voters.iter().find(|voter| voter.leader).unwrap_or(&voters[0]).address;
    // A session follows the leader wherever it goes, so each request gets the leader's own word at least once.
    for request in to_catalog.iter().filter(|request| !matches!(request, CatalogRequest::Lifeline(_))) {
        let outcome = tokio::time::timeout(WAIT, session.call(request)).await.unwrap();
        judge(request, from_catalog(request), &outcome);
        outcome.into_iter().for_each(|response| check_counts(request, response, own_extents));
    }
    for door in doors(cluster) {
        for request in &to_catalog {
            try_catalog(url, &door, leader, request).await;
        }
        for request in &to_stores {
            _ = try_node(url, &door, request, from_store(request)).await;
        }
        for request in &to_own_node {
            _ = try_node(url, &door, request, from_own_node(request)).await;
        }
        for request in &to_peers {
            if let Ok(PeerResponse::Stats(stats)) = try_node(url, &door, request, from_peer(request)).await {
                let NodeStats { sent_bytes, stored_bytes, usage, .. } = stats;
                assert_eq!((sent_bytes, stored_bytes, usage), Default::default());
            }
        }
        try_a_voters_errands(url, &door).await;
    }
}

async fn try_node<R>(url: &str, door: &Door, request: &R, gets: Gets) -> Result<R::Response>
where
    R: Request<Response: Debug> + Debug,
{
    // A node that can't reach the leader in time refuses for now.
    let (began, mut outcome) = (Instant::now(), ask_data(url, door, request).await);
    while began.elapsed() < WAIT && outcome.as_ref().is_err_and(|error| error.message.contains("hasn't said"))
    {
        outcome = ask_data(url, door, request).await;
    }
    judge(request, gets, &outcome);
    outcome
}

async fn try_a_voters_errands(url: &str, door: &Door) {
    let mut raft = connect(url, door, Lane::Raft).await.unwrap();
    let mut refusal = vec![0; raft.recv::<u64>().await.unwrap() as usize];
    raft.read_payload(&mut refusal).await.unwrap();
    assert_error(decode::<Result<()>>(&refusal, "the refusal").unwrap(), Denied, &["voter"]);

    let signed = Signed::new(&Endpoint::new(&url.parse().unwrap()).unwrap(), &CatalogRequest::Ping);
    for errand in [
        Errand::PassedOn { by: "a:1".into(), from: "b:1".into(), signed },
        Errand::AskNode { address: door.address.to_string(), request: Box::new(PeerRequest::Stats.into()) },
    ] {
        let (connection, seen) = (connect(url, door, Lane::Catalog).await.unwrap(), Default::default());
        match call_voter(connection, &CatalogCall::new(seen, errand)).await.unwrap().response {
            Ok(CatalogResponse::Elsewhere(None)) => {}
            response => assert_error(response, Denied, &["node credential"]),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_teams_credentials_get_nothing_of_anothers_with_any_request_at_any_door() {
    let cluster = Cluster::start_in(&Home::new(), &["--nodes", "4"]);
    let url_b = issue(&cluster, "writer", "team-b/*");
    let team_b = cluster.connect(&url_b, Some(3)).await.unwrap();
    publish(&cluster.store().await, OWN, &small_model(1)).await.unwrap();
    cluster.json(&["credential", "revoke", "0123456789abcdef"]);

    // Team B has an open writer, a pin, a hold, an open reader on a node, and one that has read without a node.
    let versions = [1, 2].map(|seed| cut(&secret_model(seed), &[]));
    let options = WriterOptions { run: SECRET.into(), ..Default::default() };
    let mut writer = team_b.writer(OTHER, shards(&versions[0]), options, WAIT).await.unwrap();
    let mut commit = async |pieces| {
        writer.publish(&sources(pieces), Default::default(), WAIT).await.unwrap().wait(WAIT).await.unwrap()
    };
    assert_eq!(commit(&versions[0]).await, 1);
    team_b.pin(OTHER, 1, SECRET, WAIT).await.unwrap();
    let _reader = team_b.reader(OTHER, shards(&versions[0]), WAIT).await.unwrap();
    for node in [Some(3), None] {
        check_fetch(&cluster.connect(&url_b, node).await.unwrap(), OTHER, Selector::Latest, &versions[0])
            .await;
    }
    let known = learn(&cluster, &url_b, Demand::of(&shards(&versions[0])).unwrap()).await;
    // Every node has served team B, so it has the layout and has had the group vetted.
    for door in doors(&cluster) {
        for request in [PeerRequest::Layout(known.layout), PeerRequest::Answer(known.answer)] {
            _ = ask_data(&url_b, &door, &request).await;
        }
    }
    let before = team_b.models(WAIT).await.unwrap();

    let urls = ["reader", "writer", "stager", "admin"].map(|role| issue(&cluster, role, "team-a/*"));
    futures::future::join_all(urls.iter().map(|url| try_everything(&cluster, url, &known))).await;

    assert_eq!(team_b.models(WAIT).await.unwrap(), before);
    assert_eq!(commit(&versions[1]).await, 2, "the writer wasn't fenced");
    assert_eq!(check_fetch(&team_b, OTHER, Selector::Latest, &versions[1]).await, 2);
    let renewal = CatalogRequest::Renew {
        tenures: vec![],
        inherited: vec![],
        process: 0,
        holder: HolderId(0),
        name: "reader".into(),
        holds: vec![known.hold],
        lifeline: None,
    };
    let renewed = CatalogResponse::Renewed { lapsed: vec![], has_lifeline: false };
    assert_eq!(session(&url_b).call(&renewal).await, Ok(renewed));
}
