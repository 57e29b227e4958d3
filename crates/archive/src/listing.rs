//! Finding the versions in an archive, and the one that a user means.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::BoxFuture;
use reshard_base::{Error, Result};
use reshard_objects::{Bucket, Variables};
use reshard_proto::message::{ArchiveDescent, ManifestName};

use crate::{
    Archived,
    names::{Key, manifests_folder},
    newest::leaves,
};

/// Which of a model's archived versions is meant.
#[derive(Clone, Debug)]
pub enum Choice {
    /// The one that supersedes all others, and hasn't been removed.
    Newest,
    /// The only one with this number.
    Number(u64),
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
        Archived { bucket: self.bucket.clone(), key: Key::of(name) }
    }

    /// The versions of one model or of all.
    pub async fn list(&self, model: Option<&str>) -> Result<Listing> {
        let objects = self.bucket.list(&manifests_folder(model)).await?;
        let mut keys = Vec::from_iter(objects.iter().filter_map(|object| Key::parse(&object.key)));
        keys.sort();
        Ok(Listing {
            versions: keys.into_iter().map(|key| Archived { bucket: self.bucket.clone(), key }).collect(),
            keys: objects.into_iter().map(|object| object.key).collect(),
            url: self.bucket.location().to_string(),
        })
    }
}

/// What an archive had at one moment.
pub struct Listing {
    /// By model, series and number.
    pub versions: Vec<Archived>,
    keys: BTreeSet<String>,
    url: String,
}

impl Listing {
    /// Whether a user has removed the version from the cluster that archived it.
    pub fn is_removed(&self, version: &Archived) -> bool {
        self.keys.contains(&version.key.removal())
    }

    /// Whether it has a version with this id.
    pub fn has_id(&self, id: &str) -> bool {
        self.versions.iter().any(|it| it.key.id.to_string() == id)
    }

    /// The version that `choice` means, in a listing of `model`. It gives `NotFound` only if the archive has none such, and
    /// `Conflict` if several fit.
    pub async fn find(&self, model: &str, choice: &Choice) -> Result<Archived> {
        let (mut found, what) = match choice {
            Choice::Newest => (self.newest().await?, "newest version".into()),
            Choice::Number(number) => (self.numbered(*number).await?, format!("version {number}")),
            Choice::Id(id) => {
                (self.those(|it| it.key.id.to_string() == *id), format!("version with the id {id:?}"))
            }
        };
        let (url, name) = (&self.url, |it: &Archived| format!("{} (version {})", it.key.id, it.key.number));
        match found.len() {
            0 => Err(Error::not_found(format!(
                "{url} has no {what} of model {model:?}; `reshard archive ls {url}` lists what it has"
            ))),
            1 => Ok(found.remove(0)),
            count => Err(Error::conflict(format!(
                "{count} series in {url} each have a {what} of model {model:?}; choose one with --id: {}",
                Vec::from_iter(found.iter().map(name)).join(", ")
            ))),
        }
    }

    /// The descent of a restored version. Whoever chose it has passed over all the others.
    pub async fn descent(&self, restored: &Archived) -> Result<ArchiveDescent> {
        let mut follows = BTreeMap::from_iter(self.versions.iter().map(|it| (it.key.series, it.key.number)));
        if follows.len() > ArchiveDescent::MAX_SERIES {
            // The rest are superseded already.
            let leaves = self.newest().await?.into_iter().take(ArchiveDescent::MAX_SERIES);
            follows = leaves.map(|it| (it.key.series, follows[&it.key.series])).collect();
        }
        Ok(ArchiveDescent { follows, copy_of: Some(restored.key.id) })
    }

    fn those(&self, is_meant: impl Fn(&Archived) -> bool) -> Vec<Archived> {
        self.versions.iter().filter(|it| is_meant(it)).cloned().collect()
    }

    async fn newest(&self) -> Result<Vec<Archived>> {
        leaves(&self.those(|it| !self.is_removed(it)), |id| self.has_id(id)).await
    }

    /// A version and its copies count as one.
    async fn numbered(&self, number: u64) -> Result<Vec<Archived>> {
        let (all, mut originals) = (self.those(|it| it.key.number == number), Vec::new());
        for version in &all {
            let copy_of = version.manifest().await?.copy_of;
            if all.iter().all(|other| Some(other.key.id.to_string()) != copy_of) {
                originals.push(version.clone());
            }
        }
        Ok(originals)
    }
}
