//! Calls that share a connection.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use reshard_base::ErrorKind::Unavailable;
use reshard_net::{Connection, Lane, Load, MAX_CALLS};
use tokio::{
    sync::mpsc,
    task::{JoinHandle, JoinSet},
};

use crate::support::{LONG, Rig, Transport, assert_fails, pattern};

const SHARED: [Transport; 2] = [Transport::Tcp, Transport::Tls];
/// More than any window.
const LARGE: usize = 6 << 20;

/// A rig whose server hands over each call.
struct Calls {
    rig: Arc<Rig>,
    calls: mpsc::UnboundedReceiver<Connection>,
    handshakes: Arc<AtomicUsize>,
    server: JoinHandle<()>,
}

impl Calls {
    async fn new(transport: Transport) -> Self {
        let (rig, handshakes) = (Arc::new(Rig::new(transport).await), Arc::<AtomicUsize>::default());
        let (calls, server) = Self::serve(rig.clone(), handshakes.clone());
        Self { rig, calls, handshakes, server }
    }

    fn serve(
        rig: Arc<Rig>,
        handshakes: Arc<AtomicUsize>,
    ) -> (mpsc::UnboundedReceiver<Connection>, JoinHandle<()>) {
        let (start, calls) = mpsc::unbounded_channel();
        let server = tokio::spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                let (Ok(connection), start) = (rig.accept().await, start.clone()) else { continue };
                handshakes.fetch_add(1, Relaxed);
                connections.spawn(connection.each_call(move |call| _ = start.send(call)));
            }
        });
        (calls, server)
    }

    /// Both ends of a new call.
    async fn pair(&mut self, load: Load) -> (Connection, Connection) {
        let mut client =
            self.rig.client.call(&self.rig.listener.address(), Lane::Data, load, LONG).await.unwrap();
        client.send(&7).await.unwrap();
        let mut server = self.calls.recv().await.unwrap();
        assert_eq!(server.recv::<u8>().await, Ok(7));
        (client, server)
    }

    fn handshakes(&self) -> usize {
        self.handshakes.load(Relaxed)
    }
}

/// Moves bytes in each of the ways to write and to read them.
async fn transfer(from: &mut Connection, to: &mut Connection, bytes: &[u8], way: usize) {
    let write = async {
        match way % 2 {
            0 => from.send_with(&bytes.len(), bytes).await,
            _ => from.lend(&bytes.len(), bytes).await,
        }
        .unwrap();
        assert_eq!(from.recv::<bool>().await, Ok(true));
    };
    let read = async {
        let mut got = vec![0; to.recv().await.unwrap()];
        match way / 2 % 2 {
            0 => to.read_payload(&mut got).await.unwrap(),
            _ => got = to.read_new(got.len()).await.unwrap(),
        }
        to.send(&(got == bytes)).await.unwrap();
    };
    tokio::join!(write, read);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn many_calls_move_their_own_bytes_both_ways_on_one_connection() {
    for transport in SHARED {
        let (mut calls, bytes, mut tasks) =
            (Calls::new(transport).await, Arc::new(pattern(LARGE)), JoinSet::new());
        for number in 0..24 {
            let ((mut client, mut server), bytes) =
                (calls.pair(Load::whole(1 << number)).await, bytes.clone());
            assert_eq!(client.is_encrypted(), transport == Transport::Tls);
            tasks.spawn(async move {
                let bytes = &bytes[number..][..(LARGE - 24) >> (number / 4 * 3)];
                transfer(&mut client, &mut server, bytes, number).await;
                transfer(&mut server, &mut client, bytes, number).await;
                client.recycle();
            });
        }
        tasks.join_all().await;
        assert_eq!(calls.handshakes(), 1);
    }
}

#[tokio::test]
async fn a_stream_that_is_not_read_holds_up_only_its_writer() {
    for transport in SHARED {
        let (mut calls, bytes) = (Calls::new(transport).await, pattern(LARGE));
        let ((mut slow_client, mut slow_server), (mut client, mut server)) =
            (calls.pair(Load::MESSAGES).await, calls.pair(Load::MESSAGES).await);
        for (from, to) in [(&mut slow_client, &mut slow_server), (&mut server, &mut client)] {
            let (mut near, mut far) = calls.pair(Load::MESSAGES).await;
            let mut stuck = std::pin::pin!(from.send_payload(&bytes));
            tokio::select! {
                biased;
                _ = &mut stuck => panic!("more than a window was taken"),
                () = async {
                    transfer(&mut near, &mut far, &bytes, 0).await;
                    transfer(&mut far, &mut near, &bytes, 0).await;
                } => {}
            }
            let (sent, got) = tokio::join!(stuck, to.read_new(LARGE));
            assert!(sent.is_ok() && got.unwrap() == bytes);
        }
    }
}

#[tokio::test]
async fn a_cancel_stops_the_servers_work_and_keeps_the_connection() {
    for transport in SHARED {
        let (mut calls, bytes) = (Calls::new(transport).await, pattern(LARGE));
        let (client, mut server) = calls.pair(Load::MESSAGES).await;
        drop(client);
        assert_fails(server.working(std::future::pending::<()>()).await, Unavailable, "closed");
        let (mut client, mut server) = calls.pair(Load::MESSAGES).await;
        let give_up = async move { client.read_payload(&mut [0; 100_000]).await.unwrap() };
        assert_fails(tokio::join!(server.send_payload(&bytes), give_up).0, Unavailable, "closed");
        let (mut client, mut server) = calls.pair(Load::MESSAGES).await;
        transfer(&mut server, &mut client, &bytes, 0).await;
        assert_eq!(calls.handshakes(), 1);
    }
}

#[tokio::test]
async fn a_silent_call_fails_beside_a_busy_one_and_breeds_no_handshake() {
    let (mut calls, bytes) = (Calls::new(Transport::Tcp).await, pattern(100_000));
    let ((mut silent, _hung), (mut client, mut server)) =
        (calls.pair(Load::MESSAGES).await, calls.pair(Load::MESSAGES).await);
    silent.set_patience(Duration::from_millis(100));
    let busy = async {
        loop {
            transfer(&mut server, &mut client, &bytes, 0).await;
        }
    };
    tokio::select! {
        outcome = silent.recv::<u8>() => assert_fails(outcome, Unavailable, "silent"),
        () = busy => {}
    }
    drop(silent);
    calls.pair(Load::MESSAGES).await;
    assert_eq!(calls.handshakes(), 1);
}

#[tokio::test]
async fn a_connection_that_has_ended_or_was_dismissed_is_replaced() {
    let mut calls = Calls::new(Transport::Tcp).await;
    let (mut client, _server) = calls.pair(Load::MESSAGES).await;
    calls.server.abort();
    assert_fails(client.recv::<u8>().await, Unavailable, "closed");
    (calls.calls, calls.server) = Calls::serve(calls.rig.clone(), calls.handshakes.clone());
    let (mut client, mut server) = calls.pair(Load::MESSAGES).await;
    server.dismiss();
    transfer(&mut server, &mut client, &[1], 0).await;
    calls.pair(Load::MESSAGES).await;
    transfer(&mut server, &mut client, &[2], 0).await;
    assert_eq!(calls.handshakes(), 3);
}

#[tokio::test]
async fn calls_that_hang_at_the_server_shut_no_later_one_out() {
    let (mut calls, mut hung) = (Calls::new(Transport::Tcp).await, Vec::new());
    for _ in 0..3 * MAX_CALLS {
        let address = calls.rig.listener.address();
        let mut client = calls.rig.client.call(&address, Lane::Data, Load::MESSAGES, LONG).await.unwrap();
        client.send(&7).await.unwrap();
        tokio::select! {
            server = calls.calls.recv() => hung.push(server),
            () = client.closed() => {}
        }
    }
    assert_eq!((hung.len(), calls.handshakes()), (3 * MAX_CALLS - 1, 2));
}

#[tokio::test]
async fn only_heavy_calls_and_crowds_get_more_connections() {
    let (mut calls, mut open) = (Calls::new(Transport::Tcp).await, Vec::new());
    for _ in 0..=MAX_CALLS {
        assert!(calls.handshakes() <= 1);
        open.push(calls.pair(Load::patches(100 << 20)).await);
    }
    assert_eq!(calls.handshakes(), 2);
    open.clear();
    for heavy in 1..40 {
        open.push(calls.pair(Load::whole(1 << 30)).await);
        assert_eq!(calls.handshakes(), heavy.clamp(2, 16));
    }
}

#[tokio::test]
async fn a_revoked_credentials_streams_end() {
    let mut calls = Calls::new(Transport::Tcp).await;
    let (mut client, mut server) = calls.pair(Load::MESSAGES).await;
    calls.rig.server.revoke(&BTreeSet::from([server.peer_access().credential_id]));
    server.closed().await;
    assert_fails(client.recv::<u8>().await, Unavailable, "closed");
    let address = calls.rig.listener.address();
    let again = calls.rig.client.call(&address, Lane::Data, Load::MESSAGES, LONG).await;
    assert_fails(again, reshard_base::ErrorKind::Denied, "revoked");
}

#[tokio::test]
async fn the_end_of_a_stream_proves_no_death() {
    let (client, mut server) = Calls::new(Transport::Tcp).await.pair(Load::MESSAGES).await;
    drop(client);
    assert!(!server.is_closed_by_peer().await);
}
