//! How a process spares a leader that has many hosts. See `journal/many-hosts.md`.
//!
//! A packet costs the leader about as much as a request's work, and a handshake as much as several requests. So the more nodes a
//! cluster has, the more rarely each repeats itself. In a small cluster all these times are shorter than the usual ones.

use std::time::Duration;

use reshard_base::{
    timing::{KEEPALIVE, MAX_FLEET_SPREAD, MAX_HEARTBEAT_GAP},
    wire::decode,
};
use reshard_wire::message::CatalogRequest;

const SPREAD_PER_NODE: Duration = Duration::from_millis(2);
/// A node's calls share one connection to the leader, so its heartbeats show that this works, and keepalives can be rare.
const RARE_KEEPALIVE: Duration = Duration::from_secs(16);

/// The number of nodes that the leader last named. A client knows of none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pace(pub u32);

impl Pace {
    /// The time in which a leader can comfortably take a few new connections from every node.
    pub(crate) fn spread(self) -> Duration {
        (SPREAD_PER_NODE * self.0).min(MAX_FLEET_SPREAD)
    }

    /// The least time between two heartbeats of a node that has no news of its own.
    pub fn heartbeat_gap(self) -> Duration {
        (self.spread() / 4).min(MAX_HEARTBEAT_GAP)
    }

    /// The least time between two keepalives of a call that [`Manner::awaits_news`].
    pub(crate) fn keepalive(self, manner: Manner) -> Duration {
        if manner.is_spare || self.spread() > 2 * KEEPALIVE { RARE_KEEPALIVE } else { KEEPALIVE }
    }

    /// The least pause after a voter has named no leader.
    pub(crate) fn search_pause(self) -> Duration {
        self.spread() / 8
    }
}

/// What kind of call a request makes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Manner {
    /// It looks for a lost leader, for all the calls of its node.
    pub searches: bool,
    /// It stays open until something happens, and can be made again at any time.
    pub awaits_news: bool,
    /// Another call brings all its news too, so nothing is lost while its connection is silent.
    pub is_spare: bool,
    /// No sync waits for it, so it goes to a new leader after the others.
    pub is_chore: bool,
    /// It only looks, so an overloaded leader may put it off.
    pub is_poll: bool,
    /// It begins a read, so the same goes if its process has neither read nor written yet.
    pub joins: bool,
}

impl Manner {
    pub fn of(request: &CatalogRequest) -> Self {
        use CatalogRequest::*;
        if let ByHash(inner) = request {
            return decode(inner, "a request").map(|inner| Self::of(&inner)).unwrap_or_default();
        }
        Self {
            searches: matches!(request, Heartbeat(_)),
            awaits_news: matches!(
                request,
                Watch { .. } | WatchPin { .. } | Upcoming { .. } | AwaitRoll { .. } | Listen { .. }
            ),
            is_spare: matches!(request, Listen { is_spare: true, .. }),
            is_chore: matches!(request, Report(_) | Renew { .. } | Release(_) | AwaitRoll { .. }),
            is_poll: matches!(
                request,
                Latest { .. }
                    | Versions { .. }
                    | History { .. }
                    | Owner { .. }
                    | Bidders { .. }
                    | Info { .. }
                    | Archiving { .. }
                    | Models
                    | Names
                    | Status
                    | Timeline { .. }
                    | Trace(_)
                    | Fleets
                    | Readers { .. }
            ),
            joins: matches!(request, Resolve { .. }),
        }
    }
}
