//! Who runs which release, and what keeps the cluster's feature level from rising.

use std::collections::{BTreeMap, BTreeSet};

use reshard_base::{Error, FeatureLevel, NodeId, Release, Result};
use serde::{Deserialize, Serialize};

use crate::{ClusterStatus, message::Census};

/// How many obstacles an error names.
const MAX_NAMED: usize = 20;

/// Who runs which release.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpgradeStatus {
    /// The cluster's feature level.
    pub feature_level: FeatureLevel,
    /// Every voter and store, and every other node that was heard from lately.
    pub nodes: Vec<NodeRelease>,
    /// The clients that are connected to their hosts' nodes or to a voter.
    pub clients: Vec<ClientRelease>,
    /// The models with a hold that never expires, whose holder is silent. That may be a client that is cut off.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub silently_held: BTreeSet<String>,
    /// See [`reshard_base::pretend`].
    #[cfg(feature = "pretend")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "reshard_base::pretend::field")]
    pub pretended_count: Option<u64>,
}

/// What a node runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRelease {
    /// The node.
    pub id: NodeId,
    /// Its address.
    pub address: String,
    /// Whether it is a member of the Raft group.
    pub voter: bool,
    /// Whether it is a store.
    pub store: bool,
    /// Whether it has answered just now.
    pub alive: bool,
    /// What it ran when it last reported, unless this leader hasn't heard from it lately.
    pub release: Option<Release>,
}

/// What a client's process runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientRelease {
    /// Its host's name and its id.
    pub name: String,
    /// What it runs.
    pub release: Release,
    /// What it has been seen to act as: `writer`, `reader` or `follower`.
    pub roles: BTreeSet<String>,
}

impl ClientRelease {
    /// Lists each process once, in order, with all its roles.
    pub fn merged(clients: impl IntoIterator<Item = Self>) -> Vec<Self> {
        let mut all = BTreeMap::<_, BTreeSet<_>>::new();
        for Self { name, release, roles } in clients {
            all.entry((name, release)).or_default().extend(roles);
        }
        all.into_iter().map(|((name, release), roles)| Self { name, release, roles }).collect()
    }
}

impl NodeRelease {
    /// What it does, for people.
    pub fn role(&self) -> &'static str {
        match (self.voter, self.store) {
            (true, true) => "voter and store",
            (true, false) => "voter",
            (false, true) => "store",
            (false, false) => "stager",
        }
    }

    /// Nothing tells which release an absent voter or store will return with, so each is an obstacle.
    fn obstacle(&self, goal: FeatureLevel) -> Option<String> {
        let why = match !self.alive && (self.voter || self.store) {
            true => "doesn't answer; start it, or run `reshard remove-node`".into(),
            false => lack(self.release.as_ref()?, goal)?,
        };
        Some(format!("{} {} at {} {why}", self.role(), self.id, self.address))
    }
}

fn lack(Release { version, feature_levels }: &Release, goal: FeatureLevel) -> Option<String> {
    (!feature_levels.contains(goal)).then(|| format!("runs {version}, which supports {feature_levels}"))
}

impl UpgradeStatus {
    /// Joins a census with a status that was made after it.
    pub fn new(status: &ClusterStatus, census: Census) -> Self {
        let describe = |id, address: &String, store, release| {
            let (voter, alive) = (status.voters.iter().any(|it| it.id == id), census.nodes.contains(&id));
            (id, NodeRelease { id, address: address.clone(), voter, store, alive, release })
        };
        let voters = status.voters.iter().map(|voter| describe(voter.id, &voter.address, false, None));
        let heard = status.nodes.iter().map(|node| {
            let release = node.version.clone().zip(node.feature_levels);
            let release = release.map(|(version, feature_levels)| Release { version, feature_levels });
            describe(node.id, &node.address, node.store, release)
        });
        let mut nodes = Vec::from_iter(BTreeMap::from_iter(voters.chain(heard)).into_values());
        nodes.sort_by(|one, other| one.address.cmp(&other.address));
        Self {
            feature_level: status.feature_level,
            nodes,
            clients: census.clients,
            silently_held: status
                .holds
                .iter()
                .filter(|it| it.silent_for_ever > 0)
                .map(|it| it.model.clone())
                .collect(),
            #[cfg(feature = "pretend")]
            pretended_count: None,
        }
    }

    /// The level at which the upgrade ends: the highest that any node supports.
    pub fn goal(&self) -> FeatureLevel {
        let releases = self.nodes.iter().filter_map(|node| node.release.as_ref());
        releases.map(|release| release.feature_levels.highest).fold(self.feature_level, Ord::max)
    }

    /// One sentence for each node and client that keeps the level from rising.
    pub fn obstacles(&self) -> Vec<String> {
        let goal = self.goal();
        let nodes = self.nodes.iter().filter_map(|node| node.obstacle(goal));
        let clients = self
            .clients
            .iter()
            .filter_map(|it| Some(format!("client {} {}", it.name, lack(&it.release, goal)?)));
        let holders = self.silently_held.iter().map(|model| {
            format!(
                "a holder of model {model:?} is silent, and may run any release; if it is gone for good, run \
                 `reshard release`"
            )
        });
        nodes.chain(clients).chain(holders).filter(|_| goal > self.feature_level).collect()
    }

    /// Fails if there are obstacles, and names the first of them.
    pub fn check(&self) -> Result<()> {
        let mut obstacles = self.obstacles();
        if obstacles.is_empty() {
            return Ok(());
        }
        if obstacles.len() > MAX_NAMED {
            let more = obstacles.split_off(MAX_NAMED).len();
            obstacles.push(format!("and {more} more, which `reshard upgrade` lists"));
        }
        let (goal, obstacles) = (self.goal(), obstacles.join("\n  "));
        Err(Error::conflict(format!("the cluster can't go to feature level {goal} yet:\n  {obstacles}")))
    }
}
