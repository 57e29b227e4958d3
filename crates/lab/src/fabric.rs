//! A private network: one namespace for each host, each joined by a veth pair to a router in a namespace of
//! its own. It has no link to the machine's own network.
//!
//! A far [site](Site) has a router of its own, with one link to the first. Two far sites reach each other over both links.
//!
//! The middle routes rather than bridges. A host then has one neighbour, not one for each peer, which would
//! overflow the kernel's machine-wide table; and a routing rule can drop the traffic of one pair in one
//! direction.

use std::{collections::BTreeMap, fs, net::Ipv4Addr, time::Duration};

use parking_lot::Mutex;
use reshard_base::{Context, Error, Result};
use serde::{Deserialize, Serialize};

use crate::{Namespace, delay_line::DelayLine};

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

/// Where a row of `/proc/net/dev` has its counts of bytes.
const RECEIVED_COLUMN: usize = 0;
const SENT_COLUMN: usize = 8;
/// A far site's end of its link.
const UPLINK: &str = "uplink";

/// Hosts that share one link to all others.
#[derive(Clone, Debug)]
pub struct Site {
    /// Its nodes' `--site`.
    pub name: String,
    /// The hosts that are there.
    pub hosts: Vec<usize>,
    /// The cap on its link, each way.
    pub mbit: f64,
    /// What the link adds to a round trip.
    pub round_trip: Duration,
}

/// The bytes that have crossed a site's link, with the packets' headers.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Crossed {
    /// To the site.
    #[serde(rename = "in")]
    pub inwards: u64,
    /// From it.
    #[serde(rename = "out")]
    pub outwards: u64,
}

#[derive(Debug)]
struct Branch {
    site: Site,
    router: Namespace,
    /// The first router's end of the link.
    device: String,
    _delay: Option<DelayLine>,
}

impl Branch {
    fn join(site: Site, device: String, home: &Namespace) -> Result<Self> {
        let (router, is_distant) = (Namespace::create(true)?, !site.round_trip.is_zero());
        let lay = || DelayLine::lay([(home, &device), (&router, UPLINK)], site.round_trip / 2);
        let _delay = is_distant.then(lay).transpose()?;
        if !is_distant {
            // Without ARP a frame goes to its sender's own address, so both ends have the same.
            let peer = format!("peer name {UPLINK} address {ROUTER_MAC} netns {}", router.path());
            home.batch("ip", &format!("link add name {device} address {ROUTER_MAC} type veth {peer}\n"))?;
        }
        let up = |device: &str| {
            format!("link set {device} mtu {MTU} txqueuelen {} arp off up\n", DelayLine::QUEUE_PACKETS)
        };
        let route = |host: &usize| format!("route add {}/32 dev {device}\n", Fabric::address(*host));
        home.batch("ip", &(up(&device) + &String::from_iter(site.hosts.iter().map(route))))?;
        router.batch("ip", &format!("{}route add default dev {UPLINK}\n", up(UPLINK)))?;
        let branch = Self { site, router, device, _delay };
        branch.cap(home, 1.0).map(|()| branch)
    }

    fn cap(&self, home: &Namespace, share: f64) -> Result<()> {
        home.batch("tc", &bucket(&self.device, self.site.mbit * share))?;
        self.router.batch("tc", &bucket(UPLINK, self.site.mbit * share))
    }
}

/// The line for `tc` that caps what a device sends.
fn bucket(device: &str, mbit: f64) -> String {
    let burst = (mbit * 1e6 / 8.0 * BURST_S).clamp(MIN_BURST_BYTES, QUEUE_BYTES as f64) as u64;
    format!(
        "qdisc replace dev {device} root tbf rate {}bit burst {burst} limit {QUEUE_BYTES}\n",
        (mbit * 1e6) as u64
    )
}

/// The far site whose router drops some traffic, or none for the first router, and the selector of that traffic.
type Rule = (Option<usize>, String);

/// The hosts' namespaces and the links between them.
#[derive(Debug)]
pub struct Fabric {
    router: Namespace,
    hosts: Vec<Namespace>,
    branches: Vec<Branch>,
    link_mbit: Option<f64>,
    /// The rules that now drop traffic. One that is there twice must be removed twice.
    /// Each kind has its own priority, or deleting a wide rule could remove a narrower one in its place.
    drops: Mutex<Vec<Rule>>,
}

impl Fabric {
    /// Builds a network of `hosts` hosts, with each link capped at `link_mbit` each way. Needs root.
    pub fn new(hosts: usize, link_mbit: Option<f64>) -> Result<Self> {
        Self::with_sites(hosts, link_mbit, &[])
    }

    /// The same, with some of the hosts at far sites, which are named by their places in `sites` from now on.
    pub fn with_sites(hosts: usize, link_mbit: Option<f64>, sites: &[Site]) -> Result<Self> {
        let router = Namespace::create(true)?;
        router.batch("ip", &format!("link set lo up\naddress add {ROUTER}/32 dev lo\n"))?;
        let hosts = (0..hosts).map(|_| Namespace::create(false)).collect::<Result<Vec<_>>>()?;
        let join = |(at, site): (usize, &Site)| Branch::join(site.clone(), format!("site{at}"), &router);
        let branches = sites.iter().enumerate().map(join).collect::<Result<_>>()?;
        let fabric = Self { router, hosts, branches, link_mbit, drops: Mutex::default() };
        let attach = |(host, namespace): (usize, &Namespace)| {
            let (address, path) = (Self::address(host), namespace.path());
            let lines = format!(
                "link add name host{host} address {ROUTER_MAC} mtu {MTU} up type veth \
                 peer name eth0 address {HOST_MAC} mtu {MTU} netns {path}\n\
                 route add {address}/32 dev host{host}\n\
                 neighbour add {address} lladdr {HOST_MAC} dev host{host} nud permanent\n"
            );
            (fabric.site_of(host), lines)
        };
        fabric.on_routers("ip", fabric.hosts.iter().enumerate().map(attach))?;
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

    fn site_of(&self, host: usize) -> Option<usize> {
        self.branches.iter().position(|branch| branch.site.hosts.contains(&host))
    }

    /// Gives each router its lines in one batch.
    fn on_routers(&self, tool: &str, lines: impl IntoIterator<Item = (Option<usize>, String)>) -> Result<()> {
        let mut scripts = BTreeMap::<_, String>::new();
        lines.into_iter().for_each(|(site, line)| scripts.entry(site).or_default().push_str(&line));
        let router = |site: Option<usize>| site.map_or(&self.router, |site| &self.branches[site].router);
        scripts.into_iter().try_for_each(|(site, script)| router(site).batch(tool, &script))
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
        let line = |host| (self.site_of(host), bucket(&format!("host{host}"), mbit));
        self.on_routers("tc", hosts.clone().map(line))?;
        self.hosts[hosts].iter().try_for_each(|namespace| namespace.batch("tc", &bucket("eth0", mbit)))
    }

    /// Sets a far site's link to `share` of its rate, both ways. A share of 1 restores it.
    pub fn throttle_site(&self, site: usize, share: f64) -> Result<()> {
        self.branches[site].cap(&self.router, share)
    }

    /// Silently drops everything on a far site's link. Its hosts still reach each other.
    pub fn cut_off(&self, site: usize) -> Result<()> {
        self.drop_matching(self.severance(site))
    }

    /// Undoes one [`Fabric::cut_off`].
    pub fn reconnect(&self, site: usize) -> Result<()> {
        self.pass_matching(self.severance(site))
    }

    fn severance(&self, site: usize) -> Vec<Rule> {
        let arriving = |device: &str| format!("priority 1 iif {device}");
        vec![(None, arriving(&self.branches[site].device)), (Some(site), arriving(UPLINK))]
    }

    /// What has crossed each far site's link so far, by the kernel's counters.
    pub fn crossed(&self) -> Result<Vec<Crossed>> {
        let table = self.router.within(|| fs::read_to_string("/proc/thread-self/net/dev"));
        let table = table.context(|| "cannot read the links' counters")?;
        let of_branch = |branch: &Branch| {
            let row = table
                .lines()
                .find_map(|row| row.trim_start().strip_prefix(&branch.device)?.strip_prefix(':'))?;
            let column = |at| row.split_whitespace().nth(at)?.parse().ok();
            Some(Crossed { inwards: column(SENT_COLUMN)?, outwards: column(RECEIVED_COLUMN)? })
        };
        let crossed = self.branches.iter().map(of_branch).collect::<Option<_>>();
        crossed.ok_or_else(|| Error::unavailable("the kernel has no counters for a site's link"))
    }

    /// Silently drops everything to and from a host.
    pub fn isolate(&self, host: usize) -> Result<()> {
        self.drop_matching(self.isolation(host))
    }

    /// Undoes one [`Fabric::isolate`].
    pub fn rejoin(&self, host: usize) -> Result<()> {
        self.pass_matching(self.isolation(host))
    }

    /// Silently drops what any of `senders` sends to any of `receivers`. The other direction stays open.
    pub fn block(&self, senders: &[usize], receivers: &[usize]) -> Result<()> {
        let selector = |&sender: &usize, receiver| {
            (self.site_of(sender), format!("priority 3 iif host{sender} to {}", Self::address(receiver)))
        };
        self.drop_matching(
            senders.iter().flat_map(|from| receivers.iter().map(move |&to| selector(from, to))).collect(),
        )
    }

    /// Undoes every [`Fabric::isolate`], [`Fabric::cut_off`] and [`Fabric::block`].
    pub fn heal(&self) -> Result<()> {
        let all = self.drops.lock().clone();
        self.pass_matching(all)
    }

    fn isolation(&self, host: usize) -> Vec<Rule> {
        let selectors =
            [format!("priority 1 iif host{host}"), format!("priority 2 to {}", Self::address(host))];
        selectors.map(|selector| (self.site_of(host), selector)).into()
    }

    fn drop_matching(&self, rules: Vec<Rule>) -> Result<()> {
        let (mut drops, mut lines) = (self.drops.lock(), Vec::new());
        for rule in rules {
            if !drops.contains(&rule) {
                lines.push((rule.0, format!("rule add {} blackhole\n", rule.1)));
            }
            drops.push(rule);
        }
        self.on_routers("ip", lines)
    }

    fn pass_matching(&self, rules: Vec<Rule>) -> Result<()> {
        let (mut drops, mut lines) = (self.drops.lock(), Vec::new());
        for rule in rules {
            let Some(at) = drops.iter().position(|it| *it == rule) else { continue };
            drops.swap_remove(at);
            if !drops.contains(&rule) {
                lines.push((rule.0, format!("rule del {} blackhole\n", rule.1)));
            }
        }
        self.on_routers("ip", lines)
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::{TcpListener, TcpStream, UdpSocket},
        thread,
        time::Instant,
    };

    use super::*;

    /// Which of the six ordered pairs of three hosts can be heard, as "01" for host 0 to host 1.
    fn open_paths(fabric: &Fabric) -> Vec<String> {
        let bind = |host| fabric.host(host).within(|| UdpSocket::bind((Fabric::address(host), 9))).unwrap();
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
                return reshard_kit::skip(error);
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

    /// Three hosts, of which the last two are at a far site.
    fn two_sites(round_trip: Duration) -> Option<Fabric> {
        Fabric::new(1, None).map_err(reshard_kit::skip).ok()?;
        let site = Site { name: "far".into(), hosts: vec![1, 2], mbit: 100.0, round_trip };
        Some(Fabric::with_sites(3, Some(1000.0), &[site]).unwrap())
    }

    #[test]
    fn a_site_that_is_cut_off_stays_whole() {
        let Some(fabric) = two_sites(Duration::ZERO) else { return };
        fabric.cut_off(0).unwrap();
        assert_eq!(open_paths(&fabric), ["12", "21"]);
        fabric.reconnect(0).unwrap();
        fabric.isolate(1).unwrap();
        assert_eq!(open_paths(&fabric), ["02", "20"]);
    }

    #[test]
    fn a_sites_link_delays_caps_and_counts_what_crosses() {
        const BYTES: usize = 4_000_000;
        let round_trip = Duration::from_millis(20);
        let Some(fabric) = two_sites(round_trip) else { return };
        let listener = fabric.host(2).within(|| TcpListener::bind((Fabric::address(2), 9))).unwrap();
        let send_from = |host| {
            let began = Instant::now();
            let mut sender = fabric.host(host).within(|| TcpStream::connect(listener.local_addr()?)).unwrap();
            let (connected, sent, mut received) = (began.elapsed(), vec![7; BYTES], Vec::new());
            thread::spawn(move || sender.write_all(&sent).unwrap());
            listener.accept().unwrap().0.read_to_end(&mut received).unwrap();
            assert!(received == vec![7; BYTES]);
            (connected, began.elapsed(), fabric.crossed().unwrap()[0])
        };
        let (.., inside) = send_from(1);
        assert!(inside.inwards + inside.outwards < 10_000, "{inside:?}");
        let (connected, took, across) = send_from(0);
        assert!(connected >= round_trip && took >= Duration::from_millis(300), "{connected:?}, {took:?}");
        assert!(across.inwards > BYTES as u64 && across.outwards < across.inwards / 10, "{across:?}");
    }
}
