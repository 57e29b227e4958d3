//! Streams a held version's tensors into files that nobody sees yet.

use std::{
    num::NonZeroU64,
    os::unix::fs::FileExt,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, future::try_join_all, stream};
use reshard_base::{Context, Error, Result};
use reshard_client::{DType, Destinations, Held, Shard};
use reshard_files::{Draft, ORDINARY};
use reshard_memory::Memory;
use reshard_objects::Upload;
use rustix::fs::{Advice, fadvise};
use tokio_util::task::AbortOnDropHandle;

use super::{
    batches::{Batch, batches},
    header::Header,
    stacks::Stacks,
    volume::{Remote, Staged, Volume},
};
use crate::{Caller, Progress};

/// Together these bound the memory of an export's reads, whatever the size of the model or of a tensor.
const BATCH_BYTES: u64 = 16 << 20;
const BATCHES_IN_FLIGHT: usize = 6;

#[derive(Clone)]
pub struct Weights {
    pub held: Arc<Held>,
    pub stacks: Arc<Stacks>,
    pub caller: Caller,
}

/// The reads that fill some local files, which the workers take in turn.
struct Work {
    /// Each file, with the length of its header.
    files: Vec<(Draft, u64)>,
    /// Each batch, with the index of its file.
    batches: Vec<(usize, Batch)>,
    next: AtomicUsize,
}

impl Weights {
    pub async fn stage(&self, volume: &Volume, files: &[(&Path, &Header)]) -> Result<Vec<Staged>> {
        match volume {
            Volume::Local => self.write(files).await,
            Volume::Remote(remote) => self.upload(remote, files).await,
        }
    }

    async fn read(&self, batch: &Batch, mut buffer: &mut [u8]) -> Result<()> {
        let (mut shards, mut arrays) = (Vec::new(), Vec::new());
        for shard in &batch.shards {
            let array = buffer.split_off_mut(..shard.bytes() as usize).expect("a batch is its shards");
            let Some(stack) = self.stacks.get(&shard.name) else {
                shards.push(shard.clone());
                arrays.push(array);
                continue;
            };
            let parts =
                [Shard { dtype: DType::F8E4M3, ..shard.clone() }, stack.scales_of(shard, self.held.layout())];
            let [mut codes, mut scales] = parts.each_ref().map(|part| vec![0; part.bytes() as usize]);
            self.read_stored(&parts, vec![&mut codes, &mut scales]).await?;
            tokio::task::block_in_place(|| stack.dequantise((shard, &codes), (&parts[1], &scales), array));
        }
        self.read_stored(&shards, arrays).await
    }

    async fn read_stored(&self, shards: &[Shard], arrays: Vec<&mut [u8]>) -> Result<()> {
        if shards.is_empty() {
            return Ok(());
        }
        self.held.read(shards, &mut Destinations::contiguous(arrays), self.caller.bulk_timeout).await
    }

    /// An upload takes its bytes in order. The next file's reads begin while the last one's parts are in flight.
    async fn upload(&self, remote: &Remote, files: &[(&Path, &Header)]) -> Result<Vec<Staged>> {
        let read = |batch: Batch| {
            let weights = self.clone();
            spawn(async move {
                let mut memory = Memory::private(batch.bytes as usize)?;
                weights.read(&batch, &mut memory).await.map(|()| Bytes::from_owner(memory))
            })
        };
        let all = files.iter().flat_map(|(_, header)| batches(&header.entries, BATCH_BYTES));
        let (mut reads, mut uploads) = (stream::iter(all).map(read).buffered(BATCHES_IN_FLIGHT), Vec::new());
        for (path, header) in files {
            let (head, mut missing) = (header.encode()?, header.data_bytes());
            let upload = uploads.push_mut(remote.upload(path, head.len() as u64 + missing));
            upload.write(head.into()).await?;
            while missing > 0 {
                let bytes = reads.try_next().await?.expect("the batches cover every file");
                let length = bytes.len() as u64;
                upload.write(bytes).await?;
                missing -= length;
                (self.caller.progress)(Progress::Moved(length));
            }
            upload.end().await?;
            // Otherwise an export of many small files would try them all on a server that is gone.
            uploads.iter_mut().try_for_each(Upload::check)?;
        }
        (self.caller.progress)(Progress::Step("finishing"));
        try_join_all(uploads.iter_mut().map(Upload::flush)).await?;
        Ok(uploads.into_iter().map(Staged::Large).collect())
    }

    async fn write(&self, files: &[(&Path, &Header)]) -> Result<Vec<Staged>> {
        let mut work = Work { files: Vec::new(), batches: Vec::new(), next: AtomicUsize::new(0) };
        for (file, (path, header)) in files.iter().enumerate() {
            let head = header.encode()?;
            work.files.push((Draft::with_bytes(path, ORDINARY, &head)?, head.len() as u64));
            work.batches.extend(batches(&header.entries, BATCH_BYTES).into_iter().map(|batch| (file, batch)));
        }
        let work = Arc::new(work);
        let workers = work.batches.len().min(BATCHES_IN_FLIGHT);
        try_join_all((0..workers).map(|_| spawn(self.clone().fill(work.clone())))).await?;
        (self.caller.progress)(Progress::Step("syncing"));
        let work = Arc::into_inner(work).expect("the workers have ended");
        Ok(work.files.into_iter().map(|(draft, _)| Staged::File(draft)).collect())
    }

    async fn fill(self, work: Arc<Work>) -> Result<()> {
        let mut memory = Memory::private(BATCH_BYTES as usize)?;
        while let Some((file, batch)) = work.batches.get(work.next.fetch_add(1, Ordering::Relaxed)) {
            let buffer = &mut memory[..batch.bytes as usize];
            self.read(batch, buffer).await?;

            let (draft, data_start) = &work.files[*file];
            let offset = data_start + batch.offset;
            tokio::task::block_in_place(|| {
                draft
                    .file()
                    .write_all_at(buffer, offset)
                    .context(|| format!("cannot write {:?}", draft.path()))?;
                // This starts the disk now rather than at the final sync.
                let _ = fadvise(draft.file(), offset, NonZeroU64::new(batch.bytes), Advice::DontNeed);
                Ok::<(), Error>(())
            })?;
            (self.caller.progress)(Progress::Moved(batch.bytes));
        }
        Ok(())
    }
}

/// Runs a future on another thread, until it ends or the result is dropped.
fn spawn<T: Send + 'static>(future: impl Future<Output = T> + Send + 'static) -> impl Future<Output = T> {
    AbortOnDropHandle::new(tokio::spawn(future))
        .map(|ended| ended.expect("a task ends early only by a panic"))
}
