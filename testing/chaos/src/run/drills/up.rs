//! The default `reshard up` loses one node's folder. This is a small cluster of its own, on loopback.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::Stdio,
};

use fastrand::Rng;
use reshard_base::{Error, Result};
use reshard_client::{ConnectOptions, PublishOptions, Selector, Sources, Store, WriterOptions};
use reshard_kit::{Process, Scratch, command};
use rustix::process::Signal;
use serde::Deserialize;

use super::{Run, Step};
use crate::{
    load::RECOVER_WITHIN,
    models::{Edition, Model},
    record::Event,
    run::{disk, recovery::ASK_WITHIN},
};

const MODEL: Model = Model::Large;

/// What `reshard up --json` prints once it is ready.
#[derive(Deserialize)]
struct Ready {
    url: String,
    nodes: Vec<Node>,
}

#[derive(Deserialize)]
struct Node {
    dir: PathBuf,
}

impl Run<'_> {
    /// Loses two folders, one after the other. So the first must have been filled again.
    pub(super) fn lose_up_folder(&mut self, random: &mut Rng) -> Step<String> {
        let (folder, edition) =
            (Scratch::new(&std::env::temp_dir(), false)?, Edition { launch: random.u64(..), step: 0 });
        let (mut up, ready) = self.start_up(folder.path())?;
        self.bed.runtime.block_on(publish(&ready.url, edition))?;
        let lost = random.choose_multiple(0..ready.nodes.len(), 2);
        for node in &lost {
            self.stop_up(up)?;
            disk::remove(&ready.nodes[*node].dir)?;
            (up, _) = self.start_up(folder.path())?;
            let what = format!("`reshard up` without the folder of node {node}");
            self.require(Event::Loss, &what, |run| run.bed.runtime.block_on(verify(&ready.url, edition)))?;
        }
        self.stop_up(up)?;
        Ok(format!("nodes {lost:?} of `reshard up`"))
    }

    fn start_up(&mut self, folder: &Path) -> Step<(Process, Ready)> {
        let (mut up, printed) = (command(self.program)?, folder.join("printed"));
        up.args(["up", "--json", "--dir"])
            .arg(folder.join("up"))
            .env("RESHARD_RUNTIME_DIR", folder.join("run"));
        up.stdin(Stdio::null()).stdout(File::create(&printed).map_err(Error::from)?);
        let up = Process::spawn("`reshard up`".into(), up, &self.bed.cluster.log("up"))?;
        let ready = self.require(Event::Stall, "with at most one folder lost", |_| {
            serde_json::from_slice(&fs::read(&printed)?).map_err(|_| up.failure("is not ready"))
        })?;
        Ok((up, ready))
    }

    fn stop_up(&mut self, mut up: Process) -> Step {
        up.signal(Signal::TERM);
        self.require(Event::Stall, "after SIGTERM", |_| {
            up.exit_status().map(drop).ok_or_else(|| up.failure("runs on"))
        })
    }
}

async fn connect(url: &str) -> Result<Store> {
    let options = ConnectOptions { url: Some(url.to_owned()), no_node: true, ..Default::default() };
    Store::connect(options, RECOVER_WITHIN).await
}

async fn publish(url: &str, edition: Edition) -> Result<()> {
    let (store, regions) = (connect(url).await?, MODEL.whole());
    let buffers = Vec::from_iter(regions.iter().map(|region| MODEL.bytes(edition, region)));
    let mut writer =
        store.writer(MODEL.name(), MODEL.shards(&regions), WriterOptions::default(), RECOVER_WITHIN).await?;
    let sources = Sources::contiguous(buffers.iter().map(Vec::as_slice));
    writer.publish(&sources, PublishOptions::default(), RECOVER_WITHIN).await?;
    writer.close(RECOVER_WITHIN).await
}

/// The version has its bytes, and the cluster is healthy.
async fn verify(url: &str, edition: Edition) -> Result<()> {
    let store = connect(url).await?;
    for region in MODEL.whole() {
        let name = MODEL.shard(&region).name;
        let tensor = store.get(MODEL.name(), &name, Selector::Number(1), None, ASK_WITHIN).await?;
        if tensor.bytes != MODEL.bytes(edition, &region) {
            return Err(Error::invalid(format!("tensor {name:?} has wrong bytes")));
        }
    }
    let problems = store.status(ASK_WITHIN).await?.problems();
    if problems.is_empty() { Ok(()) } else { Err(Error::unavailable(problems.join("; "))) }
}
