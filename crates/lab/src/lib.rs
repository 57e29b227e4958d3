//! A cluster of real node processes, with the faults that can be done to it.
//!
//! [`Cluster::launch`] starts one. Nodes are named by their host's place in [`ClusterSpec::hosts`]. Faults on
//! processes and disks are methods of [`Cluster`], and faults on links are methods of its [`Fabric`].
//! Dropping the cluster, or the death of this process, ends every node and removes every folder and
//! namespace.

mod brake;
mod delay_line;
mod fabric;
mod folders;
mod namespace;
mod network;
mod probe;
mod process;
mod scratch;
mod signals;

use std::{
    collections::BTreeMap,
    env,
    ffi::OsString,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::OnceLock,
    time::{Duration, Instant},
};

pub use brake::{Brake, DiskPace};
pub use fabric::{Crossed, Fabric, Site};
pub use folders::Source;
pub use namespace::Namespace;
use network::Addresses;
pub use network::{Machine, Network};
use parking_lot::Mutex;
use probe::Probe;
pub use process::proc_bytes;
pub use process::{Process, Usage, command};
use reshard_base::{Context, Error, Result};
use reshard_client::{ClusterStatus, NodeStats, Store, Url};
use reshard_net::{Address, Role};
use rustix::process::Signal;
pub use scratch::Scratch;
pub use scratch::{default_parent, is_in_memory};
pub use signals::Signals;
use tokio::time::sleep;

/// In a cluster with far sites, the `--site` of all other hosts.
pub const HOME_SITE: &str = "home";
const POLL: Duration = Duration::from_millis(50);
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

/// What a node does besides staging.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Roles {
    /// It is a member of the catalog's Raft group.
    pub voter: bool,
    /// It keeps extents.
    pub store: bool,
}

/// One host of a cluster.
#[derive(Clone, Debug)]
pub struct HostSpec {
    /// The host's id, and the name of its folder.
    pub name: String,
    /// Its node, if it has one.
    pub node: Option<Roles>,
}

/// Which connections use TLS.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Security {
    /// All but those on loopback.
    #[default]
    BetweenHosts,
    /// All that use TCP.
    Always,
    /// None.
    Never,
}

/// How to build a [`Cluster`].
#[derive(Clone, Debug, Default)]
pub struct ClusterSpec {
    /// How to run the `reshard` command: a path, then any first arguments.
    pub program: Vec<OsString>,
    /// The hosts. The first voter founds the cluster.
    pub hosts: Vec<HostSpec>,
    /// What joins the hosts.
    pub network: Network,
    /// Which connections use TLS.
    pub security: Security,
    /// Where to make the cluster's folder. The default is a temporary folder on a real disk.
    pub parent: Option<PathBuf>,
    /// Whether the folder stays afterwards.
    pub keep: bool,
    /// More arguments for every `reshard node`.
    pub node_args: Vec<OsString>,
    /// The hosts on which [`Cluster::pace_disk`] works. Each of their calls on a file takes some microseconds longer.
    pub braked_hosts: Vec<usize>,
    /// The far sites. Only [`Network::Namespaces`] gives them their links.
    pub sites: Vec<Site>,
    /// The `--rack` of each host that has one.
    pub racks: BTreeMap<usize, String>,
}

impl ClusterSpec {
    /// The variables that tell a host's processes where they are.
    fn place(&self, host: usize) -> impl Iterator<Item = (&str, &str)> {
        let site =
            self.sites.iter().find(|site| site.hosts.contains(&host)).map_or(HOME_SITE, |site| &site.name);
        let rack = self.racks.get(&host).map(|rack| ("RESHARD_RACK", rack.as_str()));
        (!self.sites.is_empty()).then_some(("RESHARD_SITE", site)).into_iter().chain(rack)
    }
}

/// This machine's hosts of a cluster. A fault that is already in place, or already undone, is not an error.
pub struct Cluster {
    spec: ClusterSpec,
    addresses: Vec<Addresses>,
    url: OnceLock<Url>,
    /// The addresses that replace the URL's own, once [`Cluster::edit_urls`] has been called.
    listed: Mutex<Option<Vec<String>>>,
    /// For each host, what its node does from its next start on.
    roles: Mutex<Vec<Option<Roles>>>,
    /// The hosts whose nodes run another program than [`ClusterSpec::program`].
    programs: Mutex<BTreeMap<usize, Vec<OsString>>>,
    /// For each host, its node while that is meant to be running or paused.
    nodes: Mutex<Vec<Option<Process>>>,
    brakes: BTreeMap<usize, Brake>,
    probe: Probe,
    fabric: Option<Fabric>,
    folder: Scratch,
    /// Apart from `folder`, because a socket's path must be short.
    sockets: Scratch,
}

impl Cluster {
    /// Builds a cluster on this machine, starts its nodes and waits until it is ready.
    pub async fn launch(spec: ClusterSpec, timeout: Duration) -> Result<Self> {
        let cluster = Self::new(spec)?;
        cluster.start_all(cluster.init().await?)?;
        cluster.wait_ready(timeout).await?;
        Ok(cluster)
    }

    /// Makes the folders and the network, and starts nothing.
    pub fn new(spec: ClusterSpec) -> Result<Self> {
        reshard_net::raise_file_limit();
        let fabric = match spec.network {
            Network::Namespaces { link_mbit } => {
                Some(Fabric::with_sites(spec.hosts.len(), link_mbit, &spec.sites)?)
            }
            _ => None,
        };
        let folder = Scratch::new(&spec.parent.clone().unwrap_or_else(default_parent), spec.keep)?;
        fs::create_dir(folder.path().join("logs"))?;
        let braked = spec.braked_hosts.iter().copied().filter(|&host| spec.network.is_local(host));
        Ok(Self {
            brakes: braked.map(|host| Ok((host, Brake::new()?))).collect::<Result<_>>()?,
            addresses: spec.network.addresses(spec.hosts.len())?,
            url: OnceLock::new(),
            listed: Mutex::default(),
            programs: Mutex::default(),
            roles: Mutex::new(spec.hosts.iter().map(|host| host.node).collect()),
            nodes: Mutex::new(spec.hosts.iter().map(|_| None).collect()),
            probe: Probe::new(fabric.as_ref().map(|fabric| fabric.router().clone()))?,
            sockets: Scratch::new(&env::temp_dir(), false)?,
            fabric,
            folder,
            spec,
        })
    }

    /// Runs `reshard init` in the first voter's folder, and returns the administrator's URL.
    pub async fn init(&self) -> Result<Url> {
        let voters: Vec<_> = self.hosts_with(|roles| roles.voter).collect();
        let founder = *voters.first().ok_or_else(|| Error::invalid("a cluster needs a voter"))?;
        let addresses: Vec<_> = voters.iter().map(|&host| self.address(host)).collect();
        let mut init = command(&self.spec.program)?;
        init.args(["init", "--voters", &addresses.join(","), "--dir"]).arg(self.data_dir(founder));
        init.args((self.spec.security == Security::Never).then_some("--plain")).stdout(Stdio::null());
        init.env("RESHARD_FEW_VOTERS", "1");
        let mut init = Process::spawn("`reshard init`".into(), init, &self.log("init"))?;
        let status = init.wait().await;
        if !status.success() {
            return Err(init.failure(format!("failed ({status})")));
        }
        let url = fs::read_to_string(self.data_dir(founder).join("admin.url"))
            .context(|| "cannot read the new URL")?;
        let url: Url = url.trim().parse()?;
        Ok(if self.spec.security == Security::Always { url.with_tls() } else { url })
    }

    /// Starts this machine's nodes in the cluster that has this administrator's URL.
    pub fn start_all(&self, url: Url) -> Result<()> {
        self.url.set(url).map_err(|_| Error::conflict("the cluster has been started already"))?;
        self.hosts_with(|_| true)
            .filter(|&host| self.spec.network.is_local(host))
            .try_for_each(|host| self.start(host))
    }

    /// Waits until the catalog sees every node alive, and every voter voting and caught up.
    pub async fn wait_ready(&self, timeout: Duration) -> Result<()> {
        let deadline = Instant::now() + timeout;
        loop {
            self.check_alive()?;
            let status = self.admin(|store| async move { store.status(STATUS_TIMEOUT).await }).await;
            let (host, why) = match status.map(|status| self.first_missing(&status)) {
                Ok(None) => return Ok(()),
                Ok(Some(host)) => (host, "the catalog doesn't see it".to_owned()),
                Err(error) => (self.hosts_with(|roles| roles.voter).next().unwrap_or(0), error.message),
            };
            if Instant::now() > deadline {
                return Err(self.failure(host, format!("is not ready after {} s: {why}", timeout.as_secs())));
            }
            sleep(POLL).await;
        }
    }

    fn first_missing(&self, status: &ClusterStatus) -> Option<usize> {
        let is_alive =
            |host| status.nodes.iter().any(|node| node.alive && node.address == self.address(host));
        // A voter that has just started has its seat before it has caught up, and can't make a majority with one other.
        let is_ready = |id| status.nodes.iter().any(|node| node.id == id && node.ready);
        let votes = |host| {
            status.voters.iter().any(|it| it.voting && it.address == self.address(host) && is_ready(it.id))
        };
        let dead = self.hosts_with(|_| true).find(|&host| !is_alive(host));
        dead.or_else(|| self.hosts_with(|roles| roles.voter).find(|&host| !votes(host)))
    }

    fn hosts_with(&self, wanted: impl Fn(Roles) -> bool + Copy) -> impl Iterator<Item = usize> {
        (0..self.spec.hosts.len()).filter(move |&host| self.roles.lock()[host].is_some_and(wanted))
    }

    /// The hosts whose nodes are started as voters.
    pub fn voters(&self) -> Vec<usize> {
        self.hosts_with(|roles| roles.voter).collect()
    }

    /// Sets what a node does from its next start on.
    pub fn set_roles(&self, host: usize, roles: Roles) {
        self.roles.lock()[host] = Some(roles);
    }

    /// Sets which program a node runs from its next start on.
    pub fn set_program(&self, host: usize, program: Vec<OsString>) {
        self.programs.lock().insert(host, program);
    }

    /// Lists the present voters in the URL, for the administrator and for processes that start from now on.
    pub fn edit_urls(&self) {
        let addresses = self.voters().into_iter().map(|host| self.address(host).to_owned()).collect();
        *self.listed.lock() = Some(addresses);
        self.probe.disconnect();
    }

    fn edited_url(&self) -> Result<Url> {
        let url = self.url()?;
        Ok(self.listed.lock().clone().map_or_else(|| url.clone(), |addresses| url.with_addresses(addresses)))
    }

    /// The administrator's URL.
    pub fn url(&self) -> Result<&Url> {
        self.url.get().ok_or_else(|| Error::unavailable("the cluster has not been started"))
    }

    /// The cluster's folder.
    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    /// A node's own folder.
    pub fn data_dir(&self, host: usize) -> PathBuf {
        self.folder().join("data").join(&self.spec.hosts[host].name)
    }

    /// The log of the host or other process called `name`.
    pub fn log(&self, name: &str) -> PathBuf {
        self.folder().join("logs").join(format!("{name}.log"))
    }

    /// A node's Unix socket, which can be reached from any namespace.
    pub fn socket(&self, host: usize) -> PathBuf {
        self.sockets.path().join(host.to_string())
    }

    /// A node's TCP address.
    pub fn address(&self, host: usize) -> &str {
        &self.addresses[host].advertise
    }

    /// The links, for slowing and partitioning.
    pub fn fabric(&self) -> Result<&Fabric> {
        self.fabric.as_ref().ok_or_else(|| Error::invalid("a fault on a link needs network namespaces"))
    }

    /// A command that runs `program` on `host`: in its namespace, with its node's socket and a URL for
    /// `role`.
    pub fn command_on(&self, host: usize, program: &[OsString], role: Role) -> Result<Command> {
        let mut command = command(program)?;
        command
            .env("RESHARD_URL", self.edited_url()?.issue(role)?.reveal())
            .env("RESHARD_SOCKET", self.socket(host))
            .envs(self.spec.place(host));
        if let Some(fabric) = &self.fabric {
            fabric.host(host).confine(&mut command);
        }
        Ok(command)
    }

    /// Runs `call` with an administrator's client that has no node, inside the cluster's network.
    pub async fn admin<T, F>(&self, call: impl FnOnce(Store) -> F) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.probe.call(&self.edited_url()?, call).await
    }

    /// A node's counters. Waits for a node that is still starting.
    pub async fn stats(&self, host: usize, timeout: Duration) -> Result<NodeStats> {
        let deadline = Instant::now() + timeout;
        loop {
            let address = Address::Unix(self.socket(host));
            match self.admin(|store| async move { store.node_stats(&address, timeout).await }).await {
                Err(error) if error.is_transient() && Instant::now() < deadline => sleep(POLL).await,
                stats => {
                    return stats.map_err(|error| self.failure(host, format!("doesn't answer: {error}")));
                }
            }
        }
    }

    /// What a node's present process has used.
    pub fn usage(&self, host: usize) -> Usage {
        self.nodes.lock()[host].as_ref().map(Process::usage).unwrap_or_default()
    }

    /// The id of a node's present process.
    pub fn pid(&self, host: usize) -> Option<u32> {
        self.nodes.lock()[host].as_ref().map(Process::id)
    }

    /// Starts a node, on whatever its folder holds. As its operator would, it first formats a new disk.
    pub fn start(&self, host: usize) -> Result<()> {
        let (name, mut nodes) = (&self.spec.hosts[host].name, self.nodes.lock());
        let roles =
            self.roles.lock()[host].ok_or_else(|| Error::invalid(format!("host {name} has no node")))?;
        if nodes[host].is_some() {
            return Ok(());
        }
        let role = if roles == Roles::default() { Role::Stager } else { Role::Node };
        if role == Role::Node && self.has_a_new_disk(host) {
            self.format(host, Source::New)?;
        }
        let program = self.programs.lock().get(&host).unwrap_or(&self.spec.program).clone();
        let (mut command, log) = (self.command_on(host, &program, role)?, self.log(name));
        let Addresses { listen, advertise } = &self.addresses[host];
        command.args(["node", "--host-id", name, "--listen", listen, "--advertise", advertise]);
        command.arg("--dir").arg(self.data_dir(host)).arg("--socket").arg(self.socket(host));
        command
            .args(roles.voter.then_some("--voter"))
            .args(roles.store.then_some("--store"))
            .args(&self.spec.node_args);
        command.stdin(Stdio::null()).stdout(File::options().create(true).append(true).open(&log)?);
        let name = format!("the node on {name}");
        nodes[host] = Some(match self.brakes.get(&host) {
            Some(brake) => Process::spawn_from(&brake.forker, name, command, &log)?,
            None => Process::spawn(name, command, &log)?,
        });
        Ok(())
    }

    /// Stops a node cleanly, and fails if it takes longer than `timeout` or ends with an error.
    pub async fn stop(&self, host: usize, timeout: Duration) -> Result<()> {
        let Some(mut node) = self.nodes.lock()[host].take() else { return Ok(()) };
        node.signal(Signal::TERM);
        node.signal(Signal::CONT);
        match tokio::time::timeout(timeout, node.wait()).await {
            Ok(status) if status.success() => Ok(()),
            Ok(status) => Err(node.failure(format!("did not stop cleanly ({status})"))),
            Err(_) => Err(node.failure(format!("did not stop within {} s", timeout.as_secs()))),
        }
    }

    /// Kills a node. It is gone when this returns.
    pub fn kill(&self, host: usize) {
        let node = self.nodes.lock()[host].take();
        drop(node);
    }

    /// Kills a node for good: [`Cluster::wait_ready`] no longer waits for it.
    pub fn retire(&self, host: usize) {
        self.kill(host);
        self.roles.lock()[host] = None;
    }

    /// Kills a node and empties its disk.
    pub fn wipe(&self, host: usize) -> Result<()> {
        self.kill(host);
        match fs::remove_dir_all(self.data_dir(host)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                Err(error).context(|| "cannot wipe a node")
            }
            _ => Ok(()),
        }
    }

    /// Kills a node and starts it again.
    pub fn restart(&self, host: usize) -> Result<()> {
        self.kill(host);
        self.start(host)
    }

    /// Freezes a node. Its connections stay open.
    pub fn pause(&self, host: usize) {
        self.nodes.lock()[host].iter_mut().for_each(|node| node.signal(Signal::STOP));
    }

    /// Undoes [`Cluster::pause`].
    pub fn resume(&self, host: usize) {
        self.nodes.lock()[host].iter_mut().for_each(|node| node.signal(Signal::CONT));
    }

    /// Lets a node's present process run only half of the time, or undoes that.
    pub fn starve(&self, host: usize, is_starved: bool) {
        self.nodes.lock()[host].iter().for_each(|node| node.signals().starve(is_starved));
    }

    /// Has a host's node stall for ever longer, or undoes that.
    pub fn limp(&self, host: usize, limps: bool) {
        self.nodes.lock()[host].iter().for_each(|node| node.signals().limp(limps));
    }

    /// Sets how a node's disk answers, also after a restart. It must be among [`ClusterSpec::braked_hosts`].
    pub fn pace_disk(&self, host: usize, pace: DiskPace) -> Result<()> {
        let brake = self.brakes.get(&host).map(|brake| brake.set(pace));
        brake.ok_or_else(|| Error::invalid(format!("the disk of host {host} has no brake")))
    }

    /// Fails, with the end of its log, if a node has ended that nobody stopped.
    pub fn check_alive(&self) -> Result<()> {
        self.nodes.lock().iter_mut().flatten().try_for_each(|node| match node.exit_status() {
            Some(status) => Err(node.failure(format!("ended by itself ({status})"))),
            None => Ok(()),
        })
    }

    fn failure(&self, host: usize, what: String) -> Error {
        match &self.nodes.lock()[host] {
            Some(node) => node.failure(what),
            None => Error::unavailable(format!("the node on {} {what}", self.spec.hosts[host].name)),
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // Signalled first, the nodes give their memory back side by side.
        self.nodes.get_mut().iter_mut().flatten().for_each(|node| node.signal(Signal::KILL));
    }
}
