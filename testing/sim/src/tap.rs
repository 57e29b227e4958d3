//! The names that a client's calls have on the wire, which its interface doesn't show and the judges need.

use std::cell::{Cell, RefCell};

use reshard_base::{Result, wire::decode};
use reshard_session::{CatalogCall, Errand};
use reshard_wire::{
    HoldId, PublishId, Selector,
    message::{Ask, CatalogRequest, DataRequest, LocalRequest, LocalResponse, PeerRequest, Tier},
};
use tokio::task;

use crate::{
    Promise,
    judge::broken,
    world::{note, world},
};

/// How the requests of one call are known.
enum Caller {
    Task(task::Id),
    /// A reader's jobs make them, and it has one read for each selector.
    Read(Vec<Selector>),
}

#[derive(Default)]
pub struct Tap {
    /// The hold that the watched call last asked the catalog for, or was given by its node.
    pub hold: Cell<Option<HoldId>>,
    /// What an earlier call has left running asks for holds too.
    caller: RefCell<Option<Caller>>,
    /// The link on which that call last asked its node for a hold.
    link: Cell<Option<usize>>,
    /// The newest publish for which it has sent a receipt.
    pub publish: Cell<Option<PublishId>>,
}

impl Tap {
    /// Watches the call that the current task is about to make. A reader's is known by its selectors.
    pub fn watch_call(&self, read: Vec<Selector>) {
        self.hold.set(None);
        self.link.set(None);
        self.caller.replace(Some(if read.is_empty() {
            Caller::Task(task::id())
        } else {
            Caller::Read(read)
        }));
    }

    fn is_in_call(&self, asked: &Selector) -> bool {
        match &*self.caller.borrow() {
            Some(Caller::Task(id)) => Some(*id) == task::try_id(),
            Some(Caller::Read(selectors)) => selectors.contains(asked),
            None => false,
        }
    }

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
            CatalogRequest::Resolve { hold, selector, .. } if self.is_in_call(selector) => {
                self.hold.set(Some(*hold))
            }
            CatalogRequest::Receipt(receipt) => self.publish.update(|last| last.max(Some(receipt.publish))),
            _ => {}
        }
    }

    pub fn asks_node(&self, link: usize, message: &[u8]) {
        if matches!(request_in(message), Some(DataRequest::Local(LocalRequest::Hold { selector, .. })) if self.is_in_call(&selector))
        {
            self.hold.set(None);
            self.link.set(Some(link));
        }
    }

    pub fn hears_node(&self, link: usize, message: &[u8]) {
        if self.link.get() == Some(link)
            && let Ok(Ok(LocalResponse::Held { hold, .. })) =
                decode::<Result<LocalResponse>>(message, "an answer")
        {
            self.hold.set(Some(hold));
            self.link.set(None);
        }
    }
}

fn request_in(message: &[u8]) -> Option<DataRequest> {
    decode(message, "a request").ok()
}

/// Judges a node's request for parcels. Those that reach owners and keepers are counted, so that a run without any is noticed.
pub fn note_ask(message: &[u8], [from, to]: [usize; 2]) {
    let Some(DataRequest::Peer(PeerRequest::Ask(Ask { tier, goal, .. }))) = request_in(message) else {
        return;
    };
    let world = world();
    if tier != Tier::Store && world.geography.site_of(from) != world.geography.site_of(to) {
        broken(
            Promise::Progress,
            format!("machine {from} waits for machine {to} at another site, as {tier:?}"),
        );
    }
    let what = match (tier, goal.base) {
        (Tier::Owner, Some(_)) => "owner asked for patches",
        (Tier::Owner, None) => "owner asked for bytes",
        (Tier::Keeper, Some(_)) => "keeper asked for patches",
        (Tier::Keeper, None) => "keeper asked for bytes",
        _ => return,
    };
    note(what, (goal.publish, from, to));
}
