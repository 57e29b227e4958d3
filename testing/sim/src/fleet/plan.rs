//! A scripted fleet's machines and model.

use std::{iter::repeat_n, ops::Range};

use crate::geography::{Geography, Site};

/// A reader host.
#[derive(Clone, Debug)]
pub struct Host {
    /// Its place in [`Plan::sites`], or none for the stores' site.
    pub site: Option<usize>,
    /// The rows that its one reader wants.
    pub rows: Range<u64>,
    /// And the columns.
    pub columns: Range<u64>,
}

/// The model is one matrix of bf16. Each store's machine has a trainer rank, with some of its rows.
#[derive(Clone, Debug)]
pub struct Plan {
    /// How many stores there are. The first three vote.
    pub stores: usize,
    /// The racks of the first stores. The others name none.
    pub racks: Vec<&'static str>,
    /// The far sites.
    pub sites: Vec<Site>,
    /// The reader hosts. None runs until it [joins](super::Fleet::join).
    pub hosts: Vec<Host>,
    /// The matrix's rows and columns.
    pub shape: [u64; 2],
    /// The size of an extent.
    pub extent_bytes: usize,
    /// The rate of each machine's link, each way, if that has a limit.
    pub link_bytes_per_s: Option<u64>,
    /// Each node's `--keep-memory`.
    pub keep_memory: Option<u64>,
}

/// Four stores, 2 MiB in 32 extents, and no reader hosts yet.
impl Default for Plan {
    fn default() -> Self {
        let (sites, hosts, link_bytes_per_s, keep_memory) = Default::default();
        Self {
            stores: 4,
            racks: Vec::new(),
            sites,
            hosts,
            shape: [1024, 1024],
            extent_bytes: 64 << 10,
            link_bytes_per_s,
            keep_memory,
        }
    }
}

impl Plan {
    /// Adds `count` reader hosts, in replicas of `width` hosts that split the columns. Gives their numbers.
    pub fn add_hosts(&mut self, site: Option<usize>, count: usize, width: u64) -> Range<usize> {
        let ([rows, columns], first) = (self.shape, self.hosts.len());
        let host = |part| Host {
            site,
            rows: 0..rows,
            columns: columns * part / width..columns * (part + 1) / width,
        };
        self.hosts.extend((0..width).cycle().take(count).map(host));
        first..self.hosts.len()
    }

    /// The size of one version.
    pub fn model_bytes(&self) -> u64 {
        self.shape[0] * self.shape[1] * size_of::<u16>() as u64
    }

    pub(crate) fn geography(&self) -> Geography {
        let homes = repeat_n(None, self.stores).chain(self.hosts.iter().map(|host| host.site));
        Geography::new(&self.sites, homes, self.link_bytes_per_s)
    }
}
