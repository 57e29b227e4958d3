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
    election::{Elections, Elector},
    instance::stopped,
    links::Links,
    local::Local,
    message::{Account, Appended, Ballot, Request},
    rumours::Rumours,
    types::{Id, Snapshot, Types, Vote},
};

/// Its references are weak, because the voter owns the Raft instance that owns this.
#[derive(Clone)]
pub(crate) struct Network {
    pub local: Weak<Local>,
    pub rumours: Weak<Rumours>,
    pub links: Weak<Links>,
    pub elections: Weak<Elections>,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Link;

    async fn new_client(&mut self, target: Id, listed: &String) -> Link {
        Link { network: self.clone(), target, listed: listed.clone() }
    }
}

pub(crate) struct Link {
    network: Network,
    target: Id,
    listed: String,
}

fn running<T>(part: &Weak<T>) -> Result<Arc<T>> {
    part.upgrade().ok_or_else(stopped)
}

impl Link {
    async fn call<A: DeserializeOwned>(&self, request: Request) -> Result<A> {
        running(&self.network.rumours)?.check()?;
        let peers = &running(&self.network.local)?.peers;
        peers.call(Some(self.target), &peers.locate(self.target, &self.listed), request).await
    }
}

impl Elector for Link {
    fn id(&self) -> Id {
        self.target
    }

    async fn ballot(&self, request: VoteRequest<Types>) -> Result<Ballot> {
        self.call(Request::Vote(request)).await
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
        let heard = running(&self.network.local).map_err(unreachable)?.silence.leader_works();
        let appended: Result<Appended> = self.call(Request::Append { request, heard }).await;
        running(&self.network.links).map_err(unreachable)?.note_answer(self.target, appended.as_ref().err());
        Ok(appended.map_err(unreachable)?.map_err(|rejection| rejection.0))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let campaign = running(&self.network.elections).map_err(unreachable)?.campaign(request.vote);
        let own_end = request.last_log_id;
        let response = campaign.canvass(self, request).await.map_err(unreachable)?;
        // A leader that limps may have sent that voter an entry since the pre-vote. It can win, and needs this vote.
        let local = running(&self.network.local).map_err(unreachable)?;
        if response.last_log_id > own_end && local.silence.gap().is_none() {
            local.silence.give_up();
        }
        Ok(response)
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
