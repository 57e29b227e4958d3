//! The one way in which a process calls another node's store or stager. See `journal/one-transfer-layer.md`.

use std::time::Duration;

use reshard_base::Result;
use reshard_net::{Address, Connection, Lane, Load, RoundTrip, Traffic};
use reshard_wire::message::Request;
use serde::{Serialize, de::DeserializeOwned};

use crate::{Environment, Session};

/// What the node that is called must prove to be.
#[derive(Clone, Copy, Debug)]
pub enum Callee<'a> {
    /// A store or a voter, whose credential is for the whole cluster.
    Store,
    /// A source of this model's parcels, which may be a stager.
    SourceOf(&'a str),
    /// Any node of the cluster.
    AnyNode,
}

/// One request to one node, with its answers and the bytes that follow them.
///
/// It ends in one of two ways: it is [finished](Self::finish) once every answer has been read, or else it is
/// [cancelled](Self::cancel), and the node stops its work. Dropping it cancels it. Its callers never see what carries it,
/// and may rely on nothing else that a connection does.
#[derive(Debug)]
pub struct PeerCall(Connection);

impl PeerCall {
    /// Readies a call. Each of its waits fails once the node has been silent for `patience`.
    pub async fn open(
        session: &Session,
        address: &Address,
        callee: Callee<'_>,
        patience: Duration,
    ) -> Result<Self> {
        Self::open_for(session, address, callee, Load::MESSAGES, patience).await
    }

    /// [`Self::open`] for a call that moves tensors, and takes its turn by how many.
    pub async fn open_for(
        session: &Session,
        address: &Address,
        callee: Callee<'_>,
        load: Load,
        patience: Duration,
    ) -> Result<Self> {
        let connection = session.endpoint.call(address, Lane::Data, load, patience).await?;
        match callee {
            Callee::Store => connection.trusted_with(None),
            Callee::SourceOf(model) => connection.trusted_with(Some(model)),
            Callee::AnyNode => Ok(connection),
        }
        .map(Self)
    }

    /// Readies a call on a connection to the data lane that is already open.
    pub fn over(connection: Connection) -> Self {
        Self(connection)
    }

    /// Makes the whole of a call that has one answer and no payload.
    pub async fn ask<R: Request>(mut self, request: &R) -> Result<R::Response> {
        let response = self.exchange(request).await?;
        self.finish();
        response
    }

    /// Sends the request, and gives the node's first answer or its refusal.
    pub async fn exchange<R: Request>(&mut self, request: &R) -> Result<Result<R::Response>> {
        self.0.call(&request.envelope()).await
    }

    /// [`Self::exchange`], with the node's refusal as the error.
    pub async fn begin<R: Request>(&mut self, request: &R) -> Result<R::Response> {
        self.exchange(request).await?
    }

    /// Sends the request.
    pub async fn send(&mut self, request: &impl Request) -> Result<()> {
        self.0.send(&request.envelope()).await
    }

    /// Sends a message and bytes that the node has asked for.
    pub async fn send_with(&mut self, message: &(impl Serialize + Sync), payload: &[u8]) -> Result<()> {
        self.0.send_with(message, payload).await
    }

    /// [`Self::send_with`] without a copy, on the terms of [`Connection::lend`].
    pub async fn lend(&mut self, message: &(impl Serialize + Sync), payload: &[u8]) -> Result<()> {
        self.0.lend(message, payload).await
    }

    /// [`Self::send_with`], which codes the bytes on the way.
    pub async fn send_coded(&mut self, message: &(impl Serialize + Sync), plain: &[u8]) -> Result<()> {
        self.0.send_coded(message, plain).await
    }

    /// See [`Environment::chooses_to_code`].
    pub fn chooses_to_code(&self, environment: &Environment, plain: &[u8]) -> bool {
        environment.chooses_to_code(&self.0, plain)
    }

    /// Whether to ask for whole bytes coded. The way to another site counts as a link, whatever its address.
    pub fn takes_coded(&self, environment: &Environment, is_far: bool) -> bool {
        if is_far { environment.may_code(self.0.is_encrypted()) } else { environment.may_code_on(&self.0) }
    }

    /// Receives the next answer. The node's refusal is the error.
    pub async fn answer<T: DeserializeOwned>(&mut self) -> Result<T> {
        self.0.recv().await?
    }

    /// [`Self::answer`], or `None` for a sign that the node is still at work.
    pub async fn answer_or_keepalive<T: DeserializeOwned>(&mut self) -> Result<Option<T>> {
        self.0.recv_or_keepalive::<Result<T>>().await?.transpose()
    }

    /// Waits until an answer or a keepalive has begun to arrive. Cancel-safe.
    pub async fn await_answer(&mut self) -> Result<()> {
        self.0.await_message().await
    }

    /// A count that changes while the node sends what this call's answer must wait behind.
    pub fn arrivals(&mut self) -> u64 {
        self.0.arrivals()
    }

    /// Says that the last answer's payload is coded. Reads then give its plain bytes.
    pub fn expect_coded(&mut self) {
        self.0.expect_coded();
    }

    /// Receives the bytes that follow an answer, or the next part of them.
    pub async fn read_payload(&mut self, into: &mut [u8]) -> Result<()> {
        self.0.read_payload(into).await
    }

    /// [`Self::read_payload`] into a new vector.
    pub async fn read_new(&mut self, len: usize) -> Result<Vec<u8>> {
        self.0.read_new(len).await
    }

    /// [`Self::read_payload`] for `len` bytes, which `visit` sees piece by piece.
    pub async fn visit_payload(&mut self, len: usize, visit: impl FnMut(&[u8])) -> Result<()> {
        self.0.visit_payload(len, visit).await
    }

    /// Lets the node send only about so many bytes ahead of what is read. It comes before the request.
    pub fn limit_window(&mut self, bytes: usize) {
        self.0.limit_window(bytes);
    }

    /// Whether the node is reached by its Unix socket, so that nothing crosses the host's link.
    pub fn is_local(&self) -> bool {
        self.0.is_local()
    }

    /// The round trip to the node.
    pub fn round_trip(&self) -> RoundTrip {
        self.0.round_trip()
    }

    /// Counters that grow by this call's bytes. They needn't start at zero.
    pub fn frame_bytes(&self) -> Traffic {
        self.0.frame_bytes()
    }

    /// Ends a call whose answers and payloads have all been read.
    pub fn finish(self) {
        self.0.recycle();
    }

    /// Has the node stop. The call's stream ends with a frame that says so, and its connection stays.
    pub fn cancel(self) {}
}
