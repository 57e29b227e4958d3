//! An object that is sent in parts, several at once.

use std::{
    mem,
    sync::{Arc, LazyLock},
};

use bytes::Bytes;
use http::{
    StatusCode,
    header::{IF_MATCH, IF_NONE_MATCH},
};
use object_store::{
    Attribute, Attributes, GetOptions, MultipartId, ObjectStore,
    aws::AmazonS3,
    multipart::{MultipartStore, PartId},
};
use reshard_base::{Checksum, Error, ErrorKind, Result, random_u64};
use tokio::{
    sync::{OnceCell, Semaphore},
    task::JoinSet,
};
use tokio_util::task::TaskTracker;

use crate::{
    Bucket, Object, Payload,
    retry::{failure, set_apart},
};

const MIN_PART_BYTES: u64 = 16 << 20;
/// S3's limit.
const MAX_PARTS: u64 = 10_000;
/// All the uploads of a process hold at most this many parts of the least size in flight: 512 MiB.
const PARTS_IN_FLIGHT: u64 = 32;

static ROOM: Semaphore = Semaphore::const_new(PARTS_IN_FLIGHT as usize);
static ABORTS: LazyLock<TaskTracker> = LazyLock::new(TaskTracker::new);

/// Waits until the servers have been told to forget the uploads that were dropped. Call it before the process ends.
pub async fn wait_for_aborts() {
    ABORTS.close();
    ABORTS.wait().await;
}

/// An object that nobody sees until [`Upload::finish`]. If it is dropped before, its parts are removed.
pub struct Upload {
    target: Arc<Target>,
    part_bytes: usize,
    /// The start of the next part, and its length.
    pending: Vec<Bytes>,
    pending_bytes: usize,
    sum: u64,
    sending: JoinSet<Result<(usize, PartId)>>,
    /// The receipt for each part that was begun, once it has arrived.
    receipts: Vec<Option<PartId>>,
}

type OnBegin = Box<dyn Fn(&str) + Send + Sync>;

struct Target {
    bucket: Bucket,
    key: String,
    /// Metadata by which the finished object can be told from any other.
    mark: Attributes,
    id: OnceCell<Result<MultipartId>>,
    /// The requests for an id. They outlive a drop, since only their answer says what to abort.
    beginning: TaskTracker,
    on_begin: OnBegin,
}

impl Upload {
    pub(crate) fn new(bucket: Bucket, key: &str, expected_bytes: u64, on_begin: OnBegin) -> Self {
        let mark = [(Attribute::Metadata("reshard-upload".into()), format!("{:016x}", random_u64()))];
        let (key, mark) = (key.to_owned(), mark.into_iter().collect());
        Self {
            target: Arc::new(Target {
                bucket,
                key,
                mark,
                id: OnceCell::new(),
                beginning: TaskTracker::new(),
                on_begin,
            }),
            part_bytes: expected_bytes.div_ceil(MAX_PARTS).max(MIN_PART_BYTES) as usize,
            pending: Vec::new(),
            pending_bytes: 0,
            sum: 0,
            sending: JoinSet::new(),
            receipts: Vec::new(),
        }
    }

    /// The checksum of all that was written.
    pub fn checksum(&self) -> u64 {
        self.sum
    }

    /// Appends bytes. It waits while too many parts are in flight, and fails if an earlier part has.
    pub async fn write(&mut self, mut bytes: Bytes) -> Result<()> {
        self.sum = Checksum::extend(self.sum, &bytes);
        while !bytes.is_empty() {
            let piece = bytes.split_to(bytes.len().min(self.part_bytes - self.pending_bytes));
            self.pending_bytes += piece.len();
            self.pending.push(piece);
            if self.pending_bytes == self.part_bytes {
                self.send_pending().await?;
            }
        }
        Ok(())
    }

    /// Starts to send the last part, so that the upload soon holds no memory. Nothing may be written after this.
    pub async fn end(&mut self) -> Result<()> {
        if self.pending.is_empty() { Ok(()) } else { self.send_pending().await }
    }

    /// Ends the upload, and waits until the server has every part. The object is still not visible.
    pub async fn flush(&mut self) -> Result<()> {
        self.end().await?;
        while let Some(sent) = self.sending.join_next().await {
            let (index, receipt) = sent.map_err(failure)??;
            self.receipts[index] = Some(receipt);
        }
        Ok(())
    }

    /// Like [`Self::flush`], and gives even an empty object a part.
    pub async fn flush_as_parts(&mut self) -> Result<()> {
        if self.receipts.is_empty() {
            self.send_pending().await?;
        }
        self.flush().await
    }

    /// Fails if a part has, without waiting for any.
    pub fn check(&mut self) -> Result<()> {
        while let Some(sent) = self.sending.try_join_next() {
            let (index, receipt) = sent.map_err(failure)??;
            self.receipts[index] = Some(receipt);
        }
        Ok(())
    }

    async fn send_pending(&mut self) -> Result<()> {
        let places = (self.pending_bytes as u64).div_ceil(MIN_PART_BYTES).min(PARTS_IN_FLIGHT);
        let room = ROOM.acquire_many(places as u32).await.map_err(failure)?;
        self.check()?;
        let bytes: Payload = mem::take(&mut self.pending).into_iter().collect();
        let (target, index) = (self.target.clone(), self.receipts.len());
        self.pending_bytes = 0;
        self.receipts.push(None);
        let begun = target.beginning.spawn(target.clone().begin());
        self.sending.spawn(async move {
            let (_room, bytes) = (room, &bytes);
            let store = &target.bucket.store_for(bytes).await?;
            let id = &begun.await.map_err(failure)??;
            let put = |path| async move { store.put_part(&path, id, index, bytes.clone()).await };
            Ok((index, target.bucket.request("write", &target.key, put).await?))
        });
        Ok(())
    }

    /// Makes the object visible, whole, in place of any other of its name.
    pub async fn finish(mut self) -> Result<()> {
        let target = self.target.clone();
        if self.receipts.is_empty() {
            return target.bucket.put(&target.key, self.pending.drain(..).collect::<Payload>()).await;
        }
        self.complete(&target.bucket.store, false).await
    }

    /// Like [`Self::finish`], but it is a conflict unless the key still has `old`. Even a small object goes as a part,
    /// since an upload ends only once, while a late PUT takes effect whenever the old bytes are back.
    ///
    /// It is also a conflict if the server has met another request for the key. A new upload may then succeed.
    pub async fn finish_over(mut self, old: Option<&Object>) -> Result<()> {
        let target = self.target.clone();
        self.flush_as_parts().await?;
        let (name, tag) = old.map_or((IF_NONE_MATCH, None), |old| (IF_MATCH, old.tag.as_deref()));
        self.complete(&target.bucket.with_header(name, tag.unwrap_or("*"))?.build().map_err(failure)?, true)
            .await
    }

    async fn complete(mut self, store: &AmazonS3, has_condition: bool) -> Result<()> {
        let target = self.target.clone();
        let Target { bucket, key, .. } = &*target;
        self.flush().await?;
        let receipts = &(self.receipts.iter().cloned().collect::<Option<Vec<_>>>()).ok_or_else(|| {
            Error::unavailable(format!("a part of {} was not sent", bucket.location().join(key)))
        })?;
        let id = &target.clone().begin().await?;
        let complete = |path| async move {
            let answer = store.complete_multipart(&path, id, receipts.clone()).await;
            // S3 takes no second try of this upload after a conflict of conditional writes.
            if has_condition {
                set_apart((StatusCode::CONFLICT, "ConditionalRequestConflict"), answer)
            } else {
                answer.map(|_| Ok(()))
            }
        };
        match bucket.request("finish", key, complete).await.flatten() {
            // An attempt whose answer was lost has ended the upload.
            Err(error)
                if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Conflict)
                    && target.is_in_place().await => {}
            completed => completed?,
        }
        self.receipts.clear();
        Ok(())
    }

    /// Removes the parts that were sent, and waits for that.
    pub async fn abort(mut self) -> Result<()> {
        self.receipts.clear();
        self.target.clone().abort(mem::take(&mut self.sending)).await
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        if let (false, Ok(runtime)) = (self.receipts.is_empty(), tokio::runtime::Handle::try_current()) {
            let aborting = self.target.clone().abort(mem::take(&mut self.sending));
            ABORTS
                .spawn_on(async { aborting.await.inspect_err(|error| tracing::warn!("{error}")) }, &runtime);
        }
    }
}

impl Target {
    async fn begin(self: Arc<Self>) -> Result<MultipartId> {
        let Self { bucket, key, mark, id, .. } = &*self;
        let create =
            |path| async move { bucket.store.create_multipart_opts(&path, mark.clone().into()).await };
        let begin = async || bucket.request("write", key, create).await.inspect(|id| (self.on_begin)(id));
        id.get_or_init(begin).await.clone()
    }

    async fn is_in_place(&self) -> bool {
        let head =
            |path| async move { self.bucket.store.get_opts(&path, GetOptions::new().with_head(true)).await };
        let found = self.bucket.request("find", &self.key, head).await;
        found.is_ok_and(|found| {
            self.mark.iter().all(|(name, value)| found.attributes.get(name) == Some(value))
        })
    }

    async fn abort(self: Arc<Self>, mut sending: JoinSet<Result<(usize, PartId)>>) -> Result<()> {
        sending.shutdown().await;
        self.beginning.close();
        self.beginning.wait().await;
        let Some(Ok(id)) = self.id.get() else { return Ok(()) };
        self.bucket.abort_upload(&self.key, id).await
    }
}
