//! Telling a keeper that reaches no store from a link between the sites that is down.
//!
//! Both keep a host waiting, and then say that they lack the parcel. A host that left every such keeper would have the
//! version cross once more after each outage. So it leaves one only if it has itself reached the stores all the while.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use reshard_base::timing::FAR_PATIENCE;
use reshard_net::Address;
use reshard_session::Session;
use reshard_wire::{Located, message::PeerRequest};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep},
};

/// No outage that defeats a keeper fits between two questions.
const ASK_EVERY: Duration = FAR_PATIENCE.checked_div(2).expect("two isn't zero");

/// When this process last asked, and whether a store answered. All its requests share that.
#[derive(Default)]
struct LastQuestion(Mutex<Option<(Instant, bool)>>);

/// Whether any of the extent's stores answers now.
pub(super) async fn reaches_a_store(session: &Session, extent: &Located) -> bool {
    let ask = async |address: &str| {
        session.ask(&Address::Tcp(address.to_owned()), &PeerRequest::Voters, FAR_PATIENCE).await.is_ok()
    };
    let mut answers = FuturesUnordered::new();
    for address in extent.addresses() {
        answers.push(ask(address));
    }
    while let Some(has_answered) = answers.next().await {
        if has_answered {
            return true;
        }
    }
    false
}

/// Returns once this host has failed to reach the stores.
pub(super) async fn until_link_fails(session: &Arc<Session>, extent: &Located) {
    let last = session.environment.global::<LastQuestion>();
    loop {
        sleep(ASK_EVERY).await;
        let mut last = last.0.lock().await;
        if last.is_none_or(|(asked, _)| asked.elapsed() >= ASK_EVERY) {
            *last = Some((Instant::now(), reaches_a_store(session, extent).await));
        }
        if last.is_some_and(|(_, has_answered)| !has_answered) {
            return;
        }
    }
}
