//! Two workers whose arrays are the same memory, as those of a host's replicas may be.

use std::{sync::Barrier, thread};

use reshard_base::Result;
use reshard_client::{Selector, Staged};

use super::{
    Client, TIMEOUT,
    arrays::Arrays,
    reader::{Habit, PAUSE_AFTER_FAILURE},
};
use crate::{
    models::{Cut, Model},
    record::{Call, Way},
};

impl Client {
    /// Both stage each version, and apply it at the same moment, each through a mapping of its own. If either
    /// succeeds, the memory must hold that version.
    pub(super) async fn share_memory(&mut self, model: Model, cut: Cut) -> Result<()> {
        let [mut ours, mut theirs] = Arrays::shared(model, &model.regions(cut))?;
        let (reader, partner) = (self.open_reader(&ours).await?, self.open_reader(&theirs).await?);
        let mut last = 0;
        loop {
            let Some(ready) = self.stage_next(&reader, model, Habit::Sharing, last).await? else {
                tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
                continue;
            };
            last = ready.staged.version().number;
            let stage = async |selector| partner.stage(selector, TIMEOUT).await;
            let Some(same) = self.resolve(model, Selector::Number(last), stage, Staged::version).await?
            else {
                continue;
            };
            if self.one_in(30) {
                ours.nick(&mut self.random);
            }
            let (from, start) = (self.now(), Barrier::new(2));
            let apply_both = async |into: &mut reshard_client::Destinations<'_>| {
                thread::scope(|scope| {
                    let other = scope.spawn(|| {
                        start.wait();
                        same.apply(&mut theirs.destinations())
                    });
                    start.wait();
                    ready.staged.apply(into).or(other.join().expect("`apply` doesn't panic"))
                })
            };
            if self.read_into(&mut ours, last, apply_both).await?.is_ok() {
                let were_patches = ready.staged.is_patches() && same.is_patches();
                self.record(model, from, Call::Came(if were_patches { Way::Shared } else { Way::Whole }))?;
                self.note_progress()?;
            }
        }
    }
}
