use std::{
    fmt, fs, io,
    net::SocketAddr,
    os::{
        fd::{AsFd, AsRawFd},
        unix::fs::{DirBuilderExt, FileTypeExt, MetadataExt, PermissionsExt},
    },
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use reshard_base::{Context, Error, Result};
use rustix::{
    io::Errno,
    net::{self, SocketAddrAny},
    process::{Resource, getrlimit},
};
use tokio::{
    io::{Interest, unix::AsyncFd},
    sync::{OwnedSemaphorePermit, Semaphore},
};

use crate::{
    Address, Connection, Door, Lane, Load, Lobby, Role, Seat,
    connection::Side,
    endpoint::Shared,
    fork::SocketFd,
    handshake::{self, Hello, Opening},
    socket::{SOCKET_FLAGS, Socket, open_tcp, open_unix, unix_address},
    stream::Stream,
};

/// The connections that one listener has open at once. More are told so and closed.
pub const MAX_CONNECTIONS: usize = 1 << 19;

/// The connections that have proved nothing yet take at most this share of the process's files.
const LOBBY_SHARE: usize = 8;
/// They are never more than this, since anybody can make them take memory.
const MAX_IN_LOBBY: usize = 4096;

/// The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: i32 = 65_535;
/// The patience that an accepted connection starts with.
pub(crate) const SERVER_PATIENCE: Duration = Duration::from_secs(30);
/// The most that each step of a handshake may take in all, so that trickling bytes can't hold a slot.
const HANDSHAKE_TIME: Duration = Duration::from_secs(20);
/// The pause after running out of file descriptors or memory.
const ACCEPT_RETRY: Duration = Duration::from_millis(250);

/// Accepts connections on one address.
pub struct Listener {
    /// Declared first, so that the file goes while the socket still keeps others from replacing it.
    _file: Option<SocketFile>,
    fd: AsyncFd<SocketFd>,
    address: Address,
    slots: Arc<Semaphore>,
    lobby: Arc<Lobby>,
    shared: Arc<Shared>,
}

impl Listener {
    pub(crate) async fn bind(address: &Address, connections: usize, shared: Arc<Shared>) -> Result<Self> {
        let (fd, address, file) = match address {
            Address::Tcp(name) => {
                let fd = bind_tcp(name).await?;
                let bound = ip_address(net::getsockname(&fd).map_err(io::Error::from)?)?;
                (fd, Address::Tcp(bound.to_string()), None)
            }
            Address::Unix(path) => {
                let (fd, file) = bind_unix(path)?;
                (fd, address.clone(), Some(file))
            }
        };
        net::listen(&fd, BACKLOG).map_err(bind_error)?;
        // SAFETY: a `SocketFd` stays open and the same for as long as it is owned.
        let fd =
            unsafe { AsyncFd::register_with_interest(fd, Interest::READABLE) }.map_err(io::Error::from)?;
        let slots = Arc::new(Semaphore::new(connections.min(Semaphore::MAX_PERMITS)));
        Ok(Self { _file: file, fd, address, slots, lobby: Lobby::new(), shared })
    }

    /// Where it listens, with the port that the kernel chose if it was given 0.
    pub fn address(&self) -> Address {
        self.address.clone()
    }

    /// The next connection. It outlasts aborted connections and a shortage of files. Cancel-safe.
    pub async fn accept(&self) -> Result<Incoming> {
        loop {
            let (door, mut from) = (self.lobby.door().await, None);
            let accept = |listening: &SocketFd| {
                SocketFd::open(|| {
                    net::acceptfrom_with(listening, SOCKET_FLAGS).map(|(fd, peer)| {
                        from = peer;
                        fd
                    })
                })
            };
            match self.fd.async_io(Interest::READABLE, accept).await {
                Ok(fd) => match self.take_in(fd, from, door) {
                    Ok(incoming) => return Ok(incoming),
                    Err(error) => tracing::warn!(address = %self.address, %error, "dropped a new connection"),
                },
                Err(error) => match Errno::from_io_error(&error) {
                    Some(Errno::MFILE | Errno::NFILE | Errno::NOBUFS | Errno::NOMEM) => {
                        tracing::warn!(address = %self.address, %error, "cannot accept connections for now");
                        tokio::time::sleep(ACCEPT_RETRY).await;
                    }
                    None | Some(Errno::BADF | Errno::INVAL | Errno::NOTSOCK) => {
                        return Err(error).context(|| format!("cannot accept on {}", self.address));
                    }
                    // Linux reports a new connection's own network errors here.
                    Some(_) => {}
                },
            }
        }
    }

    fn take_in(&self, fd: SocketFd, from: Option<SocketAddrAny>, door: Door) -> Result<Incoming> {
        let descriptor = fd.as_fd().as_raw_fd() as u64;
        let (socket, peer, source) = match (&self.address, from) {
            (Address::Unix(_), _) => (Socket::unix(fd)?, self.address.clone(), None),
            (Address::Tcp(_), from) => {
                let from = ip_address(from.ok_or_else(|| Error::unavailable("it has no address"))?)?;
                (Socket::tcp(fd, from, &self.shared.meter)?, Address::Tcp(from.to_string()), Some(from.ip()))
            }
        };
        let mut stream = Stream::new(Box::new(socket), SERVER_PATIENCE);
        let Ok(slot) = self.slots.clone().try_acquire_owned() else {
            handshake::turn_away(&mut stream)?;
            return Err(Error::full(format!("{peer} is past the limit of connections")));
        };
        let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
        let seat = door.enter(source, MAX_IN_LOBBY.min(files / LOBBY_SHARE));
        Ok(Incoming { stream, peer, descriptor, slot, seat, shared: self.shared.clone() })
    }
}

impl fmt::Debug for Listener {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Listener").field(&self.address).finish()
    }
}

/// A connection that has said nothing yet.
pub struct Incoming {
    stream: Stream,
    peer: Address,
    descriptor: u64,
    slot: OwnedSemaphorePermit,
    seat: Seat,
    shared: Arc<Shared>,
}

impl Incoming {
    /// The least share of the process's limit on open files that was in use when this came. The kernel gives out the
    /// lowest free descriptor, so all below this one were taken.
    pub fn share_of_files_in_use(&self) -> f64 {
        share_of_files(self.descriptor)
    }

    /// Reads the client's protocol version and lane.
    pub async fn greet(mut self) -> Result<Greeted> {
        let hello = handshake_step(&self.peer, &mut self.seat, handshake::greet(&mut self.stream)).await?;
        self.stream.socket.detach();
        Ok(Greeted { incoming: self, hello })
    }
}

/// A connection that has named its lane and proved nothing. It may move to another runtime.
pub struct Greeted {
    incoming: Incoming,
    hello: Opening<Hello>,
}

impl Greeted {
    /// What the client wants the connection for.
    pub fn lane(&self) -> Lane {
        self.hello.message.lane
    }

    /// Sets up TLS if it is due, and has both sides prove their credentials.
    ///
    /// The connection stays with the calling runtime, and starts with a patience of 30 s.
    pub async fn establish(self) -> Result<Connection> {
        let lane = self.lane();
        let Incoming { mut stream, peer, slot, mut seat, shared, .. } = self.incoming;
        let terms =
            handshake_step(&peer, &mut seat, Box::pin(handshake::admit(&mut stream, self.hello, &shared)))
                .await?;
        let burden = (terms.role != Role::Node).then(|| shared.burdens.add_connection(terms.credential_id));
        Ok(Connection::new(
            stream,
            peer,
            terms,
            lane,
            Side::Server { _slot: Some(slot), burden, urgency: shared.urgency.clone(), load: Load::MESSAGES },
            shared.trust.clone(),
        ))
    }
}

async fn handshake_step<T>(
    peer: &Address,
    seat: &mut Seat,
    step: impl Future<Output = Result<T>>,
) -> Result<T> {
    let outcome = tokio::time::timeout(HANDSHAKE_TIME, seat.unless_evicted(step)).await;
    outcome
        .unwrap_or_else(|_| Err(Error::unavailable("its handshake took too long")))
        .context(|| format!("refused a client at {peer}"))
}

/// What share of the process's limit on open files so many are.
pub fn share_of_files(files: u64) -> f64 {
    getrlimit(Resource::Nofile).current.map_or(0.0, |limit| files as f64 / limit as f64)
}

fn ip_address(address: SocketAddrAny) -> io::Result<SocketAddr> {
    Ok(address.try_into()?)
}

fn bind_error(errno: Errno) -> Error {
    match errno {
        Errno::ADDRINUSE => Error::conflict("another process is listening there"),
        _ => Error::invalid(errno.to_string()),
    }
}

async fn bind_tcp(name: &str) -> Result<SocketFd> {
    let mut outcome = Err(Error::invalid("the name resolves to no address"));
    for address in tokio::net::lookup_host(name).await.map_err(|error| Error::invalid(error.to_string()))? {
        let fd = open_tcp(address)?;
        // Connections inherit this, and so have it when they measure their first round trip.
        crate::losses::recover_soon(fd.as_fd());
        outcome = net::bind(&fd, &address).map(|()| fd).map_err(bind_error);
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}

fn bind_unix(path: &Path) -> Result<(SocketFd, SocketFile)> {
    let address = unix_address(path)?;
    if let Ok(existing) = fs::symlink_metadata(path) {
        if !existing.file_type().is_socket() {
            return Err(Error::invalid("a file that is not a socket is in the way"));
        }
        if net::connect(open_unix()?, &address) == Err(Errno::CONNREFUSED) {
            fs::remove_file(path)?;
        }
    } else if let Some(folder) = path.parent() {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    }
    let fd = open_unix()?;
    net::bind(&fd, &address).map_err(bind_error)?;
    let file = SocketFile { path: path.into(), inode: fs::symlink_metadata(path)?.ino() };
    // Nobody can connect before `listen`, so the file is private from the start.
    fs::set_permissions(path, fs::Permissions::from_mode(0o600))?;
    Ok((fd, file))
}

/// Removes a socket's file, unless another has taken its place.
struct SocketFile {
    path: PathBuf,
    inode: u64,
}

impl Drop for SocketFile {
    fn drop(&mut self) {
        if fs::symlink_metadata(&self.path).is_ok_and(|file| file.ino() == self.inode) {
            // A file that stays is replaced by the next listener.
            let _ = fs::remove_file(&self.path);
        }
    }
}
