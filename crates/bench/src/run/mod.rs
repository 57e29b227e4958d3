//! The coordinator: it leads all machines through a benchmark, and reports.

mod crew;
mod events;
mod fault;
mod gauge;
mod joins;
mod report;
mod round;
mod saving;
mod sites;
mod table;
mod timeline;

use std::{
    fs::{self, File},
    io::Write,
};

use crew::Crew;
use futures::future::join_all;
use report::Report;
use reshard_base::{Context, Error, Result, random_u64};
use reshard_client::Durability;
use reshard_client::LaunchId;
use reshard_lab::Network;
use round::{Record, Round};

use crate::{
    args::DurabilityArg,
    job::{Job, MODEL},
    rank::protocol::Order,
    share::{
        Share, all,
        rates::Rates,
        remote::{self, Follower, Lifeline},
        step::Step,
    },
    text::{self, Bytes, note},
    topology::Team,
    workload::Group,
};

/// Plays this machine's part in the run. Returns whether every read was right.
pub async fn run(job: &Job) -> Result<bool> {
    if let Network::Machines { machines, own: own @ 1.. } = &job.network {
        return remote::follow(job, machines, *own).await;
    }
    let (followers, mut lifelines): (_, Vec<_>) = join_followers(job).await?.into_iter().unzip();
    let crew = Share::new(job).map(|share| Crew::new(job, share, followers));
    let verdict = match &crew {
        Ok(crew) => tokio::select! {
            verdict = coordinate(crew) => verdict,
            Err(loss) = all(lifelines.iter_mut().map(Lifeline::hold)) => Err(loss),
        },
        Err(error) => Err(error.clone()),
    };
    join_all(lifelines.into_iter().map(|lifeline| lifeline.release(&verdict))).await;
    verdict
}

async fn join_followers(job: &Job) -> Result<Vec<((usize, Follower), Lifeline)>> {
    let Network::Machines { machines, .. } = &job.network else { return Ok(Vec::new()) };
    let endpoint = remote::endpoint(job, machines)?;
    if !job.workload.sites.is_empty() {
        note(
            "On separate machines, sites only name the nodes' places: their links are not capped, delayed or counted",
        );
    }
    progress(job, "Waiting for the other machines");
    let join = async |place: usize| {
        let (follower, lifeline) = Follower::join(job, &endpoint, &machines[place], place).await?;
        Ok(((place, follower), lifeline))
    };
    all((1..machines.len()).map(join)).await
}

async fn coordinate(crew: &Crew<'_>) -> Result<bool> {
    let job = crew.job;
    // Opened first, so that a wrong path doesn't cost a whole run.
    let create =
        |path| File::create(path).map_err(|error| Error::invalid(format!("cannot write {path:?}: {error}")));
    let timeline = job.args.timeline.as_ref().map(create).transpose()?;
    let mut times = job.args.times.as_ref().map(create).transpose()?;
    job.args.report.as_ref().map(create).transpose()?;
    let machines = if job.args.probe { probe(crew).await? } else { Vec::new() };
    start(crew).await?;

    let (mut report, mut last) = (Report { machines, ..Report::new(job) }, Record::default());
    let every_host = 0..job.topology.hosts.len();
    let mut baseline = crew.count(every_host.clone()).await?;
    let mut usage = crew.everywhere(Step::Measure).await?.usage;
    let mut crossed = crew.crossed()?;
    report.open_writers_s = crew.open_writers().await?;

    let (mut packing_overhead, mut earliest_ns, mut lasting) = (1.0, 0, fault::Lasting::default());
    for version in 1..=job.workload.last_version() {
        change_ranks(crew, version).await?;
        let round = Round::new(crew, version, baseline, packing_overhead);
        last = round.play(usage, earliest_ns).await.context(|| format!("version {version}"))?;
        lasting.carry_over(crew, &mut last).await?;
        packing_overhead = gauge::packing_overhead(job, &last).unwrap_or(packing_overhead);
        earliest_ns = last.start_ns() + job.workload.interval.as_nanos() as u64;
        usage = last.settled_usage[1].clone();
        if !last.faulted_hosts.is_empty() && lasting.is_empty() && !job.has_absentee_after(version) {
            let ready = crew.own.cluster.wait_ready(job.timeout()).await;
            ready.context(|| format!("after the faults of version {version}"))?;
            last.counters[1] = crew.count(every_host.clone()).await?;
        }
        last.crossed = [crossed, crew.crossed()?];
        crossed = last.crossed[1].clone();
        report.add(job, &last);
        crew.report_savings(&mut report, version == job.workload.last_version()).await?;
        let line = report.versions.last().expect("one was just added");
        progress(job, format!("Version {version} of {}: {line}", job.workload.last_version()));
        if let Some(path) = &job.args.report {
            let json = serde_json::to_vec(&report).expect("reports have a JSON form");
            fs::write(path, json).context(|| format!("cannot write {path:?}"))?;
        }
        if let Some(file) = &mut times {
            writeln!(file, "{}", timeline::times(job, &last)).context(|| "cannot write the ranks' times")?;
        }
        note_failures(job, &last);
        baseline = last.counters[1].clone();
    }
    text::print(&report, job.args.json)?;
    if let Some(mut file) = timeline {
        file.write_all(timeline::draw(job, &last).as_bytes()).context(|| "cannot write the timeline")?;
    }
    Ok(report.all_right())
}

/// Lets ranks leave, join and be replaced before a version. New writers open in its round.
async fn change_ranks(crew: &Crew<'_>, version: u64) -> Result<()> {
    let workload = &crew.job.workload;
    crew.everywhere(Step::Churn { version }).await?;
    let joining = workload.groups.iter().enumerate().filter(|(_, group)| group.from_version == version);
    let join = async |(place, group): (usize, &Group)| {
        let (team, version) = (Team::Readers(place), version - 1);
        crew.ask(team, Order::Open).await?;
        if group.loads_until.is_some() {
            crew.ask(team, Order::Prepare { version }).await?;
            crew.ask(team, Order::Read { version, wait: false }).await?;
        }
        Ok(())
    };
    all(joining.map(join)).await?;
    if workload.relaunches.contains_key(&version) {
        crew.everywhere(Step::RelaunchWriters { launch: LaunchId::draw(random_u64), version }).await?;
    }
    Ok(())
}

async fn probe(crew: &Crew<'_>) -> Result<Vec<Rates>> {
    progress(crew.job, "Probing the machines");
    crew.everywhere(Step::ProbeMachine).await?;
    let mut rates = crew.everywhere(Step::ProbeLink).await?.rates;
    rates.sort_by_key(|rates| rates.machine);
    progress(crew.job, table::rates(&rates).trim_end());
    Ok(rates)
}

/// Starts the nodes, configures the model and starts the ranks.
async fn start(crew: &Crew<'_>) -> Result<()> {
    let (job, cluster, workload) = (crew.job, &crew.own.cluster, &crew.job.workload);
    let readers = workload.readers();
    progress(
        job,
        format!(
            "{:?}: {} tensors ({}), {} writers and {readers} readers on {} hosts",
            workload.name,
            workload.tensor_count,
            Bytes(workload.model_bytes),
            workload.writers.ranks(),
            job.topology.hosts.len(),
        ),
    );
    progress(job, "Starting the nodes");
    crew.everywhere(Step::StartNodes { url: cluster.init().await?.reveal() }).await?;
    // Counting waits for each node on its own machine, where a failure comes with the node's log.
    crew.count(0..job.topology.hosts.len()).await?;
    cluster.wait_ready(job.timeout()).await?;

    let durability = match job.args.durability {
        DurabilityArg::Disk => Durability::Disk,
        DurabilityArg::Memory => Durability::Memory,
    };
    let (retain, timeout) = (job.workload.retain(), job.timeout());
    cluster
        .admin(|store| async move { store.configure(MODEL, Some(retain), Some(durability), None, timeout).await })
        .await?;

    progress(job, "Starting the ranks");
    crew.everywhere(Step::StartRanks { launch: LaunchId::draw(random_u64) }).await.map(drop)
}

fn note_failures(job: &Job, record: &Record) {
    let name = |host: &usize| &job.topology.hosts[*host].name;
    if let Some((host, error)) = record.failures.first() {
        note(format!(
            "Version {}: {} reads failed. One on {}: {error:?}",
            record.version,
            record.failures.len(),
            name(host)
        ));
    }
    if let Some((host, check)) = record.checks.iter().find(|(_, check)| check.wrong_bytes > 0) {
        note(format!(
            "Version {}: a reader on {} has {} wrong bytes",
            record.version,
            name(host),
            check.wrong_bytes
        ));
    }
}

fn progress(job: &Job, message: impl std::fmt::Display) {
    if !job.args.json {
        note(message);
    }
}
