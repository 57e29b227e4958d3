//! Telling a job's attempts apart by what torchrun and Slurm put in the environment. A restarted job usually
//! keeps its run name, and a rank that is left from before must not complete the new ranks' group.

use std::collections::{BTreeMap, BTreeSet};

use reshard_base::{Hash, encode};
use serde::{Deserialize, Serialize};

/// Which attempt of its job a rank belongs to. The default is that of a rank without a launcher.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    /// Whether torchrun or Slurm started the rank.
    pub launched: bool,
    /// What a launcher that started the whole group told all its ranks. Only ranks that agree on it gather.
    pub launch: Option<Hash>,
    /// How often each launcher has restarted its ranks. Of two ranks with one launcher, the older gives way.
    pub restarts: BTreeMap<Hash, u64>,
    /// Where the ranks of its launch meet. Only ranks that may mean one place gather.
    pub rendezvous: Rendezvous,
}

/// The place that `MASTER_ADDR` and `MASTER_PORT` name, under all its names, since each node may spell it in its own way.
/// Two launches that run at once can't share one. It is empty if it is unknown.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rendezvous {
    names: BTreeSet<Hash>,
    /// The name of the rank's own host, if the place is there.
    own_host: Option<Hash>,
}

impl Rendezvous {
    /// The host and the port, if the whole group comes from this rank's launch. The host is `None` if that is all on
    /// this one.
    pub fn wanted(
        variable: impl Fn(&str) -> Option<String>,
        rank: u32,
        world_size: u32,
    ) -> Option<(Option<String>, u32)> {
        let number = |name| variable(name)?.parse::<u32>().ok();
        let started = number("WORLD_SIZE").filter(|_| world_size > 1)?;
        let is_torchrun = number("TORCHELASTIC_RESTART_COUNT").is_some();
        let is_the_launch = (number("RANK"), started) == (Some(rank), world_size);
        let (host, port) = (variable("MASTER_ADDR")?, number("MASTER_PORT")?);
        let is_on_one_host = is_torchrun && number("GROUP_WORLD_SIZE") == Some(1);
        (is_the_launch || (is_torchrun && started >= world_size))
            .then(|| ((!is_on_one_host).then_some(host), port))
    }

    /// That port of the host with these names, for a rank on `host`.
    pub fn at(names: &[String], port: u32, host: &str) -> Self {
        Self {
            names: names.iter().map(|name| Hash::of(&encode(&(name, port)))).collect(),
            own_host: names.iter().any(|name| name == host).then(|| Hash::of(host.as_bytes())),
        }
    }

    /// Whether nothing shows that they are two places. Two hosts may share an address, such as a container bridge's.
    pub fn may_be(&self, other: &Self) -> bool {
        let are_two_hosts = self.own_host.zip(other.own_host).is_some_and(|(own, others)| own != others);
        let are_two_places = are_two_hosts || self.names.is_disjoint(&other.names);
        self.names.is_empty() || other.names.is_empty() || !are_two_places
    }
}

impl Attempt {
    /// Reads the environment of a rank on `host`. `variable` gives a variable's value.
    pub fn of(variable: impl Fn(&str) -> Option<String>, host: &str, world_size: u32) -> Self {
        let number = |name| variable(name)?.parse::<u64>().ok();
        let values = |names: &[&str]| names.iter().map(|name| variable(name)).collect::<Vec<_>>();
        let (world_size, mut launch, mut restarts) = (u64::from(world_size), Vec::new(), BTreeMap::new());

        if let Some(count) = number("TORCHELASTIC_RESTART_COUNT") {
            let agent = (host, values(&["TORCHELASTIC_RUN_ID", "GROUP_RANK", "MASTER_ADDR", "MASTER_PORT"]));
            restarts.insert(Hash::of(&encode(&agent)), count);
            if number("WORLD_SIZE").is_none_or(|started| started >= world_size) {
                launch.extend(values(&["TORCHELASTIC_RUN_ID"]));
                // Each node's agent counts only the failures that it saw itself, so their counts can differ.
                if number("GROUP_WORLD_SIZE").is_none_or(|agents| agents == 1) {
                    launch.push(Some(count.to_string()));
                }
            }
        }

        let job = Hash::of(&encode(&values(&["SLURM_JOB_ID"])));
        restarts.insert(job, number("SLURM_RESTART_COUNT").unwrap_or(0));
        // A group may span several steps, as when each node has an `srun` of its own. One that takes a rank from each
        // node can then be just as large as a step, so the size alone doesn't show that one step started the group.
        let per_task = number("LOCAL_WORLD_SIZE").unwrap_or(1);
        let started = number("SLURM_STEP_NUM_TASKS").map(|tasks| tasks.saturating_mul(per_task));
        let has_other_steps = number("WORLD_SIZE").zip(started).is_some_and(|(all, started)| all > started);
        if let Some(step) = number("SLURM_STEP_ID")
            && started.is_none_or(|started| started == world_size)
            && !has_other_steps
        {
            launch.extend(values(&["SLURM_JOB_ID", "SLURM_RESTART_COUNT"]));
            if number("SLURM_STEP_NUM_NODES").is_some_and(|nodes| nodes > 1) {
                launch.push(Some(step.to_string()));
            } else {
                // A later step on this node takes an earlier one's place. Steps on other nodes may be its partners.
                let place = (values(&["SLURM_JOB_ID", "SLURM_RESTART_COUNT"]), host);
                restarts.insert(Hash::of(&encode(&place)), step);
            }
        }
        let launched = values(&["TORCHELASTIC_RESTART_COUNT", "SLURM_JOB_ID"]).iter().any(Option::is_some);
        let launch = (!launch.is_empty()).then(|| Hash::of(&encode(&launch)));
        Self { launched, launch, restarts, rendezvous: Rendezvous::default() }
    }

    /// Whether one of this rank's launchers has restarted since, going by the highest counts of other ranks.
    pub fn is_older_than(&self, newest: &BTreeMap<Hash, u64>) -> bool {
        self.restarts
            .iter()
            .any(|(launcher, count)| newest.get(launcher).is_some_and(|newest| newest > count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether two of four ranks may gather, given their shared variables and their own. `HOST` names a rank's host.
    fn gather(shared: &str, own: [&str; 2]) -> bool {
        let [a, b] = own.map(|own| {
            let pairs = || own.split(' ').chain(shared.split(' ')).filter_map(|pair| pair.split_once('='));
            let variable = |name: &str| pairs().find(|pair| pair.0 == name).map(|pair| pair.1.to_owned());
            Attempt::of(variable, &variable("HOST").unwrap_or_default(), 4)
        });
        a.launch == b.launch && !a.is_older_than(&b.restarts) && !b.is_older_than(&a.restarts)
    }

    #[test]
    fn torchruns_attempts_are_parted() {
        let restarted = ["TORCHELASTIC_RESTART_COUNT=0", "TORCHELASTIC_RESTART_COUNT=1"];
        assert!(!gather("WORLD_SIZE=4 GROUP_WORLD_SIZE=1", restarted));
        assert!(!gather("WORLD_SIZE=4 GROUP_WORLD_SIZE=2 GROUP_RANK=1", restarted));
        let relaunched = ["TORCHELASTIC_RUN_ID=a", "TORCHELASTIC_RUN_ID=b"];
        assert!(!gather("TORCHELASTIC_RESTART_COUNT=0 WORLD_SIZE=4", relaunched));
        assert!(gather("TORCHELASTIC_RESTART_COUNT=0 WORLD_SIZE=2", relaunched));
        let two_agents =
            ["GROUP_RANK=0 TORCHELASTIC_RESTART_COUNT=0", "GROUP_RANK=1 TORCHELASTIC_RESTART_COUNT=1"];
        assert!(gather("WORLD_SIZE=4 GROUP_WORLD_SIZE=2", two_agents));
    }

    #[test]
    fn a_group_across_nodes_gathers_when_each_node_has_an_srun_of_its_size() {
        let on_two_nodes = ["SLURM_STEP_ID=0 HOST=a", "SLURM_STEP_ID=1 HOST=b"];
        assert!(gather("SLURM_JOB_ID=7 SLURM_STEP_NUM_TASKS=4", on_two_nodes));
        let torchrun = "SLURM_JOB_ID=7 SLURM_STEP_NUM_TASKS=1 LOCAL_WORLD_SIZE=4 WORLD_SIZE=16";
        assert!(gather(torchrun, on_two_nodes));
        assert!(gather(torchrun, ["SLURM_STEP_ID=0", "SLURM_STEP_ID=1"]));
        let in_pairs = "SLURM_JOB_ID=7 SLURM_STEP_NUM_TASKS=4 SLURM_STEP_NUM_NODES=2";
        assert!(gather(&format!("{in_pairs} WORLD_SIZE=8"), on_two_nodes));
        // With nothing to show otherwise, this is a relaunch, perhaps with a spare node in a bad one's place.
        assert!(!gather(in_pairs, on_two_nodes));
    }

    #[test]
    fn a_rendezvous_counts_only_for_a_group_that_one_launch_has_started() {
        let wanted = |own: &str, rank, world_size| {
            let pairs = || {
                own.split(' ').chain(["MASTER_ADDR=a", "MASTER_PORT=1"]).filter_map(|it| it.split_once('='))
            };
            Rendezvous::wanted(
                |name| pairs().find(|pair| pair.0 == name).map(|pair| pair.1.into()),
                rank,
                world_size,
            )
        };
        let torchrun = "TORCHELASTIC_RESTART_COUNT=0 RANK=3 WORLD_SIZE=4";
        assert_eq!(wanted(torchrun, 1, 2), Some((Some("a".into()), 1)));
        assert_eq!(wanted(&format!("{torchrun} GROUP_WORLD_SIZE=1"), 3, 4), Some((None, 1)));
        assert_eq!(wanted(torchrun, 3, 8), None);
        assert_eq!(wanted("RANK=3 WORLD_SIZE=4", 3, 4), Some((Some("a".into()), 1)));
        assert_eq!(wanted("RANK=3 WORLD_SIZE=4", 1, 4), None);
    }

    #[test]
    fn slurms_attempts_are_parted() {
        assert!(!gather("SLURM_JOB_ID=7", ["", "SLURM_RESTART_COUNT=1"]));
        assert!(gather("", ["SLURM_JOB_ID=7", "SLURM_JOB_ID=8 SLURM_RESTART_COUNT=1"]));
        let two_steps = ["SLURM_STEP_ID=0", "SLURM_STEP_ID=1"];
        assert!(!gather("SLURM_JOB_ID=7 SLURM_STEP_NUM_TASKS=4", two_steps));
        assert!(!gather("SLURM_JOB_ID=7 SLURM_STEP_NUM_TASKS=2 LOCAL_WORLD_SIZE=2", two_steps));
        assert!(gather("SLURM_JOB_ID=7 SLURM_STEP_NUM_TASKS=1", two_steps));
        assert!(!gather("SLURM_STEP_ID=0 SLURM_STEP_NUM_TASKS=4", ["SLURM_JOB_ID=7", "SLURM_JOB_ID=8"]));
    }
}
