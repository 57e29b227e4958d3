//! The bytes of every message on the catalog's and the data's lanes.

use reshard_base::{Hash, Result, wire};
use reshard_golden::Golden;
use reshard_plan::{DType, Declaration, Demand, Layout, Plan, Profile, Shard};
use reshard_session::{CatalogCall, CatalogReply};
use reshard_wire::message::{
    Body, CatalogRequest, CatalogResponse, DataRequest, Fingerprint, LocalResponse, PeerResponse,
    StoreResponse,
};

#[test]
fn golden_messages_are_still_read() {
    let demand = demand();
    Golden::default()
        .without(&["wants_level", "continues", "may_replace", "first_launch", "NewestLaunch", "Launch"])
        .without(&["AwaitArchive", "rosters", "table"])
        .with("view", &demand)
        .with("demand", &demand)
        .message::<CatalogRequest>("CatalogRequest")
        .message::<Result<CatalogResponse>>("CatalogResponse")
        .message::<CatalogCall>("CatalogCall")
        .message::<CatalogReply>("CatalogReply")
        .opaque("Declaration", &wire::encode(&declaration()), |bytes| {
            Layout::seal(&[wire::decode(bytes, "it")?]).map(|it| assert_eq!(it.hash(), layout().hash()))
        })
        .opaque("Layout", &layout().encode(), |bytes| {
            Layout::decode(bytes).map(|it| assert_eq!((it.encode(), it.extent(0).len), (bytes.into(), 48)))
        })
        .opaque("Profile", &Profile::of(&layout(), &Plan::new(&layout(), &demand)).encode(), |bytes| {
            Profile::decode(bytes, &layout()).map(|it| assert_eq!((it.share(0) * 48.0).round(), 6.0))
        })
        .opaque("Fingerprint", &fingerprint().encode(), |bytes| {
            assert_eq!(Fingerprint::decode(bytes), Some(fingerprint()));
            Ok(())
        })
        .check();
}

/// Nothing stores these, and protocol 8 has replaced them all, so their samples begin with it.
#[test]
fn golden_messages_of_the_data_lane_are_still_read() {
    Golden::default()
        .with("view", &demand())
        .with("demand", &demand())
        .message::<DataRequest>("DataRequest")
        .message::<Result<StoreResponse>>("StoreResponse")
        .message::<Result<PeerResponse>>("PeerResponse")
        .message::<Result<LocalResponse>>("LocalResponse")
        .message::<Body>("Body")
        .check_as("data");
}

fn demand() -> Demand {
    Demand::of(&[Shard::part("w", DType::U8, &[4, 6], &[1, 2], &[2, 3])]).unwrap()
}

fn declaration() -> Declaration {
    let half = |row| Shard::part("w", DType::U8, &[4, 6], &[row, 0], &[2, 6]);
    let shards = [half(0), half(2), Shard::whole("w2", DType::BF16, &[12])];
    Declaration::new(&shards, &[("tied".into(), "w".into())], 1).unwrap()
}

fn layout() -> Layout {
    Layout::seal(&[declaration()]).unwrap()
}

fn fingerprint() -> Fingerprint {
    Fingerprint { hash: Hash::of(b"bytes"), sum: Default::default() }
}
