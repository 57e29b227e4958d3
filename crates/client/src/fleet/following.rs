//! What a replica's follower asks the catalog. Each call waits for as long as it takes.

use reshard_base::Result;
use reshard_proto::message::{CatalogRequest, CatalogResponse, FollowerReport, RolloutOrder};
use reshard_session::expect;

use crate::Store;

impl Store {
    /// Waits until the pin names another version than `known`, or without a pin until there is a newer one.
    #[doc(hidden)]
    pub async fn await_news(&self, model: &str, pin: Option<&str>, known: u64) -> Result<()> {
        let model = model.to_owned();
        let request = match pin {
            Some(pin) => CatalogRequest::WatchPin { model, pin: pin.to_owned(), from: known },
            None => CatalogRequest::Watch { model, after: known, seen: None },
        };
        self.session().call(&request).await.map(drop)
    }

    /// Takes part in the rolling update of this client's site. It returns when the order has changed, or the next report is due.
    #[doc(hidden)]
    pub async fn report_follower(&self, report: FollowerReport) -> Result<RolloutOrder> {
        let site = self.session().place().and_then(|place| place.site.clone());
        let response =
            self.session().call(&CatalogRequest::Follow(FollowerReport { site, ..report })).await?;
        expect!(response, CatalogResponse::Rollout(order) => order)
    }
}
