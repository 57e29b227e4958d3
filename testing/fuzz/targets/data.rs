//! Requests to a store or a stager, and their answers.

#![no_main]

use reshard_base::{
    Hash, NodeId,
    wire::{decode, encode},
};
use reshard_fuzz::{LAYOUT, check_plan, demand, seed};
use reshard_plan::{Plan, Profile};
use reshard_wire::{
    ExtentId, Located, Seal, Selector,
    message::{
        Ask, DataRequest, Form, Goal, Head, LocalRequest, Order, ParcelName, PeerRequest, PeerResponse,
        StoreRequest, Tier,
    },
};

fn requests() -> [DataRequest; 5] {
    let (id, hash) = (ExtentId { publish: Default::default(), index: 0 }, Hash::of(&[]));
    let name = ParcelName { digest: hash, demand: hash, order: hash, index: 0 };
    [
        StoreRequest::Put {
            store: NodeId(1),
            seal: Seal::of(id, b"x"),
            durability: Default::default(),
            base: None,
            turn: Default::default(),
            insists: false,
        }
        .into(),
        PeerRequest::Ask(Ask {
            tier: Tier::Store,
            is_optional: false,
            takes_coded: false,
            crossing: None,
            goal: Goal { model: "m".into(), model_bytes: 0, layout: hash, publish: id.publish, base: None },
            orders: FromIterator::from_iter([Order {
                extent: Located {
                    index: 0,
                    digest: hash,
                    sources: vec![Default::default(); 2].into(),
                    is_delta: false,
                }
                .into(),
                form: Form::Packed(name, Plan::new(&LAYOUT, &demand()).gather(0)),
            }]),
        })
        .into(),
        PeerRequest::Answer(hash).into(),
        LocalRequest::Register { model: "m".into(), view: demand() }.into(),
        LocalRequest::Hold {
            model: "m".into(),
            selector: Selector::Pin("p".into()),
            waiter: None,
            is_own: false,
        }
        .into(),
    ]
}

libfuzzer_sys::fuzz_target!(init: seed(requests().iter().map(encode)), |data: &[u8]| {
    if let Ok(Ok(PeerResponse::Parcels { heads, .. })) =
        decode::<reshard_base::Result<PeerResponse>>(data, "an answer")
    {
        let hash = Hash::default();
        let name = ParcelName { digest: hash, demand: hash, order: hash, index: 0 };
        for (_, head) in heads {
            if let Head::Patches(head) = head {
                _ = head.split(name, None, &data.to_vec().into());
            }
        }
    }
    _ = Profile::decode(data, &LAYOUT);
    let Ok(request) = decode::<DataRequest>(data, "a request") else { return };
    let again: DataRequest = decode(&encode(&request), "a request").unwrap();
    assert_eq!(encode(&again), encode(&request));
    match request {
        DataRequest::Store(StoreRequest::Put { seal, .. }) => _ = (seal.digest(), seal.matches(0, data)),
        DataRequest::Peer(PeerRequest::Ask(ask)) => ask.orders.unpack().into_iter().flatten().for_each(|order| match &order.form {
            Form::Uncut | Form::Deltas => {}
            Form::Packed(_, gather) => _ = gather.check(1 << 20),
            Form::Patches(_, stencils) | Form::Fingerprints(_, stencils) => {
                stencils.iter().for_each(|stencil| _ = stencil.check(1 << 20))
            }
        }),
        DataRequest::Local(LocalRequest::Register { view, .. }) => check_plan(&LAYOUT, &view),
        _ => {}
    }
});
