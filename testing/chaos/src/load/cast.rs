//! Which client runs on which host.

use super::{Part, reader::Habit};
use crate::models::{Cut, Model};

/// The first hosts are stores, and run the trainers. Up to five of them vote.
pub const STORES: usize = 6;
/// The hosts between the stores and this one only stage. This one has no node.
pub const BARE_HOST: usize = 9;
pub const STAGERS: std::ops::Range<usize> = STORES..BARE_HOST;
pub const HOSTS: usize = BARE_HOST + 1;
/// This stager has too little memory for its readers' views.
pub const SPILLING_HOST: usize = BARE_HOST - 1;
/// The hosts of the keepers: one with a node and one without.
pub const KEEPER_HOSTS: [usize; 2] = [BARE_HOST - 1, BARE_HOST];

/// The model that is reverted, and has a pin that moves.
pub(super) const PROMOTED: Model = Model::Policy;

/// Every client but the trainers, as (host, part).
pub fn cast() -> Vec<(usize, Part)> {
    use Habit::*;
    use Model::*;
    let columns = |piece, pieces| Cut { by_columns: 0b11111, piece, pieces };
    let rows = |piece, pieces| Cut { by_columns: 0, piece, pieces };
    let [first, second, third] = [STORES, STORES + 1, STORES + 2];
    let mut cast = Vec::new();
    // These hosts want the same of the policy, so they relay its cuts to each other.
    for host in [first, second, third] {
        cast.push((host, Part::Reader(Policy, columns(0, 3), Prompt)));
        cast.push((host, Part::Reader(Large, rows(1, 2), if host == third { Skipping } else { Prompt })));
    }
    cast.extend([
        (first, Part::Reader(Policy, columns(2, 3), Slow)),
        (second, Part::Reader(Policy, columns(2, 3), Lagging)),
        (third, Part::Reader(Policy, columns(2, 3), Skipping)),
        (first, Part::Reader(Value, columns(0, 1), Prompt)),
        (second, Part::Reader(Value, columns(0, 1), Prompt)),
        (second, Part::Reader(Value, rows(1, 2), Slow)),
        (second, Part::Reader(Scratch, rows(0, 2), Prompt)),
        (third, Part::Reader(Scratch, rows(0, 2), Skipping)),
        (0, Part::Reader(Policy, rows(3, 4), Skipping)),
        (BARE_HOST, Part::Reader(Policy, columns(1, 3), Prompt)),
        (BARE_HOST, Part::Reader(Value, rows(0, 3), Slow)),
        (BARE_HOST, Part::Reader(Large, columns(3, 5), Lagging)),
        (third, Part::Holder(Value)),
        (1, Part::Holder(Policy)),
        (BARE_HOST, Part::Holder(Value)),
        (first, Part::Reader(Adapter, rows(0, 1), Prompt)),
        (third, Part::Reader(Policy, columns(0, 3), Impatient)),
        (BARE_HOST, Part::Reader(Value, rows(0, 2), Impatient)),
        (first, Part::Reader(Policy, columns(0, 3), Casting)),
        (second, Part::Reader(Policy, columns(0, 3), Nicking)),
        (third, Part::Reader(Policy, columns(2, 3), Overwriting)),
        (first, Part::Reader(Value, columns(0, 1), Juggling)),
        (BARE_HOST, Part::Reader(Policy, rows(1, 4), Juggling)),
        // No two hosts want the same of the large model, so each cuts for views that are not its own.
        (first, Part::Reader(Large, columns(0, 4), Prompt)),
        (second, Part::Reader(Large, Cut { by_columns: 0b10010, piece: 0, pieces: 3 }, Prompt)),
        (third, Part::Reader(Large, columns(1, 4), Prompt)),
        (second, Part::Reader(Policy, columns(0, 3), Sharing)),
        (first, Part::Reader(Policy, columns(2, 3), PollingStage)),
        (BARE_HOST, Part::Reader(Large, columns(1, 5), PollingFetch)),
        (third, Part::Curator(Scratch)),
        (first, Part::Curator(Policy)),
        (second, Part::Curator(Large)),
        (BARE_HOST, Part::Curator(Value)),
    ]);
    cast.extend(KEEPER_HOSTS.map(|host| (host, Part::Keeper(Adapter, host as u64 % 2))));
    // One beside each voter, so that a leader that is cut off still has someone to mislead.
    cast.extend((0..STORES).chain([BARE_HOST]).map(|host| (host, Part::Poller)));
    cast.extend([
        (2, Part::Promoter(PROMOTED)),
        (second, Part::Reader(PROMOTED, columns(0, 3), Following)),
        (BARE_HOST, Part::Reader(PROMOTED, rows(2, 4), Following)),
        (first, Part::Reader(Policy, columns(1, 3), Restarting)),
        (second, Part::Reader(Value, columns(0, 1), Restarting)),
    ]);
    cast
}
