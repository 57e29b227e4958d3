//! The transport over reshard-net. A message is its length in a frame, then its bytes as a payload,
//! because entries and snapshots can be larger than a frame.

use std::time::Duration;

use futures::{FutureExt, future::BoxFuture};
use reshard_base::{Error, Result, encode};
use reshard_net::{Address, Connection, Endpoint, Lane, Role};

use crate::{member::Member, message::Transport};

/// How long a peer may be silent. One that is merely slow sends keepalives.
const PATIENCE: Duration = Duration::from_secs(4);
const MAX_MESSAGE_BYTES: u64 = 2 << 30;

pub(crate) struct Tcp(pub Endpoint);

impl Transport for Tcp {
    fn call<'a>(&'a self, address: &'a str, request: Vec<u8>) -> BoxFuture<'a, Result<Vec<u8>>> {
        Box::pin(async move {
            let mut connection = self.0.connect(&Address::Tcp(address.into()), Lane::Raft, PATIENCE).await?;
            send(&mut connection, &request).await?;
            let length = connection.recv().await?;
            let reply = read(&mut connection, length).await?;
            connection.recycle();
            Ok(reply)
        })
    }
}

pub(crate) async fn serve(member: &Member, mut connection: Connection) -> Result<()> {
    connection.set_patience(PATIENCE);
    if !connection.peer_role().covers(Role::Node) {
        let refusal = Error::denied(format!("a {} credential can't act as a voter", connection.peer_role()));
        send(&mut connection, &encode(&Err::<(), _>(&refusal))).await?;
        return Err(refusal);
    }
    while let Some(length) = connection.next_request().await? {
        let request = read(&mut connection, length).await?;
        let reply = connection.working(member.answer(request).boxed()).await?;
        send(&mut connection, &reply).await?;
    }
    Ok(())
}

async fn send(connection: &mut Connection, message: &[u8]) -> Result<()> {
    connection.send_with(&(message.len() as u64), message).await
}

async fn read(connection: &mut Connection, length: u64) -> Result<Vec<u8>> {
    if length > MAX_MESSAGE_BYTES {
        return Err(Error::invalid(format!("a Raft message has {length} bytes, over {MAX_MESSAGE_BYTES}")));
    }
    let mut message = vec![0; length as usize];
    connection.read_payload(&mut message).await?;
    Ok(message)
}
