//! A leader that falls silent and is replaced.

use std::time::Duration;

use reshard_base::timing::PATIENCE;
use reshard_session::Session;
use reshard_wire::message::CatalogRequest;
use tokio::time::{sleep, timeout};

use crate::{Promise, judge::broken, log, world::world};

/// Every voter has heard of an election within this time.
const NEWS_SPREADS: Duration = Duration::from_secs(5);

/// The session still takes the old leader for the present one when its calls begin.
pub async fn is_left_for_its_successor(session: &Session) {
    let leader = world().log.borrow().leader.clone().expect("it has just answered");
    leader.process.set_paused(true);
    log::elect();
    sleep(NEWS_SPREADS).await;
    let ping = || session.call(&CatalogRequest::Ping);
    if timeout(PATIENCE, async { tokio::join!(biased; ping(), ping()) }).await.is_err() {
        broken(Promise::Progress, "a call bore all of a replaced leader's silence".into());
    }
}
