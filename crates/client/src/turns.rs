//! Taking turns at arrays, among all the reads of one process. Adding a patch's steps twice gives wrong bytes, so
//! nothing may write between the sum that allows a patch and the patch. See `journal/shared-memory.md`.

use std::{
    ops::Range,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use parking_lot::{Condvar, Mutex};
use reshard_base::Creator;
use reshard_session::Environment;

use crate::memory::ViewMemory;

/// Addresses that are sorted, and apart from each other.
type Spans = Arc<[Range<usize>]>;

/// The turns of one process.
#[derive(Default)]
pub(crate) struct Turns {
    ledger: Mutex<Ledger>,
    turn_ended: Condvar,
}

#[derive(Default)]
struct Ledger {
    /// Those that are taken or waited for, in order. A forked child inherits its parent's, which never end there.
    queue: Vec<(Creator, u64, Spans)>,
    last_ticket: u64,
    watches: Vec<Weak<Watch>>,
}

/// The right to read and write some arrays. It is never kept across a wait for the network.
pub(crate) struct Turn<'a> {
    turns: &'a Turns,
    ticket: u64,
    spans: Spans,
}

/// Tells whether any read has written some arrays since an earlier turn.
pub(crate) struct Watch {
    spans: Spans,
    was_written: AtomicBool,
}

impl Turns {
    pub fn of(environment: &Environment) -> Arc<Self> {
        environment.global()
    }

    /// Blocks until no earlier turn reaches into these arrays, so a loop of sums starves no write. The caller won't write them.
    pub fn to_read(&self, memory: &dyn ViewMemory) -> Turn<'_> {
        let (spans, mut ledger) = (memory.spans(), self.ledger.lock());
        ledger.queue.retain(|(creator, ..)| creator.is_current());
        ledger.last_ticket += 1;
        let ticket = ledger.last_ticket;
        ledger.queue.push((Creator::current(), ticket, spans.clone()));
        while ledger.queue.iter().any(|(_, its, other)| *its < ticket && meet(other, &spans)) {
            self.turn_ended.wait(&mut ledger);
        }
        Turn { turns: self, ticket, spans }
    }

    /// The same for a caller that may write them.
    pub fn to_write(&self, memory: &dyn ViewMemory) -> Turn<'_> {
        let turn = self.to_read(memory);
        turn.begin_writing();
        turn
    }
}

impl Turn<'_> {
    /// Watches the arrays from now on.
    pub fn watch(&self) -> Arc<Watch> {
        let watch = Arc::new(Watch { spans: self.spans.clone(), was_written: AtomicBool::new(false) });
        let watches = &mut self.turns.ledger.lock().watches;
        watches.retain(|watch| watch.strong_count() > 0);
        watches.push(Arc::downgrade(&watch));
        watch
    }

    /// Whether these are the watched arrays, and no read has written them since.
    pub fn finds_unwritten(&self, watch: &Watch) -> bool {
        !watch.was_written.load(Relaxed) && watch.spans == self.spans
    }

    /// Makes it a turn for writing.
    pub fn begin_writing(&self) {
        let ledger = self.turns.ledger.lock();
        let watches = ledger.watches.iter().filter_map(Weak::upgrade);
        watches
            .filter(|watch| meet(&watch.spans, &self.spans))
            .for_each(|it| it.was_written.store(true, Relaxed));
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.turns.ledger.lock().queue.retain(|(_, ticket, _)| *ticket != self.ticket);
        self.turns.turn_ended.notify_all();
    }
}

fn meet(some: &[Range<usize>], others: &[Range<usize>]) -> bool {
    let (few, many) = if some.len() < others.len() { (some, others) } else { (others, some) };
    few.iter().any(|span| {
        let next = many.partition_point(|other| other.end <= span.start);
        many.get(next).is_some_and(|other| other.start < span.end)
    })
}
