//! What each credential makes a server hold, so that one can't take all of its memory or connections.

use std::{collections::HashMap, sync::Arc};

use parking_lot::Mutex;
use reshard_base::{Error, Result};

/// The most bytes of one credential's requests that a server reads or works on at once. All the declarations of the
/// largest writer group fit, since they wait for each other.
const MAX_REQUEST_BYTES: usize = 2 << 30;

#[derive(Default)]
struct Total {
    connections: usize,
    request_bytes: usize,
}

/// The totals of the credentials that have a connection.
#[derive(Default)]
pub(crate) struct Burdens(Mutex<HashMap<u64, Total>>);

impl Burdens {
    pub fn add_connection(self: &Arc<Self>, credential_id: u64) -> Burden {
        self.0.lock().entry(credential_id).or_default().connections += 1;
        Burden { all: self.clone(), credential_id, request_bytes: 0, connection: None }
    }
}

/// One connection's part of its credential's total.
pub(crate) struct Burden {
    all: Arc<Burdens>,
    credential_id: u64,
    request_bytes: usize,
    /// If this is a stream's part, its connection's.
    connection: Option<Arc<Burden>>,
}

impl Burden {
    /// The part of one of its streams, which counts as no further connection.
    pub fn of_stream(self: &Arc<Self>) -> Self {
        let (all, credential_id) = (self.all.clone(), self.credential_id);
        Self { all, credential_id, request_bytes: 0, connection: Some(self.clone()) }
    }

    pub fn connections_of_credential(&self) -> usize {
        self.all.0.lock()[&self.credential_id].connections
    }

    /// Counts a request in place of the connection's last.
    pub fn begin_request(&mut self, bytes: usize) -> Result<()> {
        self.end_request();
        let mut totals = self.all.0.lock();
        let total = totals.entry(self.credential_id).or_default();
        if total.request_bytes + bytes > MAX_REQUEST_BYTES {
            return Err(Error::full(format!(
                "the node works on at most {} MiB of requests for one credential, and this one's have reached that",
                MAX_REQUEST_BYTES >> 20
            )));
        }
        total.request_bytes += bytes;
        self.request_bytes = bytes;
        Ok(())
    }

    pub fn end_request(&mut self) {
        if let bytes @ 1.. = std::mem::take(&mut self.request_bytes) {
            self.all.0.lock().entry(self.credential_id).or_default().request_bytes -= bytes;
        }
    }
}

impl Drop for Burden {
    fn drop(&mut self) {
        self.end_request();
        if self.connection.is_some() {
            return;
        }
        let mut totals = self.all.0.lock();
        let total = totals.entry(self.credential_id).or_default();
        total.connections -= 1;
        if total.connections == 0 {
            totals.remove(&self.credential_id);
        }
    }
}
