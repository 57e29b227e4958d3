//! Doing and undoing each kind of fault. One fault may undo another early, as a restart undoes a pause.

use std::{
    path::Path,
    thread::sleep,
    time::{Duration, Instant},
};

use fastrand::Rng;
use reshard_base::Result;
use reshard_kit::DiskPace;

use super::{
    Run,
    aim::Aim,
    clock,
    disk::{LOG, LOG_TAIL, flip_bits, rot},
    plan::Fault,
    testbed::{FAR_SITE, host_name, set_noise},
};
use crate::{
    extents,
    load::{BARE_HOST, HOSTS, STAGERS},
    record::{
        Event,
        FaultKind::{self, *},
        Time,
    },
};

pub(super) const ANSWER_WITHIN: Duration = Duration::from_millis(300);
const STOP_WITHIN: Duration = Duration::from_secs(60);
/// How long a signal gets to stop every thread of a node.
pub(super) const FREEZE: Duration = Duration::from_millis(100);
/// For each file. With many, even a small read meets one.
const EXTENT_BITS_FLIPPED: [usize; 4] = [0, 1, 500, 500];
const EXTENTS_FLIPPED_ONE_IN: [u32; 3] = [1, 1, 8];
const LOG_BITS_FLIPPED: usize = 8;
/// The rates of a link that trickles.
const TRICKLE_MBIT: [f64; 3] = [1.0, 5.0, 25.0];
/// What a slow site's link keeps of its rate.
const SLOW_SITE_SHARES: [f64; 2] = [0.005, 0.05];

/// A fault that is in place.
pub struct Active {
    kind: FaultKind,
    host: usize,
    on: String,
    on_leader: bool,
    is_in_window: bool,
    since: Time,
}

impl Run<'_> {
    pub(super) fn inflict(&mut self, fault: &Fault) -> Result<Active> {
        let (kind, mut random) = (fault.kind, Rng::with_seed(fault.seed));
        let Aim { host, on_leader, waiting_rank } = self.aim(kind, &mut random)?;
        let (cluster, since, mut on) = (&self.bed.cluster, self.recorder.now(), host_name(host));
        let is_in_window = waiting_rank.is_some();
        match kind {
            Kill => cluster.kill(host),
            Stop => self.stop(host)?,
            Pause => cluster.pause(host),
            KillRack => self.bed.rack_of(host).into_iter().for_each(|host| cluster.kill(host)),
            PauseRack => self.bed.rack_of(host).into_iter().for_each(|host| cluster.pause(host)),
            CutRack => self.bed.cut_off(&self.bed.rack_of(host))?,
            Wipe | RollBack | FlipExtents | FlipLog => self.damage(kind, host, &mut random)?,
            KillSite => STAGERS.for_each(|host| cluster.kill(host)),
            CutSite => cluster.fabric()?.cut_off(FAR_SITE)?,
            SlowSite => cluster
                .fabric()?
                .throttle_site(FAR_SITE, random.choice(SLOW_SITE_SHARES).expect("not empty"))?,
            FillDisk => _ = self.full.insert(host),
            PowerCut => self.cut_power(&[host])?,
            PowerCutAll => {
                on = "every node".into();
                self.cut_power(&Vec::from_iter(0..BARE_HOST))?;
            }
            Partition | OneWay => on = self.partition(host, kind == Partition, &mut random)?,
            CutLink => on = self.cut_link(host, None, &mut random)?,
            Noise => set_noise(cluster.fabric()?, host, true)?,
            Trickle => cluster.fabric()?.limit(host, random.choice(TRICKLE_MBIT))?,
            SlowDisk => cluster.pace_disk(host, DiskPace::Slow)?,
            HangDisk => {
                cluster.pace_disk(host, if random.bool() { DiskPace::Hung } else { DiskPace::ReadsHang })?
            }
            HalfCpu => self.starve(host, true),
            PauseTransfer => on = self.pause_in_transfer(&mut random)?,
            ClockJump => clock::set_offset(&cluster.socket(host), clock::random_offset(&mut random))?,
            KillWriter | PauseWriter | KillReader | PauseReader => {
                let (writer, kill) =
                    (matches!(kind, KillWriter | PauseWriter), matches!(kind, KillWriter | KillReader));
                let doomed = waiting_rank.inspect(|rank| self.crew.kill_launch_of(rank));
                on = doomed.unwrap_or_else(|| self.crew.hit(writer, random.usize(..), kill));
            }
            drill => unreachable!("{drill} is a drill"),
        }
        Ok(Active { kind, host, on, on_leader, is_in_window, since })
    }

    pub(super) fn undo(
        &mut self,
        Active { kind, host, on, on_leader, is_in_window, since }: Active,
    ) -> Result<()> {
        // The versions that the fault has kept from being saved are at their weakest now.
        if is_in_window {
            self.survey()?;
        }
        let cluster = &self.bed.cluster;
        match kind {
            Kill | Stop | Wipe | RollBack | FlipLog | PowerCut => cluster.start(host)?,
            Pause => cluster.resume(host),
            KillRack => self.bed.rack_of(host).into_iter().try_for_each(|host| cluster.start(host))?,
            PauseRack => self.bed.rack_of(host).into_iter().for_each(|host| cluster.resume(host)),
            // A restart empties its memory, so reads meet the damage.
            FlipExtents => cluster.restart(host)?,
            FillDisk => {
                self.bed.disks[host].unfill()?;
                self.full.remove(&host);
                self.last_full.insert(host, Instant::now());
                cluster.start(host)?;
            }
            PowerCutAll => (0..BARE_HOST).try_for_each(|host| cluster.start(host))?,
            Partition | OneWay | CutLink | CutRack | CutSite => cluster.fabric()?.heal()?,
            KillSite => STAGERS.into_iter().try_for_each(|host| cluster.start(host))?,
            SlowSite => cluster.fabric()?.throttle_site(FAR_SITE, 1.0)?,
            Noise => set_noise(cluster.fabric()?, host, false)?,
            Trickle => cluster.fabric()?.limit(host, None)?,
            SlowDisk | HangDisk => cluster.pace_disk(host, DiskPace::Full)?,
            HalfCpu => self.starve(host, false),
            ClockJump => clock::set_offset(&cluster.socket(host), 0)?,
            KillWriter | PauseWriter | KillReader | PauseReader | PauseTransfer => self.crew.release(&on),
            drill => unreachable!("{drill} is a drill"),
        }
        self.recorder.write(since, Event::Fault { kind, on, on_leader })
    }

    fn starve(&mut self, host: usize, is_starved: bool) {
        self.bed.cluster.starve(host, is_starved);
        self.crew.starve(host, is_starved);
    }

    pub(super) fn any_voter(&self, random: &mut Rng) -> usize {
        random.choice(self.bed.cluster.voters()).expect("a cluster has a voter")
    }

    /// Breaks the link between a voter and one other host, which is drawn unless it is given.
    pub(super) fn cut_link(&self, voter: usize, other: Option<usize>, random: &mut Rng) -> Result<String> {
        let other = other.unwrap_or_else(|| (voter + random.usize(1..HOSTS)) % HOSTS);
        self.bed.separate(&[voter], &[other])?;
        Ok(format!("{} and {}", host_name(voter), host_name(other)))
    }

    fn answers(&self, host: usize) -> bool {
        self.bed.runtime.block_on(self.bed.cluster.stats(host, ANSWER_WITHIN)).is_ok()
    }

    pub(super) fn stop(&self, host: usize) -> Result<()> {
        let (cluster, from) = (&self.bed.cluster, self.recorder.now());
        // No other fault is undone while this waits, and a clean stop needs its disk.
        if self.bed.braked_hosts.contains(&host) {
            cluster.pace_disk(host, DiskPace::Full)?;
        }
        // One that is still starting doesn't handle the signal yet.
        if !self.answers(host) || self.was_just_full(host) {
            cluster.kill(host);
        }
        match self.bed.runtime.block_on(cluster.stop(host, STOP_WITHIN)) {
            Ok(()) => Ok(()),
            Err(error) => self.recorder.write(from, Event::Crash(error.message)),
        }
    }

    /// Copies a node's folder as a snapshot of its disk would.
    pub(super) fn back_up(&self, host: usize, to: &Path) -> Result<()> {
        self.bed.cluster.pause(host);
        sleep(FREEZE);
        self.bed.disks[host].back_up(to)?;
        self.bed.cluster.resume(host);
        Ok(())
    }

    fn damage(&mut self, kind: FaultKind, host: usize, random: &mut Rng) -> Result<()> {
        let (cluster, disk) = (&self.bed.cluster, &self.bed.disks[host]);
        // A backup that was kept may be from before a wipe, and so from a member that has been replaced.
        if kind == RollBack && (!disk.backup.exists() || random.bool()) {
            self.back_up(host, &disk.backup)?;
            (0..random.u32(10..50)).try_for_each(|_| self.tend())?;
        }
        if kind == FlipExtents {
            let from = self.recorder.now();
            // With few files damaged, most chains are sound up to one base or one delta.
            let one_in = random.choice(EXTENTS_FLIPPED_ONE_IN).expect("not empty");
            for path in extents::files(&disk.dir)? {
                match (random.u32(..one_in), random.u8(..8)) {
                    (1.., _) => {}
                    // The running node may have deleted it already.
                    (_, 0) => _ = std::fs::remove_file(&path),
                    (_, 1..4) => _ = rot(&path, random),
                    _ => flip_bits(&path, random.choice(EXTENT_BITS_FLIPPED).expect("not empty"), random),
                }
            }
            self.recorder.write(from, Event::Harm)?;
            // At once, the damaged versions are still the ones that readers want.
            return if random.bool() { cluster.restart(host) } else { Ok(()) };
        }
        self.harm(|_| {
            cluster.kill(host);
            match kind {
                Wipe => disk.wipe(),
                RollBack => disk
                    .restore(&disk.backup)
                    .and_then(|()| cluster.format(host, reshard_kit::Source::Restored)),
                _ => {
                    let file = random.choice([LOG, LOG_TAIL]).expect("not empty");
                    flip_bits(&disk.dir.join(file), LOG_BITS_FLIPPED, random);
                    Ok(())
                }
            }
        })
    }

    /// The nodes are frozen first, so that none acts on a disk that has already stopped. The survey comes before
    /// any of them can repair what wasn't synced.
    fn cut_power(&mut self, hosts: &[usize]) -> Result<()> {
        let (cluster, disks) =
            (&self.bed.cluster, || hosts.iter().filter_map(|host| self.bed.disks.get(*host)));
        hosts.iter().for_each(|host| cluster.pause(*host));
        disks().try_for_each(|disk| disk.cut_power())?;
        hosts.iter().for_each(|host| cluster.kill(*host));
        disks().try_for_each(|disk| disk.restore_power())?;
        self.survey().map(drop)
    }

    /// Cuts `host` and a few others off from the rest, or from only some of the rest.
    fn partition(&self, host: usize, both_ways: bool, random: &mut Rng) -> Result<String> {
        let mut others: Vec<_> = (0..HOSTS).filter(|other| *other != host).collect();
        random.shuffle(&mut others);
        let mut side = others.split_off(others.len() - random.usize(..4));
        side.push(host);
        others.truncate(if random.u32(..3) == 0 { others.len() / 2 } else { HOSTS });
        let (senders, receivers) = if random.bool() { (side, others) } else { (others, side) };
        let fabric = self.bed.cluster.fabric()?;
        fabric.block(&senders, &receivers)?;
        if both_ways {
            fabric.block(&receivers, &senders)?;
        }
        Ok(format!("hosts {senders:?} to {receivers:?}"))
    }
}
