//! One rank of one launch of a trainer.

use std::time::Duration;

use reshard_base::{ErrorKind, Result};
use reshard_client::{Commit, Durability, LaunchId, PublishOptions, Sources, Writer, WriterOptions};
use serde::{Deserialize, Serialize};

use super::{Client, Mark, TIMEOUT, saving::Waiting};
use crate::{
    models::{Cut, Edition, Model},
    record::{Call, Time},
};

const OPEN_WITHIN: Duration = Duration::from_secs(15);
/// A rank carries on after its first failure, as a careless trainer would. That must not commit.
const MAX_FAILURES: u32 = 2;
/// The meta of a publish that is meant to be refused.
pub(super) const NOT_JSON: &str = "{";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rank {
    pub model: Model,
    pub launch: u64,
    pub run: String,
    /// Its piece is its rank.
    pub cut: Cut,
}

impl Client {
    /// Gives the rank's writer, unless it failed to open.
    pub(super) async fn open(&self, job: &Rank) -> Result<Option<Writer>> {
        let Rank { model, launch, run, cut, .. } = job.clone();
        let (regions, rank, world_size) = (model.regions(cut), cut.piece, cut.pieces);
        let options = WriterOptions {
            succession: None,
            rank,
            world_size,
            launch: Some(LaunchId::draw(|| launch)),
            run: run.clone(),
            aliases: Vec::new(),
        };
        let from = self.now();
        let opened = self.store.writer(model.name(), model.shards(&regions), options, OPEN_WITHIN).await;
        let result = opened.as_ref().map(drop).map_err(Clone::clone);
        self.record(model, from, Call::Open { launch, run, rank, world_size, result })?;
        Ok(opened.ok())
    }

    pub(super) async fn train(&mut self, job: Rank) -> Result<()> {
        let Some(mut writer) = self.open(&job).await? else { return Ok(()) };
        let Rank { model, launch, cut, .. } = job;
        let (regions, rank, world_size) = (model.regions(cut), cut.piece, cut.pieces);
        let (mut buffers, mut edition, mut failures) =
            (model.buffers(&regions), Edition { launch, step: 0 }, 0);
        while failures < MAX_FAILURES {
            regions.iter().zip(&mut buffers).for_each(|(region, buffer)| model.fill(edition, region, buffer));
            let options = self.options(model, edition, rank).await?;
            let (from, version, pin) = (self.now(), options.version, options.pin.clone());
            self.record(model, from, Call::Publishing { edition, rank, version, pin })?;
            let sources = Sources::contiguous(buffers.iter().map(Vec::as_slice));
            writer.vouch();
            let commit = writer.publish(&sources, options, TIMEOUT).await;
            self.mark(Mark::TransferBegan)?;
            // The arrays are the trainer's again as soon as `publish` returns.
            buffers.iter_mut().for_each(|buffer| buffer.fill(0));
            match self.await_outcome(model, edition, from, commit).await? {
                true => self.note_progress()?,
                false => failures += 1,
            }
            self.pause(model.spec().pause_ms / u64::from(world_size.min(2))).await;
            edition.step += 1;
        }
        Ok(())
    }

    /// Only rank 0 gives `meta`, and `step` is a label that never changes, so that no disagreement can stop a mix of steps or
    /// launches from committing.
    async fn options(&mut self, model: Model, edition: Edition, rank: u32) -> Result<PublishOptions> {
        let plain = PublishOptions { step: Some(0), ..Default::default() };
        if self.one_in(500) {
            return Ok(PublishOptions { meta: Some(NOT_JSON.into()), ..plain });
        } else if rank > 0 {
            return Ok(plain);
        }
        let version = if self.one_in(30) { self.latest(model).await?.map(|latest| latest + 3) } else { None };
        let pinned = model.spec().durability == Durability::Disk && self.one_in(40);
        let pin = pinned.then(|| format!("step-{}-of-{:x}", edition.step, edition.launch));
        Ok(PublishOptions { version, pin, meta: serde_json::to_string(&edition).ok(), ..plain })
    }

    /// Gives whether the publish committed. In some launches it then waits for the saving too.
    pub(super) async fn await_outcome(
        &self,
        model: Model,
        edition: Edition,
        from: Time,
        commit: Result<Commit>,
    ) -> Result<bool> {
        loop {
            let result = match &commit {
                Ok(commit) => commit.wait_committed(TIMEOUT).await,
                Err(error) => Err(error.clone()),
            };
            self.record(model, from, Call::Published { edition, result: result.clone() })?;
            match (result, &commit) {
                (Err(error), Ok(_)) if error.kind == ErrorKind::Timeout => {
                    tokio::time::sleep(super::TEND_EVERY).await
                }
                (Ok(version), Ok(commit)) => {
                    let waiting = Waiting::of(edition.launch);
                    let saving = self.watch_saving(model, version, commit.clone(), waiting);
                    if waiting == Waiting::BeforePublishing {
                        // A panic is found in the log.
                        _ = saving.await;
                    }
                    return Ok(true);
                }
                _ => return Ok(false),
            }
        }
    }
}
