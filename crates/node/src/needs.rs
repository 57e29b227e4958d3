//! What each request needs of its sender's credential: a role, and a scope that has all that the request names.
//!
//! The matches have no wildcard arm, so a request can't be added without deciding this.

use reshard_base::Result;
use reshard_net::{Access, Role};
use reshard_wire::{
    Condition,
    change::Change,
    message::{
        CatalogRequest, DataRequest, Heartbeat, LocalRequest, PeerRequest, StoreRequest, Subject, TraceQuery,
    },
};

pub(crate) struct Needs {
    role: Role,
    /// It is empty if the answer tells of no model, or is narrowed to the caller's scope where it is made.
    pub subjects: Vec<Subject>,
}

fn needs(role: Role, subjects: impl IntoIterator<Item = Subject>) -> Needs {
    Needs { role, subjects: subjects.into_iter().collect() }
}

fn named(model: &str) -> Subject {
    Subject::Model(model.to_owned())
}

impl Needs {
    /// Checks the role. The subjects are left to the caller, since most of them take the catalog.
    pub fn check_role(&self, access: &Access) -> Result<()> {
        access.require_role(self.role)
    }

    /// For the catalog lane. `from_store` tells whether a heartbeat has the id of a registered store.
    pub fn of_catalog(request: &CatalogRequest, access: &Access, from_store: bool) -> Self {
        use CatalogRequest::*;
        use Role::*;
        match request {
            Ping | Lifeline(_) | ChangesMade => needs(Reader, []),
            // The leader leaves other scopes' models and holds out of these.
            Models | Names | Quotas | Fleets | Status | SilentHolds | Timeline { .. } | Renew { .. } => {
                needs(Reader, [])
            }
            Trace(TraceQuery::Summaries) => needs(Reader, []),
            Trace(TraceQuery::Model { model, .. }) => needs(Reader, [named(model)]),
            // The request inside is checked in its place, and the leader refuses one that is wrapped twice.
            ByHash(_) => needs(Reader, []),
            Watch { model, .. } | WatchPin { model, .. } | Upcoming { model } | Info { model, .. } => {
                needs(Reader, [named(model)])
            }
            Latest { model } | Versions { model, .. } | History { model, .. } | NextNumber { model } => {
                needs(Reader, [named(model)])
            }
            Resolve { model, hold, .. } | Keep { model, hold, .. } => {
                needs(Reader, [named(model), Subject::Hold(*hold)])
            }
            AwaitSaved(query) => needs(Reader, [named(&query.model)]),
            Archiving { model, .. } => needs(Reader, [named(model)]),
            Release(hold) => needs(Reader, [Subject::Hold(*hold)]),
            Layout(hash) => needs(Reader, [Subject::Layout(*hash)]),
            Answer(hash) => needs(Reader, [Subject::Answer(*hash)]),
            IsLost(extent) => needs(Reader, [Subject::Group(extent.publish.group)]),
            Open(opening) => needs(Writer, [named(&opening.model)]),
            MakeRoom { group, .. } | Attend { group, .. } | Leave { group, .. } => {
                needs(Writer, [Subject::Group(*group)])
            }
            Align { publish, .. } => needs(Writer, [Subject::Group(publish.group)]),
            Receipt(receipt) => needs(Writer, [Subject::Group(receipt.publish.group)]),
            Awaited { model, .. }
            | Owner { model }
            | Bidders { model }
            | Revert { model, .. }
            | Verify { model, .. } => needs(Writer, [named(model)]),
            ReleaseSilent { model } | Promote { model, .. } => needs(Admin, [named(model)]),
            Change { change, .. } => Self::of_change(change, access),
            Heartbeat(beat) => Self::of_heartbeat(beat, from_store),
            Census => needs(Reader, [Subject::Cluster]),
            Clients(list) => needs(Stager, [Subject::Node(list.node)]),
            FinishUpgrade | ArchivedModels => needs(Admin, [Subject::Cluster]),
            Readers { model } | WaitApplied { model, .. } => needs(Reader, [named(model)]),
            // The ids of reporters and readers are random, and only voters are ever told them.
            Report(report) => {
                needs(Reader, report.changed.iter().chain(&report.ended).map(|it| named(&it.model)))
            }
            Follow(report) => needs(Reader, [named(&report.model)]),
            // So are those of watchers.
            AwaitRoll { .. } | Listen { .. } => needs(Reader, []),
            Enlist { enlistment, .. } => needs(Reader, [named(&enlistment.model)]),
            Revocations { known } if known.is_empty() => needs(Reader, []),
            Revocations { .. } => needs(Node, [Subject::Cluster]),
            Revoke { .. } => needs(Admin, [Subject::Cluster]),
            Vet { subject, .. } => needs(Stager, [subject.clone()]),
        }
    }

    fn of_change(change: &Change, access: &Access) -> Self {
        use Change::*;
        match change {
            Pin { model, .. }
            | MovePin { model, .. }
            | BidForPin { model, .. }
            | Unpin { model, .. }
            | Claim { model, .. }
            | Fence { model } => needs(Role::Writer, [named(model)]),
            Archive { model, .. } => needs(Role::Writer, [named(model)]),
            // The stores write with their own credentials, so no team may choose where.
            Configure { archive: Some(_), .. } => needs(Role::Admin, [Subject::Cluster]),
            // A lower `retain` deletes versions, so a writer may set it only for models that it was given as its own.
            Configure { model, .. } if access.scope.is_limited() => needs(Role::Writer, [named(model)]),
            Configure { model, .. } | Remove { model, .. } | Discard { model, .. } => {
                needs(Role::Admin, [named(model)])
            }
            Drain { .. } | DrainSpare(_) | RemoveNode(_) | Revoke(_) | Quota { .. } | FinishJob => {
                needs(Role::Admin, [Subject::Cluster])
            }
        }
    }

    /// Every field is named, so that a report can't be added without deciding its scope either.
    fn of_heartbeat(beat: &Heartbeat, from_store: bool) -> Self {
        let Heartbeat {
            peer,
            host: _,
            place: _,
            store,
            inventory,
            standing: _,
            readings,
            keeping,
            usage: _,
            condition,
            // These touch only what the same node, reporter or scope has said before.
            sequel: _,
            repeats: _,
        } = beat;
        // The leader drops the stagings of other scopes. An honest one may be of a group that it has forgotten.
        let Condition {
            version: _,
            feature_levels: _,
            unready: _,
            scrub_overdue: _,
            disk_trouble: _,
            whole_reads,
            stagings: _,
            crossed: _,
            credentials: _,
        } = condition;
        if *store || inventory.is_some() || from_store {
            return needs(Role::Node, [Subject::Cluster]);
        }
        let models = readings.keys().map(|key| &key.model).chain(whole_reads.iter().map(|read| &read.model));
        needs(
            Role::Stager,
            models.chain(keeping.keys()).map(|model| named(model)).chain([Subject::Node(peer.id)]),
        )
    }

    /// For the data lane.
    pub fn of_data(request: &DataRequest) -> Self {
        match request {
            DataRequest::Store(request) => Self::of_store(request),
            DataRequest::Peer(request) => Self::of_peer(request),
            DataRequest::Local(request) => Self::of_local(request),
        }
    }

    fn of_store(request: &StoreRequest) -> Self {
        use Role::*;
        use StoreRequest::*;
        match request {
            CountHops { states, .. } => {
                needs(Reader, states.iter().map(|state| Subject::Group(state.id.publish.group)))
            }
            Put { seal, base, .. } => {
                let base = base.as_ref().map(|descent| descent.base.publish);
                needs(Writer, base.into_iter().chain([seal.id.publish]).map(|it| Subject::Group(it.group)))
            }
            CatchUp { state, .. } => needs(Writer, [Subject::Group(state.id.publish.group)]),
            Confirm { .. } | ReadBack { .. } | Witness | Repair { .. } | Survey { .. } | Ancestry(_) => {
                needs(Node, [Subject::Cluster])
            }
            ReadExtent { .. }
            | Forecast { .. }
            | Archive { .. }
            | ReadChunk { .. }
            | ReadChunkScraps { .. }
            | ReadDelta(_)
            | ReadScraps { .. } => needs(Node, [Subject::Cluster]),
        }
    }

    fn of_peer(request: &PeerRequest) -> Self {
        use PeerRequest::*;
        use Role::Reader;
        match request {
            // A caller with a limited scope is told no counters.
            Stats | Voters => needs(Reader, []),
            Keepers { model } => needs(Reader, [named(model)]),
            Expect(notice) => needs(Reader, [named(&notice.model)]),
            Layout(hash) => needs(Reader, [Subject::Layout(*hash)]),
            Answer(hash) => needs(Reader, [Subject::Answer(*hash)]),
            // A store finds extents by the publish, and a stager by the model. A base only picks among a chain's
            // earlier states, and `Put` sees to it that those are the same scope's.
            Ask(ask) => needs(Reader, [named(&ask.goal.model), Subject::Group(ask.goal.publish.group)]),
        }
    }

    fn of_local(request: &LocalRequest) -> Self {
        use LocalRequest::*;
        use Role::Reader;
        match request {
            // These follow a `Hold` on its connection, and concern the version that it holds.
            Stage { .. } | Keep(_) | Ping | Release => needs(Reader, []),
            Register { model, .. } | Hold { model, .. } | HasVersion { model, .. } => {
                needs(Reader, [named(model)])
            }
            Adopt { model, hold, .. } => needs(Reader, [named(model), Subject::Hold(*hold)]),
            Report(report) => needs(Reader, [named(&report.model)]),
        }
    }
}
