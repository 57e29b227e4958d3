//! The bytes of every message on the catalog's and the data's lanes.

use reshard_base::Result;
use reshard_golden::Golden;
use reshard_plan::{DType, Demand, Shard};
use reshard_proto::message::{Body, CatalogRequest, CatalogResponse, DataRequest, DataResponse};
use reshard_session::{CatalogCall, CatalogReply};

#[test]
fn golden_messages_are_still_read() {
    let demand = Demand::of(&[Shard::part("w", DType::U8, &[4, 6], &[1, 2], &[2, 3])]).unwrap();
    Golden::default()
        .with("view", &demand)
        .with("demand", &demand)
        .message::<CatalogRequest>("CatalogRequest")
        .message::<Result<CatalogResponse>>("CatalogResponse")
        .message::<DataRequest>("DataRequest")
        .message::<Result<DataResponse>>("DataResponse")
        .message::<Body>("Body")
        .message::<CatalogCall>("CatalogCall")
        .message::<CatalogReply>("CatalogReply")
        .check();
}
