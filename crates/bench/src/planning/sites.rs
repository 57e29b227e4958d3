//! What each site's link must carry, and what its hosts keep.

use std::fmt;

use reshard_base::Result;
use reshard_lab::HOME_SITE;
use reshard_plan::{Layout, Profile};
use reshard_wire::sizing;
use serde::Serialize;

use super::{demands, flag_size};
use crate::{
    text::{Bytes, time},
    topology::Topology,
    traffic::Demanded,
    workload::{SiteLink, Workload},
};

/// The reader hosts of one site.
pub struct Site<'a> {
    name: &'a str,
    /// Absent for the trainer's site.
    link: Option<&'a SiteLink>,
    pub demands: Vec<Demanded>,
}

#[derive(Debug, Serialize)]
pub struct SiteReport {
    name: String,
    reader_hosts: u64,
    /// The `--keep-memory` with which those hosts keep all that they read.
    keep_memory_bytes: u64,
    link: Option<LinkReport>,
}

/// What crosses for a whole version before any coding, and at most for the densest step.
#[derive(Debug, Serialize)]
struct LinkReport {
    mbit: f64,
    whole_bytes: u64,
    whole_s: f64,
    step_bytes: u64,
    step_s: f64,
    /// By how many such steps a reader there can fall behind, as in its first load, and still get a change.
    steps_behind: usize,
}

impl<'a> Site<'a> {
    /// The trainer's site comes first.
    pub fn all(workload: &'a Workload, topology: &Topology, layout: &Layout) -> Result<Vec<Self>> {
        let site = |far: Option<(&'a String, &'a SiteLink)>| {
            let (name, link) = far.unzip();
            let hosts = topology.hosts.iter().filter(|host| host.site.as_ref() == name);
            let demands = demands(
                workload,
                layout,
                hosts.filter_map(|host| Some((host.group()?, host.ranks.clone()))),
            )?;
            Ok(Self { name: name.map_or(HOME_SITE, String::as_str), link, demands })
        };
        [None].into_iter().chain(workload.sites.iter().map(Some)).map(site).collect()
    }

    fn hosts(&self) -> u64 {
        self.demands.iter().map(|it| it.members).sum()
    }

    /// For the host that needs most.
    pub fn stage_memory_bytes(&self, job: &sizing::Job) -> u64 {
        let most = self.demands.iter().map(|it| it.plan.bytes()).max();
        most.map_or(0, |demand_bytes| job.stage_memory_bytes(demand_bytes, self.hosts() as usize))
    }

    pub fn report(&self, layout: &Layout, job: &sizing::Job) -> SiteReport {
        let profiles = Vec::from_iter(self.demands.iter().map(|it| Profile::of(layout, &it.plan)));
        let wanted = |extent| {
            profiles.iter().map(|it| it.share(extent)).sum::<f64>().min(1.0)
                * layout.extent(extent).len as f64
        };
        let whole_bytes = (0..layout.extent_count()).map(wanted).sum::<f64>() as u64;
        let (job, reader_hosts) = (sizing::Job { model_bytes: whole_bytes, ..*job }, self.hosts());
        let link = self.link.map(|&SiteLink { mbit, .. }| {
            let (step_bytes, seconds) = (job.step_bytes(), |bytes| bytes as f64 * 8.0 / (mbit * 1e6));
            LinkReport {
                mbit,
                whole_bytes,
                whole_s: seconds(whole_bytes),
                step_bytes,
                step_s: seconds(step_bytes),
                steps_behind: job.far_steps_behind(),
            }
        });
        let keep_memory_bytes = job.keep_memory_bytes(reader_hosts as usize, link.is_some());
        SiteReport { name: self.name.to_owned(), reader_hosts, keep_memory_bytes, link }
    }
}

impl fmt::Display for SiteReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, reader_hosts, keep_memory_bytes, link } = self;
        write!(
            formatter,
            "{name:?}: {reader_hosts} reader hosts with --keep-memory {}",
            flag_size(*keep_memory_bytes)
        )?;
        let &Some(LinkReport { mbit, whole_bytes, whole_s, step_bytes, step_s, steps_behind }) = link else {
            return Ok(());
        };
        write!(formatter, "; at {mbit} Mbit/s, {} whole in {}", Bytes(whole_bytes), time(whole_s))?;
        write!(formatter, ", and a step of up to {} in {}", Bytes(step_bytes), time(step_s))?;
        write!(formatter, "; a reader may fall {steps_behind} such steps behind")
    }
}
