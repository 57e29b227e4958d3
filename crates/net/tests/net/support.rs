use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use reshard_base::{ErrorKind, Result};
use reshard_net::{Address, Connection, Endpoint, Lane, Listener, Role, Url};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream, tcp},
};

/// For waits that should never run out.
pub const LONG: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Transport {
    Tcp,
    Tls,
    Unix,
}

pub const TRANSPORTS: [Transport; 3] = [Transport::Tcp, Transport::Tls, Transport::Unix];

pub fn admin_url() -> Url {
    Url::create(vec!["127.0.0.1:7400".into()], false)
}

pub fn any_port() -> Address {
    Address::Tcp("127.0.0.1:0".into())
}

/// A listening node and a reader of one cluster.
pub struct Rig {
    pub admin: Url,
    pub server: Endpoint,
    pub client: Endpoint,
    pub listener: Listener,
    _folder: TempDir,
}

impl Rig {
    pub async fn new(transport: Transport) -> Self {
        let admin = if transport == Transport::Tls { admin_url().with_tls() } else { admin_url() };
        Self::of(admin, Role::Node, transport).await
    }

    pub async fn of(admin: Url, server_role: Role, transport: Transport) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let server = Endpoint::new(&admin.issue(server_role).unwrap()).unwrap();
        let client = Endpoint::new(&admin.issue(Role::Reader).unwrap()).unwrap();
        let address = match transport {
            Transport::Unix => Address::Unix(folder.path().join("node.sock")),
            Transport::Tcp | Transport::Tls => any_port(),
        };
        let listener = server.listen(&address).await.unwrap();
        Self { admin, server, client, listener, _folder: folder }
    }

    pub async fn accept(&self) -> Result<Connection> {
        self.listener.accept().await?.greet().await?.establish().await
    }

    /// The client's and the server's outcome of one new connection.
    pub async fn attempt(&self, client: &Endpoint, lane: Lane) -> (Result<Connection>, Result<Connection>) {
        let address = self.listener.address();
        tokio::join!(client.connect(&address, lane, LONG), self.accept())
    }

    /// The client's and the server's end of a new connection.
    pub async fn pair(&self) -> (Connection, Connection) {
        let (client, server) = self.attempt(&self.client, Lane::Data).await;
        (client.unwrap(), server.unwrap())
    }

    /// [`Rig::pair`], through a proxy that records both directions.
    pub async fn recorded_pair(&self) -> (Connection, Connection, Recording) {
        let (address, recording) = self.proxy().await;
        let (client, server) = tokio::join!(self.client.connect(&address, Lane::Data, LONG), self.accept());
        (client.unwrap(), server.unwrap(), recording)
    }

    /// Takes one connection to the listener.
    pub async fn proxy(&self) -> (Address, Recording) {
        let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = Address::Tcp(proxy.local_addr().unwrap().to_string());
        let (recording, target) = (Recording::default(), self.listener.address().to_string());
        let tape = recording.clone();
        tokio::spawn(async move {
            let (from_client, to_client) = proxy.accept().await.unwrap().0.into_split();
            let (from_server, to_server) = TcpStream::connect(target).await.unwrap().into_split();
            tokio::join!(tape.copy(from_client, to_server), tape.copy(from_server, to_client))
        });
        (address, recording)
    }
}

#[derive(Clone, Default)]
pub struct Recording {
    bytes: Arc<Mutex<Vec<u8>>>,
    flip_at: Arc<Mutex<Option<usize>>>,
}

impl Recording {
    async fn copy(&self, mut from: tcp::OwnedReadHalf, mut to: tcp::OwnedWriteHalf) -> std::io::Result<()> {
        let mut buffer = vec![0; 1 << 16];
        while let count @ 1.. = from.read(&mut buffer).await? {
            let start = self.len();
            if let Some(at) = self.flip_at.lock().take_if(|at| *at < start + count) {
                buffer[at - start] ^= 1;
            }
            self.bytes.lock().extend(&buffer[..count]);
            to.write_all(&buffer[..count]).await?;
        }
        Ok(())
    }

    /// Damages the byte that passes after `count` more.
    pub fn flip_after(&self, count: usize) {
        *self.flip_at.lock() = Some(self.len() + count);
    }

    pub fn len(&self) -> usize {
        self.bytes.lock().len()
    }

    pub fn contains(&self, needle: &[u8]) -> bool {
        self.bytes.lock().windows(needle.len()).any(|window| window == needle)
    }
}

/// Bytes with no short period.
pub fn pattern(len: usize) -> Vec<u8> {
    (0..len as u64)
        .map(|index| (index.wrapping_mul(index).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8)
        .collect()
}

#[track_caller]
pub fn assert_fails<T>(outcome: Result<T>, kind: ErrorKind, words: &str) {
    let Err(error) = outcome else { panic!("expected {kind:?} with {words:?}, but it worked") };
    assert!(
        error.kind == kind && error.message.contains(words),
        "expected {kind:?} with {words:?}: {error:?}"
    );
}
