//! When whole bytes cross a link coded. See `journal/coding-whole-bytes.md`.

use std::time::Duration;

use parking_lot::Mutex;
use reshard_net::Connection;
use reshard_plan::floats;
use tokio::time::Instant;

use crate::Environment;

/// The plain bytes that a process codes or decodes in a second, for each of its cores, where that costs more than it saves.
/// The portable code then takes about a quarter of them. A link that carries more, over 2 Gbit/s a core, is not the limit.
const CODED_BYTES_PER_CORE: f64 = 256e6;
/// How much of the allowance may be spent in advance.
const BURST: Duration = Duration::from_secs(1);

/// When all that has been coded so far is paid for.
#[derive(Default)]
struct PaidAt(Mutex<Option<Instant>>);

impl Environment {
    /// Whether this process has the cores to code or decode more bytes now, for a link with or without TLS.
    pub fn may_code(&self, is_encrypted: bool) -> bool {
        is_encrypted && floats::pays_for_itself()
            || self.global::<PaidAt>().0.lock().is_none_or(|paid_at| paid_at < Instant::now() + BURST)
    }

    /// [`Self::may_code`] for a connection within a site. One that leaves no host gains nothing.
    pub fn may_code_on(&self, connection: &Connection) -> bool {
        !connection.is_loopback() && self.may_code(connection.is_encrypted())
    }

    /// Whether to send these bytes coded, to a peer that takes them so. They are then counted.
    pub fn chooses_to_code(&self, connection: &Connection, plain: &[u8]) -> bool {
        let codes = self.may_code_on(connection) && floats::is_worth_coding(plain);
        codes.then(|| self.note_coded(plain.len() as u64)).is_some()
    }

    /// Counts plain bytes that this process codes or decodes.
    pub fn note_coded(&self, bytes: u64) {
        let cost = Duration::from_secs_f64(bytes as f64 / CODED_BYTES_PER_CORE / self.threads() as f64);
        let (paid_at, now) = (self.global::<PaidAt>(), Instant::now());
        let mut paid_at = paid_at.0.lock();
        *paid_at = Some(paid_at.unwrap_or(now).max(now) + cost);
    }
}
