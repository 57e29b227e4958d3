//! Making a copy for repair: whole from a store that has a sound one, or else chunk by chunk from damaged files.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use reshard_base::{Error, ErrorKind, Result};
use reshard_net::Connection;
use reshard_plan::CHUNK_BYTES;
use reshard_proto::{
    Durability, Seal,
    message::{DataRequest, DataResponse},
    salvage::{Remains, RepairOrder, recover_seal},
};
use reshard_session::expect;
use reshard_session::{PATIENCE, Session, exchange};

use super::{
    ExtentCopy, Store,
    fault::Fault,
    receive::{Arrival, check_arrival, read_chunks},
    share::Share,
};

/// Repair gets one part in this many of a busy store's time.
const SHARE_ONE_IN: u32 = 4;
/// The longest that repair gives way to live traffic, for each extent.
const YIELDS_AT_MOST: Duration = Duration::from_secs(2);

pub(super) fn repair_share() -> Share {
    Share::new(SHARE_ONE_IN, YIELDS_AT_MOST)
}

/// An extent that is in memory again, checked.
struct Rebuilt {
    seal: Seal,
    arrival: Arrival,
    /// Whether no store had it whole.
    pieced: bool,
}

/// The stores that a repair asks.
struct Sources<'a> {
    session: &'a Session,
    order: &'a RepairOrder,
    /// Why a store that may have had more didn't answer.
    silence: Option<String>,
}

impl Store {
    /// Makes sure that this store has a sound copy of an extent.
    pub async fn repair(self: &Arc<Self>, session: &Session, order: &RepairOrder) -> Result<()> {
        self.check_running()?;
        self.index.lock().note_repair(order.id);
        let work = async {
            if self.has_verified(order).await? {
                return Ok(());
            }
            let rebuilt = self.rebuild(Sources { session, order, silence: None }).await?;
            let len = u64::from(rebuilt.seal.len);
            self.keep(rebuilt, order.durability).await.map_err(|error| match error.kind {
                // The leader takes these two kinds for news of the sources.
                ErrorKind::NotFound | ErrorKind::Conflict => Error::unavailable(error.message),
                _ => error,
            })?;
            self.counters.repaired.fetch_add(len, Relaxed);
            Ok(())
        };
        self.repair_share.run(&self.traffic, work).await
    }

    /// The copy is about to be relied on, so one that was lying around is read back first.
    async fn has_verified(self: &Arc<Self>, order: &RepairOrder) -> Result<bool> {
        let Ok(copy) = self.find(order.id, order.digest) else { return Ok(false) };
        if copy.file.get().is_none() {
            return Ok(copy.is_as_durable_as(order.durability));
        }
        match self.verify(&copy).await {
            Ok(()) => Ok(true),
            Err(Fault::Failed(error)) => Err(error),
            Err(_) => Ok(false),
        }
    }

    async fn rebuild(self: &Arc<Self>, mut sources: Sources<'_>) -> Result<Rebuilt, Fault> {
        let RepairOrder { id, digest, .. } = *sources.order;
        for source in &sources.order.sources {
            match self.fetch_whole(&sources, source).await {
                Ok((seal, arrival)) => return Ok(Rebuilt { seal, arrival, pieced: false }),
                Err(Fault::Failed(error)) => return Err(error.into()),
                Err(_) => {}
            }
        }
        let (mut answering, remains) = sources.survey().await;
        let (mut seal, mut outlines) = (None, Vec::new());
        for remains in remains {
            match remains {
                Remains::Seal(found) => seal = Some(found),
                Remains::Nameless(files) => outlines.extend(files),
            }
        }
        let seal = self.blocking(move |_| seal.or_else(|| recover_seal(id, digest, &outlines))).await;
        let seal = seal.ok_or_else(|| sources.give_up("its seal"))?;
        let mut arrival = self.buffer_for(&seal).await?;
        for (chunk, bytes) in arrival.buffer.chunks_mut(CHUNK_BYTES).enumerate() {
            sources.fetch_chunk(&mut answering, &seal, chunk, bytes).await?;
        }
        tracing::info!("{id} was pieced together from damaged files");
        Ok(Rebuilt { seal, arrival, pieced: true })
    }

    async fn fetch_whole(&self, sources: &Sources<'_>, source: &str) -> Result<(Seal, Arrival), Fault> {
        let RepairOrder { id, digest, .. } = *sources.order;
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

    async fn keep(self: &Arc<Self>, rebuilt: Rebuilt, durability: Durability) -> Result<()> {
        let Rebuilt { seal, arrival, pieced } = rebuilt;
        let credit_bytes = self.index.lock().quarantined_bytes();
        // A file in quarantine is freed only for another file, even if the version asks for none.
        if durability == Durability::Memory && credit_bytes == 0 {
            return self.save(seal, arrival, durability).await;
        }
        self.blocking(move |store| {
            let Arrival { buffer, _counted } = arrival;
            let (written, memory) = (store.files.write(&seal, &buffer, credit_bytes), Some(Arc::new(buffer)));
            match written {
                Ok(file) => store.index.lock().insert(ExtentCopy::new(seal, memory, Some(file))),
                Err(_) if durability == Durability::Memory => {
                    store.index.lock().insert(ExtentCopy::new(seal, memory, None))?;
                    store.check_running()
                }
                Err(error) => {
                    // No store has the extent whole, so readers get it from memory until a disk has room.
                    if pieced {
                        store.index.lock().set_aside(ExtentCopy::new(seal, memory, None));
                    }
                    Err(error)
                }
            }
        })
        .await
    }
}

impl<'a> Sources<'a> {
    async fn ask(&self, source: &str, request: &DataRequest) -> Result<(Connection, DataResponse), Fault> {
        let connected = self.session.connect(source, 2 * PATIENCE).await;
        let mut connection = connected.map_err(|error| Fault::Unreachable(error.message))?;
        let response = exchange(&mut connection, request).await.map_err(of_source)?;
        Ok((connection, response))
    }

    /// The stores that answer, and what they know of the extent.
    async fn survey(&mut self) -> (Vec<&'a str>, Vec<Remains>) {
        let RepairOrder { id, digest, .. } = *self.order;
        let (mut answering, mut found) = (Vec::new(), Vec::new());
        for source in &self.order.sources {
            match self.ask(source, &DataRequest::Survey { id, digest }).await {
                Ok((_, DataResponse::Remains(Remains::Seal(seal)))) if seal.digest() != digest => {
                    self.silence = Some(format!("{source} sent another seal"));
                }
                Ok((connection, DataResponse::Remains(remains))) => {
                    connection.recycle();
                    answering.push(source.as_str());
                    found.push(remains);
                }
                Ok(_) => self.silence = Some(format!("the answer of {source} doesn't fit the request")),
                Err(fault) => self.silence = Some(Error::from(fault).message),
            }
        }
        (answering, found)
    }

    /// Fills `bytes` from the first store that has the chunk. A store that fails is taken off the list.
    async fn fetch_chunk(
        &mut self,
        answering: &mut Vec<&str>,
        seal: &Seal,
        chunk: usize,
        bytes: &mut [u8],
    ) -> Result<(), Fault> {
        for source in answering.clone() {
            match self.read_chunk(source, seal, chunk, bytes).await {
                Ok(()) => return Ok(()),
                Err(Fault::Absent(_)) => {}
                Err(fault) => {
                    self.silence = Some(Error::from(fault).message);
                    answering.retain(|other| *other != source);
                }
            }
        }
        Err(self.give_up(&format!("chunk {chunk}")))
    }

    async fn read_chunk(
        &self,
        source: &str,
        seal: &Seal,
        chunk: usize,
        bytes: &mut [u8],
    ) -> Result<(), Fault> {
        let request = DataRequest::ReadChunk { seal: seal.clone(), chunk: chunk as u32 };
        let (mut connection, _) = self.ask(source, &request).await?;
        connection.read_payload(bytes).await.map_err(of_source)?;
        connection.recycle();
        match seal.matches(chunk, bytes) {
            true => Ok(()),
            false => Err(Fault::Unreachable(format!("a chunk from {source} was damaged on its way"))),
        }
    }

    /// A part is absent only if every store has answered.
    fn give_up(&self, part: &str) -> Fault {
        let what = format!("{} can't be repaired: no store that answers has {part}", self.order.id);
        tracing::warn!(silence = self.silence, "{what}");
        match &self.silence {
            Some(why) => Fault::Unreachable(format!("{what}; {why}")),
            None => Fault::Absent(what),
        }
    }
}

/// Sorts an error from talking to another store.
fn of_source(error: Error) -> Fault {
    match error.kind {
        ErrorKind::NotFound => Fault::Absent(error.message),
        _ => Fault::Unreachable(error.message),
    }
}
