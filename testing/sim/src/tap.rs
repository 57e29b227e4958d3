//! The names that a client's calls have on the wire, which its interface doesn't show and the judges need.

use std::cell::Cell;

use reshard_base::{Result, decode};
use reshard_proto::{
    HoldId, PublishId,
    message::{CatalogRequest, DataResponse},
};
use reshard_session::{CatalogCall, Errand};

#[derive(Default)]
pub struct Tap {
    /// The hold that the process last asked the catalog for, or was given by its node.
    pub hold: Cell<Option<HoldId>>,
    /// The newest publish for which it has sent a receipt.
    pub publish: Cell<Option<PublishId>>,
}

impl Tap {
    pub fn calls_catalog(&self, message: &[u8]) {
        match decode::<CatalogCall>(message, "a call").expect("the catalog's lane has only calls").errand {
            Errand::Ask(request) => self.asks(&request),
            Errand::Around { signed, .. } => self.asks_encoded(&signed.request),
            _ => {}
        }
    }

    fn asks_encoded(&self, request: &[u8]) {
        self.asks(&decode(request, "a request").expect("it was encoded here"));
    }

    fn asks(&self, request: &CatalogRequest) {
        match request {
            CatalogRequest::ByHash(request) => self.asks_encoded(request),
            CatalogRequest::Resolve { hold, .. } => self.hold.set(Some(*hold)),
            CatalogRequest::Receipt(receipt) => self.publish.update(|last| last.max(Some(receipt.publish))),
            _ => {}
        }
    }

    pub fn hears_node(&self, message: &[u8]) {
        if let Ok(Ok(DataResponse::Held { hold, .. })) = decode::<Result<DataResponse>>(message, "an answer")
        {
            self.hold.set(Some(hold));
        }
    }
}
