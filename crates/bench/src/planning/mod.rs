//! `reshard plan`: what a workload asks of the planner and of the links, without moving a byte.

mod sites;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    time::Instant,
};

use rayon::prelude::*;
use reshard_base::{Error, Result};
use reshard_lab::proc_bytes;
use reshard_plan::{ApplyPlan, Declaration, Demand, Layout, Plan, Shard, View};
use reshard_wire::{Copies, sizing};
use serde::Serialize;
use sites::{Site, SiteReport};

use crate::{
    args::{JobArgs, PlanArgs},
    text::{Bytes, time},
    topology::{Host, Team, Topology},
    traffic::{Demanded, Traffic},
    workload::{Mesh, Workload, shards},
};

/// One reader is planned this often. The medians are reported, since the first pass pages the code in.
const READER_PASSES: usize = 5;
/// The densest step is looked for among this many.
const MAX_STEPS_SIZED: u64 = 1000;

/// Counts and bytes are for one version that every reader group pulls in full.
#[derive(Debug, Serialize)]
pub struct Report {
    workload: String,
    tensors: u64,
    model_bytes: u64,
    writers: u32,
    readers: u32,
    hosts: usize,
    layout_bytes: usize,
    extents: u32,
    /// Pairs of a writer's box and a reader's box that overlap.
    intersections: u64,
    demands: usize,
    parcels: u64,
    needed_bytes: u64,
    store_sent_bytes: u64,
    /// What the busiest link of each kind carries, if extents are spread evenly.
    link_bytes: LinkBytes,
    /// The `--disk` of each store, and what that would be if every step were dense.
    disk_bytes: u64,
    dense_disk_bytes: u64,
    archive_every: Option<u32>,
    /// The `--stage-memory` of the reader host that needs most.
    stage_memory_bytes: u64,
    /// Empty if the workload names no sites.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    sites: Vec<SiteReport>,
    link_mbit: f64,
    bound_s: f64,
    seal_s: f64,
    plan_reader_s: f64,
    plan_reader_bytes: u64,
}

#[derive(Debug, Serialize)]
struct LinkBytes {
    trainer_out: u64,
    store_in: u64,
    store_out: u64,
    reader_in: u64,
    reader_out: u64,
}

impl Report {
    pub fn new(args: &PlanArgs) -> Result<Self> {
        let workload = Workload::load(&args.job)?;
        let mut topology = Topology::new(&workload, &args.job);
        topology.copies = args.copies.into();
        let (copies, stores) = (Copies::new(args.copies)?, topology.select(Host::is_store).len());
        if stores < copies.count() {
            return Err(Error::invalid(format!(
                "{} copies need as many stores, and this job has {stores}",
                args.copies
            )));
        }
        let world_size = workload.writers.ranks();
        let declare = |rank| Declaration::new(&shards(&workload.writers.parts(rank)), &[], world_size);
        let declarations = (0..world_size).into_par_iter().map(declare).collect::<Result<Vec<_>>>()?;
        let sealing = Instant::now();
        let layout = Layout::seal(&declarations)?;
        let seal_s = sealing.elapsed().as_secs_f64();

        let reader_hosts =
            || topology.hosts.iter().filter_map(|host| Some((host.group()?, host.ranks.clone())));
        let each_rank =
            reader_hosts().flat_map(|(group, ranks)| ranks.into_iter().map(move |rank| (group, vec![rank])));
        let (by_rank, by_host) =
            (demands(&workload, &layout, each_rank)?, demands(&workload, &layout, reader_hosts())?);
        let pullers = if args.job.no_stagers { &by_rank } else { &by_host };
        let relays = !args.job.no_stagers && !args.job.no_relay;
        let total = |demands: &[Demanded], each: fn(&Plan) -> u64| {
            demands.iter().map(|demanded| demanded.members * each(&demanded.plan)).sum()
        };
        let sites = Site::all(&workload, &topology, &layout)?;
        let traffic = match relays {
            true => Traffic::of_sites(&layout, sites.iter().map(|site| &site.demands[..]), stores),
            false => Traffic { stores_send: total(pullers, Plan::bytes), host_sends: 0, host_receives: 0 },
        };
        let (plan_reader_s, plan_reader_bytes) = cost_of_one_reader(&workload, &layout)?;
        let job = sizing_job(&workload, &layout, args, copies);
        Ok(Self {
            disk_bytes: job.disk_bytes(stores),
            dense_disk_bytes: sizing::Job { changed_share: 1.0, ..job }.disk_bytes(stores),
            archive_every: args.archive_every,
            stage_memory_bytes: sites.iter().map(|site| site.stage_memory_bytes(&job)).max().unwrap_or(0),
            sites: sites.iter().filter(|_| sites.len() > 1).map(|site| site.report(&layout, &job)).collect(),
            tensors: workload.tensor_count,
            model_bytes: workload.model_bytes,
            writers: world_size,
            readers: workload.readers(),
            hosts: topology.hosts.len(),
            layout_bytes: layout.encode().len(),
            extents: layout.extent_count(),
            intersections: total(&by_rank, Plan::intersections),
            demands: by_host.len(),
            parcels: total(pullers, |plan| plan.parcel_count().into()),
            needed_bytes: total(&by_host, Plan::bytes),
            store_sent_bytes: traffic.stores_send,
            link_bytes: LinkBytes::new(&args.job, &topology, &layout, &traffic),
            link_mbit: args.link_mbit,
            bound_s: topology.bound_s(args.link_mbit),
            seal_s,
            plan_reader_s,
            plan_reader_bytes,
            workload: workload.name,
        })
    }
}

fn sizing_job(workload: &Workload, layout: &Layout, args: &PlanArgs, copies: Copies) -> sizing::Job {
    let steps =
        (2..=workload.versions.clamp(2, MAX_STEPS_SIZED)).map(|version| workload.changed_share(version));
    sizing::Job {
        model_bytes: workload.model_bytes,
        extents: layout.extent_count(),
        changed_share: steps.fold(0.0, f64::max),
        retain: args.retain.unwrap_or_else(|| workload.retain()),
        copies,
        archive_every: args.archive_every,
    }
}

/// A size as `reshard node` takes it, rounded up.
fn flag_size(bytes: u64) -> String {
    match bytes.div_ceil(1 << 20) {
        mib @ ..10_240 => format!("{mib}MiB"),
        mib => format!("{}GiB", mib.div_ceil(1 << 10)),
    }
}

impl LinkBytes {
    fn new(job: &JobArgs, topology: &Topology, layout: &Layout, traffic: &Traffic) -> Self {
        let extents = |host: &Host| host.ranks.clone().into_iter().flat_map(|rank| layout.extents_of(rank));
        let trainer_out = |host: &Host| {
            extents(host).map(|extent| layout.extent(extent).len).sum::<u64>()
                * (topology.copies - u64::from(host.is_store()))
        };
        let trainers = topology.hosts.iter().filter(|host| host.team == Some(Team::Writers));
        let readers = topology.hosts.iter().filter(|host| host.group().is_some());
        let reader_in = |host: &Host| if job.no_stagers { host.array_bytes } else { host.union_bytes };
        Self {
            trainer_out: trainers.map(trainer_out).max().unwrap_or(0),
            store_in: topology.store_ingress_bytes(),
            store_out: traffic.stores_send.div_ceil(topology.select(Host::is_store).len() as u64),
            reader_in: readers.map(reader_in).max().unwrap_or(0).max(traffic.host_receives),
            reader_out: traffic.host_sends,
        }
    }
}

/// Sorts `members`, each some ranks of a reader group, by their demands. Replicas are planned once.
fn demands(
    workload: &Workload,
    layout: &Layout,
    members: impl Iterator<Item = (usize, Vec<u32>)>,
) -> Result<Vec<Demanded>> {
    let mut replicas = BTreeMap::<_, u64>::new();
    for (group, ranks) in members {
        *replicas.entry((group, workload.groups[group].mesh.originals(ranks))).or_default() += 1;
    }
    let planned = replicas.par_iter().map(|((group, ranks), &members)| {
        let demand = demand(&workload.groups[*group].mesh, ranks)?;
        Ok(Demanded { hash: demand.hash(), members, plan: Plan::new(layout, &demand) })
    });
    let mut by_demand = BTreeMap::<_, Demanded>::new();
    for demanded in planned.collect::<Result<Vec<_>>>()? {
        by_demand
            .entry(demanded.hash)
            .and_modify(|same| same.members += demanded.members)
            .or_insert(demanded);
    }
    Ok(by_demand.into_values().collect())
}

fn demand(mesh: &Mesh, ranks: &BTreeSet<u32>) -> Result<Demand> {
    let demands =
        ranks.iter().map(|&rank| Demand::of(&shards(&mesh.parts(rank)))).collect::<Result<Vec<_>>>()?;
    Ok(Demand::of_host(&demands))
}

/// The most time and memory that the first reader of any group takes to get from its shards to its copies.
fn cost_of_one_reader(workload: &Workload, layout: &Layout) -> Result<(f64, u64)> {
    let plan = |shards: &[Shard]| {
        let plan = Plan::new(layout, &Demand::of(shards)?);
        ApplyPlan::new(layout, &plan, &View::bind(layout, shards)?).map(|copies| (plan, copies))
    };
    let mut most = (0.0f64, 0);
    for group in &workload.groups {
        let (shards, mut times, mut growths) = (shards(&group.mesh.parts(0)), Vec::new(), Vec::new());
        for _ in 0..READER_PASSES {
            trim_heap();
            let (bytes_before, started) = (resident_bytes(), Instant::now());
            let _plans = plan(&shards)?;
            times.push(started.elapsed());
            growths.push(resident_bytes().saturating_sub(bytes_before));
        }
        most = (most.0.max(median(times).as_secs_f64()), most.1.max(median(growths)));
    }
    Ok(most)
}

fn median<T: Ord + Copy>(mut values: Vec<T>) -> T {
    values.sort();
    values[values.len() / 2]
}

/// Gives the allocator's free pages back to the kernel, so that any that are used again count as growth.
fn trim_heap() {
    #[cfg(target_env = "gnu")]
    // SAFETY: the call takes no pointer, and touches no memory that is in use.
    unsafe {
        libc::malloc_trim(0);
    }
}

/// From a walk of the page tables: the running counters in `/proc/self/status` can be megabytes off.
fn resident_bytes() -> u64 {
    proc_bytes("/proc/self/smaps_rollup", "Rss:").unwrap_or(0)
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            workload,
            tensors,
            writers,
            readers,
            hosts,
            extents,
            intersections,
            demands,
            parcels,
            link_mbit,
            ..
        } = self;
        let LinkBytes { trainer_out, store_in, store_out, reader_in, reader_out } = self.link_bytes;
        let [disk, dense_disk, stage_memory] =
            [self.disk_bytes, self.dense_disk_bytes, self.stage_memory_bytes].map(flag_size);
        let archive = match self.archive_every {
            Some(_) => "--disk has room for all versions that may wait for a dead bucket",
            None => "none; a model that has one needs more --disk, which --archive-every counts",
        };
        let rows = [
            ("Workload", format!("{workload:?}: {writers} writers and {readers} readers on {hosts} hosts")),
            ("Model", format!("{} in {tensors} tensors and {extents} extents", Bytes(self.model_bytes))),
            ("Layout", format!("{}, sealed in {}", Bytes(self.layout_bytes as u64), time(self.seal_s))),
            ("Intersections", format!("{intersections} between writers' and readers' boxes")),
            ("Parcels", format!("{parcels} a version; distinct demands: {demands}")),
            (
                "Pulled",
                format!("{} needed; stores send {}", Bytes(self.needed_bytes), Bytes(self.store_sent_bytes)),
            ),
            ("Trainer link", format!("{} out", Bytes(trainer_out))),
            ("Store link", format!("{} in, {} out", Bytes(store_in), Bytes(store_out))),
            ("Reader link", format!("{} in, {} out", Bytes(reader_in), Bytes(reader_out))),
            ("Each store", format!("--disk {disk}, or {dense_disk} if every step may be dense")),
            ("Archive", archive.into()),
            ("Reader host", format!("--stage-memory {stage_memory}")),
            ("Link bound", format!("{} at {link_mbit} Mbit/s", time(self.bound_s))),
            (
                "One reader",
                format!("planned in {} and {}", time(self.plan_reader_s), Bytes(self.plan_reader_bytes)),
            ),
        ];
        let sites = self.sites.iter().map(|site| ("Site", site.to_string()));
        rows.into_iter().chain(sites).try_for_each(|(title, text)| writeln!(formatter, "{title:15}{text}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report(name: &str, no_relay: bool) -> Report {
        let job = JobArgs {
            workload: Some(name.into()),
            quick: false,
            set: Vec::new(),
            stores: None,
            no_stagers: false,
            no_relay,
        };
        Report::new(&PlanArgs {
            job,
            json: true,
            link_mbit: 375.0,
            retain: None,
            copies: 2,
            archive_every: None,
        })
        .unwrap()
    }

    #[test]
    fn the_main_job_adds_up() {
        let (model, relayed, direct) = (262_144_000, report("halvard", false), report("halvard", true));
        assert_eq!(relayed.intersections, 2000 * 256 * (256 + 32));
        assert_eq!((relayed.demands, relayed.needed_bytes), (3, 48 * model));
        assert_eq!((relayed.store_sent_bytes, direct.store_sent_bytes), (2 * model, 48 * model));
        assert_eq!((relayed.link_bytes.reader_in, relayed.link_bytes.reader_out), (model, model / 32 * 31));
    }

    #[test]
    fn each_site_takes_one_copy_and_keeps_it_between_its_hosts() {
        assert!(report("bulk", false).sites.is_empty());
        let (model, report) = (64 << 20, serde_json::json!(report("site-outage", false)));
        let [home, far] = [0, 1].map(|site| &report["sites"][site]);
        assert_eq!(
            (&report["store_sent_bytes"], &far["link"]["whole_bytes"]),
            (&(2 * model).into(), &model.into())
        );
        assert_eq!((&far["link"]["step_bytes"], home["link"].is_null()), (&(model / 8).into(), true));
        assert_eq!(far["link"]["steps_behind"], 8);
        // A far site keeps everything three times.
        assert_eq!([&home["keep_memory_bytes"], &far["keep_memory_bytes"]], [model * 3 / 16, model * 9 / 16]);
    }

    #[test]
    fn owners_level_the_links_of_fleets_with_unequal_demands() {
        for name in ["overlapping", "many-groups", "replicas", "experts", "pipeline-stages"] {
            let Report { link_bytes, model_bytes, store_sent_bytes, bound_s, .. } = report(name, false);
            let LinkBytes { store_out, reader_in, reader_out, .. } = link_bytes;
            let busiest_s = store_out.max(reader_in).max(reader_out) as f64 * 8.0 / 375e6;
            assert!(busiest_s < 1.1 * bound_s, "{name}: {link_bytes:?} against {bound_s} s");
            assert!(store_sent_bytes <= 2 * model_bytes, "{name}: {store_sent_bytes} of {model_bytes}");
        }
    }

    #[test]
    fn the_planner_and_the_benchmark_agree_on_demands() {
        for name in ["llama70b", "disjoint", "bulk"] {
            let job = JobArgs {
                workload: Some(name.into()),
                quick: false,
                set: Vec::new(),
                stores: None,
                no_stagers: false,
                no_relay: false,
            };
            let hosts = Topology::new(&Workload::load(&job).unwrap(), &job).hosts;
            let needed: u64 =
                hosts.iter().filter(|host| host.group().is_some()).map(|host| host.union_bytes).sum();
            assert_eq!(report(name, false).needed_bytes, needed, "{name}");
        }
    }
}
