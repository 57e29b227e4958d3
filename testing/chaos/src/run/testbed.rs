//! A cluster on this machine, with all the means of breaking it that the machine offers.

use std::{
    cell::RefCell, collections::BTreeMap, ffi::OsString, path::Path, process::Command, time::Duration,
};

use futures::{FutureExt, future::select_all};
use reshard_base::Result;
use reshard_kit::{Brake, Cluster, ClusterSpec, Fabric, HostSpec, Network, Roles, Site};
use reshard_wire::Copies;
use tokio::{
    runtime::Runtime,
    time::{sleep, timeout},
};

use super::{
    clock,
    disk::{self, Disk},
    tool,
};
use crate::{
    ChaosArgs,
    extents::{self, Holdings, Tallies},
    load::{self, BARE_HOST, HOSTS, SPILLING_HOST, STAGERS, STORES, TEND_EVERY},
    models::Model,
    record::FaultKind::{self, *},
};

/// With `--racks`, the stores are dealt to this many, and so are the voters among them.
const RACKS: usize = 3;
/// The model that has three copies then.
pub const TRIPLED: Model = Model::Policy;
pub const FAR_SITE: usize = 0;
const READY_WITHIN: Duration = Duration::from_secs(90);
/// Long enough for an election. Without a quorum there is no leader to find.
const FIND_LEADER_WITHIN: Duration = Duration::from_secs(3);
/// Drops 3% of packets, doubles 5%, and overwrites a byte in 2% of the long ones. TCP's checksum is made to fit.
const NOISE: &str = "add chain ip noise out { type filter hook output priority 0; }
add rule ip noise out numgen random mod 100 < 3 drop
add rule ip noise out meta length > 1000 numgen random mod 100 < 2 @th,4000,8 set 0x55
add rule ip noise out oifname eth0 numgen random mod 100 < 5 dup to ip daddr";

/// Goes in front of a node's command, and gives the node on the host `$0` little memory for staging.
const CRAMP: &str =
    r#"case " $* " in *" --host-id $0 "*) export RESHARD_STAGE_MEMORY=2MiB;; esac; exec "$@""#;

pub struct Testbed {
    pub cluster: Cluster,
    pub runtime: Runtime,
    /// The stores' folders.
    pub disks: Vec<Disk>,
    /// Those whose disks can be slowed.
    pub braked_hosts: Vec<usize>,
    /// How many nodes vote, except during a drill.
    pub voters: usize,
    pub has_racks: bool,
    pub has_sites: bool,
    pub skipped: BTreeMap<FaultKind, String>,
    tallies: RefCell<Tallies>,
}

pub fn host_name(host: usize) -> String {
    format!("host{host}")
}

/// With `--sites`, this is site [`FAR_SITE`] of the fabric.
fn far_site() -> Site {
    Site { name: "far".into(), hosts: STAGERS.collect(), mbit: 1000.0, round_trip: Duration::from_millis(40) }
}

impl Testbed {
    /// Starts the cluster inside `folder`, which the caller removes.
    pub fn launch(program: &[OsString], args: &ChaosArgs, folder: &Path) -> Result<Self> {
        let &ChaosArgs { voters, racks: has_racks, sites: has_sites, .. } = args;
        let mut skipped = BTreeMap::new();
        let mut allows = |kinds: &[FaultKind], trial: Result<()>| {
            let skip = |error: reshard_base::Error| {
                skipped.extend(kinds.iter().map(|kind| (*kind, error.message.clone())));
            };
            trial.map_err(skip).is_ok()
        };
        // First, so that every thread that is started later shares the mounts.
        let trial = disk::make_mounts_private().and_then(|()| try_file_system(folder));
        let own_disks = allows(&[FillDisk, PowerCut, PowerCutAll, ReadOnlyLog], trial);
        let fabric = Fabric::new(1, None);
        allows(&[Noise], fabric.as_ref().map_err(Clone::clone).and_then(|fabric| set_noise(fabric, 0, true)));
        allows(&[Trickle], fabric.as_ref().map_err(Clone::clone).and_then(|fabric| fabric.limit(0, None)));
        let has_brakes = allows(&[SlowDisk, HangDisk], Brake::new().map(drop));
        let braked_hosts = Vec::from_iter((0..STORES).filter(|_| has_brakes));
        let namespaces = allows(
            &[Partition, OneWay, CutLink, CutRack, BrokenLink, CutHolders, OldBackupCut],
            fabric.map(drop),
        );
        let wrapper = clock::wrapper(folder);
        allows(&[ClockJump], wrapper.clone().map(drop));

        let host = |host| {
            let roles = Roles { voter: host < voters, store: host < STORES };
            HostSpec { name: host_name(host), node: (host != BARE_HOST).then_some(roles) }
        };
        let cramp = ["sh", "-c", CRAMP, &host_name(SPILLING_HOST)].map(OsString::from);
        // That size also outlasts the loss of two stores.
        let disk_bytes =
            load::planned_disk_bytes(if has_racks { Copies::THREE } else { Copies::TWO }).to_string();
        let cluster = Cluster::new(ClusterSpec {
            program: [&cramp[..], &wrapper.unwrap_or_default(), program].concat(),
            hosts: (0..HOSTS).map(host).collect(),
            network: if namespaces || has_sites {
                Network::Namespaces { link_mbit: None }
            } else {
                Network::Loopback
            },
            parent: Some(folder.to_owned()),
            keep: true,
            sites: Vec::from_iter(has_sites.then(far_site)),
            racks: (0..STORES)
                .filter(|_| has_racks)
                .map(|host| (host, format!("rack{}", host % RACKS)))
                .collect(),
            braked_hosts: braked_hosts.clone(),
            // Little enough memory that stores also read from their disks.
            node_args: ["--threads", "2", "--store-memory", "48MiB", "--disk", &disk_bytes]
                .map(OsString::from)
                .to_vec(),
            ..Default::default()
        })?;
        let mut disks =
            (0..STORES).map(|host| Disk::new(cluster.data_dir(host))).collect::<Result<Vec<_>>>()?;
        disks.iter_mut().filter(|_| own_disks).try_for_each(Disk::give_file_system)?;
        (0..HOSTS).try_for_each(|host| clock::set_offset(&cluster.socket(host), 0))?;
        let runtime = crate::runtime()?;
        runtime.block_on(async {
            cluster.start_all(cluster.init().await?)?;
            cluster.wait_ready(READY_WITHIN).await?;
            if has_racks {
                cluster
                    .admin(|store| async move {
                        store.configure(TRIPLED.name(), None, None, Some(3), READY_WITHIN).await
                    })
                    .await?;
            }
            cluster.admin(load::configure).await
        })?;
        Ok(Self {
            cluster,
            runtime,
            disks,
            braked_hosts,
            voters,
            has_racks,
            has_sites,
            skipped,
            tallies: RefCell::default(),
        })
    }

    /// Runs `call` with an administrator's client.
    pub fn admin<T, F>(&self, call: impl FnOnce(reshard_client::Store) -> F) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.runtime.block_on(self.cluster.admin(call))
    }

    /// The first voter to say that it leads. Each is asked by itself over its socket, so none that is paused, dead
    /// or cut off holds up the answer.
    pub fn find_leader(&self) -> Option<usize> {
        let leads = async |host| {
            while !self.cluster.stats(host, FIND_LEADER_WITHIN).await.is_ok_and(|stats| stats.leader) {
                sleep(TEND_EVERY).await;
            }
            host
        };
        let first = select_all(self.cluster.voters().into_iter().map(|host| leads(host).boxed_local()));
        self.runtime.block_on(async { timeout(FIND_LEADER_WITHIN, first).await.ok().map(|(host, ..)| host) })
    }

    /// What is on each store's disk.
    pub fn find_extents(&self) -> Result<Vec<Holdings>> {
        let folders = Vec::from_iter(self.disks.iter().map(|disk| disk.dir.as_path()));
        extents::find(&folders, &mut self.tallies.borrow_mut())
    }

    /// Drops all packets between the two sets of hosts, until the fabric is healed.
    pub fn separate(&self, these: &[usize], those: &[usize]) -> Result<()> {
        let fabric = self.cluster.fabric()?;
        fabric.block(these, those)?;
        fabric.block(those, these)
    }

    /// Drops all packets between these hosts and the rest.
    pub fn cut_off(&self, side: &[usize]) -> Result<()> {
        self.separate(side, &Vec::from_iter((0..HOSTS).filter(|host| !side.contains(host))))
    }

    /// The stores in the same rack as this one.
    pub fn rack_of(&self, store: usize) -> Vec<usize> {
        (0..STORES)
            .filter(|other| *other == store || self.has_racks && other % RACKS == store % RACKS)
            .collect()
    }

    pub fn host_at(&self, address: &str) -> Option<usize> {
        (0..BARE_HOST).find(|host| self.cluster.address(*host) == address)
    }
}

fn try_file_system(folder: &Path) -> Result<()> {
    let mut disk = Disk::new(folder.join("trial-disk"))?;
    disk.give_file_system()?;
    disk.cut_power()
}

/// Drops, doubles and damages the packets that a host sends, or stops doing so.
pub fn set_noise(fabric: &Fabric, host: usize, noisy: bool) -> Result<()> {
    let mut command = Command::new("nft");
    command.arg(format!("add table ip noise\n{}", if noisy { NOISE } else { "delete table ip noise" }));
    fabric.host(host).confine(&mut command);
    tool(&mut command).map(drop)
}
