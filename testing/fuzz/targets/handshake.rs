//! What a stranger sends to a server, and to a client. Neither may get a connection from it.

#![no_main]

use std::{sync::LazyLock, time::Duration};

use reshard_fuzz::{RUNTIME, URL, seed};
use reshard_net::{Address, Endpoint, Lane, Listener, PROTOCOL_VERSIONS};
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
    let frame = |body: &[u8]| [&(body.len() as u32).to_le_bytes()[..], body].concat();
    let hello = [&b"\xa3\x64lane\x64Data\x69wants_tls\xf4\x65nonce\x58\x20"[..], &[0; 32]].concat();
    let proof = [&b"\xa2\x65grant\x58\x83"[..], &[0; 131], b"\x69signature\x58\x40", &[0; 64]].concat();
    let versions = [PROTOCOL_VERSIONS.highest, PROTOCOL_VERSIONS.lowest].map(u16::to_le_bytes).concat();
    [&b"reshard\0"[..], &versions, &frame(&hello), &frame(&proof)].concat()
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
