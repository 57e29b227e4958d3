//! A workload's hosts: their ranks, their nodes, and the bytes that they need.

use std::collections::HashMap;

use reshard_lab::Roles;
use serde::{Deserialize, Serialize};

use crate::{
    args::JobArgs,
    workload::{Mesh, Part, RANKS_PER_HOST, Workload, deal},
};

const VOTERS: usize = 3;
/// How many hosts keep each extent.
pub const COPIES: u64 = 2;

/// Ranks that get the same orders: the writers, or one group of readers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Team {
    Writers,
    Readers(usize),
}

impl Team {
    /// Its mesh at the time of this version.
    pub fn mesh(self, workload: &Workload, version: u64) -> &Mesh {
        match self {
            Self::Writers => workload.writers_of(version),
            Self::Readers(group) => &workload.groups[group].mesh,
        }
    }
}

#[derive(Debug, Default)]
pub struct Host {
    pub name: String,
    pub node: Option<Roles>,
    pub team: Option<Team>,
    /// Numbered within the team.
    pub ranks: Vec<u32>,
    /// The size of the union of its ranks' boxes. On a reader host, this is the demand.
    pub union_bytes: u64,
    /// The sum of the sizes of its ranks' boxes.
    pub array_bytes: u64,
    /// Absent for the trainer's.
    pub site: Option<String>,
    pub rack: Option<usize>,
}

impl Host {
    fn without_ranks(name: String, roles: Roles) -> Self {
        Self { name, node: Some(roles), ..Self::default() }
    }

    pub fn group(&self) -> Option<usize> {
        if let Some(Team::Readers(group)) = self.team { Some(group) } else { None }
    }

    pub fn is_store(&self) -> bool {
        self.node.is_some_and(|roles| roles.store)
    }

    pub fn is_voter(&self) -> bool {
        self.node.is_some_and(|roles| roles.voter)
    }

    pub fn is_stager(&self) -> bool {
        self.node == Some(Roles::default())
    }
}

/// All hosts, with the stores first.
#[derive(Debug)]
pub struct Topology {
    pub hosts: Vec<Host>,
    model_bytes: u64,
    pub copies: u64,
}

impl Topology {
    pub fn new(workload: &Workload, job: &JobArgs) -> Self {
        let store = Roles { voter: false, store: true };
        let own_store = |index| Host::without_ranks(format!("store-{index}"), store);
        let mut hosts: Vec<_> = (0..job.stores.unwrap_or(0)).map(own_store).collect();
        hosts.extend(hosts_of(workload, Team::Writers, job.stores.is_none().then_some(store), "trainer", 0));

        // A small job gets spare hosts: a second store if it has but one, and voters up to three.
        let stores = hosts.iter().filter(|host| host.is_store()).count();
        let spare = |place| {
            Host::without_ranks(
                format!("spare-{}", place - stores),
                Roles { voter: true, store: place < COPIES as usize },
            )
        };
        hosts.splice(stores..stores, (stores..VOTERS).map(spare));
        hosts.iter_mut().flat_map(|host| &mut host.node).take(VOTERS).for_each(|roles| roles.voter = true);
        for (turn, host) in hosts.iter_mut().filter(|host| host.node.is_some()).enumerate() {
            host.rack = workload.racks.map(|racks| turn % racks);
        }

        let (first_reader, stager) = (hosts.len(), (!job.no_stagers).then(Roles::default));
        for group in 0..workload.groups.len() {
            hosts.extend(hosts_of(
                workload,
                Team::Readers(group),
                stager,
                "reader",
                hosts.len() - first_reader,
            ));
        }
        Self { hosts, model_bytes: workload.model_bytes, copies: COPIES }
    }

    /// The places of the hosts that `wanted` picks.
    pub fn select(&self, wanted: impl Fn(&Host) -> bool) -> Vec<usize> {
        (0..self.hosts.len()).filter(|&host| wanted(&self.hosts[host])).collect()
    }

    /// What one store keeps of a version, if extents are spread evenly.
    pub fn stored_bytes(&self) -> u64 {
        (self.copies * self.model_bytes).div_ceil(self.select(Host::is_store).len() as u64)
    }

    /// The most bytes of a version that one store must receive. A store gets its own writers' bytes for free.
    pub fn store_ingress_bytes(&self) -> u64 {
        let trainers = self.select(|host| host.team == Some(Team::Writers)).len() as u64;
        let own_bytes = |host: &Host| if host.team.is_some() { self.model_bytes / trainers } else { 0 };
        let least_own = self.hosts.iter().filter(|host| host.is_store()).map(own_bytes).min();
        self.stored_bytes().saturating_sub(least_own.unwrap_or(0))
    }

    /// The link bound: the most bytes that one host must receive, over its link's rate.
    pub fn bound_s(&self, link_mbit: f64) -> f64 {
        let demands = self.hosts.iter().filter(|host| host.group().is_some()).map(|host| host.union_bytes);
        demands.fold(self.store_ingress_bytes(), u64::max) as f64 * 8.0 / (link_mbit * 1e6)
    }
}

fn hosts_of(workload: &Workload, team: Team, node: Option<Roles>, kind: &str, first: usize) -> Vec<Host> {
    let mesh = if team == Team::Writers { workload.most_writers() } else { team.mesh(workload, 1) };
    let (mut unions, mut arrays) = (HashMap::new(), HashMap::new());
    let host = |(ranks, place): (Vec<u32>, usize)| {
        let union_bytes =
            *unions.entry(mesh.originals(ranks.clone())).or_insert_with_key(|ranks| mesh.union_bytes(ranks));
        let of_rank = |rank| {
            *arrays
                .entry(mesh.original(rank))
                .or_insert_with(|| mesh.parts(rank).iter().map(Part::bytes).sum::<u64>())
        };
        let array_bytes = ranks.iter().copied().map(of_rank).sum();
        let site = if let Team::Readers(group) = team { workload.groups[group].site.clone() } else { None };
        Host {
            name: format!("{kind}-{place}"),
            node,
            team: Some(team),
            ranks,
            union_bytes,
            array_bytes,
            site,
            rack: None,
        }
    };
    let dealt = match team {
        Team::Writers => deal(mesh.ranks(), RANKS_PER_HOST, None),
        Team::Readers(group) => workload.groups[group].hosts.clone(),
    };
    dealt.into_iter().zip(first..).map(host).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn topology(name: &str, stores: Option<u32>) -> Topology {
        let job = JobArgs {
            workload: Some(name.into()),
            quick: false,
            set: Vec::new(),
            stores,
            no_stagers: false,
            no_relay: false,
        };
        Topology::new(&Workload::load(&job).unwrap(), &job)
    }

    #[test]
    fn the_scale_model_has_the_full_jobs_bound() {
        let (scaled, full) = (topology("halvard", None), topology("halvard-full", None));
        assert_eq!((scaled.select(Host::is_store).len(), scaled.select(Host::is_stager).len()), (32, 64));
        assert_eq!(scaled.select(Host::is_voter), [0, 1, 2]);
        assert_eq!((scaled.hosts[32].union_bytes, scaled.hosts[95].union_bytes), (262_144_000, 131_072_000));
        assert_eq!(format!("{:.1} {:.1}", scaled.bound_s(375.0), full.bound_s(200_000.0)), "5.6 5.6");
    }

    #[test]
    fn an_eighth_of_the_real_job_has_its_bytes_on_each_host() {
        let (eighth, real) = (topology("halvard-real-eighth", None), topology("halvard-real", None));
        assert_eq!((eighth.hosts.len(), real.hosts.len()), (12, 96));
        for (place, host) in eighth.hosts.iter().enumerate() {
            let ratio = host.array_bytes as f64 / real.hosts[8 * place].array_bytes as f64;
            assert!((0.98..1.02).contains(&ratio), "{host:?}");
        }
    }

    #[test]
    fn few_stores_are_joined_by_a_spare_voter_and_can_set_the_bound() {
        let bulk = topology("bulk", None);
        assert_eq!((bulk.select(Host::is_store), bulk.select(Host::is_voter)), (vec![0, 1], vec![0, 1, 2]));
        let incast = topology("disjoint", Some(2));
        assert_eq!(incast.hosts[3].node, None);
        assert_eq!(incast.bound_s(8.0), 2097.152);
    }
}
