use reshard_base::{ErrorKind::Unavailable, Hash};
use reshard_plan::floats::{self, BLOCK_BYTES};

use crate::support::{Rig, TRANSPORTS, Transport, assert_fails};

/// Nearly normal weights, as the highest `width` bytes of each f32.
fn weights(width: usize, len: usize) -> Vec<u8> {
    let weight = |at: u32| {
        let random = Hash::of(&at.to_le_bytes()).0;
        let sum: f32 = random.as_chunks().0.iter().map(|word| i32::from_le_bytes(*word) as f32).sum();
        (sum * 1e-11).to_le_bytes().into_iter().skip(4 - width)
    };
    (0..).flat_map(weight).take(len).collect()
}

fn coded(plain: &[u8]) -> Vec<u8> {
    let mut coded = vec![0; floats::max_coded_len(plain.len())];
    let len = floats::encode(plain, &mut coded);
    coded[..len].to_vec()
}

#[tokio::test]
async fn coded_payloads_of_every_size_arrive_plain_between_plain_ones() {
    // The fourth block stays plain.
    let noise = (0u32..).flat_map(|at| Hash::of(&at.to_le_bytes()).0).take(BLOCK_BYTES).collect();
    let bytes = [weights(2, 3 * BLOCK_BYTES), noise, weights(2, 2 * BLOCK_BYTES + 7)].concat();
    for transport in TRANSPORTS {
        let (mut client, mut server) = Rig::new(transport).await.pair().await;
        for size in (0..10).chain([BLOCK_BYTES - 1, BLOCK_BYTES, bytes.len()]) {
            let send = async {
                server.send_coded(&size, &bytes[..size]).await.unwrap();
                server.send_with(&(), b"plain").await.unwrap();
            };
            let receive = async {
                assert_eq!(client.recv().await, Ok(size));
                client.expect_coded();
                let mut payload = vec![0; size * 3 / 4];
                client.read_payload(&mut payload).await.unwrap();
                payload.extend(client.read_new(size - payload.len()).await.unwrap());
                client.recv::<()>().await.unwrap();
                assert!(payload == bytes[..size] && client.read_new(5).await.unwrap() == b"plain");
            };
            tokio::join!(send, receive);
        }
        assert_eq!(client.frame_bytes().received, server.frame_bytes().sent);
        assert!(server.frame_bytes().sent < 6 * BLOCK_BYTES as u64);
    }
}

#[tokio::test]
async fn a_block_that_is_too_long_or_damaged_is_refused() {
    let with_byte = |at: usize, byte: u8| {
        let mut block = coded(&[7; 2000]);
        block[at] = byte;
        block
    };
    let damaged =
        [(0, 0), (0, 9), (2, 0), (3, 255), (4, 0), (7, 1)].map(|(at, byte)| (with_byte(at, byte), "damaged"));
    let cases = damaged.into_iter().chain([(coded(&[7; 2000]), "longer than it announced")]);
    let rig = Rig::new(Transport::Tcp).await;
    for (block, words) in cases {
        let (mut client, mut server) = rig.pair().await;
        server.send_payload(&block).await.unwrap();
        server.send(&()).await.unwrap();
        client.expect_coded();
        let read = async {
            client.read_new(1999).await?;
            client.recv::<()>().await
        };
        assert_fails(read.await, Unavailable, words);
    }
}

#[tokio::test]
async fn only_tcp_has_a_round_trip() {
    for transport in TRANSPORTS {
        let measured = Rig::new(transport).await.pair().await.0.round_trip();
        assert_eq!(measured.least.is_zero(), transport == Transport::Unix, "{measured:?}");
    }
}
