//! Everything that is settled before a benchmark starts. Each machine works it out for itself.

use std::{ffi::OsString, time::Duration};

use reshard_base::{Error, Hash, Result};
use reshard_lab::{ClusterSpec, HostSpec, Network, Security, Site};

use crate::{
    args::BenchArgs,
    topology::{Host, Topology},
    workload::{Action, Fault, SiteLink, Target, Workload},
};

/// The model's name in the cluster.
pub const MODEL: &str = "bench";
/// Ranks report their own timeouts, which say more, before the benchmark gives up on them.
const GRACE: Duration = Duration::from_secs(10);
/// The default timeout is this, plus the time that the largest host needs for a whole version at this rate.
const LEAST_TIMEOUT_S: u64 = 180;
const SLOWEST_BYTES_PER_S: u64 = 10_000_000;

pub struct Job {
    pub args: BenchArgs,
    pub program: Vec<OsString>,
    pub workload: Workload,
    pub topology: Topology,
    pub network: Network,
}

impl Job {
    pub fn new(args: BenchArgs, program: Vec<OsString>) -> Result<Self> {
        let mut workload = Workload::load(&args.job)?;
        workload.versions = args.versions.unwrap_or(workload.versions);
        let topology = Topology::new(&workload, &args.job);
        let job = Self { network: network(&args, &workload)?, args, program, workload, topology };
        job.check_faults()?;
        Ok(job)
    }

    fn check_faults(&self) -> Result<()> {
        for (at, fault) in self.workload.faults.iter().enumerate() {
            let problem = match fault.action {
                _ if fault.version > self.workload.versions => continue,
                _ if self.candidates(&fault.node).is_empty() => "node: the cluster has no such node",
                _ if self.has_left(fault) => "node: its host has left by then",
                action
                    if (action.stops_node() || action.hits_disk())
                        && self.hits(fault, |host| host.node.is_none()) =>
                {
                    "node: that host has no node"
                }
                Action::PauseRanks if self.hits(fault, |host| host.ranks.is_empty()) => {
                    "node: that host has no ranks"
                }
                Action::Slow if self.args.link_mbit.is_none() && self.link_hit_by(fault).is_none() => {
                    "action: \"slow\" needs --link-mbit"
                }
                action if action.hits_link() && self.args.machine.is_some() => {
                    "action: a fault on a link needs a single machine"
                }
                _ => continue,
            };
            return Err(Error::invalid(format!("the workload can't run this way: faults[{at}].{problem}")));
        }
        Ok(())
    }

    /// Whether the fault may hit a host that is `such`.
    fn hits(&self, fault: &Fault, such: impl Fn(&Host) -> bool) -> bool {
        self.candidates(&fault.node).into_iter().any(|host| such(&self.topology.hosts[host]))
    }

    fn has_left(&self, fault: &Fault) -> bool {
        let has_left = |group: usize| self.workload.groups[group].until_version < fault.version;
        self.hits(fault, |host| host.group().is_some_and(has_left))
    }

    /// The place among the far sites of the one whose link the fault hits.
    pub fn link_hit_by(&self, fault: &Fault) -> Option<usize> {
        let Target::Site(name) = &fault.node else { return None };
        self.workload.sites.keys().position(|site| site == name).filter(|_| fault.action.hits_link())
    }

    /// The hosts that `target` means. The leader is one of the voters.
    pub fn candidates(&self, target: &Target) -> Vec<usize> {
        let nth = |hosts: Vec<usize>, index: usize| hosts.get(index).copied().into_iter().collect();
        match *target {
            Target::Store(index) => nth(self.topology.select(Host::is_store), index),
            Target::Stager(index) => nth(self.topology.select(Host::is_stager), index),
            Target::Reader(index) => nth(self.topology.select(|host| host.group().is_some()), index),
            Target::Leader => self.topology.select(Host::is_voter),
            Target::Rack(rack) => self.topology.select(|host| host.rack == Some(rack)),
            Target::Site(ref name) => self.topology.select(|host| host.site.as_ref() == Some(name)),
        }
    }

    /// Whether a node is down after `version`, and returns in a later one.
    pub fn has_absentee_after(&self, version: u64) -> bool {
        let mut later = self
            .workload
            .faults
            .iter()
            .filter(|fault| (version + 1..=self.workload.versions).contains(&fault.version));
        later.any(|fault| fault.killed_before().is_some_and(|killed_before| killed_before <= version))
    }

    /// How long one call of a rank or a node may take. A fault may hold it up for as long as it lasts.
    pub fn timeout(&self) -> Duration {
        let longest_fault = self.workload.faults.iter().map(Fault::length).max().unwrap_or_default();
        let arrays = self.topology.hosts.iter().map(|host| host.array_bytes);
        let default_s =
            LEAST_TIMEOUT_S + arrays.fold(self.topology.stored_bytes(), u64::max) / SLOWEST_BYTES_PER_S;
        Duration::from_secs(self.args.timeout.unwrap_or(default_s)) + longest_fault
    }

    /// How long a rank or a machine may stay silent.
    pub fn patience(&self) -> Duration {
        self.timeout() + GRACE
    }

    pub fn cluster_spec(&self) -> ClusterSpec {
        let args = &self.args;
        let switches = [(args.job.no_relay, "--no-relay"), (args.no_delta, "--no-delta")];
        let switches = switches.into_iter().filter(|(on, _)| *on).map(|(_, switch)| switch.into());
        let on_disks = self.workload.faults.iter().filter(|fault| fault.action.hits_disk());
        let site = |(name, link): (&String, &SiteLink)| Site {
            name: name.clone(),
            hosts: self.candidates(&Target::Site(name.clone())),
            mbit: link.mbit,
            round_trip: Duration::from_secs_f64(link.round_trip_ms / 1e3),
        };
        let rack = |(place, host): (usize, &Host)| Some((place, format!("rack-{}", host.rack?)));
        ClusterSpec {
            braked_hosts: on_disks.flat_map(|fault| self.candidates(&fault.node)).collect(),
            sites: self.workload.sites.iter().map(site).collect(),
            racks: self.topology.hosts.iter().enumerate().filter_map(rack).collect(),
            program: self.program.clone(),
            hosts: self
                .topology
                .hosts
                .iter()
                .map(|host| HostSpec { name: host.name.clone(), node: host.node })
                .collect(),
            network: self.network.clone(),
            security: match (args.tls, args.plain) {
                (true, _) => Security::Always,
                (_, true) => Security::Never,
                _ => Security::BetweenHosts,
            },
            parent: args.dir.clone(),
            keep: args.keep,
            node_args: switches.chain(args.node_arg.iter().cloned()).collect(),
        }
    }

    /// The rate of a host's link, if that is known.
    pub fn link_mbit(&self) -> Option<f64> {
        self.args.link_mbit.or(self.args.bound_mbit)
    }

    /// How to run a rank.
    pub fn rank_program(&self) -> Vec<OsString> {
        match &self.args.rank_command {
            Some(command) => words(command),
            None => [&self.program[..], &["bench-worker".into()]].concat(),
        }
    }

    /// How to run `reshard` for a node that a fault has restarted.
    pub fn upgraded_program(&self) -> Vec<OsString> {
        self.args.upgrade_command.as_deref().map_or_else(|| self.program.clone(), words)
    }

    /// The hosts that this machine runs, with their places.
    pub fn local_hosts(&self) -> impl Iterator<Item = (usize, &Host)> {
        self.topology.hosts.iter().enumerate().filter(|(host, _)| self.network.is_local(*host))
    }

    /// Equal on machines that would play their parts in the same run.
    pub fn fingerprint(&self) -> Hash {
        let BenchArgs { job, machines, no_delta, .. } = &self.args;
        let options = (job.stores, job.no_stagers, job.no_relay, no_delta, machines);
        Hash::of(&reshard_base::encode(&(env!("CARGO_PKG_VERSION"), self.workload.hash, options)))
    }
}

fn words(command: &str) -> Vec<OsString> {
    command.split_whitespace().map(OsString::from).collect()
}

fn network(args: &BenchArgs, workload: &Workload) -> Result<Network> {
    if let Some(own) = args.machine {
        let machines = args.machines.iter().map(|machine| machine.parse()).collect::<Result<Vec<_>>>()?;
        if own >= machines.len() {
            return Err(Error::invalid(format!(
                "--machine must be less than {}, the number of --machines",
                machines.len()
            )));
        }
        return Ok(Network::Machines { machines, own });
    }
    let partitions = workload
        .faults
        .iter()
        .any(|fault| fault.action == Action::Partition && fault.version <= workload.versions);
    Ok(if args.link_mbit.is_some() || partitions || !workload.sites.is_empty() {
        Network::Namespaces { link_mbit: args.link_mbit }
    } else {
        Network::Loopback
    })
}
