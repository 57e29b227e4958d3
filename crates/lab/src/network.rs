//! Where a cluster's hosts are, and the addresses that follow from it.

use std::{
    net::{IpAddr, Ipv4Addr},
    str::FromStr,
};

use reshard_base::{Error, Result, random_u64};

use super::Fabric;

const NAMESPACE_PORT: u16 = 7400;
const DEFAULT_MACHINE_PORT: u16 = 7300;
/// Below the ports that the kernel hands to outgoing connections, which could take one while its node is
/// down.
const LOOPBACK_PORTS: std::ops::Range<u16> = 10_000..16_000;

/// What joins a cluster's hosts.
#[derive(Clone, Debug, Default)]
pub enum Network {
    /// Each host has a loopback address of its own.
    #[default]
    Loopback,
    /// Each host has a namespace in a [`Fabric`].
    Namespaces {
        /// The cap on each link, each way.
        link_mbit: Option<f64>,
    },
    /// The hosts are dealt out to machines in turn.
    Machines {
        /// All machines, in the same order on each.
        machines: Vec<Machine>,
        /// This machine's place among them.
        own: usize,
    },
}

impl Network {
    /// The machine that runs `host`.
    pub fn machine_of(&self, host: usize) -> usize {
        match self {
            Self::Machines { machines, .. } => host % machines.len(),
            _ => 0,
        }
    }

    /// This machine's place among the machines.
    pub fn own_machine(&self) -> usize {
        if let Self::Machines { own, .. } = self { *own } else { 0 }
    }

    /// Whether this machine runs `host`.
    pub fn is_local(&self, host: usize) -> bool {
        self.machine_of(host) == self.own_machine()
    }

    /// For each of `hosts` hosts, where its node listens and where others reach it.
    pub(super) fn addresses(&self, hosts: usize) -> Result<Vec<Addresses>> {
        // A random block of 127.0.0.0/8 and a random port keep clusters on one machine apart.
        let block = Ipv4Addr::new(127, 1, 0, 0).to_bits() + (random_u64() % (250 << 16)) as u32;
        let port = LOOPBACK_PORTS.start + (random_u64() % LOOPBACK_PORTS.len() as u64) as u16;
        let both = |address: String| Addresses { listen: address.clone(), advertise: address };
        let of_host = |host: usize| match self {
            Self::Loopback => Ok(both(format!("{}:{port}", Ipv4Addr::from_bits(block + host as u32)))),
            Self::Namespaces { .. } => Ok(both(format!("{}:{NAMESPACE_PORT}", Fabric::address(host)))),
            Self::Machines { machines, .. } => {
                machines[self.machine_of(host)].addresses(1 + host / machines.len())
            }
        };
        (0..hosts).map(of_host).collect()
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Addresses {
    pub listen: String,
    pub advertise: String,
}

/// A machine, written `HOST` or `HOST:PORT`. Its benchmark takes the port, and its nodes the ones after it.
#[derive(Clone, Debug)]
pub struct Machine {
    host: String,
    port: u16,
}

impl Machine {
    /// The addresses for the `place`-th port from the machine's first.
    pub fn addresses(&self, place: usize) -> Result<Addresses> {
        let port = u16::try_from(usize::from(self.port) + place)
            .map_err(|_| Error::invalid(format!("machine {:?} runs out of ports", self.host)))?;
        // A machine often resolves its own name to loopback, so only a literal address says where to listen.
        let is_literal = self.host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
        let interface = if is_literal { &self.host } else { "0.0.0.0" };
        Ok(Addresses { listen: format!("{interface}:{port}"), advertise: format!("{}:{port}", self.host) })
    }
}

impl FromStr for Machine {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (host, port) = match text.rsplit_once(':') {
            Some((host, port)) if !text.ends_with(']') => (host, port.parse().ok()),
            _ => (text, Some(DEFAULT_MACHINE_PORT)),
        };
        match port {
            Some(port @ 1..) if !host.is_empty() => Ok(Self { host: host.to_owned(), port }),
            _ => Err(Error::invalid(format!("{text:?} is neither HOST nor HOST:PORT"))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_are_dealt_to_machines_in_turn() {
        let machines = ["alpha", "[::1]:9000"].map(|text| text.parse().unwrap()).to_vec();
        let addresses = Network::Machines { machines, own: 0 }.addresses(3).unwrap();
        let pairs: Vec<_> = addresses.iter().map(|host| (&*host.listen, &*host.advertise)).collect();
        assert_eq!(
            pairs,
            [("0.0.0.0:7301", "alpha:7301"), ("[::1]:9001", "[::1]:9001"), ("0.0.0.0:7302", "alpha:7302")]
        );
        assert!(["", ":80", "alpha:0", "alpha:port"].iter().all(|text| text.parse::<Machine>().is_err()));
    }
}
