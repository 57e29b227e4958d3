//! Asking the holders of every extent whether they have it. No commit is proposed before they all have said so.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshard_base::{
    NodeId,
    timing::{HOLDER_LATE_AT_LEAST, PUT_SLOW_ON_A_CHAIN},
};

use super::{Action, Pending, Step, Ticket};
use reshard_wire::{Durability, Peer, Placed, PublishId, Time, message::Occasion};

/// How many times as long as all other holders one may take, beyond what it would cost to store its extents elsewhere.
const LAG_FACTOR: u32 = 4;
/// How often one publish passes laggards by. If a rack falls silent while its stores answer, the next round finds the rest.
const MAX_PASSES: usize = 2;

/// One round of questions, with one for each store and role.
#[derive(Debug)]
pub(super) struct Confirmation {
    awaited: BTreeMap<Ticket, NodeId>,
    /// The stores that only a copy of a whole extent could replace.
    dear: BTreeSet<NodeId>,
    began: Time,
    /// How many holders have answered, and how long the last of them took.
    answered: (usize, Duration),
}

impl Confirmation {
    /// Asks the holders of these extents, which come with their indices. `pending` says who gets a holder's answer.
    pub fn start<'a>(
        step: &mut Step,
        publish: PublishId,
        extents: impl IntoIterator<Item = (u32, &'a Placed)>,
        durability: Durability,
        occasion: Occasion,
        pending: impl Fn(NodeId) -> Pending,
    ) -> Self {
        let (mut by_store, mut dear) = (BTreeMap::<(NodeId, Occasion), Vec<_>>::new(), BTreeSet::new());
        for (index, placed) in extents {
            let stand_in = placed.stand_in.filter(|_| occasion == Occasion::Commit);
            for store in (Placed { stand_in, ..*placed }).takers() {
                let occasion = match stand_in {
                    Some(_) if !placed.holders.contains(&store) => Occasion::StandIn,
                    Some(_) => Occasion::SoleHolder,
                    None => occasion,
                };
                by_store.entry((store, occasion)).or_default().push((index, placed.digest));
                let may_stand_in =
                    placed.is_delta && matches!(occasion, Occasion::Commit | Occasion::StandIn);
                dear.extend((!may_stand_in).then_some(store));
            }
        }
        let asked = by_store.into_iter().map(|((holder, occasion), extents)| {
            let store = Peer { id: holder, address: step.catalog.address(holder) };
            let confirm = |ticket| Action::Confirm { ticket, store, publish, extents, durability, occasion };
            (step.start(pending(holder), confirm), holder)
        });
        Self { awaited: asked.collect(), dear, began: step.now, answered: (0, Duration::ZERO) }
    }

    /// Notes an answer, and tells whether it belongs to this round.
    pub fn note_answer(&mut self, ticket: Ticket, now: Time) -> bool {
        let belongs = self.awaited.remove(&ticket).is_some();
        if belongs {
            self.answered = (self.answered.0 + 1, now.saturating_sub(self.began));
        }
        belongs
    }

    /// The holders that are far behind two or more others. They are judged against those, since all disks may be slow.
    /// There are none until each extent has a store that has answered, as it has if one store or one rack is silent.
    ///
    /// The publish's `earlier` laggards are waited for if they are asked again, since the ranks had nowhere else to go.
    pub fn laggards<'a>(
        &self,
        now: Time,
        mut extents: impl Iterator<Item = &'a Placed>,
        earlier: &[BTreeSet<NodeId>],
    ) -> Option<BTreeSet<NodeId>> {
        let ((others, took), late) = (self.answered, BTreeSet::from_iter(self.awaited()));
        let cost = if self.dear.is_disjoint(&late) {
            HOLDER_LATE_AT_LEAST
        } else {
            // Whole extents are sent in the place of one store at most.
            (late.len() == 1 && earlier.is_empty()).then_some(PUT_SLOW_ON_A_CHAIN)?
        };
        let are_far_behind = others >= 2 && now > self.began + cost + took * LAG_FACTOR;
        let are_new = earlier.len() < MAX_PASSES && earlier.iter().all(|stores| stores.is_disjoint(&late));
        let has_another = |placed: &Placed| placed.takers().iter().any(|store| !late.contains(store));
        (are_far_behind && are_new && extents.all(has_another)).then_some(late)
    }

    /// The holders that have yet to answer.
    pub fn awaited(&self) -> impl Iterator<Item = NodeId> {
        self.awaited.values().copied()
    }

    pub fn is_complete(&self) -> bool {
        self.awaited.is_empty()
    }
}
