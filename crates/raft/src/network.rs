//! openraft's view of the other voters.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use openraft::{
    RaftNetworkFactory, RaftNetworkV2,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::RPCOption,
    raft::{
        AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse,
        VoteRequest, VoteResponse,
    },
};
use reshard_base::{Error, Result};
use serde::de::DeserializeOwned;

use crate::{
    member::{Member, stopped},
    message::{Account, Appended, Request},
    types::{Id, Snapshot, Types, Vote},
};

/// Weak, because the member owns the Raft instance that owns this.
pub(crate) struct Network(pub Weak<Member>);

impl RaftNetworkFactory<Types> for Network {
    type Network = Link;

    async fn new_client(&mut self, target: Id, listed: &String) -> Link {
        Link { member: self.0.clone(), target, listed: listed.clone() }
    }
}

pub(crate) struct Link {
    member: Weak<Member>,
    pub target: Id,
    listed: String,
}

impl Link {
    fn member(&self) -> Result<Arc<Member>> {
        self.member.upgrade().ok_or_else(stopped)
    }

    pub async fn call<A: DeserializeOwned>(&self, request: Request) -> Result<A> {
        let member = self.member()?;
        member.check_rumour()?;
        let peers = &member.peers;
        peers.call(Some(self.target), &peers.locate(self.target, &self.listed), request).await
    }
}

fn unreachable(error: Error) -> Unreachable<Types> {
    Unreachable::new(&error)
}

// The deadlines in `RPCOption` are a heartbeat long, which a busy host misses. `Peers` has its own.
impl RaftNetworkV2<Types> for Link {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let heard = self.member().map_err(unreachable)?.silence.leader_works();
        let appended: Result<Appended> = self.call(Request::Append { request, heard }).await;
        self.member().map_err(unreachable)?.links.note_answer(self.target, appended.as_ref().err());
        Ok(appended.map_err(unreachable)?.map_err(|rejection| rejection.0))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let campaign = self.member().map_err(unreachable)?.campaign(request.vote);
        Ok(campaign.canvass(self, request).await.map_err(unreachable)?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        Snapshot { meta, snapshot }: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let send = async {
            // A voter that is down is tried often, and each message is a copy of the whole state.
            self.call::<Account>(Request::Status).await?;
            self.call(Request::Snapshot { vote, meta, data: snapshot }).await
        };
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            reply = send => Ok(reply.map_err(unreachable)?),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.call(Request::Transfer(request)).await.map_err(unreachable)?)
    }
}
