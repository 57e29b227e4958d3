//! Drills on what the nodes have on their disks.

use fastrand::Rng;
use reshard_base::Error;

use super::{Run, Step};
use crate::{
    load::STORES,
    record::Event,
    run::{recovery::describe_versions, testbed::host_name},
};

/// Words that would make an operator destroy a sound log.
const BAD_ADVICE: [&str; 2] = ["damaged", "empty"];

impl Run<'_> {
    /// Starts one voter, or all, on a sound log that can't be written. Each must stop, and say what is wrong.
    pub(super) fn protect_logs(&mut self, random: &mut Rng) -> Step<String> {
        let cluster = &self.bed.cluster;
        let hosts = if random.bool() { cluster.voters() } else { vec![self.any_voter(random)] };
        hosts.iter().try_for_each(|host| self.stop(*host))?;
        for host in hosts.iter().copied() {
            self.bed.disks[host].set_log_immutable(true)?;
            self.refusing = Some(host);
            cluster.start(host)?;
            let ended = |run: &mut Self| run.refusal.take().ok_or_else(|| Error::timeout("it still runs"));
            let refusal = self.require(Event::Misadvice, "a voter that can't write its sound log", ended)?;
            self.refusing = None;
            if BAD_ADVICE.iter().any(|word| refusal.contains(word)) {
                let what = format!(
                    "{}'s log is sound but can't be written, and it says: {refusal}",
                    host_name(host)
                );
                self.recorder.write(self.recorder.now(), Event::Misadvice(what))?;
            }
            self.bed.disks[host].set_log_immutable(false)?;
        }
        hosts.iter().try_for_each(|host| cluster.start(*host))?;
        Ok(format!("hosts {hosts:?}"))
    }

    /// Destroys the disks of a whole rack, and has the clients go on without it before it comes back empty.
    pub(super) fn wipe_rack(&mut self, random: &mut Rng) -> Step<String> {
        let (bed, hosts) = (self.bed, self.bed.rack_of(random.usize(..STORES)));
        self.harm(|_| {
            hosts.iter().for_each(|host| bed.cluster.kill(*host));
            hosts.iter().try_for_each(|host| bed.disks[*host].wipe())
        })?;
        self.survey()?;
        self.require_progress("without one rack")?;
        hosts.iter().try_for_each(|host| bed.cluster.start(*host))?;
        Ok(format!("hosts {hosts:?}"))
    }

    /// Moves all copies off a store that has some of a long-lived version. The run's end checks that they are freed.
    pub(super) fn drain_and_undo(&mut self, random: &mut Rng) -> Step<String> {
        let holders = self.require(Event::Stall, "with no fault", |run| {
            let infos = run.bed.admin(describe_versions)?;
            let pinned = infos.iter().filter(|info| !info.version.pins.is_empty());
            let oldest = pinned.min_by_key(|info| info.version.time_ms);
            let extent = oldest.and_then(|info| info.manifest.located().next());
            extent
                .map(|extent| Vec::from_iter(extent.sources.iter().map(|it| it.address.clone())))
                .ok_or_else(|| Error::timeout("nothing is pinned"))
        })?;
        let address = random.choice(holders).expect("an extent has holders");
        let host =
            self.bed.host_at(&address).ok_or_else(|| Error::invalid(format!("no host is at {address}")))?;
        let id = self.id_of(host)?.to_string();
        self.operate(&["drain", &id])?;
        self.operate(&["drain", "--undo", &id])?;
        Ok(host_name(host))
    }
}
