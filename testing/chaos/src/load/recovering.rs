//! A rank that doesn't wait for its commits, and recovers from a failed publish as the documents say.
//!
//! The rank whose publish is refused hears of it at once, and the others only in their next publish. So they
//! open their new writers a step apart.

use reshard_base::Result;
use reshard_client::{Commit, PublishOptions, Sources};

use super::{
    Client, TIMEOUT,
    rank::{NOT_JSON, Rank},
};
use crate::{
    models::Edition,
    record::{Call, Time},
};

/// One publish in this many is made to fail, on each rank.
const FAIL_ONE_IN: u32 = 25;
/// A careless rank skips one publish in this many.
const SKIP_ONE_IN: u32 = 40;
/// After this many failures with no commit between them, the rank ends and its trainer is launched again.
const MAX_FAILURES_IN_A_ROW: u32 = 6;

/// How the ranks of one launch publish.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Manner {
    /// They give neither `step` nor `version`, and so must commit nothing.
    Plain,
    /// They give `step`, and go on with the next one after a failure.
    Stepped,
    /// They give `step`, and publish a step again if its call failed.
    Retrying,
    /// They give `step`, and now and then one skips a publish in silence.
    Careless,
}

impl Manner {
    pub const ALL: [Self; 4] = [Self::Plain, Self::Stepped, Self::Retrying, Self::Careless];

    /// A launch's number tells its manner, so that the record needn't.
    pub fn of(launch: u64) -> Self {
        Self::ALL[(launch % Self::ALL.len() as u64) as usize]
    }
}

impl Client {
    pub(super) async fn train_and_recover(&mut self, job: Rank) -> Result<()> {
        let (model, rank, regions) = (job.model, job.cut.piece, job.model.regions(job.cut));
        let Some(mut writer) = self.open(&job).await? else { return Ok(()) };
        let (manner, mut buffers) = (Manner::of(job.launch), model.buffers(&regions));
        let (mut steps, mut retry, mut failures) = (0.., None, 0);
        let mut unheard: Option<(Edition, Time, Commit)> = None;
        while let Some(step) = retry.take().or_else(|| steps.next()) {
            self.pause(model.spec().pause_ms).await;
            if manner == Manner::Careless && self.one_in(SKIP_ONE_IN) {
                continue;
            }
            let edition = Edition { launch: job.launch, step };
            regions.iter().zip(&mut buffers).for_each(|(region, buffer)| model.fill(edition, region, buffer));
            let (from, options) = (self.now(), self.recovering_options(edition, rank));
            self.record(model, from, Call::Publishing { edition, rank, version: None, pin: None })?;
            let sources = Sources::contiguous(buffers.iter().map(Vec::as_slice));
            let published = writer.publish(&sources, options, TIMEOUT).await;
            if let Some((edition, from, commit)) = unheard.take()
                && self.await_outcome(model, edition, from, Ok(commit)).await?
            {
                self.note_progress()?;
                failures = 0;
            }
            let error = match published {
                Ok(commit) => {
                    unheard = Some((edition, from, commit));
                    continue;
                }
                Err(error) => error,
            };
            self.await_outcome(model, edition, from, Err(error)).await?;
            drop(writer);
            failures += 1;
            if failures == MAX_FAILURES_IN_A_ROW {
                break;
            }
            let Some(next) = self.open(&job).await? else { break };
            writer = next;
            retry = (manner == Manner::Retrying).then_some(step);
        }
        Ok(())
    }

    /// Only rank 0 gives `meta`, so that it can't reveal that the ranks are out of step.
    fn recovering_options(&mut self, edition: Edition, rank: u32) -> PublishOptions {
        let meta = match self.one_in(FAIL_ONE_IN) {
            true => Some(NOT_JSON.into()),
            false => serde_json::to_string(&edition).ok().filter(|_| rank == 0),
        };
        let step = (Manner::of(edition.launch) != Manner::Plain).then_some(edition.step.into());
        PublishOptions { meta, step, ..Default::default() }
    }
}
