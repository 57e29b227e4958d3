//! What a replica's follower asks the catalog. A call without a timeout waits for as long as it takes.

use std::time::Duration;

use reshard_base::Result;
use reshard_session::expect;
use reshard_wire::message::{CatalogRequest, CatalogResponse, FollowerReport, History, RolloutOrder};

use crate::Store;

impl Store {
    /// The model's versions and the pin's moves, as far back as the catalog remembers.
    #[doc(hidden)]
    pub async fn history(&self, model: &str, pin: Option<&str>, timeout: Duration) -> Result<History> {
        let request = CatalogRequest::History { model: model.to_owned(), pin: pin.map(str::to_owned) };
        expect!(self.ask(request, timeout).await?, CatalogResponse::History(history) => history)
    }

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
