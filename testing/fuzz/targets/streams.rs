//! What a peer with a credential sends on a shared connection, to a server and to a client.

#![no_main]
#![allow(clippy::disallowed_methods, reason = "no simulation runs it")]

use std::{
    future::pending,
    io::{self, ErrorKind, IoSlice, Read},
    os::fd::{BorrowedFd, OwnedFd},
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use reshard_fuzz::{RUNTIME, URL, seed};
use reshard_net::{Address, Connection, Dialling, Endpoint, Frame, Lane, Link, Load, Transport};
use tokio::{io::Interest, task::JoinSet};

/// A peer that sends its bytes in growing pieces, and hangs up. Every other read blocks.
#[derive(Clone)]
struct Script {
    bytes: io::Cursor<Vec<u8>>,
    has_blocked: bool,
}

impl Link for Script {
    fn is_unix(&self) -> bool {
        false
    }

    fn is_loopback(&self) -> bool {
        true
    }

    fn is_quiet(&self) -> bool {
        false
    }

    fn queued_bytes(&self) -> io::Result<(u64, u64)> {
        Ok((0, 0))
    }

    fn poll_ready(&mut self, context: &mut Context<'_>, _: Interest, _: usize) -> Poll<io::Result<()>> {
        context.waker().wake_by_ref();
        Poll::Pending
    }

    fn poll_closed(&mut self, _: &mut Context<'_>) -> Poll<()> {
        Poll::Pending
    }

    fn try_read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.has_blocked = !self.has_blocked;
        let most = into.len().min(1 + self.bytes.position() as usize);
        match self.has_blocked {
            true => Err(ErrorKind::WouldBlock.into()),
            false => Some(self.bytes.read(&mut into[..most])?)
                .filter(|count| *count > 0)
                .ok_or(ErrorKind::UnexpectedEof.into()),
        }
    }

    /// It has room for half of a write, and now and then for none.
    fn try_write(&self, slices: &[IoSlice<'_>], _: Option<BorrowedFd<'_>>) -> io::Result<usize> {
        let len = slices.iter().map(|slice| slice.len()).sum::<usize>();
        if self.has_blocked && self.bytes.position().is_multiple_of(3) {
            Err(ErrorKind::WouldBlock.into())
        } else {
            Ok(len.div_ceil(2))
        }
    }

    fn take_fd(&mut self) -> Option<OwnedFd> {
        None
    }

    fn discard_unsent_on_close(&self) {}
}

impl Transport for Script {
    fn dial<'a>(&'a self, _: &'a Address, _: Lane, _: bool, _: Duration) -> Dialling<'a> {
        Box::pin(async { Ok(Box::new(self.clone()) as Box<dyn Link>) })
    }

    fn spawn(&self, task: Pin<Box<dyn Future<Output = ()> + Send>>) {
        tokio::spawn(task);
    }
}

fn frames() -> Vec<u8> {
    let request = |id, kind: u8| {
        [&Frame::Data { len: 5, is_crowded: false }.encode(id)[..], &[1, 0, 0, 0, kind]].concat()
    };
    let open = |id| Frame::Open { rank: id as u8, window_kib: 64 }.encode(id).to_vec();
    let rest = [
        Frame::Credit(1 << 20).encode(1),
        Frame::Ping.encode(0),
        Frame::Cancel.encode(2),
        Frame::End.encode(1),
    ];
    [open(1), open(2), request(1, 0), request(2, 1), request(1, 2), rest.concat()].concat()
}

/// Each message chooses what the stream does next.
async fn obey(mut call: Connection) -> reshard_base::Result<()> {
    loop {
        match call.recv::<u8>().await? {
            0 => call.send_payload(&vec![0; 300_000]).await?,
            1 => call.working(pending::<()>()).await?,
            2 => call.read_payload(&mut vec![0; 300_000]).await?,
            3 => {
                call.recycle();
                return Ok(());
            }
            _ => return Ok(()),
        }
    }
}

libfuzzer_sys::fuzz_target!(init: seed([frames(), frames()[16..55].to_vec()]), |data: &[u8]| {
    let script = Script { bytes: io::Cursor::new(data.to_vec()), has_blocked: false };
    let (endpoint, peer) = (Endpoint::over(&URL, Box::new(script.clone())), Address::Tcp("peer:1".into()));
    RUNTIME.block_on(async {
        let mut calls = JoinSet::new();
        let server = endpoint.adopt(Box::new(script), peer.clone(), Lane::Data, true);
        _ = server.each_call(|call| _ = calls.spawn(obey(call))).await;
        for _ in 0..3 {
            if let Ok(mut call) = endpoint.call(&peer, Lane::Data, Load::MESSAGES, Duration::MAX).await {
                calls.spawn(async move { call.send(&0).await.and(obey(call).await) });
            }
        }
        // Every stream must end with its connection.
        calls.join_all().await;
    });
});
