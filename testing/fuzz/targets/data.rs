//! Requests to a store or a stager, and their answers.

#![no_main]

use reshard_base::{Hash, NodeId, decode, encode};
use reshard_fuzz::{LAYOUT, check_plan, demand, seed};
use reshard_plan::Plan;
use reshard_proto::{
    ExtentId, Seal, Selector,
    message::{DataRequest, DataResponse, ParcelName},
};

fn requests() -> [DataRequest; 5] {
    let (id, hash) = (ExtentId { publish: Default::default(), index: 0 }, Hash::of(&[]));
    let name = ParcelName { digest: hash, demand: hash, order: hash, index: 0 };
    [
        DataRequest::Put {
            store: NodeId(1),
            seal: Seal::of(id, b"x"),
            durability: Default::default(),
            base: None,
            turn: Default::default(),
        },
        DataRequest::Cut { id, name, gather: Plan::new(&LAYOUT, &demand()).gather(0) },
        DataRequest::Answer(hash),
        DataRequest::Register { model: "m".into(), view: demand() },
        DataRequest::Hold { model: "m".into(), selector: Selector::Pin("p".into()), basis: None },
    ]
}

libfuzzer_sys::fuzz_target!(init: seed(requests().iter().map(encode)), |data: &[u8]| {
    _ = decode::<reshard_base::Result<DataResponse>>(data, "an answer");
    let Ok(request) = decode::<DataRequest>(data, "a request") else { return };
    let again: DataRequest = decode(&encode(&request), "a request").unwrap();
    assert_eq!(encode(&again), encode(&request));
    match request {
        DataRequest::Put { seal, .. } => _ = (seal.digest(), seal.matches(0, data)),
        DataRequest::Cut { gather, .. } => _ = gather.check(1 << 20),
        DataRequest::Register { view, .. } => check_plan(&LAYOUT, &view),
        _ => {}
    }
});
