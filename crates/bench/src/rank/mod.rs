//! One rank's process: a writer or a reader that follows the benchmark's orders.

pub mod data;
pub mod protocol;
mod tables;
mod values;

use std::{
    io::{self, Write},
    os::fd::AsFd,
    time::Duration,
};

use data::{Data, Found, Spoiling};
use protocol::{Checked, Order, Published, Read, Reply, Setup};
use reshard_base::{Context, Error, Result};
use reshard_client::{
    ConnectOptions, Destinations, PublishOptions, Reader, Selector, Sources, Store, Writer, WriterOptions,
};
use reshard_memory::Memory;
use serde::de::DeserializeOwned;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    net::unix::pipe,
};

use crate::{
    clock::now_ns,
    workload::{Part, shards},
};

/// What an allocator would give each array.
const ARRAY_ALIGNMENT: usize = 16;

/// Follows orders until standard input closes.
pub async fn run() -> Result<()> {
    let input = io::stdin().as_fd().try_clone_to_owned().and_then(pipe::Receiver::from_owned_fd);
    let mut input =
        BufReader::new(input.context(|| "a rank takes its orders from `reshard bench`, through a pipe")?);
    let Some(setup) = next::<Setup>(&mut input).await? else { return Ok(()) };
    let mut rank = Rank::new(setup).await?;
    answer(&Reply::Ready)?;
    while let Some(order) = next(&mut input).await? {
        answer(&rank.follow(order).await?)?;
    }
    Ok(())
}

async fn next<T: DeserializeOwned>(input: &mut BufReader<pipe::Receiver>) -> Result<Option<T>> {
    let mut line = String::new();
    if input.read_line(&mut line).await? == 0 {
        return Ok(None);
    }
    serde_json::from_str(&line)
        .map_err(|error| Error::invalid(format!("cannot understand an order: {error}")))
}

fn answer(reply: &Reply) -> Result<()> {
    let line = serde_json::to_string(reply).expect("replies have a JSON form");
    Ok(writeln!(io::stdout(), "{line}")?)
}

/// A rank's arrays, one after another in a single allocation.
struct Arrays {
    parts: Vec<Part>,
    memory: Memory,
}

impl Arrays {
    fn new(parts: Vec<Part>) -> Result<Self> {
        let bytes = parts.iter().map(|part| Self::slot_bytes(part) * part.count as usize).sum();
        Ok(Self { memory: Memory::private(bytes)?, parts })
    }

    fn slot_bytes(part: &Part) -> usize {
        (part.box_bytes() as usize).next_multiple_of(ARRAY_ALIGNMENT)
    }

    /// Each array with its part and its tensor's `{i}`, in the order of [`shards`].
    fn each(&mut self) -> impl Iterator<Item = (&Part, u64, &mut [u8])> {
        let mut rest = &mut self.memory[..];
        let tensors = self.parts.iter().flat_map(|part| part.indices().map(move |index| (part, index)));
        tensors.map(move |(part, index)| {
            let slot = rest.split_off_mut(..Self::slot_bytes(part)).expect("every array has a slot");
            (part, index, &mut slot[..part.box_bytes() as usize])
        })
    }

    fn spoil(&mut self, spoiling: Spoiling, data: &Data, version: u64) {
        match spoiling {
            Spoiling::Nothing => {}
            Spoiling::Everything => {
                self.each().for_each(|(part, index, array)| data.poison(version, part, index, array))
            }
            Spoiling::Element(lot) => {
                let mut at = (lot % self.parts.iter().map(Part::bytes).sum::<u64>().max(1)) as usize;
                for (_, _, array) in self.each() {
                    match array.get_mut(at) {
                        Some(byte) => return *byte ^= 1 << (lot >> 61),
                        None => at -= array.len(),
                    }
                }
            }
        }
    }

    /// Checks every array. Only the parts that `counted` marks add to the changed bytes.
    fn check(&mut self, data: &Data, version: u64, earlier: Option<u64>, counted: &[bool]) -> Found {
        let of_part = |(part, &counted): (&Part, &bool)| std::iter::repeat_n(counted, part.count as usize);
        let counted: Vec<bool> = self.parts.iter().zip(counted).flat_map(of_part).collect();
        let mut total = Found::default();
        for (at, (part, index, array)) in self.each().enumerate() {
            let found = data.check(version, earlier, part, index, array);
            total += if counted[at] {
                found
            } else {
                Found { wrong_bytes: found.wrong_bytes, ..Found::default() }
            };
        }
        total
    }
}

enum Handle {
    Closed,
    Writer(Box<Writer>),
    Reader(Box<Reader>),
}

struct Rank {
    setup: Setup,
    timeout: Duration,
    store: Store,
    handle: Handle,
    arrays: Option<Arrays>,
    read_failed: bool,
    /// The version that the arrays held at their last check.
    checked: Option<u64>,
    /// The version that the arrays were last prepared for.
    prepared: u64,
    reported_bytes: u64,
}

impl Rank {
    async fn new(setup: Setup) -> Result<Self> {
        let timeout = Duration::from_secs(setup.timeout_s);
        let options =
            ConnectOptions { no_node: setup.no_node, no_delta: setup.no_delta, ..Default::default() };
        let store = Store::connect(options, timeout).await?;
        let arrays = Some(Arrays::new(setup.parts.clone())?);
        Ok(Self {
            setup,
            timeout,
            store,
            handle: Handle::Closed,
            arrays,
            read_failed: false,
            checked: None,
            prepared: 0,
            reported_bytes: 0,
        })
    }

    async fn follow(&mut self, order: Order) -> Result<Reply> {
        match order {
            Order::Open => self.open().await.context(|| "cannot open"),
            Order::Prepare { version } => Ok(self.prepare(version).await),
            Order::Publish { at_ns } => self.publish(at_ns).await.context(|| "cannot publish"),
            Order::Read { version, wait } => {
                let read = self.read(version, wait).await;
                self.read_failed = read.is_err();
                Ok(read.unwrap_or_else(|error| Reply::ReadFailed { error: error.message }))
            }
            Order::Check { version } => Ok(self.check(version).await),
        }
    }

    async fn open(&mut self) -> Result<Reply> {
        let (model, shards) = (&self.setup.model, shards(&self.setup.parts));
        self.handle = match &self.setup.writer {
            Some(writer) => {
                let (rank, world_size, run) = (writer.rank, writer.world_size, writer.run.clone());
                let options = WriterOptions {
                    rank,
                    world_size,
                    launch: Some(writer.launch.parse()?),
                    run,
                    ..Default::default()
                };
                Handle::Writer(Box::new(self.store.writer(model, shards, options, self.timeout).await?))
            }
            None => Handle::Reader(Box::new(self.store.reader(model, shards, self.timeout).await?)),
        };
        if let Some(version) = self.setup.reader.as_ref().and_then(|reader| reader.starts_with) {
            self.start_with(version).await;
        }
        Ok(Reply::Ready)
    }

    async fn start_with(&mut self, version: u64) {
        self.with_arrays(move |data, arrays| {
            arrays.each().for_each(|(part, index, array)| data.make(version, part, index, array))
        })
        .await;
        self.checked = Some(version);
        if let (Handle::Reader(reader), Some(arrays)) = (&self.handle, &mut self.arrays) {
            let arrays = Destinations::contiguous(arrays.each().map(|(_, _, array)| array));
            reader.assume(Selector::Number(version), &arrays, self.timeout).await;
        }
    }

    async fn prepare(&mut self, version: u64) -> Reply {
        self.prepared = version;
        // Before its first read a reader has no base to lose, and filling the arrays maps their pages.
        let spoiling = self.setup.reader.as_ref().map(|reader| match self.checked {
            Some(_) => self.setup.data.spoiling(reader.rank, version),
            None => Spoiling::Everything,
        });
        self.with_arrays(move |data, arrays| match spoiling {
            Some(spoiling) => arrays.spoil(spoiling, data, version),
            None => arrays.each().for_each(|(part, index, array)| data.make(version, part, index, array)),
        })
        .await;
        Reply::Ready
    }

    async fn publish(&mut self, at_ns: u64) -> Result<Reply> {
        let (Handle::Writer(writer), Some(arrays)) = (&mut self.handle, &mut self.arrays) else {
            return Err(Error::invalid("no writer is open"));
        };
        let sources = Sources::contiguous(arrays.each().map(|(_, _, array)| &*array));
        tokio::time::sleep(Duration::from_nanos(at_ns.saturating_sub(now_ns()))).await;
        let options = PublishOptions { step: Some(self.prepared.cast_signed()), ..Default::default() };
        let called_ns = now_ns();
        let commit = writer.publish(&sources, options, self.timeout).await?;
        let returned_ns = now_ns();
        let version = commit.wait_committed(self.timeout).await?;
        Ok(Reply::Published(Published { version, called_ns, returned_ns, committed_ns: now_ns() }))
    }

    async fn read(&mut self, version: u64, wait: bool) -> Result<Reply> {
        answer(&Reply::Ready)?;
        let (Handle::Reader(reader), Some(arrays)) = (&self.handle, &mut self.arrays) else {
            return Err(Error::invalid("no reader is open"));
        };
        let mut destinations = Destinations::contiguous(arrays.each().map(|(_, _, array)| array));
        let selector =
            if wait { Selector::After(version.saturating_sub(1)) } else { Selector::Number(version) };
        let called_ns = now_ns();
        let staged = reader.stage_leased(selector, self.timeout).await?;
        let staged_ns = now_ns();
        staged.apply(&mut destinations)?;
        let applied_ns = now_ns();
        match staged.version().number {
            number if number == version => {
                Ok(Reply::Read(Read { called_ns, staged_ns, applied_ns, is_first: false }))
            }
            number => Err(Error::conflict(format!("got version {number} in place of {version}"))),
        }
    }

    async fn check(&mut self, version: u64) -> Reply {
        let (mut verified_bytes, mut found) = (0, Found::default());
        if let Some(reader) = self.setup.reader.as_ref().filter(|_| !self.read_failed) {
            verified_bytes = self.setup.parts.iter().map(Part::bytes).sum();
            let (earlier, counted) = (self.checked.replace(version), reader.counted.clone());
            found =
                self.with_arrays(move |data, arrays| arrays.check(data, version, earlier, &counted)).await;
        }
        let Found { wrong_bytes, changed_bytes, changed_elements } = found;
        let received_bytes = self.store.traffic().received - self.reported_bytes;
        self.reported_bytes += received_bytes;
        Reply::Checked(Checked {
            verified_bytes,
            wrong_bytes,
            changed_bytes,
            changed_elements,
            received_bytes,
        })
    }

    /// Runs on a thread of its own, so that the client can go on renewing its leases.
    async fn with_arrays<T: Send + 'static>(
        &mut self,
        work: impl FnOnce(&Data, &mut Arrays) -> T + Send + 'static,
    ) -> T {
        let (data, mut arrays) =
            (self.setup.data.clone(), self.arrays.take().expect("orders come one at a time"));
        let task = tokio::task::spawn_blocking(move || (work(&data, &mut arrays), arrays));
        let (result, arrays) = task.await.expect("making and checking data can't fail");
        self.arrays = Some(arrays);
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Workload;

    #[test]
    fn spoiling_hits_nothing_or_one_element_or_every_byte() {
        let workload = Workload::parse(include_str!("../workload/quick.json")).unwrap();
        let data = Data::of(&workload);
        let parts = workload.groups[0].mesh.parts(3);
        let (bytes, counted) = (parts.iter().map(Part::bytes).sum::<u64>(), vec![true; parts.len()]);
        let mut arrays = Arrays::new(parts).unwrap();
        let elements = [0, bytes - 1, u64::MAX].map(|lot| (Spoiling::Element(lot), 1));
        for (spoiling, wrong_bytes) in
            [(Spoiling::Nothing, 0), (Spoiling::Everything, bytes)].into_iter().chain(elements)
        {
            arrays.each().for_each(|(part, index, array)| data.make(2, part, index, array));
            arrays.spoil(spoiling, &data, 2);
            assert_eq!(arrays.check(&data, 2, None, &counted).wrong_bytes, wrong_bytes, "{spoiling:?}");
        }
    }
}
