//! Judging a [`ClusterStatus`], for the command, the page and the metrics alike.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshard_base::timing::{REPAIR_OVERDUE_AFTER, SAVING_OVERDUE_AFTER};

use crate::{
    ArchiveStatus, ClusterStatus, DiskTrouble, GroupPhase, HoldStatus, NodeStatus, Place, SourceKey,
    StagingReport, StagingState, limits::check_catalog_size, placement::share_a_rack,
};

/// A voter this many entries behind has stopped following, whereas a few are always on their way.
const MAX_LAG_ENTRIES: u64 = 100;
/// An archive that fails is a problem once a version has waited this long for it.
const ARCHIVE_OVERDUE_AFTER: Duration = Duration::from_secs(60);
/// The most versions that are named as problems.
const MAX_NAMED_VERSIONS: usize = 16;

/// What so many voters can't outlast, if they are fewer than three. It is no problem of health, since an operator may have chosen it.
pub fn risk_of_few_voters(count: usize) -> Option<&'static str> {
    match count {
        1 => {
            Some("with one voter, the loss of its disk loses every version that isn't archived or backed up")
        }
        2 => Some("with two voters, the loss of either stops the cluster until a majority is forced"),
        _ => None,
    }
}

impl ClusterStatus {
    /// `healthy`, `degraded`, `unknown` or `unreadable`. The last is said only once the list of such versions is complete.
    pub fn health(&self) -> &'static str {
        match (self.extents_unreported, self.extents_with_no_copy, self.problems().len()) {
            (0, 0, 0) => "healthy",
            (0, 0, _) => "degraded",
            (0, ..) => "unreadable",
            _ => "unknown",
        }
    }

    /// Everything that weakens the cluster's promises, worst first. A stager that is gone weakens none.
    pub fn problems(&self) -> Vec<String> {
        let misplaced = [self.overdue_repairs(), self.crowded_copies(), self.crowded_voters()];
        let misplaced = self.disputed_hosts().chain(misplaced.into_iter().flatten()).collect();
        [self.obstacles_to_a_restart(), misplaced, self.lacks_of_room(), self.failing_archives()].concat()
    }

    /// The problems that another node's restart could make worse.
    pub fn obstacles_to_a_restart(&self) -> Vec<String> {
        let short = [
            (self.extents_with_no_copy, "no copy"),
            (self.extents_with_one_copy, "only one copy"),
            (self.third_copies_to_come(), "only two of their three copies"),
        ];
        let short = short.into_iter().filter(|(count, _)| *count > 0);
        let mut problems: Vec<_> = short
            .map(|(count, copies)| format!("{count} of {} extents have {copies} within reach", self.extents))
            .collect();
        let unreadable = self.unreadable.iter().take(MAX_NAMED_VERSIONS);
        problems.extend(
            unreadable.map(|(model, number)| format!("version {number} of model {model:?} can't be read")),
        );
        let advice = match self.nodes.iter().any(|it| it.store && !it.alive) {
            true => "a store that is down may have it",
            false => "`reshard discard` removes it",
        };
        let lost = self.parked.iter().filter(|parked| parked.is_lost).take(MAX_NAMED_VERSIONS);
        problems.extend(lost.map(|crate::ParkedStatus { model, publish, .. }| {
            format!("parked commit {publish} of model {model:?} can't be read; {advice}")
        }));
        if self.extents_unreported > 0 {
            let (count, all) = (self.extents_unreported, self.extents);
            problems.push(format!(
                "{count} of {all} extents are only on stores that have yet to report, or whose disks fail or hang, \
                 or in folders that a store can't list, \
                 or in damaged files or an archive that repair has yet to try"
            ));
        }
        problems.extend(self.overdue_saves(false));
        // A rolling restart that went on now would pile one hand-over on another, until no store had room.
        if self.copies_moving > 0 && !self.has_room_for_a_loss {
            let count = self.copies_moving;
            problems.push(format!("{count} copies are moving between stores that have little room"));
        }
        problems.extend(self.lack_of_hosts());
        for store in self.nodes.iter().filter(|node| node.store) {
            problems.extend(
                store.trouble().map(|what| format!("store {} at {} is {what}", store.id, store.address)),
            );
        }
        problems.extend(self.nodes.iter().filter(|node| node.alive).flat_map(NodeStatus::store_problems));
        for voter in &self.voters {
            let lags = !voter.voting || voter.behind.is_some_and(|behind| behind > MAX_LAG_ENTRIES);
            let node = self.nodes.iter().find(|node| node.id == voter.id);
            let trouble = node.map_or(Some("down, or yet to report"), NodeStatus::trouble);
            // A node is also unready while its voter is out, and Raft knows more of why that is.
            let cause = voter.trouble.as_deref().filter(|_| node.is_some_and(|it| it.alive && !it.awaited));
            let trouble = cause.or(trouble).or(lags.then_some("catching up"));
            problems.extend(trouble.map(|what| format!("voter {} at {} is {what}", voter.id, voter.address)));
        }
        problems
    }

    /// The problems that only an operator ends, perhaps by restarting stores with larger budgets.
    fn lacks_of_room(&self) -> Vec<String> {
        let mut problems =
            Vec::from_iter(check_catalog_size(self.catalog_bytes).err().map(|full| full.message));
        let (count, all) = (self.third_copies_without_room, self.extents);
        problems.extend((count > 0).then(|| {
            format!("{count} of {all} extents have only two of their three copies, until a store has room")
        }));
        problems.extend(self.overdue_saves(true));
        for NodeStatus { id, address, refusal, .. } in self.nodes.iter().filter(|node| node.alive) {
            problems.extend(refusal.as_ref().map(|refusal| format!("store {id} at {address} {refusal}")));
        }
        for HoldStatus { model, version, .. } in
            self.holds.iter().filter(|holds| holds.silent_for_ever > 0).take(MAX_NAMED_VERSIONS)
        {
            problems.push(format!(
                "version {version} of model {model:?} has a hold that never expires, and its holder is silent; if that \
                 is gone for good, `reshard release` ends the hold"
            ));
        }
        problems
    }

    /// A backlog ends in skipped versions or in full stores. The archives of a restored backup don't count: it may be a trial.
    fn failing_archives(&self) -> Vec<String> {
        let is_overdue = |it: &&ArchiveStatus| {
            u128::from(it.waited_ms) > ARCHIVE_OVERDUE_AFTER.as_millis()
                && (!it.is_stopped || it.forced_at.is_some())
        };
        let problem = |ArchiveStatus { model, waited_ms, trouble, .. }: &ArchiveStatus| {
            let (seconds, why) = (waited_ms / 1000, trouble.as_ref()?);
            Some(format!("versions of model {model:?} have waited {seconds} s for its archive: {why}"))
        };
        self.archives.iter().filter(is_overdue).filter_map(problem).take(MAX_NAMED_VERSIONS).collect()
    }

    fn overdue_saves(&self, wait_for_room: bool) -> impl Iterator<Item = String> {
        let chosen = self.unsaved.iter().filter(move |it| it.waits_for_room == wait_for_room);
        let overdue = chosen.filter(|it| u128::from(it.waited_ms) > SAVING_OVERDUE_AFTER.as_millis());
        overdue.take(MAX_NAMED_VERSIONS).map(crate::UnsavedStatus::to_string)
    }

    fn lack_of_hosts(&self) -> Option<String> {
        let usable = self.nodes.iter().filter(|node| node.store && node.alive && !node.draining);
        match BTreeSet::from_iter(usable.map(|node| &node.host)).len() {
            ..2 => Some("nothing can be published until stores are up on two hosts".into()),
            hosts => (hosts < self.most_copies.count())
                .then(|| "no model with three copies can be saved until stores are up on three hosts".into()),
        }
    }

    /// A repair that adds a copy is an obstacle by the count of copies. One that only moves a copy may wait for room.
    fn overdue_repairs(&self) -> Option<String> {
        let (count, seconds) = (self.repairs_overdue, REPAIR_OVERDUE_AFTER.as_secs());
        (count > 0).then(|| format!("repair is overdue: {count} extents have waited for over {seconds} s"))
    }

    fn disputed_hosts(&self) -> impl Iterator<Item = String> {
        let mut hosts = BTreeMap::<_, Vec<_>>::new();
        for store in self.nodes.iter().filter(|node| node.store && !node.draining) {
            hosts.entry(&store.host).or_default().push(store);
        }
        hosts.retain(|_, stores| Place::of_host(stores.iter().map(|store| &store.place)).is_none());
        hosts.into_iter().map(|(host, stores)| {
            let addresses = Vec::from_iter(stores.iter().map(|store| store.address.as_str())).join(" and ");
            format!(
                "the stores at {addresses} name different racks or sites for host {host:?}, so it counts as no second rack; \
                 restart them with the same --rack and --site"
            )
        })
    }

    fn crowded_copies(&self) -> Option<String> {
        let (count, all) = (self.extents_sharing_a_rack, self.extents);
        (count > 0).then(|| {
            format!("{count} of {all} extents have two copies in one rack, until repair has moved one")
        })
    }

    /// With two named racks, or fewer than three voters, some rack can't be lost whichever nodes vote.
    fn crowded_voters(&self) -> Option<String> {
        let votes = |node: &&NodeStatus| self.voters.iter().any(|voter| voter.id == node.id);
        let voters = Vec::from_iter(self.nodes.iter().filter(votes).map(|node| &node.place));
        let count_in = |place| voters.iter().filter(|other| share_a_rack(place, other)).count();
        let fullest = voters.iter().find(|place| 2 * count_in(place) > self.voters.len())?;
        let members = self.nodes.iter().filter(|node| node.store || votes(node));
        let near = members.filter(|node| voters.iter().any(|voter| voter.site == node.place.site));
        let racks = BTreeSet::from_iter(near.map(|node| &node.place).filter(|place| place.rack.is_some()));
        let (rack, count, all) = (fullest.rack.as_ref()?, count_in(fullest), self.voters.len());
        (racks.len() >= 3 && all >= 3).then(|| {
            format!("rack {rack:?} has {count} of the {all} voters, so the catalog would stop with it; move a voter to another rack")
        })
    }

    /// The extents with two or more copies within reach.
    pub fn extents_with_two_copies(&self) -> u64 {
        self.extents
            .saturating_sub(self.extents_with_one_copy + self.extents_with_no_copy + self.extents_unreported)
    }

    /// The third copies that are missing, and that repair can make without more room.
    pub fn third_copies_to_come(&self) -> u64 {
        self.extents_without_a_third_copy.saturating_sub(self.third_copies_without_room)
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

impl std::fmt::Display for crate::UnsavedStatus {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (Self { model, version, .. }, seconds) = (self, self.waited_ms / 1000);
        write!(formatter, "version {version} of model {model:?} ")?;
        match self.is_put_off {
            true => write!(formatter, "will be saved with later ones, since nothing waits for it")?,
            false => write!(formatter, "has waited {seconds} s to be saved")?,
        }
        let Some(seconds) = self.paced_ms.map(|ms| ms as f64 / 1000.0) else { return Ok(()) };
        write!(
            formatter,
            "; the stores' disks can't save versions as fast as they come, so publishes are slowed to one in {seconds:.2} s; \
             add stores, or use faster disks"
        )
    }
}

impl NodeStatus {
    fn trouble(&self) -> Option<&'static str> {
        match self {
            _ if self.awaited => Some("yet to report to the new leader"),
            _ if !self.alive => Some("down"),
            _ => (!self.ready).then_some("starting or stopping"),
        }
    }

    fn disk_problem(&self) -> Option<String> {
        let DiskTrouble { folder, hangs, failure } = self.disk_trouble.as_ref()?;
        let lateness = || if *hangs { "hangs" } else { "is slow" }.into();
        let what = failure.as_ref().map_or_else(lateness, |why| format!("fails: {why}"));
        let role = if self.store { "store" } else { "stager" };
        Some(format!("the disk of {folder:?} on {role} {} at {} {what}", self.id, self.address))
    }

    /// What is wrong with a store that runs.
    fn store_problems(&self) -> Vec<String> {
        let (store, files) = (format!("store {} at {}", self.id, self.address), self.unchecked_files);
        let problems = [
            self.disk_problem(),
            self.scrub_overdue.then(|| format!("the scrub of {store} is overdue")),
            (files > 0).then(|| format!("{store} has yet to read {files} files back after its start")),
        ];
        problems.into_iter().flatten().collect()
    }

    /// Its state in a word or two.
    pub fn state(&self) -> &'static str {
        match self {
            _ if self.awaited => "not reported",
            _ if !self.alive => "DOWN",
            _ if !self.ready => "not ready",
            Self { disk_trouble: Some(DiskTrouble { failure: Some(_), .. }), .. } => "DISK FAILS",
            Self { disk_trouble: Some(DiskTrouble { hangs: true, .. }), .. } => "DISK HANGS",
            Self { disk_trouble: Some(_), .. } => "slow disk",
            _ if self.refusal.is_some() => "FULL",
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
