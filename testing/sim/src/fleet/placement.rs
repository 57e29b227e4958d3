//! Which stores get a version's bytes.

use super::*;
use crate::run_fleet;

#[test]
fn a_rescue_on_a_stores_host_spreads_its_version_over_all_stores() {
    run_fleet(Plan::default(), 0, async |fleet| {
        fleet.publish(1.0).await;
        // With deltas, the same bytes may continue their chains, and then nothing is placed.
        let usual = Process::new(0).session(None);
        let session =
            reshard_session::Session::new_in(usual.environment.clone(), usual.endpoint.clone(), false, None);
        let admin = reshard_client::Store::connect_through(session, Some(crate::network::socket()), TIMEOUT)
            .await
            .unwrap();
        let stored =
            || (0..fleet.plan.stores).map(|it| world().node(it).unwrap().product.stats().stored_bytes);
        let before = Vec::from_iter(stored());
        assert_eq!(admin.rescue(Fleet::MODEL, Selector::Latest, TIMEOUT).await, Ok(2));
        let added = Vec::from_iter(stored().zip(before).map(|(after, before)| after - before));
        // Two copies on four stores give each half of the model.
        let model = fleet.plan.model_bytes();
        assert!(added.iter().all(|bytes| (model / 4..model * 3 / 4).contains(bytes)), "{added:?}");
    });
}
