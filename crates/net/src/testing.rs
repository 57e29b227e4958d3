//! Connected streams for unit tests.

use std::{io, os::fd::OwnedFd, sync::Arc, time::Duration};

use rustix::net::{AddressFamily, SocketType, socketpair};

use crate::{
    fork::SocketFd,
    socket::{SOCKET_FLAGS, Socket},
    stream::Stream,
};

const PATIENCE: Duration = Duration::from_secs(30);

fn listed(fd: OwnedFd) -> SocketFd {
    SocketFd::open(|| io::Result::Ok(fd)).unwrap()
}

pub fn unix_pair() -> (Stream, Stream) {
    let (left, right) = socketpair(AddressFamily::UNIX, SocketType::STREAM, SOCKET_FLAGS, None).unwrap();
    let stream = |fd| Stream::new(Box::new(Socket::unix(listed(fd)).unwrap()), PATIENCE);
    (stream(left), stream(right))
}

/// Two ends of a loopback connection, each of which takes the other for a remote host.
pub fn remote_pair() -> (Stream, Stream) {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let left = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let stream = |tcp: std::net::TcpStream| {
        tcp.set_nonblocking(true).unwrap();
        let label = "192.0.2.1:1".parse().unwrap();
        Stream::new(Box::new(Socket::tcp(listed(tcp.into()), label, &Arc::default()).unwrap()), PATIENCE)
    };
    (stream(left), stream(listener.accept().unwrap().0))
}
