//! Who may ask the catalog what.

use reshard_base::{Error, ErrorKind, Result, Scope, wire::decode};
use reshard_net::{Access, Connection};
use reshard_session::Signed;
use reshard_wire::{
    limits::MAX_NAME_BYTES,
    message::{CatalogRequest, Subject},
};

use super::{CatalogServer, answers::no_answer};
use crate::needs::Needs;

/// The longest request that holds only names and numbers.
const MAX_SMALL_REQUEST_BYTES: u64 = 4096;

/// A request, and who made it.
pub(super) struct Asked {
    pub request: CatalogRequest,
    pub access: Access,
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
        let access = connection.peer_access().clone();
        Self { request, access, bytes, from: connection.peer().to_string(), through: None }
    }
}

impl CatalogServer {
    /// Opens a request that has the access of whoever signed it, and not of whoever brought it.
    pub(super) fn open_signed(
        &self,
        signed: &Signed,
        from: String,
        through: Option<String>,
    ) -> Result<Asked> {
        let access = self.session.endpoint.check_voucher(&signed.voucher, &signed.request)?;
        let (request, bytes) = (decode(&signed.request, "a request")?, signed.request.len() as u64);
        Ok(Asked { request, access, bytes, from, through })
    }

    /// Checks what any voter can, and returns the request's subjects, which only the leader can.
    pub(super) fn admit(&self, Asked { request, access, bytes, from, .. }: &Asked) -> Result<Vec<Subject>> {
        let is_store = |id| self.voter.read(|catalog| catalog.stores.contains_key(id));
        let from_store = matches!(request, CatalogRequest::Heartbeat(beat) if is_store(&beat.peer.id));
        let needs = Needs::of_catalog(request, access, from_store);
        needs.check_role(access)?;
        self.take_in_revocations();
        self.session.endpoint.check_not_revoked(access)?;
        check_lifeline(request, from)?;
        check_size(request, *bytes).map(|()| needs.subjects)
    }

    /// Checks, on the leader, that every subject belongs to the scope.
    pub(super) async fn check_scope(&self, scope: &Scope, subjects: &[Subject]) -> Result<()> {
        if !scope.is_limited() {
            return Ok(());
        }
        let check = || subjects.iter().try_for_each(|subject| self.check_subject(scope, subject));
        match check() {
            // A leader that has been deposed lacks the newest layouts, so an absence needs a quorum.
            Err(error) if error.kind == ErrorKind::NotFound => {
                self.voter.read_barrier().await?;
                check()
            }
            checked => checked,
        }
    }

    fn check_subject(&self, scope: &Scope, subject: &Subject) -> Result<()> {
        match subject {
            // The error of the answer's own subject would name that.
            Subject::Answer(hash) => {
                self.check_subject(scope, &self.answers.get(*hash)?.subject).map_err(|_| no_answer(*hash))
            }
            _ => self.voter.read(|catalog| catalog.check_scope(scope, subject)),
        }
    }
}

/// A proxy closes its connections when it dies, or tires of them, though its client lives. It shows by calling from a port of
/// its own. NAT, which closes nothing, mostly keeps the port.
fn check_lifeline(request: &CatalogRequest, from: &str) -> Result<()> {
    match request {
        CatalogRequest::Lifeline(name)
            if *name as u16 != 0 && !from.ends_with(&format!(":{}", *name as u16)) =>
        {
            Err(Error::invalid("a lifeline can't go through a proxy"))
        }
        _ => Ok(()),
    }
}

/// Some names are checked only when their entry is applied, which is too late to keep a huge one out of the log.
/// Every request is named here, so that a new one with a list can't be taken for a small one.
fn check_size(request: &CatalogRequest, bytes: u64) -> Result<()> {
    use CatalogRequest::*;
    let has_long_part = match request {
        MakeRoom { .. } | Enlist { .. } | Listen { .. } => true,
        Open(_) | Receipt(_) | Heartbeat(_) | Renew { .. } | Leave { .. } | Report(_) => true,
        WaitApplied { .. } | Revocations { .. } | Clients(_) => true,
        Attend { .. } | Align { .. } | AwaitSaved(_) | Archiving { .. } | Awaited { .. } => false,
        Resolve { .. } | Keep { .. } | Verify { .. } | Lifeline(_) | ReleaseSilent { .. } => false,
        SilentHolds | Ping | Release(_) | Watch { .. } | WatchPin { .. } | Upcoming { .. } => false,
        Layout(_)
        | Latest { .. }
        | Versions { .. }
        | History { .. }
        | Owner { .. }
        | Bidders { .. }
        | NextNumber { .. }
        | Info { .. }
        | IsLost(_) => false,
        Models | Names | ArchivedModels | Quotas | Status | ChangesMade | Change { .. } | Revert { .. } => {
            false
        }
        Promote { .. } | Revoke { .. } | Census | FinishUpgrade | Timeline { .. } | ByHash(_) => false,
        Answer(_) | Vet { .. } | AwaitRoll { .. } | Readers { .. } | Fleets | Follow(_) | Trace(_) => false,
    };
    match has_long_part || bytes <= MAX_SMALL_REQUEST_BYTES {
        true => Ok(()),
        false => Err(Error::invalid(format!(
            "a name has at most {MAX_NAME_BYTES} bytes, and this request has {bytes}"
        ))),
    }
}

#[cfg(test)]
mod tests {
    use reshard_base::{NodeId, Release, wire::encode};
    use reshard_wire::{ClientRelease, message::ClientList};

    use super::*;

    #[test]
    fn a_list_of_clients_may_be_long_and_a_name_may_not() {
        let check = |request| check_size(&request, encode(&request).len() as u64).map_err(|error| error.kind);
        let client =
            |id| ClientRelease { name: format!("host:{id}"), release: Release::own(), roles: [].into() };
        let clients = (0..1000).map(client).collect();
        let list = ClientList { census: Default::default(), node: NodeId(1), clients };
        assert_eq!(check(CatalogRequest::Clients(list)), Ok(()));
        let model = "m".repeat(5000);
        assert_eq!(check(CatalogRequest::Latest { model }), Err(ErrorKind::InvalidArgument));
    }
}
