//! Asking both holders of every extent whether they have it. No commit is proposed before they all have said so.

use std::collections::BTreeMap;

use reshard_base::NodeId;

use super::{Action, Pending, Step, Ticket};
use crate::{Durability, Peer, Placed, PublishId, message::Occasion};

/// One round of questions, with one for each holder.
#[derive(Debug)]
pub(super) struct Confirmation {
    awaited: BTreeMap<Ticket, NodeId>,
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
        let mut by_store = BTreeMap::<NodeId, Vec<_>>::new();
        for (index, placed) in extents {
            for holder in placed.holders {
                by_store.entry(holder).or_default().push((index, placed.digest));
            }
        }
        let asked = by_store.into_iter().map(|(holder, extents)| {
            let store = Peer { id: holder, address: step.catalog.address(holder) };
            let confirm = |ticket| Action::Confirm { ticket, store, publish, extents, durability, occasion };
            (step.start(pending(holder), confirm), holder)
        });
        Self { awaited: asked.collect() }
    }

    /// Notes an answer, and tells whether it belongs to this round.
    pub fn note_answer(&mut self, ticket: Ticket) -> bool {
        self.awaited.remove(&ticket).is_some()
    }

    /// The holders that have yet to answer.
    pub fn awaited(&self) -> impl Iterator<Item = NodeId> {
        self.awaited.values().copied()
    }

    pub fn is_complete(&self) -> bool {
        self.awaited.is_empty()
    }
}
