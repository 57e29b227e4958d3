//! Measures transfers, handshakes and fresh memory: `cargo run --release -p reshard-net --example measure`.
//!
//! Client and server run on one thread each. CPU time is that of both, the kernel's share included.

use std::{sync::Arc, time::Duration, time::Instant};

use reshard_base::Result;
use reshard_memory::{Mapping, Memory};
use reshard_net::{Address, Endpoint, Lane, Listener, Url};
use rustix::time::{ClockId, clock_gettime};

const PATIENCE: Duration = Duration::from_secs(30);
const TRANSFER_BYTES: usize = 2 << 30;
const BUFFER_BYTES: usize = 256 << 20;
const HANDSHAKES: usize = 2000;

/// Wall and CPU seconds.
async fn timed(work: impl Future<Output = Result<()>>) -> Result<(f64, f64)> {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let (start, cpu_start) = (Instant::now(), cpu());
    work.await?;
    Ok((start.elapsed().as_secs_f64(), (cpu() - cpu_start).as_secs_f64()))
}

#[tokio::main(flavor = "current_thread")]
async fn serve(listener: Listener, source: Arc<Memory>) -> Result<()> {
    loop {
        let (incoming, source) = (listener.accept().await?, source.clone());
        tokio::spawn(async move {
            let mut connection = incoming.greet().await?.establish().await?;
            while let Some(range) = connection.next_request::<std::ops::Range<usize>>().await? {
                connection.send_with(&(), &source[range]).await?;
            }
            Result::<()>::Ok(())
        });
    }
}

async fn measure_network(name: &str, endpoint: &Endpoint, address: &Address) -> Result<()> {
    let (_, cpu) =
        timed(async { endpoint.connect(address, Lane::Catalog, PATIENCE).await.map(drop) }).await?;
    println!("{name:5} first handshake: {:.0} CPU-µs", cpu * 1e6);
    let mut destination = Memory::private(BUFFER_BYTES)?;
    destination.populate();
    for parcel in [64 << 10, 512 << 10, 4 << 20] {
        let (wall, cpu) = timed(async {
            for start in (0..TRANSFER_BYTES).step_by(parcel).map(|offset| offset % BUFFER_BYTES) {
                let mut connection = endpoint.connect(address, Lane::Data, PATIENCE).await?;
                connection.call::<_, ()>(&(start..start + parcel)).await?;
                connection.read_payload(&mut destination[start..start + parcel]).await?;
                connection.recycle();
            }
            Ok(())
        })
        .await?;
        let gigabytes = TRANSFER_BYTES as f64 / 1e9;
        println!(
            "{name:5} {:4} KiB parcels: {:5.2} GB/s, {:.3} CPU-s/GB",
            parcel >> 10,
            gigabytes / wall,
            cpu / gigabytes
        );
    }
    let (_, cpu) = timed(async {
        for _ in 0..HANDSHAKES {
            endpoint.connect(address, Lane::Catalog, PATIENCE).await?;
        }
        Ok(())
    })
    .await?;
    println!("{name:5} handshake: {:.0} CPU-µs", cpu * 1e6 / HANDSHAKES as f64);
    Ok(())
}

fn measure_memory(name: &str, allocate: fn(usize) -> Result<Memory>, populate: bool) -> Result<()> {
    let mut last = Instant::now();
    let mut lap = |step: &str| {
        let now = Instant::now();
        print!("  {step} {:.1}", (now - std::mem::replace(&mut last, now)).as_secs_f64() * 1e3);
    };
    print!("{name:7} 1 GiB, ms:");
    let mut memory = allocate(1 << 30)?;
    if populate {
        memory.populate();
        lap("populate");
    }
    memory.fill(1);
    lap("fill");
    if let Some(fd) = memory.fd() {
        let mapping = Mapping::open(fd.try_clone_to_owned()?)?;
        std::hint::black_box(mapping.iter().step_by(4096).max());
        lap("map and touch");
    }
    drop(memory);
    lap("free");
    println!();
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    for populate in [false, true] {
        measure_memory("private", Memory::private, populate)?;
        measure_memory("shared", Memory::shared, populate)?;
    }
    let mut source = Memory::private(BUFFER_BYTES)?;
    source.fill(1);
    let (source, folder, url) = (Arc::new(source), tempfile::tempdir()?, Url::create(vec![], false));
    let (tcp, unix) = (Address::Tcp("127.0.0.1:0".into()), Address::Unix(folder.path().join("socket")));
    for (name, url, address) in
        [("plain", url.clone(), &tcp), ("tls", url.with_tls(), &tcp), ("unix", url, &unix)]
    {
        let endpoint = Endpoint::new(&url)?;
        let listener = endpoint.listen(address).await?;
        let (address, source) = (listener.address(), source.clone());
        std::thread::spawn(move || serve(listener, source));
        measure_network(name, &endpoint, &address).await?;
    }
    Ok(())
}
