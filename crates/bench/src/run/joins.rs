//! What the first read of each group that joins a running job has cost.

use std::fmt;

use serde::Serialize;

use super::round::Record;
use crate::{
    job::Job,
    text::{ratio, time},
};

/// Its bytes are those of all versions from the group's opening to the end of its first read.
#[derive(Debug, Default, Serialize)]
pub struct JoinReport {
    pub group: String,
    /// Absent until that read has ended.
    pub read_s: Option<f64>,
    /// What its busiest host's link needs for a whole version.
    pub bound_s: Option<f64>,
    /// What its hosts received, over their demands.
    pub received_share: f64,
    /// What the stores sent to anybody, over the model's size.
    pub models_from_stores: f64,
}

#[derive(Debug, Default, Serialize)]
pub struct Joins(Vec<JoinReport>);

impl Joins {
    pub fn add(&mut self, job: &Job, record: &Record) {
        let times = record.group_seconds(job);
        for (place, group) in job.workload.groups.iter().enumerate() {
            let hosts = job.topology.select(|host| host.group() == Some(place));
            let demands = || hosts.iter().map(|host| job.topology.hosts[*host].union_bytes as f64);
            if group.from_version == record.version && record.version > 1 {
                let bound_s = job.link_mbit().map(|mbit| demands().fold(0.0, f64::max) * 8.0 / (mbit * 1e6));
                self.0.push(JoinReport { group: group.name.clone(), bound_s, ..JoinReport::default() });
            }
            let Some(join) = self.0.iter_mut().find(|it| it.group == group.name && it.read_s.is_none())
            else {
                continue;
            };
            join.read_s = times.get(&group.name).copied();
            join.received_share += record.received_bytes(&hosts) as f64 / demands().sum::<f64>().max(1.0);
            join.models_from_stores +=
                record.store_sent_bytes(job) as f64 / job.workload.model_bytes.max(1) as f64;
        }
    }
}

impl fmt::Display for Joins {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(
            |JoinReport { group, read_s, bound_s, received_share, models_from_stores }| {
                write!(formatter, "Joining:           {group:?} read in {}", time(*read_s))?;
                if let Some((read_s, bound_s)) = read_s.zip(*bound_s) {
                    write!(formatter, ", {} times its link bound,", ratio(read_s / bound_s))?;
                }
                let percent = received_share * 100.0;
                writeln!(
                    formatter,
                    " and received {percent:.2}% of its bytes; stores sent {} models",
                    ratio(*models_from_stores)
                )
            },
        )
    }
}
