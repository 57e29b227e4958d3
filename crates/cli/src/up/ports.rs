//! A local cluster's ports, which `up` keeps from other clusters while its nodes start or are down.

use std::{
    fs, io,
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};

use reshard_base::{Error, Result, random_u64};
use tokio::{
    net::TcpSocket,
    time::{Instant, sleep},
};

const LOWEST_PORT: u16 = 10_000;
const MAX_TRIES: usize = 10_000;
/// The nodes of an `up` that has just been killed keep their ports until their last threads have exited.
const FREED_WITHIN: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(20);

/// A port that is bound and doesn't listen. A node can listen there, but no other `up` draws it.
pub struct Reserved {
    pub port: u16,
    _socket: TcpSocket,
}

impl Reserved {
    /// Fails if something listens there. With `must_be_unused`, it also fails if the port is reserved.
    fn take(port: u16, must_be_unused: bool) -> io::Result<Self> {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(!must_be_unused)?;
        socket.bind(SocketAddr::from((Ipv4Addr::LOCALHOST, port)))?;
        socket.set_reuseaddr(true)?;
        Ok(Self { port, _socket: socket })
    }
}

pub fn address(port: u16) -> String {
    format!("{}:{port}", Ipv4Addr::LOCALHOST)
}

/// The ports of a new cluster: those from `first` on, or any.
pub fn choose(count: usize, first: Option<u16>) -> Result<Vec<Reserved>> {
    if let Some(first) = first {
        let ports = (first..=u16::MAX).take(count);
        if first == 0 || ports.len() < count {
            return Err(Error::invalid(format!("there are no {count} ports from {first} on")));
        }
        let refusal = |port, error| Error::conflict(format!("cannot listen on port {port}: {error}"));
        return ports.map(|port| Reserved::take(port, false).map_err(|error| refusal(port, error))).collect();
    }
    // The kernel could lend a port of its own range to any outgoing connection while the cluster is down.
    let kernel_range = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let kernel_lowest = kernel_range.split_whitespace().next().and_then(|port| port.parse::<u16>().ok());
    let span = kernel_lowest.filter(|&port| port >= LOWEST_PORT + 5000).unwrap_or(32_768) - LOWEST_PORT;
    let drawn = (0..MAX_TRIES).map(|_| LOWEST_PORT + (random_u64() % u64::from(span)) as u16);
    let free = Vec::from_iter(drawn.filter_map(|port| Reserved::take(port, true).ok()).take(count));
    if free.len() < count {
        return Err(Error::unavailable(format!("cannot find {count} free ports on loopback")));
    }
    Ok(free)
}

/// Fails if something listens on one. A copy of the folder has the same ports and credentials, so whoever answers there
/// would pass for this cluster's node.
pub async fn reserve(ports: &[u16]) -> Result<Vec<Reserved>> {
    let (deadline, mut reserved) = (Instant::now() + FREED_WITHIN, Vec::new());
    while let Some(&port) = ports.get(reserved.len()) {
        match Reserved::take(port, false) {
            Ok(port) => reserved.push(port),
            Err(_) if Instant::now() < deadline => sleep(RETRY_AFTER).await,
            Err(error) => {
                return Err(Error::unavailable(format!(
                    "the cluster did not start: another program may be listening on {} ({error})",
                    address(port)
                )));
            }
        }
    }
    Ok(reserved)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_chosen_port_is_open_to_its_node_and_never_drawn_again() {
        let chosen = choose(1, None).unwrap();
        let port = chosen[0].port;
        assert!(Reserved::take(port, true).is_err());
        let node = TcpListener::bind(address(port)).unwrap();
        assert!(Reserved::take(port, false).is_err());
        drop(node);
        assert!(Reserved::take(port, true).is_err());
    }
}
