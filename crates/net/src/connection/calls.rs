//! The server's side of a connection that many calls share.

use std::{future::poll_fn, sync::Arc};

use reshard_base::{Error, Result};

use super::{Connection, Side};
use crate::{
    listener::SERVER_PATIENCE,
    mux::{CallStream, Driver},
    stream::Stream,
    trust::Refusal,
};

impl Connection {
    /// Gives `start` each stream that the client opens, as a connection for which it must start a task. It returns when
    /// the client has left, and all streams end when it is dropped. A connection that isn't shared is given whole, at once.
    pub async fn each_call(self, mut start: impl FnMut(Connection)) -> Result<()> {
        if !self.stream.is_shared {
            start(self);
            return Ok(());
        }
        let Self { stream, peer, peer_access, lane, side, trust, .. } = self;
        let Side::Server { _slot, burden, urgency, .. } = side else {
            panic!("a client has no calls to serve")
        };
        let burden = burden.map(Arc::new);
        let (protocol, introduction) = (stream.protocol, stream.introduction.clone());
        let mut driver = Driver::new(stream, false);
        let call = |link: CallStream| {
            let (load, urgency) = (link.load(), urgency.clone());
            urgency.note(load);
            let mut stream = Stream::new(Box::new(link), SERVER_PATIENCE);
            (stream.protocol, stream.introduction) = (protocol, introduction.clone());
            let side = Side::Server {
                _slot: None,
                burden: burden.as_ref().map(|burden| burden.of_stream()),
                urgency,
                load,
            };
            Self::new(stream, peer.clone(), peer_access.clone(), lane, side, trust.clone())
        };
        let serve = async {
            loop {
                match poll_fn(|context| driver.poll_drive(context)).await {
                    Ok(link) => start(call(link)),
                    Err(error) => return error,
                }
                tokio::task::coop::consume_budget().await;
            }
        };
        let mut revoked = trust.revoked.subscribe();
        tokio::select! {
            biased;
            _ = async { revoked.wait_for(|ids| ids.contains(&peer_access.credential_id)).await.is_ok() } => {
                Err(Refusal::Revoked.error(&format!("the credential of {peer}")))
            }
            error = serve => match super::is_hangup(&error) {
                true => Ok(()),
                false => Err(Error::unavailable(format!("{peer}: {error}"))),
            },
        }
    }

    /// Whether the server's answer must leave room on the host's link, since the process has more urgent calls.
    pub fn gives_way(&self) -> bool {
        matches!(&self.side, Side::Server { urgency, load, .. } if !self.is_loopback() && urgency.note(*load))
    }

    /// Has the client open another connection for its next calls. It hears that with the next answer.
    pub fn dismiss(&self) {
        self.stream.socket.dismiss();
    }
}
