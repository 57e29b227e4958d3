//! Giving parity to the files of earlier releases, before anything new rests on them.

use std::sync::Arc;

use reshard_proto::chain::State;

use super::{
    ExtentCopy, Store,
    chain::Chain,
    fault::Fault,
    header::{DeltaFrame, Header},
};

impl Store {
    /// Writes the files of a state's chain that have no parity again, and frees them. That happens once for each chain,
    /// at the first delta after an upgrade. A file that is damaged goes into quarantine instead.
    pub(super) async fn add_parity(self: &Arc<Self>, state: State) -> Result<(), Fault> {
        let lacks_it = |copy: &&Arc<ExtentCopy>| copy.file.get().is_some_and(|file| !file.has_parity());
        let old: Vec<_> =
            self.index.lock().chain(state).iter().flat_map(Chain::copies).filter(lacks_it).cloned().collect();
        for copy in old {
            let turn = self.reading.turn_over_budget().await;
            let rewrite = move |store: &Self| {
                let _turn = turn;
                store.rewrite(&copy)
            };
            match self.blocking(rewrite).await {
                Err(Fault::Damaged(_)) => {}
                result => result?,
            }
        }
        Ok(())
    }

    fn rewrite(&self, copy: &Arc<ExtentCopy>) -> Result<(), Fault> {
        let (seal, link) = (copy.seal.clone(), copy.link.clone());
        // A disk that was sized for the earlier release may have no room for parity, and must take deltas all the same.
        let credit_bytes = self.files.used();
        let file = match &link {
            Some(link) => {
                let frame = DeltaFrame::of(link);
                let mut body = vec![0; frame.len()];
                frame.surround(&mut body);
                body[frame.delta()]
                    .copy_from_slice(&copy.with_file(&self.index, |old| old.read_delta(link))?);
                self.files
                    .write(&Header::of_delta(link), &body, credit_bytes)
                    .inspect(|file| file.never_reuse())?
            }
            None => {
                let mut buffer = self.reading.extent_buffer(&seal)?;
                let bytes = &mut buffer[..seal.len as usize];
                copy.with_file(&self.index, |old| old.read(&seal, 0, bytes))?;
                self.files.write(&Header::of_extent(&seal), bytes, credit_bytes)?
            }
        };
        Ok(self.index.lock().insert(ExtentCopy::of_file(seal, link, file, true))?)
    }
}
