//! What a peer with a credential sends in place of frames.

#![no_main]

use std::{sync::LazyLock, time::Duration};

use reshard_base::wire::encode;
use reshard_fuzz::{RUNTIME, URL, seed};
use reshard_net::{Address, Connection, Endpoint, Lane, Listener};
use reshard_wire::message::{DataRequest, LocalRequest, PeerRequest};

static FOLDER: LazyLock<tempfile::TempDir> = LazyLock::new(|| tempfile::tempdir().unwrap());
static SERVER: LazyLock<(Endpoint, Listener)> = LazyLock::new(|| {
    let endpoint = Endpoint::new(&URL).unwrap();
    let listener = RUNTIME.block_on(endpoint.listen(&Address::Unix(FOLDER.path().join("socket")))).unwrap();
    (endpoint, listener)
});

fn frames() -> Vec<u8> {
    let frame = |body: Vec<u8>| [&(body.len() as u32).to_le_bytes()[..], &body].concat();
    let requests: [DataRequest; 3] =
        [LocalRequest::Ping.into(), PeerRequest::Stats.into(), LocalRequest::Release.into()];
    requests.iter().flat_map(|request| [frame(encode(request)), frame(Vec::new())].concat()).collect()
}

/// Each request chooses the next way to read, until the bytes run out.
async fn read(mut connection: Connection) -> reshard_base::Result<()> {
    while let Some(request) = connection.next_request::<DataRequest>().await? {
        match request {
            DataRequest::Peer(PeerRequest::Stats) => drop(connection.recv::<DataRequest>().await?),
            DataRequest::Local(LocalRequest::Release) => drop(connection.recv_fd().await?),
            DataRequest::Peer(PeerRequest::Layout(_)) => connection.read_payload(&mut [0; 100]).await?,
            DataRequest::Peer(PeerRequest::Voters) => {
                connection.expect_coded();
                connection.read_payload(&mut [0; 100]).await?
            }
            _ => {}
        }
    }
    Ok(())
}

libfuzzer_sys::fuzz_target!(init: seed([frames()]), |data: &[u8]| {
    let (endpoint, listener) = &*SERVER;
    let client = async {
        let mut connection = endpoint.connect(&listener.address(), Lane::Data, Duration::MAX).await.unwrap();
        connection.send_payload(data).await
    };
    let server = async { read(listener.accept().await?.greet().await?.establish().await.unwrap()).await };
    _ = RUNTIME.block_on(async { tokio::join!(client, server) });
});
