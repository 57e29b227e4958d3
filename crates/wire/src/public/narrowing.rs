//! What a credential for some models is shown of the cluster: its own models, and whether the machines work.
//!
//! Every field is named here, so none can be added to a report without deciding who may see it.

use reshard_base::Scope;

use crate::{ClusterStatus, NodeStats, NodeStatus, Usage};

impl ClusterStatus {
    /// Leaves out other scopes' models and stagers, and the totals that they count towards. The leader has counted only
    /// the scope's extents, and listed only its versions, parked commits and refusals.
    pub fn narrow(&mut self, scope: &Scope) {
        if !scope.is_limited() {
            return;
        }
        let Self {
            voters,
            nodes,
            extents: _,
            extents_with_one_copy: _,
            extents_with_no_copy: _,
            extents_without_a_third_copy: _,
            third_copies_without_room: _,
            extents_sharing_a_rack: _,
            most_copies: _,
            extents_unreported: _,
            unreadable: _,
            unsaved: _,
            lost: _,
            lost_count: _,
            repairs_running,
            repairs_overdue,
            copies_moving,
            has_room_for_a_loss,
            catalog_bytes,
            numbers_above: _,
            feature_level: _,
            parked: _,
            archives: _,
            holds,
            groups,
            revoked,
            direct_reads,
            sites,
        } = self;
        let votes = |id| voters.iter().any(|voter| voter.id == id);
        nodes.retain(|node| node.store || votes(node.id) || scope.brand(node.id) == node.id);
        nodes.iter_mut().for_each(|node| node.narrow(scope));
        (*repairs_running, *repairs_overdue, *copies_moving, *catalog_bytes) = (0, 0, 0, 0);
        *has_room_for_a_loss = true;
        holds.retain(|hold| scope.has(&hold.model));
        groups.retain(|group| scope.has(&group.model));
        revoked.clear();
        sites.retain(|site| scope.has(&site.model));
        direct_reads.retain(|reads| scope.has(&reads.model));
    }
}

impl NodeStatus {
    fn narrow(&mut self, scope: &Scope) {
        let Self {
            id,
            address: _,
            host: _,
            version: _,
            feature_levels: _,
            place: _,
            store: _,
            alive: _,
            awaited: _,
            ready: _,
            lacks_revocations: _,
            process: _,
            unchecked_files,
            refusal: _,
            room_bytes,
            freeing,
            draining: _,
            scrub_overdue: _,
            disk_trouble: _,
            whole_reads,
            extents: _,
            last_copies: _,
            usage,
        } = self;
        whole_reads.retain(|read| scope.has(&read.model));
        (*unchecked_files, *room_bytes) = (0, None);
        freeing.clear();
        if scope.brand(*id) != *id {
            *usage = Usage::default();
        }
    }
}

impl NodeStats {
    /// Only who the node is, without the counters, which add up all the models that it serves.
    pub fn without_counters(self) -> Self {
        let Self { id, host, address, place, unready, process, voter, leader, .. } = self;
        Self { id, host, address, place, unready, process, voter, leader, ..Self::default() }
    }
}
