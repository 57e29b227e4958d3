//! Times calls on shared connections against calls on connections of their own:
//! `cargo run --release -p reshard-net --example calls`.
//!
//! Client and server have two threads each. CPU time is that of both, the kernel's share included.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use reshard_base::Result;
use reshard_memory::Memory;
use reshard_net::{Address, Connection, Endpoint, Lane, Listener, Load, Url};
use rustix::time::{ClockId, clock_gettime};
use tokio::task::JoinSet;

const PATIENCE: Duration = Duration::from_secs(30);
const BUFFER_BYTES: usize = 32 << 20;
/// The bytes of a call, how many callers there are, and how many calls each makes.
const CASES: [(usize, usize, usize); 5] =
    [(2 << 10, 1, 20_000), (2 << 10, 32, 2000), (64 << 10, 8, 2000), (16 << 20, 1, 128), (16 << 20, 8, 16)];

#[derive(Clone, Copy, Debug)]
enum Way {
    /// A pooled connection for each call.
    Own,
    /// One connection for all.
    Shared,
    /// The same, with more for heavy calls.
    Spread,
}

async fn answer(mut call: Connection, source: Arc<Memory>) -> Result<()> {
    while let Some(range) = call.next_request::<std::ops::Range<usize>>().await? {
        call.send_with(&(), &source[range]).await?;
    }
    Ok(())
}

#[tokio::main(worker_threads = 2)]
async fn serve(listener: Listener, source: Arc<Memory>) -> Result<()> {
    loop {
        let (connection, source) =
            (listener.accept().await?.greet().await?.establish().await?, source.clone());
        tokio::spawn(connection.each_call(move |call| drop(tokio::spawn(answer(call, source.clone())))));
    }
}

async fn fetch(
    endpoint: &Endpoint,
    address: &Address,
    way: Way,
    start: usize,
    into: &mut [u8],
) -> Result<()> {
    let mut call = match way {
        Way::Own => endpoint.connect(address, Lane::Data, PATIENCE).await?,
        Way::Shared => endpoint.call(address, Lane::Data, Load::MESSAGES, PATIENCE).await?,
        Way::Spread => endpoint.call(address, Lane::Data, Load::BACKGROUND, PATIENCE).await?,
    };
    call.call::<_, ()>(&(start..start + into.len())).await?;
    call.read_payload(into).await?;
    call.recycle();
    Ok(())
}

/// Prints the wall and CPU time of one case.
async fn measure<F>(name: &str, (len, callers, calls): (usize, usize, usize), fetch: F) -> Result<()>
where
    F: Fn(Memory) -> tokio::task::JoinHandle<Result<Memory>>,
{
    let buffers =
        (0..callers).map(|_| Memory::private(BUFFER_BYTES.min(64 * len))).collect::<Result<Vec<_>>>()?;
    let buffers = Vec::from_iter(buffers.into_iter().map(|mut buffer| (buffer.fill(0), buffer).1));
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let (start, cpu_start) = (Instant::now(), cpu());
    let ended = JoinSet::from_iter(buffers.into_iter().map(fetch)).join_all().await;
    let (wall, cpu, count) =
        (start.elapsed().as_secs_f64(), (cpu() - cpu_start).as_secs_f64(), (callers * calls) as f64);
    for buffer in ended {
        assert!(buffer.expect("no caller panics")?.iter().all(|byte| *byte == 1));
    }
    let gigabytes = count * len as f64 / 1e9;
    println!(
        "{name:12} {:5} KiB x {callers:2}: {:5.2} GB/s, {:6.3} CPU-s/GB, {:7.1} CPU-µs a call",
        len >> 10,
        gigabytes / wall,
        cpu / gigabytes,
        cpu * 1e6 / count
    );
    Ok(())
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let mut source = Memory::private(BUFFER_BYTES)?;
    source.fill(1);
    let (source, url) = (Arc::new(source), Url::create(vec![], false));
    for (name, url) in [("plain", url.clone()), ("tls", url.with_tls())] {
        let listener = Endpoint::new(&url)?.listen(&Address::Tcp("127.0.0.1:0".into())).await?;
        let (address, served) = (listener.address(), source.clone());
        std::thread::spawn(move || serve(listener, served));
        for case @ (len, _, calls) in CASES {
            for way in [Way::Own, Way::Shared, Way::Spread] {
                let endpoint = Endpoint::new(&url)?;
                let caller = |mut buffer: Memory| {
                    let (endpoint, address, size) = (endpoint.clone(), address.clone(), buffer.len());
                    tokio::spawn(async move {
                        for start in (0..calls).map(|call| call * len % size) {
                            fetch(&endpoint, &address, way, start, &mut buffer[start..][..len]).await?;
                        }
                        Ok(buffer)
                    })
                };
                measure(&format!("{name} {way:?}"), case, caller).await?;
            }
        }
    }
    Ok(())
}
