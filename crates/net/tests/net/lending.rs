use std::time::Duration;

use reshard_base::ErrorKind::Unavailable;
use reshard_memory::Memory;
use reshard_net::Lane;

use crate::support::{LONG, Rig, TRANSPORTS, Transport, assert_fails, pattern};

fn filled(len: usize) -> Memory {
    let mut memory = Memory::private(len).unwrap();
    memory.copy_from_slice(&pattern(len));
    memory
}

#[tokio::test]
async fn a_lent_payload_may_be_overwritten_as_soon_as_the_call_returns() {
    let expected = pattern(9 << 20);
    for transport in TRANSPORTS {
        let rig = Rig::new(transport).await;
        let (client, mut server) = rig.pair().await;
        client.recycle();
        for len in [1, 4097, (128 << 10) - 1, 128 << 10, (256 << 10) + 1, expected.len() - 3] {
            let mut memory = filled(len + 3);
            let lend = async {
                assert_eq!(server.next_request().await, Ok(Some(len)));
                server.lend(&len, &memory[3..]).await.unwrap();
                memory.fill(0);
            };
            let borrow = async {
                let mut client = rig.client.connect(&rig.listener.address(), Lane::Data, LONG).await.unwrap();
                assert_eq!(client.call(&len).await, Ok(len));
                // Time for a lender that returned too early to do its damage.
                tokio::time::sleep(Duration::from_millis(20)).await;
                let mut seen = Vec::new();
                client.visit_payload(len, |piece| seen.extend_from_slice(piece)).await.unwrap();
                assert!(seen == expected[3..len + 3], "{transport:?}, {len} bytes");
                client.recycle();
            };
            tokio::join!(lend, borrow);
        }
    }
}

#[tokio::test]
async fn lending_fails_if_the_peer_stalls_or_leaves_early() {
    let memory = filled(64 << 20);
    for transport in [Transport::Tcp, Transport::Unix] {
        let rig = Rig::new(transport).await;
        let (_client, mut server) = rig.pair().await;
        server.set_patience(Duration::from_millis(100));
        assert_fails(server.lend(&(), &memory[..128 << 10]).await, Unavailable, "silent");

        let (mut client, mut server) = rig.pair().await;
        let (lent, ()) = tokio::join!(server.lend(&(), &memory), async move { client.recv().await.unwrap() });
        assert_eq!(lent.map_err(|error| error.kind), Err(Unavailable));
    }
}
