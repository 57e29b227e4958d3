//! Doing and undoing a fault on one of this machine's hosts.

use reshard_base::Result;
use reshard_lab::{DiskPace, Signals};
use rustix::process::Signal;

use super::{Share, step::Counters};
use crate::workload::Action;

const SLOW_SHARE: f64 = 0.1;

impl Share<'_> {
    pub(super) async fn inflict(&self, host: usize, action: Action) -> Result<()> {
        if !action.stops_node() {
            return self.hinder(host, action, true);
        }
        let counters = Counters { leader: false, ..self.count(host).await? };
        {
            let mut tally = self.tally(host)?.lock();
            if action != Action::Pause {
                (tally.counted_before, tally.used_before) = (counters, self.node_usage(host, &tally));
            }
            tally.frozen = Some(counters);
        }
        match action {
            Action::Pause => self.cluster.pause(host),
            Action::Restart => {
                self.cluster.stop(host, self.job.timeout()).await?;
                self.cluster.set_program(host, self.job.upgraded_program());
            }
            Action::KillWipe => self.cluster.wipe(host)?,
            _ => self.cluster.kill(host),
        }
        Ok(())
    }

    pub(super) fn undo(&self, host: usize, action: Action) -> Result<()> {
        if !action.stops_node() {
            return self.hinder(host, action, false);
        }
        let mut tally = self.tally(host)?.lock();
        match action {
            Action::Pause => self.cluster.resume(host),
            _ => self.cluster.start(host)?,
        }
        tally.frozen = None;
        Ok(())
    }

    /// Begins or ends a fault under which the host's node goes on answering.
    fn hinder(&self, host: usize, action: Action, begins: bool) -> Result<()> {
        let cluster = &self.cluster;
        match action {
            Action::Slow => cluster.fabric()?.throttle(host, if begins { SLOW_SHARE } else { 1.0 })?,
            Action::Partition if begins => cluster.fabric()?.isolate(host)?,
            Action::Partition => cluster.fabric()?.rejoin(host)?,
            Action::SlowDisk if begins => cluster.pace_disk(host, DiskPace::Slow)?,
            Action::HangDisk if begins => cluster.pace_disk(host, DiskPace::Hung)?,
            Action::SlowDisk | Action::HangDisk => cluster.pace_disk(host, DiskPace::Full)?,
            Action::HalfCpu => {
                cluster.starve(host, begins);
                self.each_rank(host, |rank| rank.starve(begins));
            }
            Action::Limp => cluster.limp(host, begins),
            Action::PauseRanks => {
                self.each_rank(host, |rank| rank.send(if begins { Signal::STOP } else { Signal::CONT }));
            }
            Action::Kill | Action::KillWipe | Action::Restart | Action::Pause | Action::Return => {
                unreachable!("{action} stops the node")
            }
        }
        Ok(())
    }

    /// Begins or ends a fault on a far site's link.
    pub fn hinder_site(&self, site: usize, action: Action, begins: bool) -> Result<()> {
        let fabric = self.cluster.fabric()?;
        match action {
            Action::Slow => fabric.throttle_site(site, if begins { SLOW_SHARE } else { 1.0 }),
            _ if begins => fabric.cut_off(site),
            _ => fabric.reconnect(site),
        }
    }

    fn each_rank(&self, host: usize, act: impl Fn(&Signals)) {
        self.rank_signals.lock().range((host, 0)..(host + 1, 0)).for_each(|(_, signals)| act(signals));
    }
}
