//! The answers that this voter gave as a hash, kept for the couriers that fetch them.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use reshard_base::{Error, Hash, Result, wire::encode};
use reshard_session::Recent;
use reshard_wire::Manifest;
use reshard_wire::message::{CatalogResponse, EndedWait, Heard, Resolved, Subject, WaitEnd};

/// A shorter answer is sent as it is: its packet would hardly shrink.
const MIN_HASHED_BYTES: usize = 256;
/// A publish makes a handful. A host whose answer has been dropped asks again.
const KEPT: usize = 64;
/// Hosts that have heard different parts of a publish get different answers at the same time.
const COMPARED: usize = 8;

/// An encoded answer, and what its request was about.
#[derive(Clone)]
pub(super) struct Answer {
    pub bytes: Bytes,
    pub subject: Subject,
}

#[derive(Default)]
pub(super) struct Answers {
    kept: Recent<Answer, KEPT>,
    /// The last few of them, with their hashes. Hosts ask together, and comparing is far cheaper than encoding and hashing.
    last: Mutex<VecDeque<Arc<(CatalogResponse, Hash, Bytes)>>>,
    /// The same for the last manifest that was abridged.
    last_abridged: Mutex<Option<Arc<(Manifest, Hash)>>>,
}

impl Answers {
    /// Leaves out the extents that a host has heard of, if it has got that version.
    pub fn abridge(&self, resolved: &mut Resolved, heard: &Heard) {
        if resolved.version.publish != heard.publish {
            return;
        }
        let rest = resolved.manifest.only(&heard.lacking);
        let whole = std::mem::replace(&mut resolved.manifest, rest);
        let last = self.last_abridged.lock().clone().filter(|last| last.0 == whole);
        let last = last.unwrap_or_else(|| {
            let hash = whole.hash();
            self.last_abridged.lock().insert(Arc::new((whole, hash))).clone()
        });
        resolved.abridged_from = Some(last.1);
    }

    /// What to send for `response` to a host that takes a hash. Whoever may ask about `subject` may fetch it.
    pub fn hashed(&self, response: CatalogResponse, subject: Subject) -> CatalogResponse {
        if matches!(response, CatalogResponse::Resolved(Resolved { abridged_from: Some(_), .. })) {
            return response;
        }
        let last = self.last.lock().clone();
        let (hash, bytes) = match last.iter().find(|known| known.0 == response) {
            Some(known) => (known.1, known.2.clone()),
            None => {
                let bytes = Bytes::from(encode(&response));
                if bytes.len() < MIN_HASHED_BYTES {
                    return response;
                }
                let hash = Hash::of(&bytes);
                let mut last = self.last.lock();
                last.push_front(Arc::new((response, hash, bytes.clone())));
                last.truncate(COMPARED);
                (hash, bytes)
            }
        };
        self.kept.insert(hash, Answer { bytes, subject });
        CatalogResponse::Hashed(hash)
    }

    /// The same for the ends of a shared watch's waits, which are hashed as the answers to calls of their own would be.
    pub fn hash_ends(&self, ended: &mut [EndedWait]) {
        for EndedWait { end, to_hash_for, .. } in ended {
            if let Some(model) = to_hash_for.take()
                && let CatalogResponse::Hashed(hash) =
                    self.hashed(end.clone().response(), Subject::Model(model))
            {
                *end = WaitEnd::Hashed(hash);
            }
        }
    }

    pub fn get(&self, hash: Hash) -> Result<Answer> {
        self.kept.get(hash).ok_or_else(|| no_answer(hash))
    }
}

pub(super) fn no_answer(hash: Hash) -> Error {
    Error::not_found(format!("this voter doesn't have the answer {hash}"))
}
