//! Two builds that order a plan's bytes differently.

use reshard_base::{Error, Hash, Result};
use reshard_client::{ConnectOptions, Selector, Store, VersionInfo};
use reshard_memory::Memory;
use reshard_net::{Address, Connection, Endpoint, Lane};
use reshard_plan::{Demand, Plan};
use reshard_wire::{
    HoldId,
    message::{
        Ask, DataRequest, Form, Goal, Head, LocalRequest, LocalResponse, Order, ParcelName, PeerRequest,
        PeerResponse, Request, Tier,
    },
};

use crate::{
    common::{
        WAIT,
        tensors::{check_fetch, cut, shards},
    },
    rig::*,
};

/// Answers as a node does whose buffer has the right size, and another order.
async fn stage_in_another_order(mut connection: Connection, version: VersionInfo) -> Result<()> {
    let demand = Demand::of(&shards(&cut(&weights(1), &[])))?;
    let buffer = Memory::shared(version.bytes as usize)?;
    while let Some(DataRequest::Local(request)) = connection.next_request::<DataRequest>().await? {
        let response = match request {
            LocalRequest::Hold { .. } => {
                LocalResponse::Held { hold: HoldId(1), version: version.clone(), claim: 0 }
            }
            LocalRequest::Stage { .. } => {
                let (demand, order) = (Some(demand.clone()), Hash::of(b"another order"));
                LocalResponse::Staged {
                    demand,
                    order,
                    buffer: 1,
                    live: vec![1],
                    digests: Vec::new(),
                    spilled: None,
                    sums: Vec::new(),
                    cells: Default::default(),
                    is_dense: true,
                    reason: String::new(),
                }
            }
            _ => LocalResponse::Done,
        };
        connection.send(&Ok::<_, Error>(&response)).await?;
        if matches!(response, LocalResponse::Staged { .. }) {
            connection.send_fd(buffer.fd().unwrap()).await?;
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_takes_no_buffer_from_a_node_with_another_order() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    rig.publish(&weights(1)).await.unwrap();
    let version = rig.store.info(MODEL, Selector::Latest, WAIT).await.unwrap().version;
    let (socket, url) = (rig.folder().join("other.sock"), rig.url().unwrap());
    let listener = Endpoint::new(url).unwrap().listen(&Address::Unix(socket.clone())).await.unwrap();
    tokio::spawn(async move {
        while let Ok(incoming) = listener.accept().await {
            let version = version.clone();
            tokio::spawn(async move {
                stage_in_another_order(incoming.greet().await?.establish().await?, version).await
            });
        }
    });

    let options = ConnectOptions { url: Some(url.reveal()), socket: Some(socket), ..Default::default() };
    let store = Store::connect(options, WAIT).await.unwrap();
    check_fetch(&store, MODEL, Selector::Latest, &cut(&weights(1), &[])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_gives_no_parcel_to_a_host_with_another_order() {
    let rig = Rig::launch(&[BOTH, STORE, STAGER], &[]).await;
    rig.publish(&weights(1)).await.unwrap();
    let view = shards(&cut(&weights(1), &[]));
    let reader = rig.client_on(2).await.reader(MODEL, view.clone(), WAIT).await.unwrap();
    let _staged = reader.stage(Selector::Latest, WAIT).await.unwrap();
    let info = rig.store.info(MODEL, Selector::Latest, WAIT).await.unwrap();
    let (demand, extent) = (Demand::of(&view).unwrap(), info.manifest.located().next().unwrap());

    let endpoint = Endpoint::new(rig.url().unwrap()).unwrap();
    let ask = async |order: Hash| -> Result<PeerResponse> {
        let name = ParcelName { digest: extent.digest, demand: demand.hash(), order, index: 0 };
        let request = PeerRequest::Ask(Ask {
            tier: Tier::Relay,
            is_optional: false,
            takes_coded: false,
            crossing: None,
            goal: Goal {
                model: MODEL.into(),
                model_bytes: 0,
                layout: info.version.layout,
                publish: info.version.publish,
                base: None,
            },
            orders: FromIterator::from_iter([Order {
                extent: extent.clone().into(),
                form: Form::Packed(name, Default::default()),
            }]),
        });
        let address = Address::Tcp(rig.address(2).into());
        endpoint.connect(&address, Lane::Data, WAIT).await.unwrap().call(&request.envelope()).await.unwrap()
    };
    let same = ask(Plan::new(&info.layout, &demand).order()).await;
    assert!(
        matches!(&same, Ok(PeerResponse::Parcels { heads, .. }) if matches!(heads[..], [(0, Head::Packed { .. })])),
        "{same:?}"
    );
    let refusal = ask(Hash::of(b"another order")).await.unwrap_err();
    assert!(refusal.is_transient() && refusal.message.contains("order the staged bytes"), "{refusal}");
}
