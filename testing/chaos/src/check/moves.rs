//! A pin that moves names, during each call that asks for it, the version that the call gave.

use reshard_client::Selector;

use super::{History, Judge};
use crate::{
    load::MOVING_PIN,
    record::{Call, Entry, Time},
    report::Rule,
};

/// A move that wasn't refused. One that was never acknowledged may happen at any later time.
struct Move {
    version: u64,
    began: Time,
    acknowledged: Option<Time>,
}

fn moves(history: &History) -> Vec<Move> {
    let mut moves = Vec::<Move>::new();
    for (entry, call) in &history.calls {
        let is_it = |known: &Move| known.began == entry.from;
        match call {
            Call::Moving(version) => {
                moves.push(Move { version: *version, began: entry.from, acknowledged: None })
            }
            Call::Moved(_) => moves
                .iter_mut()
                .rfind(|it| is_it(it))
                .into_iter()
                .for_each(|it| it.acknowledged = Some(entry.to)),
            Call::Unmoved(_) if !history.may_be_forgotten(entry.from, entry.to) => {
                moves.retain(|it| !is_it(it))
            }
            _ => {}
        }
    }
    moves
}

/// When the last move began that had certainly happened, for good, before this call.
fn last_certain(history: &History, moves: &[Move], call: &Entry) -> Option<Time> {
    let is_certain = |it: &&Move| {
        it.acknowledged
            .is_some_and(|at| history.before(at, call.from) && !history.may_be_forgotten(it.began, at))
    };
    moves.iter().filter(is_certain).map(|it| it.began).max()
}

pub fn check(judge: &mut Judge, history: &History) {
    let moves = moves(history);
    for (entry, call) in &history.calls {
        let Call::Resolve { selector: Selector::Pin(name) | Selector::Changed(name, _), result: Ok(found) } =
            call
        else {
            continue;
        };
        if name != MOVING_PIN {
            continue;
        }
        let last = last_certain(history, &moves, entry);
        let is_replaced =
            |it: &Move| it.acknowledged.zip(last).is_some_and(|(at, last)| history.before(at, last));
        let explains = |it: &Move| {
            it.version == found.version && !history.before(entry.to, it.began) && !is_replaced(it)
        };
        if !moves.iter().any(explains) {
            let what =
                format!("pin {name:?} gave version {}, and wasn't on it during the call", found.version);
            judge.blame(Rule::Order, history.model, entry, what);
        }
    }
}
