//! Drills with readers that fall silent while they have a version.

mod cases;
mod leader;
mod sleeper;

pub use cases::Case;
use reshard_base::timing::{HOLD_LEASE, HOLD_RENEWAL};
use reshard_session::Session;
use reshard_wire::{Tenure, change::Change};
use sleeper::Sleeper;
use tokio::time::sleep;

use crate::{
    Promise,
    drills::{self, MODEL},
    judge::{broken, progress::eventually},
    operator,
    reader::Parked,
    world::{below, chance, note, world},
};

/// Far more versions than the shrunken disks have room for.
const MAX_LEASED_VERSIONS: usize = 40;

/// A holder may have died before its release was on the way.
async fn release_all(session: &Session) {
    eventually(Promise::Deletion, async || {
        operator::release_silent(session, MODEL).await;
        world().log.borrow().catalog.holds.keys().next().map(|hold| format!("{hold:?} never ends"))
    })
    .await;
}

/// A holder is paused until it is silent, and its version is removed. That must stay unless the operator releases the
/// hold too. Among the random faults, an election nearly always counts as a renewal first.
pub async fn outwait_a_holder(session: &Session) {
    if !chance(0.4) {
        return;
    }
    let holder = Sleeper::on_a_new_version(Parked::Holding(Tenure::UntilClosed), false).await;
    sleep(HOLD_LEASE + HOLD_RENEWAL).await;
    if chance(0.5) {
        operator::release_silent(session, MODEL).await;
    }
    _ = operator::change(session, Change::Remove { model: MODEL.into(), version: Some(holder.version) })
        .await;
    holder.wake().await;
    release_all(session).await;
    drills::until_empty().await;
}

/// Each version is left to a silent reader, until the disks are full. No publish may fail, a hold and a returned version
/// must stay, and a read of the latest must go on to another version.
pub async fn publish_past_silent_readers(session: &Session) {
    note("silent readers", ());
    drills::shrink_disks(session, 1.0, 3).await;
    let (by_node, mut sleepers) = (chance(0.5), Vec::new());
    for parked in [Parked::Holding(Tenure::UntilClosed), Parked::Staged(Tenure::Hour), Parked::Reading] {
        sleepers.push(Sleeper::on_a_new_version(parked, by_node).await);
    }
    let node = world().node(sleeper::machine()).expect("every node is up").process.clone();
    node.set_paused(true);
    while !sleepers.iter().any(Sleeper::has_lost_its_version) {
        if sleepers.len() > MAX_LEASED_VERSIONS {
            return broken(Promise::Progress, "the disks never fill".into());
        }
        let parked =
            [Parked::Holding(Tenure::Lease), Parked::Staged(Tenure::Lease), Parked::Reading][below(3)];
        sleepers.push(Sleeper::on_a_new_version(parked, false).await);
    }
    node.set_paused(false);
    for sleeper in &sleepers {
        let (read, Sleeper { parked, version, .. }) = (sleeper.wake().await, sleeper);
        let may_fail = matches!(parked, Parked::Holding(Tenure::Lease) | Parked::Staged(Tenure::Lease));
        if read.is_none() && !may_fail {
            return broken(Promise::Progress, format!("{parked:?} with version {version} read nothing"));
        }
        if read > Some(*version) {
            note("read resolved again", version);
        }
    }
    release_all(session).await;
}
