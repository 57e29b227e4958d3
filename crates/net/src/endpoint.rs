use std::{collections::BTreeSet, fmt, iter, net::SocketAddr, pin::Pin, sync::Arc, time::Duration};

use reshard_base::{Context, Introduction, Result, Scope, timing::FAR_PATIENCE};
use tokio::sync::watch;

use crate::{
    Access, Address, Connection, Lane, Link, Listener, Load, MAX_CONNECTIONS, Traffic, Transport, Url,
    Voucher,
    burden::Burdens,
    connection::Side,
    credential::Grant,
    handshake,
    listener::SERVER_PATIENCE,
    mux::{Lines, Urgency},
    names::ResolvedNames,
    pool::ConnectionPool,
    socket::{Meter, Socket},
    stream::Stream,
    tls::Tls,
    trust::{Refusal, Trust},
};

/// What an endpoint's clones and listeners share.
pub(crate) struct Shared {
    pub url: Url,
    pub introduction: Option<Arc<Introduction>>,
    pub tls: Tls,
    pub trust: Arc<Trust>,
    pub meter: Arc<Meter>,
    pub burdens: Arc<Burdens>,
    pub urgency: Arc<Urgency>,
    pool: Arc<ConnectionPool>,
    lines: Arc<Lines>,
    names: Arc<ResolvedNames>,
    /// What it dials in place of the kernel's sockets.
    transport: Option<Box<dyn Transport>>,
}

impl Shared {
    pub fn new(url: &Url) -> Self {
        Self {
            url: url.clone(),
            introduction: None,
            tls: Tls::default(),
            trust: Arc::new(Trust::new(url.credential().grant.terms.cluster)),
            meter: Arc::default(),
            burdens: Arc::default(),
            urgency: Arc::default(),
            pool: Arc::default(),
            lines: Arc::default(),
            names: Arc::default(),
            transport: None,
        }
    }
}

/// A process's place in a cluster: its credential, its idle connections and its counters.
#[derive(Clone)]
pub struct Endpoint(Arc<Shared>);

impl Endpoint {
    /// An endpoint that proves the URL's credential, and trusts the URL's cluster.
    pub fn new(url: &Url) -> Result<Self> {
        Ok(Self(Arc::new(Shared::new(url))))
    }

    /// [`Endpoint::new`] for a client, which says who it is in each handshake.
    pub fn of_client(url: &Url, introduction: Introduction) -> Self {
        Self(Arc::new(Shared { introduction: Some(introduction.into()), ..Shared::new(url) }))
    }

    /// An endpoint that dials through `transport`. Its links stay in this process, so they have no TLS and no
    /// handshake, and each peer has the URL's own credential.
    pub fn over(url: &Url, transport: Box<dyn Transport>) -> Self {
        Self(Arc::new(Shared { transport: Some(transport), ..Shared::new(url) }))
    }

    /// The server's end of a link that a [`Transport`] has dialled.
    pub fn adopt(&self, link: Box<dyn Link>, peer: Address, lane: Lane, is_shared: bool) -> Connection {
        let (mut stream, access) = (Stream::new(link, SERVER_PATIENCE), self.url().access());
        stream.is_shared = is_shared;
        Connection::new(
            stream,
            peer,
            access,
            lane,
            Side::Server { _slot: None, burden: None, urgency: self.0.urgency.clone(), load: Load::MESSAGES },
            self.0.trust.clone(),
        )
    }

    /// The URL that the endpoint was made from.
    pub fn url(&self) -> &Url {
        &self.0.url
    }

    /// Readies one call. Over TCP it gets a stream of the connection that all calls to the peer share. A Unix socket
    /// passes descriptors and needs no TLS, so there it gets a connection of its own.
    ///
    /// The server must cover [`crate::Role::Stager`], or [`crate::Role::Node`] on the Raft and catalog lanes.
    pub async fn call(
        &self,
        address: &Address,
        lane: Lane,
        load: Load,
        patience: Duration,
    ) -> Result<Connection> {
        if let Address::Unix(_) = address {
            return self.connect(address, lane, patience).await;
        }
        self.0.urgency.note(load);
        let opened = Box::pin(self.0.lines.open(self, (address, lane), load, patience)).await;
        let (link, access, protocol) = opened.context(|| format!("cannot connect to {address}"))?;
        let (mut stream, side) =
            (Stream::new(Box::new(link), patience), Side::Client { pool: Default::default() });
        stream.protocol = protocol;
        Ok(Connection::new(stream, address.clone(), access, lane, side, self.0.trust.clone()))
    }

    /// Dials a peer over TCP in the background, so that the next [`Endpoint::call`] needn't wait three round trips.
    pub fn prepare(&self, address: &Address, lane: Lane) {
        if let Address::Tcp(_) = address {
            self.0.lines.prepare(self, address, lane, FAR_PATIENCE);
        }
    }

    /// A connection that no other call shares: a live idle one from the pool, or else a new one. It is for Raft, which
    /// must wait behind nothing, and for conversations whose end means that a process has died.
    pub async fn connect(&self, address: &Address, lane: Lane, patience: Duration) -> Result<Connection> {
        let mut idle = iter::from_fn(|| self.0.pool.take(address, lane));
        if let Some(mut connection) =
            idle.find(|it| !self.leads_astray((address, lane), || it.peer_address()))
        {
            connection.set_patience(patience);
            return Ok(connection);
        }
        // Boxed, because a TLS session would otherwise add kilobytes to every caller's future.
        let dialled = Box::pin(self.dial(address, lane, false, patience)).await;
        let (stream, access) = dialled.context(|| format!("cannot connect to {address}"))?;
        let side = Side::Client { pool: Arc::downgrade(&self.0.pool) };
        Ok(Connection::new(stream, address.clone(), access, lane, side, self.0.trust.clone()))
    }

    /// Whether a shared connection still leads to the right host, and to a credential that is in force.
    pub(crate) fn may_reuse(&self, link: &dyn Link, to: (&Address, Lane), access: &Access) -> bool {
        self.0.trust.check_not_revoked(access.credential_id).is_ok()
            && !self.leads_astray(to, || link.peer_address())
    }

    /// A node has too many peers on the data lane to look them all up. There the wrong store dismisses its caller.
    fn leads_astray(&self, to: (&Address, Lane), peer: impl FnOnce() -> Option<SocketAddr>) -> bool {
        let (Address::Tcp(name), Lane::Raft | Lane::Catalog) = to else { return false };
        peer().is_some_and(|peer| self.0.names.has_left(name, peer))
    }

    pub(crate) fn spawn(&self, task: Pin<Box<dyn Future<Output = ()> + Send>>) {
        match &self.0.transport {
            Some(transport) => transport.spawn(task),
            None => drop(tokio::spawn(task)),
        }
    }

    /// Opens a connection, and gives what the server has proved.
    pub(crate) async fn dial(
        &self,
        address: &Address,
        lane: Lane,
        is_shared: bool,
        patience: Duration,
    ) -> Result<(Stream, Access)> {
        let link = match &self.0.transport {
            Some(transport) => transport.dial(address, lane, is_shared, patience).await?,
            None => Box::new(Socket::connect(address, &self.0.meter, patience).await?),
        };
        let mut stream = Stream::new(link, patience);
        stream.is_shared = is_shared;
        let access = match self.0.transport {
            Some(_) => self.url().access(),
            None => handshake::open(&mut stream, lane, &self.0).await?,
        };
        Ok((stream, access))
    }

    /// Listens for up to [`MAX_CONNECTIONS`] at once.
    ///
    /// A stale socket file is replaced and a live one is a `Conflict`. The file goes with the listener.
    pub async fn listen(&self, address: &Address) -> Result<Listener> {
        self.listen_for(address, MAX_CONNECTIONS).await
    }

    /// [`Endpoint::listen`] with another limit on connections.
    pub async fn listen_for(&self, address: &Address, connections: usize) -> Result<Listener> {
        Listener::bind(address, connections, self.0.clone())
            .await
            .context(|| format!("cannot listen on {address}"))
    }

    /// Adds to the revoked credentials. Their handshakes are refused, and their open connections fail at the next
    /// operation. None is ever taken back, since a voter's list may be out of date.
    pub fn revoke(&self, credential_ids: &BTreeSet<u64>) {
        self.0.trust.revoke(credential_ids);
    }

    /// Follows the revoked credentials.
    pub fn revoked(&self) -> watch::Receiver<BTreeSet<u64>> {
        self.0.trust.revoked.subscribe()
    }

    /// Fails if the caller's credential has been revoked since it was proved.
    pub fn check_not_revoked(&self, caller: &Access) -> Result<()> {
        let refusal = self.0.trust.check_not_revoked(caller.credential_id);
        refusal.map_err(|refusal| refusal.error("the URL's credential"))
    }

    /// Checks what [`Url::status_token`] gave, and returns the scope of its credential.
    pub fn check_status_token(&self, text: &str) -> Result<Scope> {
        let grant = Grant::from_status_token(text.trim()).ok_or(Refusal::NotGenuine);
        let checked = grant.and_then(|grant| self.0.trust.check(&grant).map(|()| grant.scope));
        checked.map_err(|refusal| refusal.error("the status token"))
    }

    /// Signs a message that another process is to carry.
    pub fn vouch(&self, message: &[u8]) -> Voucher {
        Voucher::new(self.url().credential(), message)
    }

    /// The access of the process that signed `message`, if a handshake would accept it.
    pub fn check_voucher(&self, voucher: &Voucher, message: &[u8]) -> Result<Access> {
        voucher.check(&self.0.trust, message)
    }

    /// The bytes that all its TCP sockets have moved, TLS's overhead included.
    pub fn traffic(&self) -> Traffic {
        self.0.meter.read()
    }
}

impl fmt::Debug for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Endpoint").field(self.url()).finish()
    }
}
