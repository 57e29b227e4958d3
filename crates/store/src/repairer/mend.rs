//! Making a copy for repair: from a store that can give all of it, or else piece by piece from damaged files.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use reshard_base::{Result, checksum};
use reshard_plan::{CHUNK_BYTES, Sum};
use reshard_session::{PeerCall, expect};
use reshard_transfer::fetch::Source;
use reshard_wire::{
    Durability, Seal,
    chain::{Ancestor, Condition, Link, State},
    message::{StoreRequest, StoreResponse},
    salvage::{Remains, Scraps, pairs, recover_seal},
};
use tokio::time::sleep;
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::{
    Repairer,
    sources::{Purpose, Sources, of_source},
};
use crate::{
    arrival::{Arrival, check_arrival},
    chain::Chain,
    chains::Part,
    coded::{join_chunk, max_slot_len},
    copy::ExtentCopy,
    fault::Fault,
    file::{ExtentFile, chunk_len},
};

/// How often the store tries again to replace the files in quarantine whose sound copies are only in memory.
const REPLACE_EVERY: Duration = Duration::from_secs(5);
/// The most files of one store that are tried for one chunk or delta.
const MAX_SCRAP_FILES: u32 = 4096;
/// So many of them are tried with every other. That covers a damaged file and its spoiled replacements.
const SCRAP_FILES_KEPT: u32 = 3;

/// What speaks for keeping a copy where room is short.
#[derive(Clone, Copy, Default)]
pub(crate) struct Mending {
    /// No store may have it sound.
    pub is_pieced: bool,
    /// No other store will take it.
    pub insists: bool,
}

impl Repairer {
    /// Gets a state whole. `own` is what this store has of it. Of a damaged file, only the bad chunks are fetched.
    /// `is_coded` is the form that its file must have.
    pub(super) async fn copy_whole(
        self: &Arc<Self>,
        (own, is_coded): (&Ancestor, Option<bool>),
        durability: Durability,
        insists: bool,
        sources: &mut Sources<'_>,
    ) -> Result<(), Fault> {
        let fetched = match own.whole {
            Condition::Damaged => None,
            _ => self.fetch_whole(own.state, durability, sources).await?,
        };
        let is_pieced = fetched.is_none();
        let (seal, arrival) = match fetched {
            Some(whole) => whole,
            // The writer has the bytes, and a search for every state of a lost chain would hold its commit up.
            None if sources.purpose == Purpose::HandOver && own.whole != Condition::Damaged => {
                return Err(self.chains.absent(own.state.id));
            }
            None => self.piece_together(own.state, sources).await?,
        };
        let (len, copy) = (seal.len, ExtentCopy::of_whole_as(seal, arrival.buffer, is_coded));
        self.keep_mended(copy, arrival.counted, durability, Mending { is_pieced, insists }).await?;
        self.repaired_bytes.fetch_add(len.into(), Relaxed);
        Ok(())
    }

    /// The extent from the first source that has it whole, if one does.
    async fn fetch_whole(
        &self,
        state: State,
        durability: Durability,
        sources: &mut Sources<'_>,
    ) -> Result<Option<(Seal, Arrival)>, Fault> {
        let request = StoreRequest::ReadExtent { id: state.id, digest: state.digest };
        let mut fetch = sources.ask_each(&sources.answering(), request);
        while let Some((Source { address: source, .. }, answer)) = fetch.next().await {
            let read = async {
                self.read_whole(state, durability, sources, source, answer.map_err(of_source)?).await
            };
            match read.await {
                Ok(whole) => return Ok(Some(whole)),
                Err(Fault::Failed(error)) => return Err(error.into()),
                Err(fault @ Fault::Unreachable(_)) => sources.drop_source(source, fault),
                Err(_) => {}
            }
        }
        Ok(None)
    }

    async fn read_whole(
        &self,
        State { id, digest }: State,
        durability: Durability,
        sources: &Sources<'_>,
        source: &str,
        (mut call, response): (PeerCall, StoreResponse),
    ) -> Result<(Seal, Arrival), Fault> {
        matches!(response, StoreResponse::CodedExtent(_)).then(|| call.expect_coded());
        let seal = expect!(response, StoreResponse::Extent(seal) | StoreResponse::CodedExtent(seal) => seal)
            .map_err(of_source)?;
        if seal.digest() != digest {
            return Err(Fault::Unreachable(format!("{source} sent another extent than {id}")));
        }
        if durability == Durability::Memory {
            // If that isn't enough, the wait for the buffer says so.
            _ = Box::pin(self.compactor.make_room_in_memory(seal.len.into())).await;
        }
        let mut arrival = self.cache.buffer_for(&seal).await?;
        let sums =
            sources.read_extent((source, &mut call), &self.chains.traffic, &mut arrival.buffer).await?;
        call.finish();
        check_arrival(&seal, &sums).map_err(of_source)?;
        Ok((seal, arrival))
    }

    async fn piece_together(
        self: &Arc<Self>,
        state: State,
        sources: &mut Sources<'_>,
    ) -> Result<(Seal, Arrival), Fault> {
        let lacks = |part: &str| Fault::Absent(format!("no store that answers has {part} of {}", state.id));
        tracing::info!(purpose = ?sources.purpose, "looking for the pieces of {}", state.id);
        let mut seal = self.chains.find_readable(state.id, state.digest).ok().map(|own| own.seal.clone());
        let mut outlines = Vec::new();
        for remains in sources.survey(state).await {
            match remains {
                Remains::Seal(found) => seal = Some(found),
                Remains::Nameless(files) => outlines.extend(files),
            }
        }
        let recover = move |_: &Self| seal.or_else(|| recover_seal(state.id, state.digest, &outlines));
        let seal = self.blocking(recover).await.ok_or_else(|| lacks("the seal"))?;
        let mut arrival = self.cache.buffer_for(&seal).await?;
        for (chunk, bytes) in arrival.buffer.chunks_mut(CHUNK_BYTES).enumerate() {
            let own_seal = seal.clone();
            match self.on_disk(move |part| part.chains.find_chunk(&own_seal, chunk)).await {
                Ok(own) => bytes.copy_from_slice(&own),
                Err(Fault::Failed(error)) => return Err(error.into()),
                Err(_) if sources.fetch_chunk(&seal, chunk, bytes).await => {}
                Err(_) => {
                    let pieced = self.piece_chunk_together(&seal, chunk, sources).await?;
                    bytes.copy_from_slice(&pieced.ok_or_else(|| lacks(&format!("chunk {chunk}")))?);
                }
            }
        }
        tracing::info!("{} was pieced together from damaged files", state.id);
        // A seal that no sound header gave has lost its sum.
        let add_sum =
            move |_: &Self| (Seal { linear_sum: Some(Sum::of_bytes(&arrival.buffer, 0)), ..seal }, arrival);
        Ok(self.blocking(add_sum).await)
    }

    /// Makes a delta from two damaged files, of which one may be this store's, and one may have lost its header.
    pub(super) async fn piece_delta_together(
        self: &Arc<Self>,
        link: &Link,
        sources: &mut Sources<'_>,
    ) -> Result<Option<Vec<u8>>> {
        let (request, own) = (|skip| StoreRequest::ReadScraps { link: link.clone(), skip }, link.clone());
        let find_own = move |part: &Self, skip| part.chains.find_scraps(&own, skip);
        let sum = link.sum;
        let join = move |[first, second]: [&Scraps; 2]| first.join(second, |bytes| checksum(bytes) == sum);
        self.join_files(link.len as usize, sources, request, find_own, join).await
    }

    /// Makes a chunk that is wrong in every file from two of them.
    async fn piece_chunk_together(
        self: &Arc<Self>,
        seal: &Seal,
        chunk: usize,
        sources: &mut Sources<'_>,
    ) -> Result<Option<Vec<u8>>> {
        let request = |skip| StoreRequest::ReadChunkScraps { seal: seal.clone(), chunk: chunk as u32, skip };
        let own = seal.clone();
        let find_own = move |part: &Self, skip| part.chains.find_chunk_scraps(&own, chunk, skip);
        let (len, sum) = (chunk_len(seal, chunk), seal.sums[chunk]);
        self.join_files(max_slot_len(len), sources, request, find_own, move |files| {
            join_chunk(files, len, sum)
        })
        .await
    }

    /// Has `join` try pairs of the scraps, of `len` bytes, that other stores give for `request`, and `find_own` here.
    ///
    /// A store can't tell which of its nameless files is the right one, so each is tried in turn. Only every store's first
    /// answers are kept for that: where both files are nameless, nothing would have told the checksum.
    async fn join_files(
        self: &Arc<Self>,
        len: usize,
        sources: &mut Sources<'_>,
        request: impl Fn(u32) -> StoreRequest,
        find_own: impl FnOnce(&Self, u32) -> Result<Scraps, Fault> + Clone + Send + 'static,
        join: impl Fn([&Scraps; 2]) -> Option<Vec<u8>> + Copy + Send + 'static,
    ) -> Result<Option<Vec<u8>>> {
        let (mut firsts, mut holders) = (Arc::<[Scraps]>::default(), sources.answering());
        for skip in 0..MAX_SCRAP_FILES {
            let mut scraps;
            (holders, scraps) = sources
                .fetch_scraps(holders, request(skip), len)
                .await
                .into_iter()
                .unzip::<_, _, _, Vec<_>>();
            let find_own = find_own.clone();
            match self.on_disk(move |part| find_own(part, skip)).await {
                Err(Fault::Failed(error)) => return Err(error),
                own => scraps.extend(own),
            }
            if scraps.is_empty() {
                break;
            }
            let (scraps, known) = (Arc::<[Scraps]>::from(scraps), firsts.clone());
            if skip < SCRAP_FILES_KEPT {
                firsts = known.iter().chain(scraps.iter()).cloned().collect();
            }
            let join = move |_: &Self| pairs(&known, &scraps).find_map(join);
            if let Some(found) = self.blocking(join).await {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// Keeps a copy that repair or a hand-over has made.
    ///
    /// It is listed even if it was fetched only as an ancestor, since its version may live, and lose its other copies.
    pub(crate) async fn keep_mended(
        self: &Arc<Self>,
        copy: Arc<ExtentCopy>,
        counted: TaskTrackerToken,
        durability: Durability,
        Mending { is_pieced, insists }: Mending,
    ) -> Result<()> {
        let credit_bytes = self.chains.index.lock().bytes_awaiting_repair();
        // A file in quarantine is freed only for another file, even if the version asks for none.
        if durability == Durability::Memory && credit_bytes == 0 {
            return self.chains.index.lock().insert_listed(copy);
        }
        self.blocking(move |part| {
            let _counted = counted;
            let saved = part.compactor.save_copied(&copy, credit_bytes, insists);
            saved.is_ok().then(|| part.read_back_if_suspect(&copy)).transpose()?;
            match saved {
                Err(error) if durability == Durability::Disk => {
                    // Readers get it from memory until a disk has room.
                    is_pieced.then(|| part.chains.index.lock().set_aside(copy));
                    Err(error)
                }
                _ => part.chains.index.lock().insert_listed(copy),
            }
        })
        .await
    }

    /// A disk that has spoiled a file may spoil its replacement too. The error then has the leader turn to another store.
    fn read_back_if_suspect(&self, copy: &Arc<ExtentCopy>) -> Result<()> {
        let is_in_doubt = copy.file.get().is_some_and(ExtentFile::is_in_doubt);
        if !is_in_doubt && self.chains.index.lock().damage_found() == 0 {
            return Ok(());
        }
        self.verifier.read_back_or_free(copy)
    }

    /// Writes the sound chains of damaged files to the disk and reads them back, where that failed at first or wasn't asked
    /// for. The leader sees a sound copy, so no repair would come back to them.
    pub(crate) async fn keep_replacing(self: Arc<Self>) {
        loop {
            sleep(REPLACE_EVERY).await;
            let chains = self.chains.index.lock().unproven_replacements();
            for chain in chains {
                if let Err(error) = self.blocking(move |part| part.save_replacement(&chain)).await {
                    tracing::warn!(%error, "can't replace a damaged file, and will try again");
                    break;
                }
            }
        }
    }

    fn save_replacement(&self, chain: &Chain) -> Result<()> {
        for copy in chain.copies().filter(|copy| !copy.is_on_disk()) {
            let credit_bytes = self.chains.index.lock().bytes_awaiting_repair();
            self.compactor.save_making_room(copy, credit_bytes)?;
            self.chains.index.lock().note_change(copy.seal.id);
        }
        for copy in chain.copies().filter(|copy| !copy.was_read_back.load(Relaxed)) {
            self.verifier.verify(copy)?;
        }
        self.chains.index.lock().free_replaced(chain.head().state());
        Ok(())
    }
}
