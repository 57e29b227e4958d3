//! Judging a [`ClusterStatus`], for the command, the page and the metrics alike.

use reshard_base::timing::REPAIR_OVERDUE_AFTER;

use crate::{ClusterStatus, GroupPhase, NodeStatus, SourceKey, StagingReport, StagingState};

/// A voter this many entries behind has stopped following, whereas a few are always on their way.
const MAX_LAG_ENTRIES: u64 = 100;
/// The most unreadable versions that are named as problems.
const MAX_NAMED_VERSIONS: usize = 16;

impl ClusterStatus {
    /// `healthy`, `degraded` or `unreadable`.
    pub fn health(&self) -> &'static str {
        match (self.extents_with_no_copy, self.problems().len()) {
            (0, 0) => "healthy",
            (0, _) => "degraded",
            _ => "unreadable",
        }
    }

    /// Everything that weakens the cluster's promises, worst first. A stager that is gone weakens none.
    pub fn problems(&self) -> Vec<String> {
        let short = [(self.extents_with_no_copy, "no copy"), (self.extents_with_one_copy, "only one copy")];
        let short = short.into_iter().filter(|(count, _)| *count > 0);
        let mut problems: Vec<_> = short
            .map(|(count, copies)| format!("{count} of {} extents have {copies} within reach", self.extents))
            .collect();
        let unreadable = self.unreadable.iter().take(MAX_NAMED_VERSIONS);
        problems.extend(
            unreadable.map(|(model, number)| format!("version {number} of model {model:?} can't be read")),
        );
        if self.repairs_overdue > 0 {
            let (count, seconds) = (self.repairs_overdue, REPAIR_OVERDUE_AFTER.as_secs());
            problems.push(format!("repair is overdue: {count} extents have waited for over {seconds} s"));
        }
        let mut usable = self.nodes.iter().filter(|node| node.store && node.alive && !node.draining);
        if !usable.next().is_some_and(|first| usable.any(|other| other.host != first.host)) {
            problems.push("nothing can be published until stores are up on two hosts".into());
        }
        for store in self.nodes.iter().filter(|node| node.store) {
            problems.extend(
                store.trouble().map(|what| format!("store {} at {} is {what}", store.id, store.address)),
            );
        }
        for store in self.nodes.iter().filter(|node| node.alive && node.scrub_overdue) {
            problems.push(format!("the scrub of store {} at {} is overdue", store.id, store.address));
        }
        for voter in &self.voters {
            let lags = !voter.voting || voter.behind.is_some_and(|behind| behind > MAX_LAG_ENTRIES);
            let node = self.nodes.iter().find(|node| node.id == voter.id);
            let trouble = node.map_or(Some("down"), NodeStatus::trouble).or(lags.then_some("catching up"));
            problems.extend(trouble.map(|what| format!("voter {} at {} is {what}", voter.id, voter.address)));
        }
        problems
    }

    /// The extents with two copies within reach.
    pub fn extents_with_two_copies(&self) -> u64 {
        self.extents.saturating_sub(self.extents_with_one_copy + self.extents_with_no_copy)
    }

    /// A node's roles, such as `store, leader`.
    pub fn roles(&self, node: &NodeStatus) -> String {
        let vote = self.voters.iter().find(|voter| voter.id == node.id).map_or("", |voter| match voter {
            _ if voter.leader => ", leader",
            _ if voter.voting => ", voter",
            _ => ", learner",
        });
        format!("{}{vote}", if node.store { "store" } else { "stager" })
    }

    /// The node that a host listed as a source, unless it has been forgotten.
    pub fn source(&self, key: SourceKey) -> Option<&NodeStatus> {
        self.nodes.iter().find(|node| SourceKey::of(&node.address) == key)
    }

    /// What a slow host's report says about the cause, if anything.
    pub fn explain(&self, staging: &StagingReport) -> Option<String> {
        let percent = 100.0 * staging.staged_bytes as f64 / staging.needed_bytes.max(1) as f64;
        match staging.state {
            StagingState::Waiting => Some(format!("still waiting, at {percent:.0}%")),
            StagingState::Abandoned => Some(format!("gave up at {percent:.0}%")),
            StagingState::Done => {
                let worst = staging
                    .sources
                    .iter()
                    .max_by_key(|source| source.failed)
                    .filter(|worst| worst.failed > 0)?;
                let host = self.source(worst.key).map_or("a node that has left", |node| &node.host);
                Some(format!("retried pulls: {} ({} from {host})", staging.failed_pulls, worst.failed))
            }
        }
    }
}

impl NodeStatus {
    fn trouble(&self) -> Option<&'static str> {
        (!self.alive).then_some("down").or((!self.ready).then_some("starting or stopping"))
    }

    /// Its state in a word or two.
    pub fn state(&self) -> &'static str {
        match self {
            _ if !self.alive => "DOWN",
            _ if !self.ready => "not ready",
            _ if self.draining && self.extents == 0 => "drained",
            _ if self.draining => "draining",
            _ => "up",
        }
    }
}

impl GroupPhase {
    /// The word for it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Opening => "opening",
            Self::Idle => "idle",
            Self::Publishing => "publishing",
        }
    }
}
