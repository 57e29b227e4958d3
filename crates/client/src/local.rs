//! The node on this host, which a client uses when it can and does without when it can't.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use reshard_base::{
    Error, Result,
    timing::{HOLD_RENEWAL, NODE_PATIENCE},
};
use reshard_net::{Address, Connection, Lane};
use reshard_proto::{
    HoldId, NodeStats, Selector, VersionInfo,
    message::{Basis, DataRequest, DataResponse},
};
use reshard_session::expect;
use reshard_session::{Lease, Renewal, Session, exchange};
use tokio::{sync::oneshot, time::Instant};

/// How long a node that kept a client waiting is left alone.
const SILENT_NODE_RESTS: Duration = Duration::from_secs(10);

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
    session: Arc<Session>,
    pub address: Address,
    resting_until: Mutex<Option<Instant>>,
}

impl LocalNode {
    pub fn new(session: Arc<Session>, address: Address) -> Self {
        Self { session, address, resting_until: Mutex::default() }
    }

    pub async fn connect(&self) -> Result<Connection> {
        if self.resting_until.lock().is_some_and(|until| Instant::now() < until) {
            return Err(Error::unavailable("it was silent a moment ago"));
        }
        self.watched(self.session.endpoint.connect(&self.address, Lane::Data, NODE_PATIENCE)).await
    }

    pub async fn exchange(&self, connection: &mut Connection, request: &DataRequest) -> Result<DataResponse> {
        self.watched(connection.call(request)).await?
    }

    /// Receives a further answer to the last request.
    pub async fn next_answer(&self, connection: &mut Connection) -> Result<DataResponse> {
        self.watched(connection.recv()).await?
    }

    /// Notes a node that fails slowly. One that fails at once costs nothing to try again.
    async fn watched<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let began = Instant::now();
        work.await.inspect_err(|_| {
            if began.elapsed() >= NODE_PATIENCE {
                *self.resting_until.lock() = Some(Instant::now() + SILENT_NODE_RESTS);
            }
        })
    }

    /// Who the node is, if there is one.
    pub async fn identify(&self) -> Option<NodeStats> {
        let mut connection = self.connect().await.ok()?;
        let stats = self.exchange(&mut connection, &DataRequest::Stats).await.ok()?;
        connection.recycle();
        expect!(stats, DataResponse::Stats(stats) => stats).ok()
    }

    /// Has the node resolve and hold a version.
    pub async fn hold(&self, model: &str, selector: &Selector, basis: Option<Basis>) -> Result<NodeHold> {
        let mark = self.session.marks.lock().of(model);
        let mut connection = self.connect().await?;
        let request = DataRequest::Hold { model: model.to_owned(), selector: selector.clone(), basis };
        let response = self.exchange(&mut connection, &request).await?;
        let (id, version) = expect!(response, DataResponse::Held { hold, version } => (hold, version))?;
        if *selector == Selector::Latest {
            mark.check(model, version.number)?;
        }
        self.session.marks.lock().note_contents(model, version.number, version.publish.group)?;
        self.session.marks.lock().note_read(model, version.number);
        Ok(NodeHold { connection, id, version })
    }
}

/// A hold that the node renews while this connection is open, even if this process is paused.
pub(crate) struct NodeHold {
    pub connection: Connection,
    pub id: HoldId,
    pub version: VersionInfo,
}

/// Releases a [`NodeHold`], and the buffer staged under it, when dropped.
pub(crate) struct Kept {
    _release: oneshot::Sender<()>,
}

impl NodeHold {
    /// Watches the node in the background, and takes the hold over if the node fails or can't renew it.
    pub fn keep(self, session: &Arc<Session>, model: &str) -> Kept {
        let (sender, mut released) = oneshot::channel();
        let (mut connection, id, number) = (self.connection, self.id, self.version.number);
        let (spawner, session, model) = (session, session.clone(), model.to_owned());
        spawner.spawn_goodbye(async move {
            loop {
                let request = tokio::select! {
                    biased;
                    _ = &mut released => DataRequest::Release,
                    () = connection.closed() => break,
                    () = tokio::time::sleep(HOLD_RENEWAL) => DataRequest::Ping,
                };
                match (exchange(&mut connection, &request).await, request) {
                    (Ok(_), DataRequest::Release) => return connection.recycle(),
                    (Err(_), DataRequest::Release) => return,
                    (Ok(_), _) => {}
                    (Err(_), _) => break,
                }
            }
            // A version that a user has removed takes no new hold, so the node's is kept alive too.
            let renewal = Renewal::adopt(&session, id);
            // The connection stays open meanwhile: a node that wakes up takes its end as a release.
            tokio::select! {
                biased;
                _ = &mut released => {}
                lease = Lease::take(&session, &model, Selector::Number(number)) => {
                    if lease.is_err() {
                        renewal.set_version(&model, number);
                    }
                    _ = released.await;
                }
            }
        });
        Kept { _release: sender }
    }
}
