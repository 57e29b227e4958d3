//! The serving side of an exchange on the data lane.

use reshard_base::{Error, ErrorKind, Result};
use reshard_net::Connection;
use serde::Serialize;

/// How an exchange failed.
pub enum Failure {
    /// The peer is told, and may send another request.
    Refused(Error),
    /// The connection can't be used any more.
    Broken(Error),
}

impl Failure {
    /// For work that a node does with its own credential, for a peer whose credential it has accepted. If the cluster
    /// refuses the node, the peer isn't at fault, and can do without it.
    pub fn of_own_credential(self) -> Self {
        match self {
            Self::Refused(error) if error.kind == ErrorKind::Denied => {
                Self::Refused(Error::unavailable(format!("this host's node was refused: {}", error.message)))
            }
            other => other,
        }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Refused(error)
    }
}

/// The end of an exchange whose answer has been sent, unless it failed.
pub type Served = Result<(), Failure>;

/// Answers a request.
pub async fn reply(connection: &mut Connection, response: impl Serialize + Sync, payload: &[u8]) -> Served {
    connection.send_with(&Ok::<_, Error>(response), payload).await.map_err(Failure::Broken)
}

/// Runs `work` while showing the peer that this node lives, and stops if the peer hangs up.
pub async fn working<T>(
    connection: &mut Connection,
    work: impl Future<Output = Result<T>>,
) -> Result<T, Failure> {
    Ok(connection.working(work).await.map_err(Failure::Broken)??)
}
