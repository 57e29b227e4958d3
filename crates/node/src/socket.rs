//! The Unix socket of this host's clients, through which the node also reaches its own store and voter.

use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    time::Duration,
};

use reshard_base::{Context, NodeId, Result};
use reshard_net::{Address, Endpoint, Listener};
use tokio::time::sleep;

use crate::NodeConfig;

const LOOK_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct LocalSocket {
    pub path: PathBuf,
    listener: Listener,
    mode: Option<u32>,
}

impl LocalSocket {
    /// A second node of the cluster on one machine leaves the default socket to the first.
    pub async fn open(endpoint: &Endpoint, config: &NodeConfig, id: NodeId) -> Result<Self> {
        let mode = config.socket_mode;
        let at =
            async |path: PathBuf| Ok(Self { listener: listen(endpoint, &path, mode).await?, path, mode });
        if let Some(path) = &config.socket {
            return at(path.clone()).await;
        }
        match at(reshard_net::default_socket(&config.url)?).await {
            Ok(socket) => Ok(socket),
            Err(error) => {
                tracing::warn!("{error}; clients find this node only through $RESHARD_SOCKET");
                at(spare_socket(id)?).await
            }
        }
    }

    /// Accepts for ever, and makes the socket again if its file is deleted, as by a cleaner of /tmp.
    pub async fn serve<F: Future<Output = ()>>(self, endpoint: Endpoint, accept: impl Fn(Listener) -> F) {
        let Self { path, mut listener, mode } = self;
        loop {
            tokio::select! {
                () = accept(listener) => return,
                () = deleted(&path) => tracing::warn!("{path:?} was deleted, so the node makes it again"),
            }
            listener = loop {
                // Whoever deletes the whole folder gets the time to finish.
                sleep(LOOK_EVERY).await;
                match listen(&endpoint, &path, mode).await {
                    Ok(listener) => break listener,
                    Err(error) => tracing::warn!("{error}"),
                }
            };
        }
    }
}

/// Where a node listens for its host's clients if another has the default socket.
pub fn spare_socket(id: NodeId) -> Result<PathBuf> {
    Ok(reshard_net::runtime_dir()?.join(format!("node-{id}.sock")))
}

async fn listen(endpoint: &Endpoint, path: &Path, mode: Option<u32>) -> Result<Listener> {
    let listener = endpoint.listen(&Address::Unix(path.into())).await;
    let listener = listener.context(|| "can't listen for this host's clients")?;
    if let Some(mode) = mode {
        fs::set_permissions(path, Permissions::from_mode(mode))
            .context(|| format!("cannot share {path:?}"))?;
    }
    Ok(listener)
}

/// The file may be on a disk that hangs, so another thread looks for it.
async fn deleted(path: &Path) {
    while tokio::fs::try_exists(path).await.unwrap_or(true) {
        sleep(LOOK_EVERY).await;
    }
}
