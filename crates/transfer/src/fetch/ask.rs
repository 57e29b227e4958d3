//! Asking one source for parcels. Nothing else sends an [`Ask`].

use std::{sync::Arc, vec};

use reshard_base::{
    Error, Result,
    timing::{FAR_PATIENCE, PATIENCE},
};
use reshard_net::Address;
use reshard_session::{Callee, Load, PeerCall, Session, unexpected_answer};
use reshard_wire::{
    PublishId,
    message::{Ask, Goal, Head, Order, PeerRequest, PeerResponse, Tier},
};

use super::quiet::UnlessQuiet;

/// Who is asked, and as what.
#[derive(Clone, Copy, Debug)]
pub struct Source<'a> {
    /// What it is asked as.
    pub tier: Tier,
    /// Its advertised address.
    pub address: &'a str,
    /// A shorter way to it, if it is the node of a client's own host.
    pub socket: Option<&'a Address>,
    /// See [`Ask::is_optional`].
    pub is_optional: bool,
}

impl<'a> Source<'a> {
    /// A store that mustn't decline.
    pub fn store(address: &'a str) -> Self {
        Self { tier: Tier::Store, address, socket: None, is_optional: false }
    }

    /// A source that gives only what it can give easily.
    pub fn optional(tier: Tier, address: &'a str) -> Self {
        Self { tier, address, socket: None, is_optional: true }
    }
}

/// One request that is yet to be sent.
#[derive(Clone, Copy)]
pub struct Asker<'a> {
    /// The process that asks.
    pub session: &'a Arc<Session>,
    /// What it pulls.
    pub goal: &'a Goal,
    /// Whom it asks.
    pub source: Source<'a>,
    /// The store behind the same link for which the source is left if it falls silent.
    pub rival: Option<&'a str>,
    /// How often all sources have failed these parcels. The patience grows with it.
    pub round: u32,
}

/// What a source says next.
#[derive(Debug)]
pub enum Answer {
    /// The order at this place is answered. Unless the head is `Lacking`, its bytes follow.
    Parcel(usize, Head),
    /// The request was optional, and the source has other work. Nothing more follows.
    Declined,
    /// The source is silent while its rival answers.
    Quiet,
}

/// The answers to a request that has been sent. Dropping them cancels it.
pub struct Answers<'a> {
    /// Gives the bytes that follow a head.
    pub call: PeerCall,
    /// Whether the source is a store at another site.
    pub is_far: bool,
    unless_quiet: UnlessQuiet<'a>,
    publish: PublishId,
    is_optional: bool,
    is_answered: Vec<bool>,
    /// The rest of the last message.
    heads: vec::IntoIter<(u32, Head)>,
    /// If the last head's bytes are coded, what the call had received before them.
    coded_from: Option<u64>,
}

impl<'a> Asker<'a> {
    /// Sends the orders, of which there is at least one. It gives `None` if the source is left for its rival first.
    pub async fn ask(self, orders: Vec<Order>) -> Result<Option<Answers<'a>>> {
        let Self { session, goal, source: Source { tier, address, socket, is_optional }, rival, round } =
            self;
        let mut holders = orders[0].extent.sources.iter();
        let is_far = holders.any(|holder| holder.address == address && session.is_far_from(&holder.place));
        let patience = (round + 1) * if is_far { FAR_PATIENCE } else { PATIENCE };
        let callee = if tier == Tier::Store { Callee::Store } else { Callee::SourceOf(&goal.model) };
        let way = socket.cloned().unwrap_or_else(|| session.way_to(address));
        let unless_quiet = UnlessQuiet { session, rival };
        let load = if goal.base.is_some() { Load::patches } else { Load::whole }(goal.model_bytes);
        let opened = unless_quiet.sign(PeerCall::open_for(session, &way, callee, load, patience)).await?;
        let Some(mut call) = opened else { return Ok(None) };
        let (crossing, is_answered) = (is_far.then(|| session.crossing()), vec![false; orders.len()]);
        let orders = orders.into_iter().collect();
        let takes_coded = call.takes_coded(&session.environment, is_far);
        let ask = Ask { tier, is_optional, goal: goal.clone(), orders, takes_coded, crossing };
        call.send(&PeerRequest::Ask(ask)).await?;
        let (publish, heads) = (goal.publish, Default::default());
        Ok(Some(Answers {
            call,
            is_far,
            unless_quiet,
            publish,
            is_optional,
            is_answered,
            heads,
            coded_from: None,
        }))
    }

    /// [`Self::ask`] for one parcel, up to its head. A source that lacks it gives `NotFound`, and one that declines `Full`.
    pub async fn ask_one(self, order: Order) -> Result<Option<(Head, Answers<'a>)>> {
        let Some(mut answers) = self.ask(vec![order]).await? else { return Ok(None) };
        let address = self.source.address;
        let refusal = match answers.next().await? {
            Answer::Parcel(_, Head::Lacking) => Error::not_found(format!("{address} can't give the extent")),
            Answer::Declined => Error::full(format!("{address} has other work")),
            Answer::Parcel(_, head) => return Ok(Some((head, answers))),
            Answer::Quiet => {
                answers.call.cancel();
                return Ok(None);
            }
        };
        answers.call.finish();
        Err(refusal)
    }
}

impl Answers<'_> {
    /// Awaits the next answer. The last one's bytes must have been read.
    pub async fn next(&mut self) -> Result<Answer> {
        let mut is_coded = false;
        if self.heads.len() == 0 {
            match self.unless_quiet.response(&mut self.call).await? {
                None => return Ok(Answer::Quiet),
                Some(PeerResponse::Declined) if self.is_optional => return Ok(Answer::Declined),
                Some(PeerResponse::Parcels { heads, is_coded: coded })
                    if heads.len() <= if coded { 1 } else { self.is_answered.len() } =>
                {
                    (self.heads, is_coded) = (heads.into_iter(), coded);
                }
                Some(_) => return Err(unexpected_answer()),
            }
        }
        let (order, head) = self.heads.next().ok_or_else(unexpected_answer)?;
        let is_answered = self.is_answered.get_mut(order as usize).filter(|is_answered| !**is_answered);
        *is_answered.ok_or_else(|| Error::unavailable("a parcel came that wasn't asked for"))? = true;
        let is_coded = is_coded && !matches!(head, Head::Lacking);
        self.coded_from = is_coded.then(|| self.call.frame_bytes().received);
        is_coded.then(|| self.call.expect_coded());
        Ok(Answer::Parcel(order as usize, head))
    }

    /// Counts the plain bytes that were read after the last head, and gives how many they were on the link.
    pub fn count(&self, plain_bytes: u64) -> u64 {
        let session = self.unless_quiet.session;
        self.coded_from.inspect(|_| session.environment.note_coded(plain_bytes));
        let bytes = self.coded_from.map_or(plain_bytes, |before| self.call.frame_bytes().received - before);
        self.is_far.then(|| session.counters.crossed.lock().add(self.publish, bytes));
        bytes
    }

    /// Counts the last parcel's bytes, and ends the call.
    pub fn finish(self, plain_bytes: u64) {
        self.count(plain_bytes);
        self.call.finish();
    }
}
