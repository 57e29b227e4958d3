//! Publishes a checkpoint as one version.

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use reshard_base::{Context, Result};
use reshard_client::{ExtentSource, PublishOptions, Store, WriterOptions};

use crate::{
    Caller, Progress,
    checkpoint::Checkpoint,
    meta::{self, Meta},
    preflight, share,
    volume::Volume,
};

/// What an import makes of a checkpoint.
#[derive(Default)]
pub struct ImportOptions {
    /// The version's number. The default is the next.
    pub version: Option<u64>,
    /// A pin for the version, in the same commit.
    pub pin: Option<String>,
    /// What to keep with the version.
    pub meta: Meta,
    /// Take the shards even if their times are those of a save or an upload that has stopped half way.
    pub ignore_times: bool,
}

/// A checkpoint whose headers have been read and checked.
pub struct Import {
    volume: Volume,
    path: PathBuf,
    checkpoint: Checkpoint,
    options: PublishOptions,
    caller: Caller,
}

/// What an import has published.
pub struct Imported {
    /// The version's number.
    pub version: u64,
    /// How many tensors it has.
    pub tensors: usize,
    /// The bytes of those.
    pub bytes: u64,
    /// The names of its small files.
    pub files: Vec<String>,
    /// The Hub's commit that all files came from.
    pub commit: Option<String>,
}

impl Import {
    /// `place` is a safetensors file, an index or a folder: a path, `s3://BUCKET/PREFIX` or `hf://ORG/REPO[@REVISION][/FOLDER]`.
    pub async fn open(place: &Path, options: ImportOptions, caller: Caller) -> Result<Self> {
        let ImportOptions { version, pin, meta, ignore_times } = options;
        let (volume, path) = Volume::at(place, &caller.stop).await?;
        let mut checkpoint = Checkpoint::open(&volume, &path)?;
        if !ignore_times {
            checkpoint.check_save_has_ended()?;
            checkpoint.minds_uploads = true;
        }
        let meta = meta::for_import(meta, &checkpoint.metadata(), checkpoint.homes());
        let options = PublishOptions { version, meta, pin, ..Default::default() };
        Ok(Self { volume, path, checkpoint, options, caller })
    }

    /// Returns once the version is saved. After a failure, close the store, so that the stores free what was sent.
    pub async fn publish(self, store: &Store, model: &str) -> Result<Imported> {
        let bytes = self.checkpoint.tensors().map(|(_, entry)| entry.bytes()).sum();
        (self.caller.progress)(Progress::Total(bytes));
        let version = async {
            preflight::check_cluster(store, model, bytes, &self.options, self.caller.timeout).await?;
            self.send(store, model).await
        };
        let version = version.await.context(|| format!("cannot import {:?}", self.path))?;
        // The version is saved, so no stop may now make anybody import it again.
        self.caller.stop.pass_last_chance();
        let commit = if let Volume::Remote(remote) = &self.volume { remote.commit() } else { None };
        Ok(Imported {
            version,
            tensors: self.checkpoint.tensors().count(),
            bytes,
            files: self.checkpoint.extras.names().map(String::from).collect(),
            commit: commit.map(String::from),
        })
    }

    /// Sends each extent as soon as it is read. The model's trainer goes on until the commit.
    async fn send(&self, store: &Store, model: &str) -> Result<u64> {
        let Self { volume, checkpoint, options, caller, .. } = self;
        let (layout, sweeper) = share::lay_out(checkpoint)?;
        let sweeper = Arc::new(sweeper);
        // Nothing commits before the stream has ended, and so before this check has passed.
        let change =
            stream::once(checkpoint.check_unchanged(volume)).filter_map(async |check| check.err().map(Err));
        let extents = sweeper.clone().read(0..layout.extent_count()).chain(change);
        let again: ExtentSource = Arc::new(move |index| {
            let mut one = sweeper.clone().read(index..index + 1).boxed();
            async move { Ok(one.try_next().await?.expect("an extent is never empty").1) }.boxed()
        });
        (caller.progress)(Progress::Total(layout.bytes()));
        let sent = AtomicU64::new(0);
        let progress = |bytes| {
            (caller.progress)(Progress::Moved(bytes));
            if sent.fetch_add(bytes, Relaxed) + bytes == layout.bytes() {
                (caller.progress)(Progress::Step("saving"));
            }
        };
        let run = WriterOptions::default().run;
        let sources = (&layout, extents, again);
        match store
            .publish_stream((model, &run), sources, options.clone(), progress, caller.bulk_timeout)
            .await
        {
            Ok(version) => Ok(version),
            Err(error) => Err(preflight::explain(store, model, &run, error).await),
        }
    }
}
