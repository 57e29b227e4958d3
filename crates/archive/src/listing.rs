//! Finding the versions in an archive, and the one that a user means.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::BoxFuture;
use reshard_base::{Error, Result};
use reshard_objects::{Bucket, Variables};
use reshard_wire::message::{ArchiveOrigin, ManifestName};
use tokio::sync::OnceCell;

use crate::{
    Archived, Entry, Origin,
    names::{Key, RecordKey, manifests_folder},
};

/// Which of a model's archived versions is meant.
#[derive(Clone, Debug)]
pub enum Choice {
    /// The one that supersedes all others, and hasn't been removed.
    Newest,
    /// The only one with this number.
    Number(u64),
    /// The only one with this training step that hasn't been removed.
    Step(i64),
    /// The one with this id.
    Id(String),
}

/// A prefix in a bucket, which any number of models and clusters may archive to.
#[derive(Clone)]
pub struct Archive {
    bucket: Bucket,
}

impl Archive {
    /// Takes the endpoint and the credentials from this process's environment. It sends nothing yet.
    pub fn open(url: &str) -> Result<Self> {
        Ok(Self { bucket: Bucket::open(&url.parse()?)? })
    }

    /// The same for a store, which awaits `turn` before each slice of an upload. It gives up on a request soon, since the
    /// leader then reports the failure and tries again.
    pub fn open_paced(
        url: &str,
        turn: impl Fn() -> BoxFuture<'static, ()> + Send + Sync + 'static,
    ) -> Result<Self> {
        let variables = Variables::of_process().or("AWS_MAX_ATTEMPTS", "3");
        Ok(Self { bucket: Bucket::open_with(&url.parse()?, &variables)?.paced(turn) })
    }

    /// The place of a version that the catalog has named.
    pub fn version(&self, name: &ManifestName) -> Archived {
        Archived { bucket: self.bucket.clone(), key: Key::of(name), last_revision: None }
    }

    /// The versions of one model or of all.
    pub async fn list(&self, model: Option<&str>) -> Result<Listing> {
        let objects = self.bucket.list(&manifests_folder(model)).await?;
        let mut keys = Vec::from_iter(objects.iter().filter_map(|object| Key::parse(&object.key)));
        keys.sort();
        // The keys are in order, so each version's last revision stays.
        let revisions = BTreeMap::from_iter(objects.iter().filter_map(|it| Key::parse_revision(&it.key)));
        let archived = |key| {
            let last_revision = Some(revisions.get(&key).copied().unwrap_or_default());
            Archived { bucket: self.bucket.clone(), key, last_revision }
        };
        Ok(Listing {
            versions: keys.into_iter().map(archived).collect(),
            removals: objects.iter().filter_map(|object| Key::parse_removal(&object.key)).collect(),
            records: objects.iter().filter_map(|object| RecordKey::parse(&object.key)).collect(),
            leaves: OnceCell::new(),
            url: self.bucket.location().to_string(),
        })
    }
}

/// What an archive had at one moment.
pub struct Listing {
    /// By model, series and number.
    pub versions: Vec<Archived>,
    /// Each with its model's folder.
    removals: BTreeSet<(String, Origin)>,
    /// The records of pins, by model and series, and oldest first.
    pub(crate) records: Vec<RecordKey>,
    /// They are read once, so that all of a restore rests on the same manifests.
    leaves: OnceCell<Vec<Vec<Entry>>>,
    pub(crate) url: String,
}

impl Listing {
    /// Whether a user has removed the version, or any copy of it, from a cluster that archived it.
    pub fn is_removed(&self, entry: &Entry) -> bool {
        entry.names().iter().any(|name| self.is_marked(&entry.version, *name))
    }

    /// Whether there is a mark for this version of the model that `sibling` belongs to.
    pub(crate) fn is_marked(&self, sibling: &Archived, version: Origin) -> bool {
        self.removals.contains(&(sibling.key.model_folder.clone(), version))
    }

    /// The later versions of this one's series that haven't been removed.
    pub fn after(&self, ArchiveOrigin { series, number }: ArchiveOrigin) -> Vec<&Archived> {
        let later = self.versions.iter().filter(|it| it.key.series == series && it.key.number > number);
        later.filter(|it| !self.is_marked(it, it.key.as_origin())).collect()
    }

    /// The last record of pins in each series.
    pub(crate) fn last_records(&self) -> impl Iterator<Item = &RecordKey> {
        self.records
            .chunk_by(|a, b| (&a.model_folder, a.series) == (&b.model_folder, b.series))
            .filter_map(<[_]>::last)
    }

    /// The versions that no other supersedes. Each comes as its original, if that is there, and then its copies.
    pub(crate) async fn leaves(&self) -> Result<&[Vec<Entry>]> {
        Ok(self.leaves.get_or_try_init(|| self.read_leaves()).await?)
    }

    /// Whether it has a version with this id.
    pub fn has_id(&self, id: &str) -> bool {
        self.versions.iter().any(|it| it.key.id.to_string() == id)
    }

    /// The version that `choice` means, in a listing of `model`. It gives `NotFound` only if the archive has none such, and
    /// `Conflict` if several fit.
    pub(crate) async fn find(&self, model: &str, choice: &Choice) -> Result<Entry> {
        let (found, what) = match choice {
            Choice::Newest => (
                self.leaves().await?.iter().map(|copies| copies[0].clone()).collect(),
                "newest version".into(),
            ),
            Choice::Number(number) => {
                (self.those(|it| it.number == *number).await?, format!("version {number}"))
            }
            Choice::Step(step) => {
                let mut found = self.those(|_| true).await?;
                found.retain(|it| it.manifest.step == Some(*step) && !self.is_removed(it));
                if found.len() > 1 {
                    let (url, choices) = (&self.url, Entry::choices(&found));
                    let several = format!("several versions of model {model:?} in {url} have step {step}");
                    return Err(Error::conflict(format!("{several}; {choices}")));
                }
                (found, format!("version with step {step}"))
            }
            Choice::Id(id) => {
                (self.those(|it| it.id.to_string() == *id).await?, format!("version with the id {id:?}"))
            }
        };
        self.only(found, model, &what)
    }

    pub(crate) fn only(&self, mut found: Vec<Entry>, model: &str, what: &str) -> Result<Entry> {
        let url = &self.url;
        match found.len() {
            0 => Err(Error::not_found(format!(
                "{url} has no {what} of model {model:?}; `reshard archive ls {url}` lists what it has"
            ))),
            1 => Ok(found.remove(0)),
            count => Err(Error::conflict(format!(
                "{count} series in {url} each have a {what} of model {model:?}; {}",
                Entry::choices(&found)
            ))),
        }
    }

    /// A version and its copies count as one.
    async fn those(&self, is_meant: impl Fn(&Key) -> bool) -> Result<Vec<Entry>> {
        let mut found = Vec::new();
        for version in self.versions.iter().filter(|it| is_meant(&it.key)) {
            found.push(Entry::read(version).await?);
        }
        let ids = BTreeSet::from_iter(found.iter().map(|it| Some(it.manifest.id.to_string())));
        found.retain(|it| !ids.contains(&it.manifest.copy_of));
        found.sort_by_key(|it| (it.origin(), it.manifest.origin));
        found.dedup_by_key(|it| it.origin());
        Ok(found)
    }
}
