//! Each site's figures in one version.

use std::{collections::BTreeMap, fmt};

use reshard_base::Result;
use reshard_lab::{Crossed, HOME_SITE};
use serde::Serialize;

use super::{crew::Crew, round::Record};
use crate::{clock::seconds, job::Job, text::time};

/// The trainer's site has no link, and so only the times.
#[derive(Debug, Serialize)]
pub struct SiteReport {
    pub sync_s: Option<f64>,
    pub healthy_sync_s: Option<f64>,
    /// What its link needs to carry the published bytes once.
    pub bound_s: Option<f64>,
    /// What crossed its link, as multiples of the published bytes.
    pub crossings_in: Option<f64>,
    pub crossings_out: Option<f64>,
}

impl Crew<'_> {
    /// What has crossed each far site's link so far. Links between machines can't be counted.
    pub fn crossed(&self) -> Result<Vec<Crossed>> {
        self.own.cluster.fabric().map_or(Ok(Vec::new()), |fabric| fabric.crossed())
    }
}

impl Record {
    pub fn site_bytes(&self, job: &Job) -> BTreeMap<String, Crossed> {
        let growth = |(before, after): (&Crossed, &Crossed)| Crossed {
            inwards: after.inwards - before.inwards,
            outwards: after.outwards - before.outwards,
        };
        job.workload
            .sites
            .keys()
            .cloned()
            .zip(self.crossed[0].iter().zip(&self.crossed[1]).map(growth))
            .collect()
    }

    /// Empty if the workload names no sites.
    pub fn sites(&self, job: &Job) -> BTreeMap<String, SiteReport> {
        let (links, site_bytes) = (&job.workload.sites, self.site_bytes(job));
        let published = Some(self.published_bytes(job) as f64).filter(|bytes| *bytes > 0.0);
        let report = |site: Option<&String>| {
            let name = site.map_or(HOME_SITE, String::as_str);
            let counts =
                |host: usize| job.topology.hosts[host].site.as_ref() == site && self.is_prompt(job, host);
            let since_start = |end_ns| seconds(self.start_ns(), end_ns);
            let crossings = |way: fn(&Crossed) -> u64| Some(way(site_bytes.get(name)?) as f64 / published?);
            let report = SiteReport {
                sync_s: self.last_applied_ns(counts).map(since_start),
                healthy_sync_s: self.healthy_end_ns(counts).map(since_start),
                bound_s: links.get(name).zip(published).map(|(link, bytes)| bytes * 8.0 / (link.mbit * 1e6)),
                crossings_in: crossings(|crossed| crossed.inwards),
                crossings_out: crossings(|crossed| crossed.outwards),
            };
            (name.to_owned(), report)
        };
        links.keys().map(Some).chain((!links.is_empty()).then_some(None)).map(report).collect()
    }
}

impl fmt::Display for SiteReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "sync {}", time(self.sync_s))?;
        if let Some((sync_s, bound_s)) = self.sync_s.zip(self.bound_s) {
            write!(formatter, ", {:.2} times its link's {}", sync_s / bound_s, time(bound_s))?;
        }
        if let Some((inwards, outwards)) = self.crossings_in.zip(self.crossings_out) {
            write!(formatter, "; crossed {inwards:.2} times in and {outwards:.2} out")?;
        }
        Ok(())
    }
}
