//! The benchmark's end of one rank.

use std::{collections::HashSet, process::Stdio, time::Duration};

use reshard_base::{Error, Result};
use reshard_client::LaunchId;
use reshard_lab::{Cluster, Process};
use reshard_net::Role;
use serde::Serialize;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    process::{ChildStdin, ChildStdout},
    time::timeout,
};

use crate::{
    job::{Job, MODEL},
    rank::{
        data::Data,
        protocol::{ReaderSetup, Reply, Setup, WriterSetup},
    },
    topology::Team,
    workload::Part,
};

const MAX_REPLY_BYTES: u64 = 64 << 10;
/// How long a rank that has closed its pipes gets to finish its log and end.
const LAST_WORDS: Duration = Duration::from_secs(2);

pub struct RankProcess {
    pub host: usize,
    pub process: Process,
    input: ChildStdin,
    output: BufReader<ChildStdout>,
    patience: Duration,
    pub rank: u32,
    has_read: bool,
}

impl RankProcess {
    pub fn spawn(job: &Job, cluster: &Cluster, host: usize, team: Team, rank: u32) -> Result<Self> {
        let host_name = &job.topology.hosts[host].name;
        let (role, name) = match team {
            Team::Writers => (Role::Writer, format!("writer {rank} on {host_name}")),
            Team::Readers(group) => (
                Role::Reader,
                format!("reader {rank} of {:?} on {host_name}", job.workload.groups[group].name),
            ),
        };
        let mut command = cluster.command_on(host, &job.rank_program(), role)?;
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = Process::spawn(name, command, &cluster.log(&format!("{host_name}.rank-{rank}")))?;
        let (input, output) = process.take_pipes().expect("both were asked for as pipes");
        let (input, output) = (ChildStdin::from_std(input)?, BufReader::new(ChildStdout::from_std(output)?));
        Ok(Self { host, process, input, output, patience: job.patience(), rank, has_read: false })
    }

    /// Tells the rank who it is from this version on, and waits until it has connected.
    pub async fn set_up(
        &mut self,
        job: &Job,
        team: Team,
        launch: Option<LaunchId>,
        version: u64,
    ) -> Result<Reply> {
        let (workload, mesh) = (&job.workload, team.mesh(&job.workload, version));
        let writer = || WriterSetup {
            rank: self.rank,
            world_size: mesh.ranks(),
            launch: launch.expect("writers start in a launch").to_string(),
            run: "bench".into(),
        };
        let parts = mesh.parts(self.rank);
        let reader = || {
            let earlier_ranks =
                job.topology.hosts[self.host].ranks.iter().take_while(|&&rank| rank != self.rank);
            let taken: HashSet<Part> = earlier_ranks.flat_map(|&rank| mesh.parts(rank)).collect();
            let Team::Readers(group) = team else { unreachable!("writers have no such setup") };
            ReaderSetup {
                rank: self.rank,
                starts_with: job.workload.groups[group].starts_with,
                counted: parts.iter().map(|part| !taken.contains(part)).collect(),
            }
        };
        let setup = Setup {
            model: MODEL.to_owned(),
            writer: (team == Team::Writers).then(writer),
            reader: (team != Team::Writers).then(reader),
            no_node: job.topology.hosts[self.host].node.is_none(),
            no_delta: job.args.no_delta,
            timeout_s: job.timeout().as_secs(),
            data: Data::of(workload),
            parts,
        };
        self.tell(&setup).await?;
        self.hear().await
    }

    pub async fn tell(&mut self, message: &impl Serialize) -> Result<()> {
        let line = serde_json::to_string(message).expect("orders have a JSON form") + "\n";
        match timeout(self.patience, self.input.write_all(line.as_bytes())).await {
            Ok(Ok(())) => Ok(()),
            Ok(Err(_)) => Err(self.ended().await),
            Err(_) => Err(self.stuck()),
        }
    }

    pub async fn hear(&mut self) -> Result<Reply> {
        let mut reply = self.next_reply().await?;
        if let Reply::Read(read) = &mut reply {
            read.is_first = !std::mem::replace(&mut self.has_read, true);
        }
        Ok(reply)
    }

    async fn next_reply(&mut self) -> Result<Reply> {
        let mut line = Vec::new();
        match timeout(self.patience, (&mut self.output).take(MAX_REPLY_BYTES).read_until(b'\n', &mut line))
            .await
        {
            Ok(Ok(1..)) => serde_json::from_slice(&line).map_err(|error| {
                let start: String = String::from_utf8_lossy(&line).chars().take(80).collect();
                self.process.failure(format!("printed {start:?}, which is no reply: {error}"))
            }),
            Ok(_) => Err(self.ended().await),
            Err(_) => Err(self.stuck()),
        }
    }

    async fn ended(&mut self) -> Error {
        match timeout(LAST_WORDS, self.process.wait()).await {
            Ok(status) => self.process.failure(format!("ended ({status})")),
            Err(_) => self.process.failure("closed its pipe"),
        }
    }

    fn stuck(&self) -> Error {
        self.process.failure(format!("is stuck: it has not answered for {} s", self.patience.as_secs()))
    }
}
