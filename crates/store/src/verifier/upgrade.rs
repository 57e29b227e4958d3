//! Writing the files of earlier releases again, where they are harder to mend than new ones.

use std::sync::Arc;

use reshard_wire::chain::{Link, State};

use super::Verifier;
use crate::{
    chain::Chain,
    chains::Part,
    copy::ExtentCopy,
    fault::Fault,
    file::{ExtentFile, HEADROOM_ONLY},
    header::{COUNT_MODULUS, DeltaFrame, Header},
};

impl Verifier {
    /// Writes the files of a state's chain that have no parity again, and frees them. That happens once for each chain,
    /// at the first delta after an upgrade. A file that is damaged goes into quarantine instead.
    pub(crate) async fn add_parity(self: &Arc<Self>, state: State) -> Result<(), Fault> {
        let lacks_it = |copy: &&Arc<ExtentCopy>| copy.file.get().is_some_and(|file| !file.has_parity());
        let old: Vec<_> = self
            .chains
            .index
            .lock()
            .chain(state)
            .iter()
            .flat_map(Chain::copies)
            .filter(lacks_it)
            .cloned()
            .collect();
        for copy in old {
            let turn = self.cache.reading.turn_over_budget().await;
            let rewrite = move |part: &Self| {
                let _turn = turn;
                part.rewrite(&copy)
            };
            match self.blocking(rewrite).await {
                Err(Fault::Damaged(_)) => {}
                result => result?,
            }
        }
        Ok(())
    }

    /// Writes a sound delta again if its link has a long count, so that its blocks line up with the other holder's.
    /// Tells whether it had one. If that fails the old file stays, and the next scrub tries again.
    pub(crate) async fn shorten_count(self: &Arc<Self>, copy: Arc<ExtentCopy>) -> bool {
        let is_long = copy.link.as_ref().is_some_and(|link| link.count >= COUNT_MODULUS);
        if is_long && let Err(Fault::Failed(error)) = self.blocking(move |part| part.rewrite(&copy)).await {
            tracing::debug!(%error, "can't write an earlier release's delta again");
        }
        is_long
    }

    fn rewrite(&self, copy: &Arc<ExtentCopy>) -> Result<(), Fault> {
        let seal = copy.seal.clone();
        let link = copy.link.clone().map(|link| Link { count: link.count % COUNT_MODULUS, ..link });
        // A disk that was sized for the earlier release may have no room for parity, and must take deltas all the same.
        let credit_bytes = if copy.file.get().is_some_and(ExtentFile::has_parity) {
            HEADROOM_ONLY
        } else {
            self.chains.files.used()
        };
        let file = match link.as_ref().zip(copy.link.as_ref()) {
            Some((link, old_link)) => {
                let frame = DeltaFrame::of(link);
                let mut body = vec![0; frame.len()];
                frame.surround(&mut body);
                body[frame.delta()]
                    .copy_from_slice(&copy.with_file(&self.chains.index, |old| old.read_delta(old_link))?);
                self.chains
                    .files
                    .write(&Header::of_delta(link), &body, credit_bytes)
                    .inspect(|file| file.never_reuse())?
            }
            None => {
                let mut buffer = self.cache.reading.extent_buffer(&seal)?;
                let bytes = &mut buffer[..seal.len as usize];
                copy.with_file(&self.chains.index, |old| old.read(&seal, 0, bytes))?;
                // It stays plain, as the other holder's file may.
                self.chains.files.write(&Header::of_extent(&seal), bytes, credit_bytes)?
            }
        };
        // The old file goes on the new one's word.
        let new = ExtentCopy::of_file(seal, link, file, true);
        self.read_back_or_free(&new)?;
        Ok(self.chains.index.lock().insert(new)?)
    }
}
