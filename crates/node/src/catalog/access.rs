//! Who may ask the catalog what.

use reshard_base::{Error, Result, decode};
use reshard_net::{Connection, Role};
use reshard_proto::{limits::MAX_NAME_BYTES, message::CatalogRequest};
use reshard_session::Signed;

use super::CatalogServer;
use crate::server::require_role;

/// The longest request that holds only names and numbers.
const MAX_SMALL_REQUEST_BYTES: u64 = 4096;

/// A request, and who made it.
pub(super) struct Asked {
    pub request: CatalogRequest,
    pub role: Role,
    pub credential_id: u64,
    /// The size of the request.
    pub bytes: u64,
    /// The address that it came from.
    pub from: String,
    /// The voter that passed it on.
    pub through: Option<String>,
}

impl Asked {
    /// A request that came on its sender's own connection.
    pub fn directly(connection: &Connection, request: CatalogRequest, bytes: u64) -> Self {
        let (role, credential_id) = (connection.peer_role(), connection.peer_credential_id());
        Self { request, role, credential_id, bytes, from: connection.peer().to_string(), through: None }
    }
}

impl CatalogServer {
    /// Opens a request that has the role of whoever signed it, and not of whoever brought it.
    pub(super) fn open_signed(
        &self,
        signed: &Signed,
        from: String,
        through: Option<String>,
    ) -> Result<Asked> {
        let (role, credential_id) = self.session.endpoint.check_voucher(&signed.voucher, &signed.request)?;
        let (request, bytes) = (decode(&signed.request, "a request")?, signed.request.len() as u64);
        Ok(Asked { request, role, credential_id, bytes, from, through })
    }

    /// Checks a request before the leader sees it.
    pub(super) fn admit(&self, Asked { request, role, credential_id, bytes, .. }: &Asked) -> Result<()> {
        use CatalogRequest::*;
        use reshard_proto::catalog::Change::{MovePin, Pin, Revoke, Unpin};
        let is_store = |id| self.voter.read(|catalog| catalog.stores.contains_key(id));
        let needed = match request {
            Resolve { .. } | Renew(_) | Release(_) | Watch { .. } | Upcoming { .. } | Layout(_) => {
                Role::Reader
            }
            Latest { .. } | Versions { .. } | Info { .. } | Models | Status | Timeline { .. } => Role::Reader,
            NextNumber { .. } => Role::Reader,
            ByHash(_) | Answer(_) | IsLost(_) => Role::Reader,
            Open(_) | Attend { .. } | Leave { .. } | Align { .. } | Receipt(_) | Awaited { .. } => {
                Role::Writer
            }
            Change { change: Pin { .. } | MovePin { .. } | Unpin { .. }, .. } => Role::Writer,
            Change { .. } => Role::Admin,
            Heartbeat(beat) if beat.store || is_store(&beat.peer.id) => Role::Node,
            Heartbeat(_) => Role::Stager,
        };
        require_role(*role, needed)?;
        let in_use = [self.session.endpoint.url().credential_id(), *credential_id];
        match request {
            Change { change: Revoke(id), .. } if in_use.contains(id) => Err(Error::invalid(
                "revoking the caller's or the leader's own credential would lock the cluster",
            )),
            _ => check_size(request, *bytes),
        }
    }
}

/// Some names are checked only when their entry is applied, which is too late to keep a huge one out of the log.
fn check_size(request: &CatalogRequest, bytes: u64) -> Result<()> {
    use CatalogRequest::*;
    match request {
        Open(_) | Receipt(_) | Heartbeat(_) | Renew(_) | Leave { .. } => Ok(()),
        _ if bytes <= MAX_SMALL_REQUEST_BYTES => Ok(()),
        _ => Err(Error::invalid(format!(
            "a name has at most {MAX_NAME_BYTES} bytes, and this request has {bytes}"
        ))),
    }
}
