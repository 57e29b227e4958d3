//! One watch for all the models that a node waits on. See `journal/only-changes.md`.

use serde::{Deserialize, Serialize};

use super::{Announcement, CatalogRequest, CatalogResponse, Cursor};
use reshard_base::Hash;

/// What is awaited of a model. Each stands for the [request](Self::request) that waits for it alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "described with those requests")]
pub enum Wait {
    Version { after: u64, seen: Option<Cursor> },
    Pin { pin: String, from: u64 },
    Group,
}

impl Wait {
    /// The request that waits for it alone.
    pub fn request(self, model: String) -> CatalogRequest {
        match self {
            Self::Version { after, seen } => CatalogRequest::Watch { model, after, seen },
            Self::Pin { pin, from } => CatalogRequest::WatchPin { model, pin, from },
            Self::Group => CatalogRequest::Upcoming { model },
        }
    }
}

/// One more wait for a shared watch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enlistment {
    /// Random for each process.
    pub watcher: u64,
    /// The watcher gives no two waits the same.
    pub id: u64,
    /// The model.
    pub model: String,
    /// What is awaited.
    pub wait: Wait,
    /// Whether a long answer should come as its hash.
    pub by_hash: bool,
}

/// How a wait has ended. Each stands for the [answer](Self::response) of the same name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "described with the requests")]
pub enum WaitEnd {
    Done,
    Upcoming(Hash),
    Announced(Announcement),
    Hashed(Hash),
}

impl WaitEnd {
    /// What a call would be answered with.
    pub fn response(self) -> CatalogResponse {
        match self {
            Self::Done => CatalogResponse::Done,
            Self::Upcoming(layout) => CatalogResponse::Upcoming(layout),
            Self::Announced(announcement) => CatalogResponse::Announced(announcement),
            Self::Hashed(hash) => CatalogResponse::Hashed(hash),
        }
    }
}

/// A wait of a shared watch that has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndedWait {
    /// See [`Enlistment::id`].
    pub id: u64,
    /// How.
    pub end: WaitEnd,
    /// The model, if the voter is to hash the end. That isn't sent.
    #[serde(skip)]
    pub to_hash_for: Option<String>,
}
