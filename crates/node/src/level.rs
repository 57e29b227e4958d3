//! The cluster's feature level in the folder of a store or a voter.
//!
//! The leader refuses a node that lacks the level, but only once that node has opened its log and its extents. An earlier
//! release would take a later one's files for damaged. With this file it refuses the folder first.

use std::{path::Path, sync::Arc, time::Duration};

use reshard_base::{Context, FeatureLevel, FeatureLevels, Result};
use reshard_net::shown;
use tokio::{sync::watch, task::spawn_blocking, time::sleep};

use crate::summed;

/// A folder at the first level has none.
const FILE: &str = "level";
const RETRY_AFTER: Duration = Duration::from_secs(5);

/// Refuses a folder that has been at a level which this release lacks.
pub(crate) fn check(dir: &Path) -> Result<()> {
    FeatureLevels::own().check_stored(load(dir)).context(|| format!("cannot use the folder {:?}", shown(dir)))
}

/// Has earlier releases refuse a folder whose log this one has raised to its lowest level.
pub(crate) fn raise(dir: &Path) -> Result<()> {
    let level = load(dir).max(FeatureLevels::own().lowest);
    summed::save(&dir.join(FILE), &level).context(|| format!("cannot write in {:?}", shown(dir)))
}

fn load(dir: &Path) -> FeatureLevel {
    summed::load(&dir.join(FILE), "the cluster's feature level")
}

/// Saves each level that the node hears of.
pub(crate) async fn keep(dir: Arc<Path>, mut heard: watch::Receiver<FeatureLevel>) {
    let mut saved = FeatureLevel::FIRST;
    while let Ok(level) = heard.wait_for(|level| *level > saved).await.map(|level| *level) {
        let path = dir.join(FILE);
        match spawn_blocking(move || summed::save(&path, &level)).await.expect("saving doesn't panic") {
            Ok(()) => saved = level,
            Err(error) => {
                tracing::warn!("cannot save the cluster's feature level in {:?}: {error}", shown(&dir));
                sleep(RETRY_AFTER).await;
            }
        }
    }
}
