//! Where the machines are: their sites, how fast their links are, and what those have carried.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    time::Duration,
};

use reshard_net::Lane;
use tokio::time::Instant;

/// Connections take turns on a link, each for this long. A timer's tick is 1 ms.
pub const TURN: Duration = Duration::from_millis(2);
/// With far sites, the name of the stores' site.
const HOME: &str = "home";
const IN: usize = 0;
const OUT: usize = 1;

/// Machines that share one link to the stores' site. Two far sites reach each other over both links.
#[derive(Clone, Copy, Debug)]
pub struct Site {
    /// Its nodes' `--site`.
    pub name: &'static str,
    /// Its link's rate each way, if that has a limit.
    pub bytes_per_s: Option<u64>,
    /// What its link adds to a round trip.
    pub round_trip: Duration,
}

/// The bytes that one direction of a link has carried, with their frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Carried {
    /// On the data lane.
    pub data: u64,
    /// To and from the catalog, with heartbeats.
    pub catalog: u64,
}

/// One direction of a link.
struct Pipe {
    bytes_per_s: Cell<Option<u64>>,
    busy_until: Cell<Instant>,
    carried: Cell<Carried>,
}

impl Pipe {
    fn pair(bytes_per_s: Option<u64>) -> [Self; 2] {
        [IN, OUT].map(|_| Self {
            bytes_per_s: bytes_per_s.into(),
            busy_until: Instant::now().into(),
            carried: Cell::default(),
        })
    }

    /// Gives the time at which the bytes have passed.
    fn carry(&self, lane: Lane, bytes: u64) -> Instant {
        self.carried.update(|Carried { data, catalog }| match lane {
            Lane::Data => Carried { data: data + bytes, catalog },
            _ => Carried { data, catalog: catalog + bytes },
        });
        let time = self.bytes_per_s.get().map_or(0.0, |rate| bytes as f64 / rate as f64);
        self.busy_until.update(|until| until.max(Instant::now()) + Duration::from_secs_f64(time));
        self.busy_until.get()
    }
}

pub struct Geography {
    sites: Vec<(Site, [Pipe; 2])>,
    /// Each machine's far site, and its own link.
    machines: Vec<(Option<usize>, [Pipe; 2])>,
    /// By sender and receiver.
    data_counts: RefCell<BTreeMap<(usize, usize), u64>>,
}

impl Geography {
    /// `homes` has each machine's place in `sites`, and `bytes_per_s` is the rate of a machine's link.
    pub fn new(sites: &[Site], homes: impl Iterator<Item = Option<usize>>, bytes_per_s: Option<u64>) -> Self {
        Self {
            sites: sites.iter().map(|site| (*site, Pipe::pair(site.bytes_per_s))).collect(),
            machines: homes.map(|site| (site, Pipe::pair(bytes_per_s))).collect(),
            data_counts: RefCell::default(),
        }
    }

    /// Absent for the stores' site.
    pub fn site_of(&self, machine: usize) -> Option<usize> {
        self.machines[machine].0
    }

    /// Changes the rate of one machine's link.
    #[cfg(test)]
    pub fn set_rate(&self, machine: usize, bytes_per_s: Option<u64>) {
        self.machines[machine].1.iter().for_each(|pipe| pipe.bytes_per_s.set(bytes_per_s));
    }

    pub fn has_far_sites(&self) -> bool {
        !self.sites.is_empty()
    }

    /// Absent if there are no far sites.
    pub fn site_name(&self, machine: usize) -> Option<&'static str> {
        self.has_far_sites().then(|| self.site_of(machine).map_or(HOME, |site| self.sites[site].0.name))
    }

    /// Both directions between each machine at the site and each elsewhere.
    pub fn border(&self, site: usize) -> impl Iterator<Item = (usize, usize)> {
        let (all, is_inside) = (0..self.machines.len(), move |it| self.site_of(it) == Some(site));
        let pairs = all.clone().flat_map(move |from| all.clone().map(move |to| (from, to)));
        pairs.filter(move |(from, to)| is_inside(*from) != is_inside(*to))
    }

    /// The far sites whose links lie between two machines, each with the direction that is taken.
    fn crossings(&self, from: usize, to: usize) -> impl Iterator<Item = (&Site, &Pipe)> {
        let ends =
            [(from, OUT), (to, IN)].into_iter().filter(move |_| self.site_of(from) != self.site_of(to));
        ends.filter_map(|(machine, way)| {
            self.site_of(machine).map(|at| (&self.sites[at].0, &self.sites[at].1[way]))
        })
    }

    fn path(&self, from: usize, to: usize) -> impl Iterator<Item = &Pipe> {
        let own = [&self.machines[from].1[OUT], &self.machines[to].1[IN]];
        own.into_iter().filter(move |_| from != to).chain(self.crossings(from, to).map(|(_, pipe)| pipe))
    }

    /// What the sites add to a round trip between two machines.
    pub fn round_trip(&self, from: usize, to: usize) -> Duration {
        self.crossings(from, to).map(|(site, _)| site.round_trip).sum()
    }

    /// What the slowest link between two machines carries in one [`TURN`].
    pub fn turn_bytes(&self, from: usize, to: usize) -> usize {
        let slowest = self.path(from, to).filter_map(|pipe| pipe.bytes_per_s.get()).min();
        slowest.map_or(usize::MAX, |rate| (rate as f64 * TURN.as_secs_f64()).ceil() as usize)
    }

    /// Queues bytes on each link between two machines, and gives the time at which they have passed all.
    pub fn carry(&self, from: usize, to: usize, lane: Lane, bytes: usize) -> Instant {
        if lane == Lane::Data && from != to {
            *self.data_counts.borrow_mut().entry((from, to)).or_default() += bytes as u64;
        }
        self.path(from, to).map(|pipe| pipe.carry(lane, bytes as u64)).fold(Instant::now(), Instant::max)
    }

    /// What has gone into and out of each far site since the last call.
    pub fn take_site_counts(&self) -> Vec<[Carried; 2]> {
        self.sites.iter().map(|(_, pipes)| pipes.each_ref().map(|pipe| pipe.carried.take())).collect()
    }

    /// What each machine has sent each other on the data lane since the last call.
    pub fn take_data_counts(&self) -> BTreeMap<(usize, usize), u64> {
        self.data_counts.take()
    }
}
