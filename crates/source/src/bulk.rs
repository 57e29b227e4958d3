//! Sending parcels so that they give way: a joiner's to a sync, whole bytes to patches, and a large model's to a small one's.
//!
//! A link sends in the order in which it was given bytes. So bulk is given to it in slices, each once an earlier one has
//! left. Patches, and the host's own requests, then find a short queue, and the next slice waits behind them.

use std::time::Duration;

use parking_lot::Mutex;
use reshard_base::Result;
use reshard_net::Connection;
use tokio::time::{Instant, timeout};

use crate::turns::Turns;

/// How many slices are on their way at a time, unless the link is fast.
const SLICES_AT_ONCE: usize = 2;
const MIN_SLICE_BYTES: usize = 64 << 10;
const MAX_SLICE_BYTES: usize = 4 << 20;
/// Slices grow while they take less than half of this beyond the quickest, and shrink if they take more than all of it.
const QUEUE: Duration = Duration::from_millis(20);
/// How long a slow or paused asker can keep a turn.
const TURN_LASTS: Duration = Duration::from_millis(100);

pub(crate) struct Bulk {
    turns: Turns,
    pace: Mutex<Pace>,
}

struct Pace {
    slice_bytes: usize,
    /// The least that a slice has taken, which stands for the round trip.
    quickest: Duration,
}

impl Pace {
    fn note(&mut self, bytes: usize, took: Duration) {
        self.quickest = self.quickest.min(took);
        let fitting = match took - self.quickest {
            queued if queued < QUEUE / 2 => self.slice_bytes.max(bytes + bytes / 2),
            queued if queued > QUEUE => self.slice_bytes.min(bytes / 2),
            _ => self.slice_bytes,
        };
        self.slice_bytes = fitting.clamp(MIN_SLICE_BYTES, MAX_SLICE_BYTES);
    }
}

impl Default for Bulk {
    fn default() -> Self {
        let pace = Pace { slice_bytes: MIN_SLICE_BYTES, quickest: Duration::MAX };
        Self { turns: Turns::new(SLICES_AT_ONCE), pace: pace.into() }
    }
}

impl Bulk {
    /// Sends bytes that a message has announced, and `codes` them on the way if it has said so.
    pub async fn send(&self, connection: &mut Connection, mut bytes: &[u8], codes: bool) -> Result<()> {
        while !bytes.is_empty() {
            let (turn, began) = (self.turns.take().await, Instant::now());
            let slice =
                bytes.split_off(..self.pace.lock().slice_bytes.min(bytes.len())).expect("it is no longer");
            let mut send = std::pin::pin!(async {
                match codes {
                    true => connection.send_coded_payload(slice).await?,
                    false => connection.send_payload(slice).await?,
                }
                _ = timeout(TURN_LASTS, connection.drained(Duration::ZERO)).await;
                Result::<()>::Ok(())
            });
            let sent = timeout(TURN_LASTS, &mut send).await;
            if slice.len() >= MIN_SLICE_BYTES {
                self.pace.lock().note(slice.len(), began.elapsed());
            }
            drop(turn);
            if let Ok(sent) = sent { sent } else { send.await }?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_fill_any_link_and_keep_its_queue_short() {
        for (bytes_per_ms, round_trip_ms) in [(6_000, 0), (250_000, 0), (25_000, 50)] {
            let mut pace = Bulk::default().pace.into_inner();
            let on_their_way_ms = |pace: &Pace| SLICES_AT_ONCE * pace.slice_bytes / bytes_per_ms;
            for _ in 0..30 {
                let took = Duration::from_millis(on_their_way_ms(&pace).max(round_trip_ms) as u64);
                pace.note(pace.slice_bytes, took);
            }
            let fitting = round_trip_ms + 5..round_trip_ms + 50;
            assert!(fitting.contains(&on_their_way_ms(&pace)), "{} ms", on_their_way_ms(&pace));
        }
    }
}
