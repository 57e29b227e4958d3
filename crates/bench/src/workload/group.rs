//! A group of readers, and its schedule.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use reshard_base::Result;

use super::{
    Fault, Mesh, deal,
    file::{Late, ReadersEntry, TensorEntry},
    mix, require,
};

/// Readers that share a mesh and a schedule.
#[derive(Clone, Debug)]
pub struct Group {
    pub name: String,
    pub mesh: Arc<Mesh>,
    /// The ranks of each of its hosts.
    pub hosts: Vec<Vec<u32>>,
    pub every: u64,
    /// The remainder of the versions that it reads, when divided by `every`.
    offset: u64,
    pub lag: u64,
    pub start_delay: Duration,
    pub from_version: u64,
    /// After this version its hosts are gone.
    pub until_version: u64,
    /// The share of its readers that new processes replace before each version.
    pub turnover: f64,
    /// The version that its readers' arrays hold when they open, and that they assume.
    pub starts_with: Option<u64>,
    /// Absent for the trainer's.
    pub site: Option<String>,
    /// It begins its first read as it opens, and no version before this one waits for that.
    pub loads_until: Option<u64>,
    /// Before each multiple of this, new hosts take the place of one replica's.
    replace_every: Option<u64>,
    /// The versions that it misses because its site is cut off.
    outages: Vec<RangeInclusive<u64>>,
}

impl Group {
    pub(super) fn new(
        key: &str,
        entry: ReadersEntry,
        tensors: Arc<[TensorEntry]>,
        seed: u64,
        faults: &[Fault],
    ) -> Result<Self> {
        require(entry.every >= 1, &format!("{key}.every"), "must be at least 1")?;
        require(entry.from_version >= 1, &format!("{key}.from_version"), "must be at least 1")?;
        require(entry.ranks_per_host >= 1, &format!("{key}.ranks_per_host"), "must be at least 1")?;
        let until_version = entry.until_version.unwrap_or(u64::MAX);
        require(
            until_version >= entry.from_version,
            &format!("{key}.until_version"),
            "must not be before `from_version`",
        )?;
        require(
            (0.0..=1.0).contains(&entry.turnover),
            &format!("{key}.turnover"),
            "must lie between 0 and 1",
        )?;
        let exists = entry.starts_with.is_none_or(|version| (1..entry.from_version).contains(&version));
        require(exists, &format!("{key}.starts_with"), "must be a version before `from_version`")?;
        require(entry.offset < entry.every, &format!("{key}.offset"), "must be less than `every`")?;
        require(entry.replace_every != Some(0), &format!("{key}.replace_every"), "must be at least 1")?;
        let is_open =
            |version| entry.from_version > 1 && (entry.from_version..=until_version).contains(&version);
        require(
            entry.loads_until.is_none_or(is_open),
            &format!("{key}.loads_until"),
            "needs a `from_version` over 1, and must lie between that and `until_version`",
        )?;
        let outages = faults.iter().filter_map(|fault| fault.outage_of(entry.site.as_ref()?)).collect();
        let mesh = Mesh::new(key, entry.mesh, entry.rules, tensors)?;
        Ok(Self {
            name: entry.name,
            hosts: deal(mesh.ranks(), entry.ranks_per_host, entry.shuffled.then_some(seed)),
            mesh: Arc::new(mesh),
            every: entry.every,
            lag: entry.lag.into(),
            start_delay: Duration::from_millis(entry.start_delay_ms.into()),
            from_version: entry.from_version,
            until_version,
            turnover: entry.turnover,
            starts_with: entry.starts_with,
            site: entry.site,
            offset: entry.offset,
            loads_until: entry.loads_until,
            replace_every: entry.replace_every,
            outages,
        })
    }

    /// Makes a group of their own out of the hosts that join late.
    pub(super) fn split_off(&mut self, key: &str, Late { hosts, from_version }: Late) -> Result<Self> {
        let some = (1..self.hosts.len()).contains(&hosts);
        require(some, &format!("{key}.late.hosts"), "must be at least 1, and fewer than the group has")?;
        require(
            from_version > self.from_version && from_version <= self.until_version,
            &format!("{key}.late.from_version"),
            "must be later than the group's, and not after its `until_version`",
        )?;
        let hosts = self.hosts.split_off(self.hosts.len() - hosts);
        Ok(Self {
            name: format!("{}-late", self.name),
            hosts,
            from_version,
            loads_until: None,
            ..self.clone()
        })
    }

    pub fn ranks(&self) -> u32 {
        self.hosts.iter().map(|ranks| ranks.len() as u32).sum()
    }

    /// The version that the group reads when `newest` is published, if it reads then.
    pub fn reads(&self, newest: u64) -> Option<u64> {
        let due = (self.from_version..=self.until_version).contains(&newest)
            && newest % self.every == self.offset
            && self.loads_until < Some(newest)
            && !self.outages.iter().any(|outage| outage.contains(&newest))
            && newest > self.lag;
        due.then(|| newest - self.lag)
    }

    /// Whether it has readers before `version` that are in no call.
    fn is_settled(&self, version: u64) -> bool {
        version > self.loads_until.unwrap_or(self.from_version) && version <= self.until_version
    }

    /// Whether some of its readers open later than the group.
    pub fn has_churn(&self) -> bool {
        self.turnover > 0.0 || self.replace_every.is_some()
    }

    /// Whether a new process takes the place of the reader with this rank before `version`.
    pub fn replaces(&self, rank: u32, version: u64, seed: u64) -> bool {
        self.is_settled(version)
            && (mix(mix(!seed, version), rank.into()) >> 11) as f64 / 2f64.powi(53) < self.turnover
    }

    /// Whether a new host takes the place of the one with these ranks before `version`.
    pub fn replaces_host(&self, ranks: &[u32], version: u64) -> bool {
        let Some(every) =
            self.replace_every.filter(|every| self.is_settled(version) && version.is_multiple_of(*every))
        else {
            return false;
        };
        let replicas = self.mesh.outer_size();
        let replica = (version / every % u64::from(replicas)) as u32;
        ranks.iter().any(|rank| rank / (self.mesh.ranks() / replicas) == replica)
    }

    /// Whether the group already waits when a publish begins.
    pub fn is_prompt(&self) -> bool {
        self.lag == 0 && self.start_delay.is_zero()
    }
}
