//! Making a whole copy for repair: from a store that can give all of it, or else chunk by chunk from damaged files.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use reshard_base::Result;
use reshard_plan::CHUNK_BYTES;
use reshard_proto::{
    Durability, Seal,
    chain::{Ancestor, Condition, State},
    message::{DataRequest, DataResponse},
    salvage::{Remains, recover_seal},
};
use reshard_session::expect;
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::{
    ExtentCopy, Store,
    fault::Fault,
    receive::{Arrival, check_arrival, read_chunks},
    sources::{Sources, of_source},
};

impl Store {
    /// Gets a state whole. `own` is what this store has of it. Of a damaged file, only the bad chunks are fetched.
    pub(super) async fn copy_whole(
        self: &Arc<Self>,
        own: &Ancestor,
        durability: Durability,
        sources: &mut Sources<'_>,
    ) -> Result<(), Fault> {
        let mut fetched = None;
        for source in sources.answering().into_iter().filter(|_| own.whole != Condition::Damaged) {
            match self.fetch_whole(own.state, sources, source).await {
                Ok(whole) => fetched = Some(whole),
                Err(Fault::Failed(error)) => return Err(error.into()),
                Err(_) => continue,
            }
            break;
        }
        let is_pieced = fetched.is_none();
        let (seal, arrival) = match fetched {
            Some(whole) => whole,
            None => self.piece_together(own.state, sources).await?,
        };
        let (len, copy) = (seal.len, ExtentCopy::of_whole(seal, arrival.buffer));
        self.keep_mended(copy, arrival.counted, durability, is_pieced).await?;
        self.counters.repaired.fetch_add(len.into(), Relaxed);
        Ok(())
    }

    async fn fetch_whole(
        &self,
        State { id, digest }: State,
        sources: &Sources<'_>,
        source: &str,
    ) -> Result<(Seal, Arrival), Fault> {
        let (mut connection, response) = sources.ask(source, &DataRequest::ReadExtent { id, digest }).await?;
        let seal = expect!(response, DataResponse::Extent(seal) => seal).map_err(of_source)?;
        if seal.digest() != digest {
            return Err(Fault::Unreachable(format!("{source} sent another extent than {id}")));
        }
        let mut arrival = self.buffer_for(&seal).await?;
        let sums = read_chunks(&mut connection, &mut arrival.buffer).await.map_err(of_source)?;
        connection.recycle();
        check_arrival(&seal, &sums).map_err(of_source)?;
        Ok((seal, arrival))
    }

    async fn piece_together(
        self: &Arc<Self>,
        state: State,
        sources: &mut Sources<'_>,
    ) -> Result<(Seal, Arrival), Fault> {
        let lacks = |part: &str| Fault::Absent(format!("no store that answers has {part} of {}", state.id));
        let mut seal = self.find_readable(state.id, state.digest).ok().map(|own| own.seal.clone());
        let mut outlines = Vec::new();
        for remains in sources.survey(state).await {
            match remains {
                Remains::Seal(found) => seal = Some(found),
                Remains::Nameless(files) => outlines.extend(files),
            }
        }
        let recover = move |_: &Self| seal.or_else(|| recover_seal(state.id, state.digest, &outlines));
        let seal = self.blocking(recover).await.ok_or_else(|| lacks("the seal"))?;
        let mut arrival = self.buffer_for(&seal).await?;
        for (chunk, bytes) in arrival.buffer.chunks_mut(CHUNK_BYTES).enumerate() {
            let own_seal = seal.clone();
            match self.blocking(move |store| store.find_chunk(&own_seal, chunk)).await {
                Ok(own) => bytes.copy_from_slice(&own),
                Err(Fault::Failed(error)) => return Err(error.into()),
                Err(_) if sources.fetch_chunk(&seal, chunk, bytes).await => {}
                Err(_) => return Err(lacks(&format!("chunk {chunk}"))),
            }
        }
        tracing::info!("{} was pieced together from damaged files", state.id);
        Ok((seal, arrival))
    }

    /// Keeps a copy that repair has made, without listing it. `is_pieced` tells that no store may have it sound.
    pub(super) async fn keep_mended(
        self: &Arc<Self>,
        copy: Arc<ExtentCopy>,
        counted: TaskTrackerToken,
        durability: Durability,
        is_pieced: bool,
    ) -> Result<()> {
        let credit_bytes = self.index.lock().quarantined_bytes();
        // A file in quarantine is freed only for another file, even if the version asks for none.
        if durability == Durability::Memory && credit_bytes == 0 {
            return self.index.lock().insert(copy);
        }
        self.blocking(move |store| {
            let _counted = counted;
            match copy.save(&store.files, credit_bytes) {
                Err(error) if durability == Durability::Disk => {
                    // Readers get it from memory until a disk has room.
                    is_pieced.then(|| store.index.lock().set_aside(copy));
                    Err(error)
                }
                _ => store.index.lock().insert(copy),
            }
        })
        .await
    }
}
