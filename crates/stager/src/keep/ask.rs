//! Asking one source for one parcel, outside any transfer.

use std::sync::Arc;

use reshard_base::{
    Error, Result,
    timing::{FAR_PATIENCE, PATIENCE},
};
use reshard_net::Connection;
use reshard_session::{Session, unexpected_answer};
use reshard_wire::{
    Located,
    message::{Ask, Goal, Head, Order, PeerRequest, PeerResponse, Request, Tier},
};

use crate::quiet::UnlessQuiet;

/// Who is asked, and as what.
#[derive(Clone, Copy)]
pub(super) struct Source<'a> {
    pub tier: Tier,
    pub address: &'a str,
    pub is_optional: bool,
}

impl Source<'_> {
    /// Whether it is one of the extent's stores, at another site.
    pub fn is_far(self, session: &Session, extent: &Located) -> bool {
        extent.sources.iter().any(|it| it.address == self.address && session.is_far_from(&it.place))
    }

    /// Gives the parcel's head, and the connection on which its bytes follow. A store that declines gives `Full`.
    pub async fn ask(self, session: &Arc<Session>, goal: &Goal, order: Order) -> Result<(Head, Connection)> {
        let answer = self.ask_unless(UnlessQuiet { session, rival: None }, goal, order).await?;
        Ok(answer.expect("a source is left only for a rival"))
    }

    /// The same, or `None` if it is left for the rival.
    pub async fn ask_unless(
        self,
        unless_quiet: UnlessQuiet<'_>,
        goal: &Goal,
        order: Order,
    ) -> Result<Option<(Head, Connection)>> {
        let (Self { tier, address, is_optional }, session) = (self, unless_quiet.session);
        let is_far = self.is_far(session, &order.extent);
        let patience = if is_far { FAR_PATIENCE } else { PATIENCE };
        let connect = session.connect_for(&goal.model, address, patience);
        let Some(mut connection) = unless_quiet.sign(connect).await? else { return Ok(None) };
        let crossing = is_far.then(|| session.crossing(&connection));
        let ask = Ask { tier, is_optional, goal: goal.clone(), orders: vec![order], crossing };
        connection.send(&PeerRequest::Ask(ask).envelope()).await?;
        let Some(response) = unless_quiet.response(&mut connection).await? else { return Ok(None) };
        match response {
            PeerResponse::Parcel { head: Head::Lacking, .. } => {
                connection.recycle();
                Err(Error::not_found(format!("{address} can't give the extent")))
            }
            PeerResponse::Declined => {
                connection.recycle();
                Err(Error::full(format!("{address} has other work")))
            }
            PeerResponse::Parcel { head, is_coded, .. } => {
                is_coded.then(|| connection.expect_coded());
                Ok(Some((head, connection)))
            }
            _ => Err(unexpected_answer()),
        }
    }
}
