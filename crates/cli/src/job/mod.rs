//! `reshard job`: a cluster that lasts as long as one batch job, on hosts that share only their environment.
//!
//! The cluster's key follows from the job's secret. So `job node` can't be pointed at a lasting cluster, whose disks
//! only an operator may format.

mod adopt;
mod ending;
mod folder;
mod lasting;
mod node;

use std::{env, ffi::OsString, time::Duration};

use reshard_base::{Error, Result};
use reshard_client::{ConnectOptions, Store};
use reshard_net::Url;
use tokio::time::{Instant, sleep};

use crate::{
    client::parse_seconds,
    init::{FewVoters, check_addresses},
    output, runtime,
};

const SECRET_VARIABLE: &str = "RESHARD_JOB_SECRET";
const MIN_SECRET_BYTES: usize = 32;
const PROBE_TIME: Duration = Duration::from_secs(2);
const PROBE_PAUSE: Duration = Duration::from_millis(100);

#[derive(clap::Subcommand)]
pub enum JobCommand {
    /// Run this host's node, start it again if it dies, and delete its folder once the job has no use for it
    Node(node::NodeArgs),
    /// Wait until every host's node is ready, and print the admin's URL
    Url {
        #[command(flatten)]
        job: Job,
        /// The longest wait
        #[arg(long, value_name = "SECONDS", value_parser = parse_seconds, default_value = "300")]
        timeout: Duration,
        #[command(flatten)]
        few_voters: FewVoters,
    },
    /// Restore each model's newest archived version, if there is one, and archive the model from now on
    Resume(lasting::ResumeArgs),
    /// End all changes to the models that have an archive, archive their last versions, and wait for all that are due
    Finish(lasting::FinishArgs),
    /// Become a program that adopts its descendants' orphans, so that a scheduler still finds and signals them
    Adopt(adopt::AdoptArgs),
}

#[derive(clap::Args)]
pub struct Job {
    /// One address on each host, in the same order everywhere. All need the same $RESHARD_JOB_SECRET too
    #[arg(
        long,
        env = "RESHARD_JOB_HOSTS",
        required = true,
        value_delimiter = ',',
        value_name = "HOST:PORT,..."
    )]
    hosts: Vec<String>,
}

impl Job {
    fn voters(&self) -> &[String] {
        &self.hosts[..if self.hosts.len() >= 5 { 5 } else { self.hosts.len().min(3) }]
    }

    fn admin(&self) -> Result<Url> {
        check_addresses("host", &self.hosts)?;
        if self.hosts.len() < 2 {
            return Err(Error::invalid(
                "one host can't hold two copies of a version; use `reshard up` there",
            ));
        }
        let secret = env::var(SECRET_VARIABLE).unwrap_or_default();
        if secret.len() < MIN_SECRET_BYTES {
            return Err(Error::invalid(format!(
                "set ${SECRET_VARIABLE} to {MIN_SECRET_BYTES} or more random characters, drawn anew for each job"
            )));
        }
        Ok(Url::from_secret(self.voters().to_vec(), false, secret.as_bytes()))
    }
}

pub fn job(command: JobCommand, program: &[OsString]) -> Result<u8> {
    match command {
        JobCommand::Node(args) => runtime::block_on(node::node(args, program)).map(|()| 0),
        JobCommand::Url { job, timeout, few_voters } => runtime::run(print_url(&job, timeout, &few_voters)),
        JobCommand::Resume(args) => runtime::run(lasting::resume(args)),
        JobCommand::Finish(args) => runtime::run_for_code(lasting::finish(args)),
        JobCommand::Adopt(args) => adopt::adopt(args),
    }
}

async fn print_url(job: &Job, timeout: Duration, few_voters: &FewVoters) -> Result<()> {
    let (admin, start) = (job.admin()?, Instant::now());
    few_voters.check(job.voters().len(), "give the job three hosts")?;
    while let Err(obstacle) = check_ready(job, &admin).await {
        if start.elapsed() >= timeout {
            return Err(Error::timeout(format!("the job's cluster did not start: {obstacle}")));
        }
        sleep(PROBE_PAUSE).await;
    }
    output::print(&admin.reveal())
}

async fn connect(admin: &Url) -> Result<Store> {
    let options = ConnectOptions { url: Some(admin.reveal()), no_node: true, ..Default::default() };
    Store::connect(options, PROBE_TIME).await
}

async fn check_ready(job: &Job, admin: &Url) -> Result<()> {
    let nodes = connect(admin).await?.status(PROBE_TIME).await?.nodes;
    let is_ready = |host: &String| nodes.iter().any(|node| node.address == *host && node.alive && node.ready);
    match job.hosts.iter().find(|host| !is_ready(host)) {
        Some(host) => Err(Error::unavailable(format!("the node at {host} is not ready"))),
        None => Ok(()),
    }
}
