//! What the nodes themselves refuse, on every port and socket, to a peer that skips the client's own checks.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    os::unix::net::UnixStream,
};

use crate::common::{
    Cluster, Process, WAIT, assert_error, eventually, free_addresses,
    raw::{Door, ask_catalog, ask_data, connect, doors, heartbeat, opening},
    tensors::{check_fetch, cut, publish, small_model},
};
use reshard_base::{Hash, NodeId, Result, wire::decode};
use reshard_client::{DType, Durability, ErrorKind::*, PublishOptions, Selector, Shard};
use reshard_net::{Address, Lane, MAX_FRAME_BYTES, Url};
use reshard_plan::{Gather, MAX_EXTENT_BYTES};
use reshard_wire::{
    ExtentId, HoldId, PublishId, Seal,
    change::Change,
    limits::{MAX_META_BYTES, MAX_NAME_BYTES, MAX_WORLD_SIZE},
    message::{
        Ask, CatalogRequest, Closing, Form, Goal, Order, ParcelName, PeerRequest, PeerResponse, Receipt,
        Request, StoreRequest, Tier,
    },
};

const LANES: [Lane; 3] = [Lane::Raft, Lane::Catalog, Lane::Data];

/// A node's port, in both ways.
fn ports(address: &str) -> [Door; 2] {
    [false, true].map(|is_shared| Door { address: Address::Tcp(address.into()), is_shared })
}

/// Sends a request with no handshake, and returns all that comes back.
fn barge_in(mut stream: impl Read + Write) -> Vec<u8> {
    let mut answer = Vec::new();
    stream.write_all(&[1, 0, 0, 0, 0].repeat(20)).unwrap();
    _ = stream.read_to_end(&mut answer);
    answer
}

#[tokio::test(flavor = "multi_thread")]
async fn no_door_opens_without_a_live_credential() {
    let mut cluster = Cluster::start_in(&crate::common::Home::new(), &["--nodes", "4"]);
    let wrong = Url::create(vec!["127.0.0.1:1".into()], false).reveal();
    let issued = cluster.json(&["credential", "issue", "admin"]);
    let revoked = issued["url"].as_str().unwrap();
    let mut open = Vec::new();
    for door in doors(&cluster) {
        open.push(connect(revoked, &door, Lane::Data).await.unwrap());
    }
    cluster.json(&["credential", "revoke", issued["id"].as_str().unwrap()]);
    for node in &cluster.nodes {
        let record = || fs::read(node.dir.join("node.json")).unwrap();
        eventually("the node has heard", || {
            serde_json::from_slice::<serde_json::Value>(&record()).unwrap()["revoked"][0].is_u64()
        });
        for answer in [
            barge_in(TcpStream::connect(&node.address).unwrap()),
            barge_in(UnixStream::connect(&node.socket).unwrap()),
        ] {
            assert!(
                answer.len() <= b"reshard\0".len() + 2,
                "only the protocol's name and version: {answer:?}"
            );
        }
    }
    for mut connection in open {
        assert!(connection.call::<_, Result<PeerResponse>>(&PeerRequest::Stats.envelope()).await.is_err());
    }
    for (door, lane) in doors(&cluster).iter().flat_map(|door| LANES.map(|lane| (door, lane))) {
        assert_error(connect(&wrong, door, lane).await, Denied, &["another cluster"]);
        assert_error(connect(revoked, door, lane).await, Denied, &["revoked"]);
    }

    // A node that restarts with no catalog to ask still knows.
    cluster.nodes.iter().for_each(crate::common::Node::kill);
    let _node = cluster.restart_node(3);
    eventually("it listens", || TcpStream::connect(&cluster.nodes[3].address).is_ok());
    for door in &ports(&cluster.nodes[3].address) {
        assert_error(connect(revoked, door, Lane::Data).await, Denied, &["revoked"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_and_stagers_can_not_write_store_or_vote() {
    let cluster = Cluster::start();
    let store = cluster.store().await;
    publish(&store, "m", &small_model(1)).await.unwrap();
    let info = store.info("m", Selector::Latest, WAIT).await.unwrap();
    let (publish, holder, extent) =
        (info.version.publish, info.manifest.stores[0].id, info.manifest.located().next().unwrap());
    let (id, durability) = (ExtentId { publish, index: 0 }, Durability::Disk);
    let changes =
        [Change::Remove { model: "m".into(), version: None }, Change::RemoveNode(holder), Change::Revoke(1)];
    let mut above_writer: Vec<_> =
        changes.map(|change| CatalogRequest::Change { request: 1.into(), change }).into();
    above_writer.extend([heartbeat(NodeId(1), true), heartbeat(holder, false)]);
    let writes = [
        opening("m".into(), 1),
        CatalogRequest::Leave {
            group: publish.group,
            rank: 0,
            reason: "left".into(),
            code: Default::default(),
            lacks_room: false,
            ends_launch: false,
        },
        CatalogRequest::Receipt(Receipt { publish, rank: 0, extents: vec![], closing: None }),
    ];
    let for_nodes = [
        StoreRequest::Confirm {
            store: holder,
            publish,
            extents: vec![],
            durability,
            occasion: reshard_wire::message::Occasion::Revert,
        },
        StoreRequest::ReadExtent { id, digest: extent.digest },
        StoreRequest::Survey { id, digest: extent.digest },
        StoreRequest::Witness,
        StoreRequest::ReadChunk { seal: Seal::of(id, b"x"), chunk: 0 },
        StoreRequest::Repair {
            store: holder,
            order: reshard_wire::salvage::RepairOrder {
                archived: None,
                more_archived: Vec::new(),
                insists: false,
                lacks_only_deltas: false,
                min_room_bytes: 0,
                hopeless_for: None,
                id,
                digest: extent.digest,
                durability,
                sources: extent.addresses().map(Into::into).collect(),
                wanted_for: Default::default(),
            },
        },
    ];
    let put = [StoreRequest::Put {
        store: holder,
        seal: Seal::of(id, b"x"),
        durability,
        base: None,
        turn: Default::default(),
        insists: false,
    }];

    for (role, door) in
        doors(&cluster).iter().flat_map(|door| ["reader", "stager", "writer"].map(|role| (role, door)))
    {
        let url = cluster.url_of(role);
        for request in above_writer.iter().chain(writes.iter().filter(|_| role != "writer")) {
            assert_error(ask_catalog(&url, door, request).await, Denied, &[role]);
        }
        for request in for_nodes.iter().chain(put.iter().filter(|_| role != "writer")) {
            assert_error(ask_data(&url, door, request).await, Denied, &[role]);
        }
        let mut raft = connect(&url, door, Lane::Raft).await.unwrap();
        let mut refusal = vec![0; raft.recv::<u64>().await.unwrap() as usize];
        raft.read_payload(&mut refusal).await.unwrap();
        assert_error(decode::<Result<()>>(&refusal, "the refusal").unwrap(), Denied, &["voter"]);
    }
    assert_error(
        ask_catalog(&cluster.url_of("reader"), &doors(&cluster)[0], &heartbeat(NodeId(1), false)).await,
        Denied,
        &[],
    );
    assert_eq!(check_fetch(&store, "m", Selector::Latest, &cut(&small_model(1), &[])).await, 1);
}

#[test]
fn a_stager_credential_runs_a_stager_and_no_more() {
    let cluster = Cluster::start();
    let [listen] = free_addresses();
    let node = ["node", "--dir", "s", "--listen", &listen, "--socket", "s.sock"];
    for (role, flag) in
        [("stager", "--store"), ("stager", "--voter"), ("writer", "--store"), ("reader", "--no-delta")]
    {
        cluster.run_as(&cluster.url_of(role), &[&node[..], &[flag]].concat()).fails(Denied, &[role]);
    }
    let _stager = Process::start(cluster.home.command(&node).env("RESHARD_URL", cluster.url_of("stager")));
    eventually("it joins", || cluster.json(&["status"])["nodes"].as_array().unwrap().len() == 4);
    assert_eq!(crate::common::member(&cluster.json(&["status"]), &listen)["store"], false);
}

/// The most memory that a process has ever had, in bytes.
fn peak_memory(pid: u32) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    1024 * line.trim().trim_end_matches(" kB").parse::<u64>().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn past_a_limit_a_node_refuses_and_allocates_little() {
    let cluster = Cluster::start();
    let (store, url) = (cluster.store().await, &cluster.url);
    let _writer = store
        .writer("open", vec![Shard::whole("w", DType::U8, &[1])], Default::default(), WAIT)
        .await
        .unwrap();
    publish(&store, "m", &small_model(1)).await.unwrap();
    let info = store.info("m", Selector::Latest, WAIT).await.unwrap();
    let leader = store.status(WAIT).await.unwrap().voters.into_iter().find(|voter| voter.leader).unwrap();
    let before: Vec<_> = cluster.nodes.iter().map(|node| peak_memory(node.pid)).collect();

    let long = || "n".repeat(MAX_NAME_BYTES + 1);
    let options = PublishOptions { meta: Some(" ".repeat(MAX_META_BYTES + 1)), ..Default::default() };
    let closing = Some(Closing { options, durability: Durability::Disk, ..Default::default() });
    let publish = PublishId { group: info.version.publish.group - 1, sequence: 0 };
    for (request, limit) in [
        (opening(long(), 1), MAX_NAME_BYTES),
        (
            CatalogRequest::Resolve {
                model: "m".into(),
                selector: Selector::Pin(long().repeat(2000)),
                hold: HoldId(1),
                by_node: false,
                heard: None,
            },
            MAX_NAME_BYTES,
        ),
        (opening("m".into(), u32::MAX), MAX_WORLD_SIZE as usize),
        (
            CatalogRequest::Resolve {
                model: long(),
                selector: Selector::Latest,
                hold: HoldId(1),
                by_node: false,
                heard: None,
            },
            MAX_NAME_BYTES,
        ),
        (CatalogRequest::Receipt(Receipt { publish, rank: 0, extents: vec![], closing }), MAX_META_BYTES),
    ] {
        for door in &ports(&leader.address) {
            assert_error(ask_catalog(url, door, &request).await, InvalidArgument, &[&limit.to_string()]);
        }
    }

    let extent = info.manifest.extents[0];
    let holder = &info.manifest.stores[extent.holders[0] as usize];
    let name =
        ParcelName { digest: extent.digest, demand: Hash::default(), order: Hash::default(), index: 0 };
    let put = |len| {
        let seal = Seal {
            id: ExtentId { publish, index: 0 },
            len,
            sums: vec![0; len.div_ceil(1 << 20) as usize],
            linear_sum: None,
        };
        StoreRequest::Put {
            store: holder.id,
            seal,
            durability: Durability::Disk,
            base: None,
            turn: Default::default(),
            insists: false,
        }
    };
    let ask = PeerRequest::Ask(Ask {
        tier: Tier::Store,
        is_optional: false,
        takes_coded: false,
        crossing: None,
        goal: Goal {
            model: "m".into(),
            model_bytes: 0,
            layout: info.version.layout,
            publish: info.version.publish,
            base: None,
        },
        orders: FromIterator::from_iter([Order {
            extent: info.manifest.located().next().unwrap().into(),
            form: Form::Packed(name, Gather::of_range(0..u32::MAX)),
        }]),
    });
    for door in &ports(&holder.address) {
        for request in [put(MAX_EXTENT_BYTES as u32 + 1), put(u32::MAX)] {
            assert_error(ask_data(url, door, &request).await, InvalidArgument, &[]);
        }
        assert_error(ask_data(url, door, &ask).await, InvalidArgument, &[]);
    }

    // Frames that are announced and never sent.
    let mut waiting = Vec::new();
    for door in doors(&cluster) {
        for length in [MAX_FRAME_BYTES, MAX_FRAME_BYTES + 1] {
            let mut connection = connect(url, &door, Lane::Data).await.unwrap();
            connection.send_payload(&(length as u32).to_le_bytes()).await.unwrap();
            waiting.push(connection);
        }
        assert_error(waiting.last_mut().unwrap().recv::<()>().await, Unavailable, &[]);
    }
    for (node, before) in cluster.nodes.iter().zip(before) {
        assert!(peak_memory(node.pid) - before < MAX_EXTENT_BYTES as u64);
    }
    assert_eq!(check_fetch(&store, "m", Selector::Latest, &cut(&small_model(1), &[])).await, 1);
}
