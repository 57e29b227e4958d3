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
    models::Stamp,
    record::{Call, Time},
};

/// One publish in this many is made to fail, on each rank.
const FAIL_ONE_IN: u32 = 25;
/// And one in this many is skipped.
const SKIP_ONE_IN: u32 = 100;
/// After this many failures with no commit between them, the rank ends and its trainer is launched again.
const MAX_FAILURES_IN_A_ROW: u32 = 4;

/// Half of the launches give `step`.
fn gives_step(launch: u64) -> bool {
    launch.is_multiple_of(2)
}

impl Client {
    pub(super) async fn train_and_recover(&mut self, job: Rank) -> Result<()> {
        let (model, rank, regions) = (job.model, job.cut.piece, job.model.regions(job.cut));
        let Some(mut writer) = self.open(&job).await? else { return Ok(()) };
        let (mut buffers, mut failures) = (model.buffers(&regions), 0);
        let mut unheard: Option<(Stamp, Time, Commit)> = None;
        for step in 0.. {
            self.pause(model.spec().pause_ms).await;
            // Only `step` can reveal a publish that is skipped in silence.
            if gives_step(job.launch) && self.one_in(SKIP_ONE_IN) {
                continue;
            }
            let stamp = Stamp { launch: job.launch, step };
            regions.iter().zip(&mut buffers).for_each(|(region, buffer)| model.fill(stamp, region, buffer));
            let (from, options) = (self.now(), self.recovering_options(stamp, rank));
            self.record(model, from, Call::Publishing { stamp, rank, version: None, pin: None })?;
            let sources = Sources::contiguous(buffers.iter().map(Vec::as_slice));
            let published = writer.publish(&sources, options, TIMEOUT).await;
            if let Some((stamp, from, commit)) = unheard.take()
                && self.await_outcome(model, stamp, from, Ok(commit)).await?
            {
                self.note_progress()?;
                failures = 0;
            }
            match published {
                Ok(commit) => unheard = Some((stamp, from, commit)),
                Err(error) => {
                    self.await_outcome(model, stamp, from, Err(error)).await?;
                    failures += 1;
                    drop(writer);
                    if failures == MAX_FAILURES_IN_A_ROW {
                        break;
                    }
                    let Some(next) = self.open(&job).await? else { break };
                    writer = next;
                }
            }
        }
        Ok(())
    }

    /// Only rank 0 gives `meta`, so that it can't reveal that the ranks are out of step.
    fn recovering_options(&mut self, stamp: Stamp, rank: u32) -> PublishOptions {
        let meta = match self.one_in(FAIL_ONE_IN) {
            true => Some(NOT_JSON.into()),
            false => serde_json::to_string(&stamp).ok().filter(|_| rank == 0),
        };
        PublishOptions {
            meta,
            step: gives_step(stamp.launch).then_some(stamp.step.into()),
            ..Default::default()
        }
    }
}
