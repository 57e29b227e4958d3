//! The node on this host, which a client uses when it can and does without when it can't.

use std::{
    fs::File,
    os::unix::fs::{FileTypeExt, MetadataExt},
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use reshard_base::{Error, Hash, Result, checksum, timing::NODE_PATIENCE};
use reshard_net::{Address, Connection, Lane, SocketFd};
use reshard_session::expect;
use reshard_session::{Mark, Session};
use reshard_wire::{
    HoldId, NodeStats, Selector, Tenure, VersionInfo,
    message::{LocalRequest, LocalResponse, Patch, PeerRequest, PeerResponse, Request, Shapes, Waiter},
};
use tokio::time::Instant;

use crate::{Store, silence::Silence};

/// How often a client whose node has failed looks whether it is back.
pub(crate) const LOOK_FOR_NODE_EVERY: Duration = Duration::from_secs(1);
/// How long a client that does without its node may hear nothing from the network. Any wait there has keepalives.
const NETWORK_PATIENCE: Duration = Duration::from_secs(10);

/// Why a request to the node gave nothing.
pub(crate) enum NodeError {
    /// The node is gone, silent or absent. The client does the work itself.
    Unreachable(Error),
    /// The node's answer, which the client would get too.
    Refused(Error),
}

impl From<Error> for NodeError {
    fn from(error: Error) -> Self {
        if error.is_transient() { Self::Unreachable(error) } else { Self::Refused(error) }
    }
}

pub(crate) struct LocalNode {
    pub session: Arc<Session>,
    pub address: Address,
    pub silence: Arc<Silence>,
    /// The node's lifeline as the last claim had it, and its inode.
    lifeline: Mutex<(Weak<SocketFd>, u64)>,
}

impl LocalNode {
    pub fn new(session: Arc<Session>, address: Address) -> Self {
        let silence = Silence::new(session.clone(), address.clone()).into();
        Self { session, address, silence, lifeline: Mutex::default() }
    }

    /// Takes the descriptors of a claim, which follow the answer that counts them. Claims share one for the lifeline.
    pub async fn receive_claim(&self, connection: &mut Connection, count: u8) -> Result<Vec<Arc<SocketFd>>> {
        let mut claim = Vec::new();
        for _ in 0..count {
            let file = File::from(self.silence.sign(connection.recv_fd()).await?);
            let metadata = file.metadata()?;
            let mut descriptor = Arc::new(SocketFd::open(|| std::io::Result::Ok(file.into()))?);
            if metadata.file_type().is_socket() {
                let mut last = self.lifeline.lock();
                descriptor = last.0.upgrade().filter(|_| last.1 == metadata.ino()).unwrap_or(descriptor);
                *last = (Arc::downgrade(&descriptor), metadata.ino());
            }
            claim.push(descriptor);
        }
        Ok(claim)
    }

    pub async fn connect(&self) -> Result<Connection> {
        self.silence.check()?;
        self.silence.sign(self.session.endpoint.connect(&self.address, Lane::Data, NODE_PATIENCE)).await
    }

    pub async fn exchange<R: Request>(
        &self,
        connection: &mut Connection,
        request: &R,
    ) -> Result<R::Response> {
        self.silence.exchange(connection, request).await
    }

    /// Receives a further answer to the last request.
    pub async fn next_answer(&self, connection: &mut Connection) -> Result<LocalResponse> {
        self.silence.answer(connection).await
    }

    /// Receives the patches that an answer has announced, each with its extent and digest. If they are damaged it gives none,
    /// so the reader pulls their pieces as it does those of refused patches.
    pub async fn patches(
        &self,
        connection: &mut Connection,
        extents: Vec<(u32, Hash)>,
        shapes: &Shapes,
        sum: u64,
    ) -> Result<Vec<((u32, Hash), Patch)>> {
        let mut body = vec![0; shapes.bytes() as usize];
        self.silence.sign(connection.read_payload(&mut body)).await?;
        if checksum(&body) != sum {
            return Ok(Vec::new());
        }
        let patches = shapes.split(&body.into()).expect("that many bytes were read");
        Ok(extents.into_iter().zip(patches).collect())
    }

    /// Who the node is, if there is one. A writer asks only once, so this is patient.
    pub async fn identify(&self) -> Option<NodeStats> {
        self.silence.check().ok()?;
        let ask = self.session.ask(&self.address, &PeerRequest::Stats, NODE_PATIENCE);
        expect!(self.silence.patiently(ask).await.ok()?, PeerResponse::Stats(stats) => stats).ok()
    }

    /// The keepers of a model at the node's site. The session learns its place with them.
    pub async fn keepers(&self, model: &str) -> Option<reshard_wire::message::Keepers> {
        let mut connection = self.connect().await.ok()?;
        let answer =
            self.exchange(&mut connection, &PeerRequest::Keepers { model: model.into() }).await.ok()?;
        connection.recycle();
        let PeerResponse::Keepers(keepers, place) = answer else { return None };
        self.session.set_place(place);
        Some(keepers)
    }

    /// Asks the catalog through the node.
    async fn has_version(&self, model: &str, number: u64) -> Result<bool> {
        let mut connection = self.connect().await?.trusted_with(Some(model))?;
        let request = LocalRequest::HasVersion { model: model.into(), number };
        let answer = self.exchange(&mut connection, &request).await?;
        connection.recycle();
        expect!(answer, LocalResponse::HasVersion(exists) => exists)
    }

    /// Has the node resolve and hold a version. Other readers may share the hold, unless it `is_own`.
    pub async fn hold(&self, model: &str, selector: &Selector, is_own: bool) -> Result<NodeHold> {
        let (asked, response) = self.ask_for_hold(model, selector, (None, is_own), None).await?;
        asked.into_hold(response).await
    }

    /// Asks for that, and gives the first answer. A `waiter` may be sent patches before the hold. A version that is
    /// asked for by its number may be served `under` a hold that this client has on it.
    pub async fn ask_for_hold<'a>(
        &'a self,
        model: &'a str,
        selector: &Selector,
        (waiter, is_own): (Option<Waiter>, bool),
        under: Option<HoldId>,
    ) -> Result<(AskedHold<'a>, LocalResponse)> {
        let mark = (*selector == Selector::Latest).then(|| self.session.marks.lock().of(model));
        let mut connection = self.connect().await?.trusted_with(Some(model))?;
        if let (Some(hold), &Selector::Number(number)) = (under, selector) {
            let adopt = LocalRequest::Adopt { model: model.to_owned(), number, hold, tenure: Tenure::Lease };
            self.exchange(&mut connection, &adopt).await?;
        }
        let request =
            LocalRequest::Hold { model: model.to_owned(), selector: selector.clone(), waiter, is_own };
        let response = self.exchange(&mut connection, &request).await?;
        Ok((AskedHold { node: self, model, mark, is_own, connection }, response))
    }
}

impl Store {
    /// Returns once this host's node answers, but no sooner than `after`.
    pub(crate) async fn node_answers(&self, after: Duration) {
        let Some(node) = self.node() else { return std::future::pending().await };
        tokio::time::sleep(after).await;
        while node.identify().await.is_none() {
            tokio::time::sleep(LOOK_FOR_NODE_EVERY).await;
        }
    }

    /// Whether the catalog says that a version exists, unless the question fails.
    pub(crate) async fn exists(&self, model: &str, number: u64) -> Option<bool> {
        if let Some(node) = self.node()
            && let Ok(exists) = node.has_version(model, number).await
        {
            return Some(exists);
        }
        self.without_node(self.session().has_version(model, number)).await?.ok()
    }

    /// Does `work` over the network in the place of a node that has failed. This client may have no network, or have lost
    /// it. So if nothing comes from there and its node is back, it stops with `None`, and should ask that again.
    pub(crate) async fn without_node<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let is_back = async {
            let (mut received, mut heard) = (self.traffic().received, Instant::now());
            while let Some(node) = self.node() {
                tokio::time::sleep(LOOK_FOR_NODE_EVERY).await;
                let is_quiet = received == 0 || heard.elapsed() >= NETWORK_PATIENCE;
                let has_heard = || self.traffic().received != received;
                if is_quiet && !has_heard() && node.identify().await.is_some() && !has_heard() {
                    return;
                }
                if has_heard() {
                    (received, heard) = (self.traffic().received, Instant::now());
                }
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            done = Box::pin(work) => Some(done),
            () = Box::pin(is_back) => None,
        }
    }
}

/// A hold that the node has been asked for.
pub(crate) struct AskedHold<'a> {
    node: &'a LocalNode,
    model: &'a str,
    /// What this client had seen when it asked, if it asked for the latest version.
    mark: Option<Mark>,
    is_own: bool,
    pub connection: Connection,
}

impl AskedHold<'_> {
    /// Takes the answer that grants it.
    pub async fn into_hold(self, response: LocalResponse) -> Result<NodeHold> {
        let Self { node: node @ LocalNode { session, address, .. }, model, mark, is_own, mut connection } =
            self;
        let (id, version, descriptors) =
            expect!(response, LocalResponse::Held { hold, version, claim } => (hold, version, claim))?;
        let claim = node.receive_claim(&mut connection, descriptors).await?;
        mark.map_or(Ok(()), |mark| mark.check(model, version.number))?;
        session.marks.lock().note_version(model, &version)?;
        session.marks.lock().note_read(model, version.number);
        Ok(NodeHold {
            connection,
            id,
            version,
            socket: address.clone(),
            silence: node.silence.clone(),
            claim,
            is_own,
        })
    }
}

/// A hold that the node renews while this connection is open, even if this process is paused.
pub(crate) struct NodeHold {
    pub connection: Connection,
    pub id: HoldId,
    pub version: VersionInfo,
    pub socket: Address,
    pub silence: Arc<Silence>,
    /// Whether no other reader shares it.
    pub is_own: bool,
    /// While these are open the hold outlives the node, even if this process is paused. A forked child gets none of them.
    pub claim: Vec<Arc<SocketFd>>,
}
