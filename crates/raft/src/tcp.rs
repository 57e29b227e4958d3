//! The transport over reshard-net. A message is its length in a frame, then its bytes as a payload,
//! because entries and snapshots can be larger than a frame.

use futures::{
    FutureExt,
    future::{BoxFuture, ready},
};
use reshard_base::{
    Error, NodeId, Result, Sighting,
    timing::RAFT_PATIENCE,
    wire::{decode, encode},
};
use reshard_net::{Address, Connection, Endpoint, Lane, Role};

use crate::{
    member::Member,
    message::{Account, Envelope, Transport},
};

const MAX_MESSAGE_BYTES: u64 = 2 << 30;

pub(crate) struct Tcp(pub Endpoint);

impl Tcp {
    async fn connect(&self, address: &str) -> Result<Connection> {
        self.0.connect(&Address::Tcp(address.into()), Lane::Raft, RAFT_PATIENCE).await
    }
}

impl Transport for Tcp {
    fn call<'a>(&'a self, address: &'a str, request: Vec<u8>) -> BoxFuture<'a, Result<Vec<u8>>> {
        Box::pin(async move {
            let mut connection = self.connect(address).await?;
            send(&mut connection, &request).await?;
            let length = connection.recv().await?;
            let reply = read(&mut connection, length).await?;
            connection.recycle();
            Ok(reply)
        })
    }

    fn packet_bytes<'a>(&'a self, address: &'a str) -> BoxFuture<'a, Result<Option<usize>>> {
        Box::pin(async move {
            let connection = self.connect(address).await?;
            let bytes = connection.packet_bytes();
            connection.recycle();
            Ok(bytes)
        })
    }
}

pub(crate) async fn serve(member: &Member, connection: Connection) -> Result<()> {
    serve_with(connection, |request| member.answer(request).boxed()).await
}

/// Tells voters what a node that doesn't vote has seen, on a connection of the Raft lane, until it closes.
///
/// `called_by` gets the address of each voter that calls in the era that the node has seen. One of a later era may be a
/// forced copy, which the node must not be led to.
pub async fn serve_as_witness(
    connection: Connection,
    id: NodeId,
    seen: impl Fn() -> Sighting + Sync,
    called_by: impl Fn(String) + Sync,
) -> Result<()> {
    let answer = |request: Vec<u8>| {
        let seen = seen();
        if let Ok(Envelope { from_address, line, .. }) = decode(&request, "a voter's request")
            && line.era == seen.stamp.line.era
        {
            called_by(from_address);
        }
        ready(testify(&request, id, seen)).boxed()
    };
    serve_with(connection, answer).await
}

/// The reply of a node that doesn't vote.
pub(crate) fn testify(request: &[u8], id: NodeId, sighting: Sighting) -> Vec<u8> {
    encode(&decode(request, "a voter's request").and_then(|envelope: Envelope| {
        match envelope.request.is_question() {
            true => Ok(Account { id: id.0, sighting, status: None }),
            false => Err(Error::unavailable("this node is no voter")),
        }
    }))
}

async fn serve_with<'a>(
    mut connection: Connection,
    answer: impl Fn(Vec<u8>) -> BoxFuture<'a, Vec<u8>>,
) -> Result<()> {
    connection.set_patience(RAFT_PATIENCE);
    if !connection.peer_access().covers(Role::Node) {
        let refusal = Error::denied(format!("a {} can't act as a voter", connection.peer_access()));
        send(&mut connection, &encode(&Err::<(), _>(&refusal))).await?;
        return Err(refusal);
    }
    while let Some(length) = connection.next_request().await? {
        let request = read(&mut connection, length).await?;
        let reply = connection.working(answer(request)).await?;
        send(&mut connection, &reply).await?;
    }
    Ok(())
}

async fn send(connection: &mut Connection, message: &[u8]) -> Result<()> {
    connection.send_guarded(&(message.len() as u64), message).await
}

async fn read(connection: &mut Connection, length: u64) -> Result<Vec<u8>> {
    if length > MAX_MESSAGE_BYTES {
        return Err(Error::invalid(format!("a Raft message has {length} bytes, over {MAX_MESSAGE_BYTES}")));
    }
    let mut message = vec![0; length as usize];
    connection.read_guarded(&mut message).await?;
    Ok(message)
}
