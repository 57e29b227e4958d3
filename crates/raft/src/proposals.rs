//! Gathers concurrent proposals into log entries.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use reshard_base::{Error, Result};
use tokio::sync::{mpsc, oneshot};

use crate::{
    instance::{Raft, stopped},
    local::Local,
    types::{Batch, unavailable},
};

const MAX_QUEUED_PROPOSALS: usize = 4096;
const MAX_COMMAND_BYTES: usize = 512 << 20;
/// An entry takes no more commands once it has this many bytes.
const BATCH_BYTES: usize = 1 << 20;
/// With two, a proposal starts on its way while the one before is being synced. With more, entries
/// would only be smaller.
const MAX_ENTRIES_IN_FLIGHT: usize = 2;

pub(crate) struct Proposal {
    command: Bytes,
    /// The leadership under which the caller decided on the command.
    term: u64,
    outcome: oneshot::Sender<Result<Bytes>>,
}

pub(crate) struct Proposals {
    local: Arc<Local>,
    queue: mpsc::Sender<Proposal>,
}

impl Proposals {
    /// Also gives the end of the queue that [`Self::run`] takes from.
    pub fn new(local: Arc<Local>) -> (Self, mpsc::Receiver<Proposal>) {
        let (queue, queued) = mpsc::channel(MAX_QUEUED_PROPOSALS);
        (Self { local, queue }, queued)
    }

    pub async fn propose(&self, command: Bytes) -> Result<Bytes> {
        if command.len() > MAX_COMMAND_BYTES {
            return Err(Error::invalid(format!(
                "a command has {} bytes, over {MAX_COMMAND_BYTES}",
                command.len()
            )));
        }
        let term = self.local.instance.leading()?;
        let (outcome, answer) = oneshot::channel();
        let proposed = async {
            self.queue.send(Proposal { command, term, outcome }).await.map_err(|_| stopped())?;
            answer.await.map_err(|_| Error::unavailable("the leader changed"))?
        };
        self.local.instance.while_leading(term, proposed).await
    }

    pub async fn run(&self, raft: &Raft, queue: &mut mpsc::Receiver<Proposal>) {
        let mut in_flight = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(()) = in_flight.next() => {}
                Some(first) = queue.recv(), if in_flight.len() < MAX_ENTRIES_IN_FLIGHT => {
                    let mut bytes = first.command.len();
                    let mut batch = vec![first];
                    while bytes < BATCH_BYTES && let Ok(next) = queue.try_recv() {
                        bytes += next.command.len();
                        batch.push(next);
                    }
                    in_flight.push(self.write_batch(raft, batch));
                }
                else => return,
            }
        }
    }

    async fn write_batch(&self, raft: &Raft, mut batch: Vec<Proposal>) {
        let Ok(term) = self.local.instance.leading() else { return };
        batch.retain(|proposal| proposal.term == term);
        if batch.is_empty() {
            return;
        }
        let commands = Batch(batch.iter().map(|proposal| proposal.command.clone()).collect());
        let write = async { raft.client_write(commands).await.map_err(unavailable) };
        let written = self.local.instance.while_leading(term, write).await;
        for (index, proposal) in batch.into_iter().enumerate() {
            let outcome = written.as_ref().map(|entry| entry.data[index].clone()).map_err(Error::clone);
            _ = proposal.outcome.send(outcome);
        }
    }
}
