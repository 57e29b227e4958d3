//! Leaving a silent store at another site before its patience is over. See `journal/the-worst-sync.md`.
//!
//! A full link is silent at times too, so that patience is long. But a *rival*, which is another holder of the same
//! extents, is behind the same link. If it answers a later question first, the link is not what holds the store up.

use std::{future::pending, sync::Arc};

use reshard_base::{
    Result,
    timing::{FAR_PATIENCE, FAR_STORE_QUIET_AFTER},
};
use reshard_net::Address;
use reshard_session::{PeerCall, Session};
use reshard_wire::message::{PeerRequest, PeerResponse};

/// One request's waits. Each gives `None` if the store is quiet and the rival answers, and the call must then be cancelled.
#[derive(Clone, Copy)]
pub(super) struct UnlessQuiet<'a> {
    pub session: &'a Arc<Session>,
    pub rival: Option<&'a str>,
}

impl UnlessQuiet<'_> {
    /// Awaits one sign of life.
    pub async fn sign<T>(self, sign: impl Future<Output = Result<T>>) -> Result<Option<T>> {
        tokio::select! {
            biased;
            outcome = sign => outcome.map(Some),
            () = self.rival_answers() => Ok(None),
        }
    }

    /// Awaits the store's next message. Each keepalive is a sign of life, and so are bytes that are sent ahead of it.
    pub async fn response(self, call: &mut PeerCall) -> Result<Option<PeerResponse>> {
        loop {
            let before = self.rival.map(|_| call.arrivals());
            if self.sign(call.await_answer()).await?.is_none() {
                if before == Some(call.arrivals()) {
                    return Ok(None);
                }
            } else if let Some(response) = call.answer_or_keepalive().await? {
                return Ok(Some(response));
            }
        }
    }

    async fn rival_answers(self) {
        let Some(rival) = self.rival else { return pending().await };
        tokio::time::sleep(FAR_STORE_QUIET_AFTER + self.session.round_trip().usual).await;
        let (session, rival) = (self.session.clone(), Address::Tcp(rival.to_owned()));
        // Any short question will do. In a task of its own, it returns its connection to the pool whoever is first.
        let question = async move { session.ask(&rival, &PeerRequest::Voters, FAR_PATIENCE).await };
        if !matches!(self.session.environment.spawn(question).await, Ok(Ok(_))) {
            pending().await
        }
    }
}
