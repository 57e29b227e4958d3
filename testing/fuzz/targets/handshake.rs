//! What a stranger sends to a server, and to a client. Neither may get a connection from it.

#![no_main]

use std::{sync::LazyLock, time::Duration};

use reshard_fuzz::{RUNTIME, URL, seed};
use reshard_net::{Address, Endpoint, Lane, Listener, PROTOCOL_VERSION};
use tokio::{
    io::AsyncWriteExt,
    net::{UnixListener, UnixStream},
};

/// A socket's buffer holds this much, so writing needs no reader.
const MAX_BYTES: usize = 4096;

static FOLDER: LazyLock<tempfile::TempDir> = LazyLock::new(|| tempfile::tempdir().unwrap());
static SOCKETS: LazyLock<(Endpoint, Listener, UnixListener)> = LazyLock::new(|| {
    RUNTIME.block_on(async {
        let endpoint = Endpoint::new(&URL).unwrap();
        let ours = endpoint.listen(&Address::Unix(FOLDER.path().join("ours"))).await.unwrap();
        (endpoint, ours, UnixListener::bind(FOLDER.path().join("theirs")).unwrap())
    })
});

/// An opening, then a frame as long as a proof.
fn opening() -> Vec<u8> {
    let frame = |len: u32| [&len.to_le_bytes()[..], &vec![0; len as usize]].concat();
    [&b"reshard\0"[..], &PROTOCOL_VERSION.to_le_bytes(), &frame(34), &frame(195)].concat()
}

async fn say(mut stream: UnixStream, data: &[u8]) -> UnixStream {
    stream.write_all(&data[..data.len().min(MAX_BYTES)]).await.unwrap();
    stream.shutdown().await.unwrap();
    stream
}

libfuzzer_sys::fuzz_target!(init: seed([opening()]), |data: &[u8]| {
    let (endpoint, ours, theirs) = &*SOCKETS;
    RUNTIME.block_on(async {
        let _client = say(UnixStream::connect(FOLDER.path().join("ours")).await.unwrap(), data).await;
        assert!(async { ours.accept().await?.greet().await?.establish().await }.await.is_err());

        let address = Address::Unix(FOLDER.path().join("theirs"));
        let server = async { say(theirs.accept().await.unwrap().0, data).await };
        let (connected, _server) = tokio::join!(endpoint.connect(&address, Lane::Data, Duration::MAX), server);
        assert!(connected.is_err());
    });
});
