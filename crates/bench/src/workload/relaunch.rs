//! The later launches of a workload's trainer.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use reshard_base::Result;

use super::{
    Mesh, Workload,
    file::{TensorEntry, WritersEntry},
    require,
};

/// All writers are replaced by new processes.
#[derive(Debug)]
pub struct Relaunch {
    /// Absent if they keep the mesh of the launch before.
    mesh: Option<Mesh>,
    /// The time from their opening to their first publish.
    pub pause: Duration,
}

/// By the version that each publishes first.
pub fn relaunches(
    writers: &WritersEntry,
    versions: u64,
    tensors: &Arc<[TensorEntry]>,
) -> Result<BTreeMap<u64, Relaunch>> {
    let WritersEntry { rules, relaunch_at, relaunch_meshes, relaunch_pauses_ms, .. } = writers;
    let is_published = relaunch_at.iter().all(|version| (2..=versions).contains(version));
    require(is_published, "writers.relaunch_at", "each must lie between 2 and `versions`")?;
    let (is_listed, unlisted) =
        (|version| relaunch_at.contains(version), "each key must be in `relaunch_at`");
    require(relaunch_meshes.keys().all(is_listed), "writers.relaunch_meshes", unlisted)?;
    require(relaunch_pauses_ms.keys().all(is_listed), "writers.relaunch_pauses_ms", unlisted)?;
    let relaunch = |version: &u64| {
        let key = format!("writers.relaunch_meshes.{version}");
        let mesh = relaunch_meshes
            .get(version)
            .map(|it| Mesh::new(&key, it.clone(), rules.clone(), tensors.clone()));
        let pause = Duration::from_millis(relaunch_pauses_ms.get(version).map_or(0, |ms| u64::from(*ms)));
        Ok((*version, Relaunch { mesh: mesh.transpose()?, pause }))
    };
    relaunch_at.iter().map(relaunch).collect()
}

impl Workload {
    /// The mesh of the launch that publishes this version.
    pub fn writers_of(&self, version: u64) -> &Mesh {
        self.relaunches.range(..=version).rev().find_map(|(_, it)| it.mesh.as_ref()).unwrap_or(&self.writers)
    }

    /// The mesh with the most ranks, which decides how many trainer hosts there are.
    pub fn most_writers(&self) -> &Mesh {
        let later = self.relaunches.values().filter_map(|relaunch| relaunch.mesh.as_ref());
        later.fold(&self.writers, |most, mesh| if mesh.ranks() > most.ranks() { mesh } else { most })
    }
}
