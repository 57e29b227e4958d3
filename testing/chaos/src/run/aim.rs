//! Picking the host that a fault hits, and waiting for the worst moment.

use std::{
    thread::sleep,
    time::{Duration, Instant},
};

use fastrand::Rng;
use reshard_base::Result;

use super::{Run, faults::ANSWER_WITHIN};
use crate::{
    extents,
    load::{BARE_HOST, HOSTS, STAGERS, STORES},
    record::{
        Event,
        FaultKind::{self, *},
    },
};

/// How long a fault waits for a compaction, a relay, a transfer or an unsaved version to hit.
const MOMENT_COMES_WITHIN: Duration = Duration::from_millis(1500);
const LOOK_EVERY: Duration = Duration::from_micros(200);
/// A client is paused up to this many microseconds after its transfer began.
const INTO_TRANSFER_US: u64 = 3000;

pub(super) struct Aim {
    pub host: usize,
    pub on_leader: bool,
    /// A rank whose version is committed and unsaved at this moment.
    pub waiting_rank: Option<String>,
}

impl Run<'_> {
    /// A third of the faults that hit one node go to the leader. Half or more of those that could cost a committed version its
    /// saving wait for such a version.
    pub(super) fn aim(&self, kind: FaultKind, random: &mut Rng) -> Result<Aim> {
        let host = match kind {
            FlipLog | CutLink => self.any_voter(random),
            Wipe | RollBack | FlipExtents | FillDisk | PowerCut | SlowDisk | HangDisk => {
                random.usize(..STORES)
            }
            KillRack | PauseRack | CutRack => random.usize(..STORES),
            Partition | OneWay | Noise | HalfCpu => random.usize(..HOSTS),
            KillSite | CutSite => random.usize(STAGERS),
            Trickle if random.bool() => random.usize(STAGERS),
            _ => random.usize(..BARE_HOST),
        };
        let hits_one_node = !kind.needs_sites()
            && !matches!(
                kind,
                PowerCutAll | KillWriter | PauseWriter | KillReader | PauseReader | PauseTransfer
            );
        let leader = (random.u32(..3) == 0 && hits_one_node).then(|| self.bed.find_leader()).flatten();
        let quarters_in_window = match kind {
            Kill | Pause | PowerCut | PowerCutAll | KillRack | PauseRack | CutRack => 2,
            KillWriter => 3,
            Wipe | FlipExtents => 4,
            _ => 0,
        };
        if random.clone().fork().u32(..4) < quarters_in_window
            && let Some((rank, own_host)) = self.await_window(kind)?
        {
            // A rank's own store is one of its holders, unless that has failed before.
            let host = leader.unwrap_or(if own_host < STORES { own_host } else { host });
            return Ok(Aim { host, on_leader: leader.is_some(), waiting_rank: Some(rank) });
        }
        if let Some(host) = leader {
            return Ok(Aim { host, on_leader: true, waiting_rank: None });
        }
        let busy_host = match kind {
            Kill | FillDisk | PowerCut | PowerCutAll if random.bool() => self.await_compaction()?,
            Kill | Pause | Trickle | KillSite | CutSite if STAGERS.contains(&host) => {
                self.await_relay(host)?
            }
            _ => None,
        };
        Ok(Aim { host: busy_host.unwrap_or(host), on_leader: false, waiting_rank: None })
    }

    /// Gives the first rank that sees its version committed and unsaved, and its host.
    fn await_window(&self, kind: FaultKind) -> Result<Option<(String, usize)>> {
        let from = self.recorder.now();
        let seen = await_moment(|| self.crew.unsaved_since(from));
        seen.map(|rank| self.recorder.write(from, Event::InWindow(kind)).map(|()| rank)).transpose()
    }

    /// Gives the first store that is seen to write a new base.
    fn await_compaction(&self) -> Result<Option<usize>> {
        let (began, from, disks) = (Instant::now(), self.recorder.now(), &self.bed.disks);
        let old = disks.iter().map(|disk| extents::doubled(&disk.dir)).collect::<Result<Vec<_>>>()?;
        for host in (0..STORES).cycle().take_while(|_| began.elapsed() < MOMENT_COMES_WITHIN) {
            if !extents::doubled(&disks[host].dir)?.is_subset(&old[host]) {
                return self.recorder.write(from, Event::Compacting).map(|()| Some(host));
            }
        }
        Ok(None)
    }

    /// Gives the host once it is seen to send to another stager.
    fn await_relay(&self, host: usize) -> Result<Option<usize>> {
        let relayed = || {
            let stats = self.bed.runtime.block_on(self.bed.cluster.stats(host, ANSWER_WITHIN));
            stats.ok().map(|stats| stats.relay_sent_bytes)
        };
        let (from, Some(before)) = (self.recorder.now(), relayed()) else { return Ok(None) };
        let seen = await_moment(|| relayed().filter(|&now| now > before));
        seen.map(|_| self.recorder.write(from, Event::Relaying).map(|()| host)).transpose()
    }

    /// Pauses the first writer, or the first reader without a node, that begins to move bytes. Gives its name.
    pub(super) fn pause_in_transfer(&mut self, random: &mut Rng) -> Result<String> {
        let (from, writer) = (self.recorder.now(), random.bool());
        let Some(name) = await_moment(|| self.crew.transferring_since(writer, from)) else {
            return Ok(self.crew.hit(writer, random.usize(..), false));
        };
        sleep(Duration::from_micros(random.u64(..INTO_TRANSFER_US)));
        self.crew.pause(&name);
        self.recorder.write(from, Event::Transferring).map(|()| name)
    }
}

fn await_moment<T>(mut look: impl FnMut() -> Option<T>) -> Option<T> {
    let began = Instant::now();
    while began.elapsed() < MOMENT_COMES_WITHIN {
        if let Some(seen) = look() {
            return Some(seen);
        }
        sleep(LOOK_EVERY);
    }
    None
}
