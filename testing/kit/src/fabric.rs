//! A private network: one namespace for each host, each joined by a veth pair to a router in a namespace of
//! its own.
//!
//! The namespaces have no names and no link to the machine's own network. They last as long as a process or a
//! descriptor refers to them, so there is nothing to clean up.
//!
//! The middle routes rather than bridges. A host then has one neighbour, not one for each peer, which would
//! overflow the kernel's machine-wide table; and a routing rule can drop the traffic of one pair in one
//! direction.

use std::{
    fmt::Write as _,
    fs::{self, File},
    io::{self, Seek, Write},
    net::Ipv4Addr,
    os::{
        fd::{AsFd, AsRawFd},
        unix::process::CommandExt,
    },
    process::{self, Command},
    sync::Arc,
    thread,
};

use parking_lot::Mutex;
use reshard_base::{Context, Error, Result};
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};

/// The start of the range that is reserved for benchmarks (RFC 2544).
const ROUTER: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
const ROUTER_MAC: &str = "02:00:00:00:00:01";
const HOST_MAC: &str = "02:00:00:00:00:02";
const MTU: u32 = 9000;
/// A link that has been idle may send this much time's worth of bytes at once: one tick of a 250 Hz kernel.
const BURST_S: f64 = 0.004;
/// Two of the kernel's largest unsegmented packets. With less, it would cut each one up to pass the bucket.
const MIN_BURST_BYTES: f64 = 136.0 * 1024.0;
/// Room for 32 flows with 2 MiB each in flight.
const QUEUE_BYTES: u64 = 64 << 20;

/// More than a veth pair carries. A bucket is given this rate, since removing it would drop what it has queued.
const UNCAPPED_MBIT: f64 = 1e6;

/// A network namespace.
#[derive(Clone, Debug)]
pub struct Namespace(Arc<File>);

impl Namespace {
    /// One that has no link to any other.
    pub fn isolated() -> Result<Self> {
        Self::create(false)
    }

    fn create(forwards: bool) -> Result<Self> {
        let create = move || {
            // SAFETY: only unsharing the descriptor table is unsafe, and this unshares the network alone.
            unsafe { unshare_unsafe(UnshareFlags::NEWNET) }?;
            if forwards {
                fs::write("/proc/sys/net/ipv4/ip_forward", "1")?;
            }
            File::open("/proc/thread-self/ns/net")
        };
        let file = thread::spawn(create).join().expect("making a namespace doesn't panic");
        file.map(|file| Self(Arc::new(file))).map_err(|error| {
            Error::denied(format!("cannot make a network namespace, which capped links and partitions need; run as root: {error}"))
        })
    }

    /// Moves the calling thread in.
    pub fn enter(&self) -> io::Result<()> {
        Ok(move_into_link_name_space(self.0.as_fd(), Some(LinkNameSpaceType::Network))?)
    }

    /// Makes `command` run inside.
    pub fn confine(&self, command: &mut Command) {
        let namespace = self.clone();
        // SAFETY: between fork and exec the closure makes one system call, and neither allocates nor locks.
        unsafe { command.pre_exec(move || namespace.enter()) };
    }

    /// Runs the lines of `script` through `ip` or `tc`.
    fn batch(&self, tool: &str, script: &str) -> Result<()> {
        let mut input = tempfile::tempfile()?;
        input.write_all(script.as_bytes())?;
        input.rewind()?;
        let mut command = Command::new(tool);
        self.confine(command.args(["-batch", "-"]).stdin(input));
        let output =
            command.output().context(|| format!("cannot run `{tool}`, which is part of iproute2"))?;
        if output.status.success() {
            return Ok(());
        }
        Err(Error::unavailable(format!(
            "`{tool}` failed: {}",
            String::from_utf8_lossy(&output.stderr).trim()
        )))
    }
}

/// The hosts' namespaces and the links between them.
#[derive(Debug)]
pub struct Fabric {
    router: Namespace,
    hosts: Vec<Namespace>,
    link_mbit: Option<f64>,
    /// The selectors of the rules that now drop traffic. One that is there twice must be removed twice.
    /// Each kind has its own priority, or deleting a wide rule could remove a narrower one in its place.
    drops: Mutex<Vec<String>>,
}

impl Fabric {
    /// Builds a network of `hosts` hosts, with each link capped at `link_mbit` each way. Needs root.
    pub fn new(hosts: usize, link_mbit: Option<f64>) -> Result<Self> {
        let router = Namespace::create(true)?;
        let hosts = (0..hosts).map(|_| Namespace::create(false)).collect::<Result<Vec<_>>>()?;
        let mut script = format!("link set lo up\naddress add {ROUTER}/32 dev lo\n");
        for (host, namespace) in hosts.iter().enumerate() {
            let (address, path) =
                (Self::address(host), format!("/proc/{}/fd/{}", process::id(), namespace.0.as_raw_fd()));
            let _ = writeln!(
                script,
                "link add name host{host} address {ROUTER_MAC} mtu {MTU} up type veth \
                 peer name eth0 address {HOST_MAC} mtu {MTU} netns {path}\n\
                 route add {address}/32 dev host{host}\n\
                 neighbour add {address} lladdr {HOST_MAC} dev host{host} nud permanent"
            );
        }
        let fabric = Self { router, hosts, link_mbit, drops: Mutex::default() };
        fabric.router.batch("ip", &script)?;
        for (host, namespace) in fabric.hosts.iter().enumerate() {
            let script = format!(
                "link set lo up\nlink set eth0 up\naddress add {}/32 dev eth0\n\
                 route add default via {ROUTER} dev eth0 onlink\n\
                 neighbour add {ROUTER} lladdr {ROUTER_MAC} dev eth0 nud permanent\n",
                Self::address(host)
            );
            namespace.batch("ip", &script)?;
        }
        if let Some(mbit) = link_mbit {
            fabric.cap(0..fabric.hosts.len(), mbit)?;
        }
        Ok(fabric)
    }

    /// A host's address.
    pub fn address(host: usize) -> Ipv4Addr {
        Ipv4Addr::from_bits(ROUTER.to_bits() + 1 + host as u32)
    }

    /// A host's namespace.
    pub fn host(&self, host: usize) -> &Namespace {
        &self.hosts[host]
    }

    /// The router's namespace, from which every host can be reached.
    pub fn router(&self) -> &Namespace {
        &self.router
    }

    /// Sets a host's link to `share` of the fabric's rate, both ways. A share of 1 restores it.
    pub fn throttle(&self, host: usize, share: f64) -> Result<()> {
        let mbit = self.link_mbit.ok_or_else(|| Error::invalid("only a capped link can be slowed"))?;
        self.cap(host..host + 1, mbit * share)
    }

    /// Caps the link of a host at `mbit` both ways, or gives it the fabric's own rate again.
    pub fn limit(&self, host: usize, mbit: Option<f64>) -> Result<()> {
        self.cap(host..host + 1, mbit.or(self.link_mbit).unwrap_or(UNCAPPED_MBIT))
    }

    fn cap(&self, hosts: std::ops::Range<usize>, mbit: f64) -> Result<()> {
        let (rate, burst) = (
            (mbit * 1e6) as u64,
            (mbit * 1e6 / 8.0 * BURST_S).clamp(MIN_BURST_BYTES, QUEUE_BYTES as f64) as u64,
        );
        let line = |device: &str| {
            format!("qdisc replace dev {device} root tbf rate {rate}bit burst {burst} limit {QUEUE_BYTES}\n")
        };
        self.router
            .batch("tc", &hosts.clone().map(|host| line(&format!("host{host}"))).collect::<String>())?;
        self.hosts[hosts].iter().try_for_each(|namespace| namespace.batch("tc", &line("eth0")))
    }

    /// Silently drops everything to and from a host.
    pub fn isolate(&self, host: usize) -> Result<()> {
        self.drop_matching(Self::isolation(host))
    }

    /// Undoes one [`Fabric::isolate`].
    pub fn rejoin(&self, host: usize) -> Result<()> {
        self.pass_matching(Self::isolation(host))
    }

    /// Silently drops what any of `senders` sends to any of `receivers`. The other direction stays open.
    pub fn block(&self, senders: &[usize], receivers: &[usize]) -> Result<()> {
        let selector =
            |sender, receiver| format!("priority 3 iif host{sender} to {}", Self::address(receiver));
        self.drop_matching(
            senders.iter().flat_map(|from| receivers.iter().map(move |&to| selector(from, to))).collect(),
        )
    }

    /// Undoes every [`Fabric::isolate`] and [`Fabric::block`].
    pub fn heal(&self) -> Result<()> {
        let all = self.drops.lock().clone();
        self.pass_matching(all)
    }

    fn isolation(host: usize) -> Vec<String> {
        vec![format!("priority 1 iif host{host}"), format!("priority 2 to {}", Self::address(host))]
    }

    fn drop_matching(&self, selectors: Vec<String>) -> Result<()> {
        let (mut drops, mut script) = (self.drops.lock(), String::new());
        for selector in selectors {
            if !drops.contains(&selector) {
                let _ = writeln!(script, "rule add {selector} blackhole");
            }
            drops.push(selector);
        }
        self.router.batch("ip", &script)
    }

    fn pass_matching(&self, selectors: Vec<String>) -> Result<()> {
        let (mut drops, mut script) = (self.drops.lock(), String::new());
        for selector in selectors {
            let Some(at) = drops.iter().position(|rule| *rule == selector) else { continue };
            drops.swap_remove(at);
            if !drops.contains(&selector) {
                let _ = writeln!(script, "rule del {selector} blackhole");
            }
        }
        self.router.batch("ip", &script)
    }
}

#[cfg(test)]
mod tests {
    use std::{net::UdpSocket, time::Duration};

    use super::*;

    /// Which of the six ordered pairs of three hosts can be heard, as "01" for host 0 to host 1.
    fn open_paths(fabric: &Fabric) -> Vec<String> {
        let bind = |host: usize| {
            let namespace = fabric.host(host).clone();
            let bind = move || namespace.enter().and_then(|()| UdpSocket::bind((Fabric::address(host), 9)));
            thread::spawn(bind).join().unwrap().unwrap()
        };
        let sockets = [0, 1, 2].map(bind);
        let is_open = |&(from, to): &(usize, usize)| {
            sockets[from].send_to(&[7; 8000], (Fabric::address(to), 9)).unwrap();
            sockets[to].set_read_timeout(Some(Duration::from_millis(300))).unwrap();
            sockets[to].recv(&mut [0; 9000]).is_ok()
        };
        let pairs = [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)];
        pairs.into_iter().filter(is_open).map(|(from, to)| format!("{from}{to}")).collect()
    }

    #[test]
    fn partitions_drop_what_they_name_or_the_error_asks_for_root() {
        let fabric = match Fabric::new(3, Some(100.0)) {
            Ok(fabric) => fabric,
            Err(error) => {
                assert!(error.message.contains("as root") || error.message.contains("iproute2"), "{error}");
                return crate::skip(error);
            }
        };
        fabric.throttle(2, 0.1).unwrap();
        fabric.block(&[0], &[1]).unwrap();
        fabric.isolate(1).unwrap();
        assert_eq!(open_paths(&fabric), ["02", "20"]);
        fabric.rejoin(1).unwrap();
        assert_eq!(open_paths(&fabric), ["02", "10", "12", "20", "21"]);
        fabric.heal().unwrap();
        assert_eq!(open_paths(&fabric).len(), 6);
    }
}
