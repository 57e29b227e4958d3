use reshard_base::{ErrorKind::Unavailable, Hash};
use reshard_net::{BLOCK_BYTES, BlockEncoder};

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
    let mut encoder = BlockEncoder::new().unwrap();
    plain.chunks(BLOCK_BYTES).flat_map(|block| encoder.encode(block).unwrap()).collect()
}

#[test]
fn floats_lose_what_their_exponents_waste_at_any_alignment() {
    for (width, most_percent) in [(2, 69), (4, 85)] {
        let bytes = weights(width, BLOCK_BYTES);
        for skipped in 0..4 {
            let percent = 100 * coded(&bytes[skipped..]).len() / bytes.len();
            assert!(percent < most_percent, "{percent}% for {width} bytes, from {skipped}");
        }
    }
}

#[tokio::test]
async fn coded_payloads_of_every_size_arrive_plain_between_plain_ones() {
    let bytes = weights(2, 2 * BLOCK_BYTES + 7);
    for transport in TRANSPORTS {
        let (mut client, mut server) = Rig::new(transport).await.pair().await;
        for size in (1..10).chain([BLOCK_BYTES - 1, BLOCK_BYTES, bytes.len()]) {
            let send = async {
                server.send_with(&size, &coded(&bytes[..size])).await.unwrap();
                server.send_with(&(), b"plain").await.unwrap();
            };
            let receive = async {
                assert_eq!(client.recv().await, Ok(size));
                client.expect_coded();
                let mut payload = vec![0; size / 3];
                client.read_payload(&mut payload).await.unwrap();
                payload.extend(client.read_new(size - size / 3).await.unwrap());
                client.recv::<()>().await.unwrap();
                assert!(payload == bytes[..size] && client.read_new(5).await.unwrap() == b"plain");
            };
            tokio::join!(send, receive);
        }
        assert_eq!(client.frame_bytes().received, server.frame_bytes().sent);
    }
}

#[tokio::test]
async fn a_block_that_is_too_long_or_damaged_is_refused() {
    let with_word = |at: usize, word: u32| {
        let mut block = coded(&[7; 1000]);
        block[at..at + 4].copy_from_slice(&word.to_le_bytes());
        block
    };
    let cases = [
        (with_word(0, 0), "empty or over the limit"),
        (with_word(0, BLOCK_BYTES as u32 + 1), "empty or over the limit"),
        (with_word(4, 2 * BLOCK_BYTES as u32), "empty or over the limit"),
        (with_word(0, 999), "damaged"),
        (with_word(0, 1001), "damaged"),
        (with_word(8, 0), "damaged"),
        (coded(&[7; 1000]), "longer than it announced"),
    ];
    let rig = Rig::new(Transport::Tcp).await;
    for (block, words) in cases {
        let (mut client, mut server) = rig.pair().await;
        server.send_payload(&block).await.unwrap();
        server.send(&()).await.unwrap();
        client.expect_coded();
        let read = async {
            client.read_new(999).await?;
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
