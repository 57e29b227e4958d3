//! The newest catalog that has answered this node, kept over a restart.
//!
//! With it the node refuses an older catalog, tells a voter with an old disk so, and finds voters that its URL doesn't
//! name.

use std::{
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use reshard_base::{Sighting, Stamp};
use tokio::{sync::watch, task::spawn_blocking, time::sleep};

use crate::summed;

const FILE: &str = "seen";
/// The least time between two saves.
const SAVE_PAUSE: Duration = Duration::from_millis(250);

/// What the folder holds. A file that can't be trusted counts as none: a wrong stamp would stop a sound catalog.
pub(crate) fn load(dir: &Path) -> Sighting {
    summed::load(&dir.join(FILE), "which catalog it has seen")
}

fn save(dir: &Path, sighting: &Sighting) -> io::Result<()> {
    summed::save(&dir.join(FILE), sighting)
}

/// Several voters check each other's logs, so a stamp from after they joined is as good as any later one.
fn is_worth_saving(saved: &Sighting, now: &Sighting) -> bool {
    let has_only_grown = Stamp { entries: saved.stamp.entries, ..now.stamp } == saved.stamp;
    saved != now && (now.stamp.alone || !has_only_grown || saved.voters != now.voters)
}

/// Saves what the node sees, until `stop` resolves and the last of it is saved.
pub(crate) async fn keep(dir: PathBuf, mut seen: watch::Receiver<Sighting>, stop: impl Future) {
    let mut stop = std::pin::pin!(stop);
    let (mut saved, mut is_stopping, mut has_failed) = (load(&dir), false, false);
    while !is_stopping {
        let news = async {
            sleep(SAVE_PAUSE).await;
            _ = seen.wait_for(|now| is_worth_saving(&saved, now)).await;
        };
        is_stopping = tokio::select! {
            _ = &mut stop => true,
            () = news => false,
        };
        let (now, to) = (seen.borrow().clone(), dir.clone());
        if !is_worth_saving(&saved, &now) {
            continue;
        }
        match spawn_blocking(move || save(&to, &now).map(|()| now)).await.expect("saving doesn't panic") {
            Ok(now) => (saved, has_failed) = (now, false),
            Err(error) if !has_failed => {
                tracing::warn!("cannot save in {dir:?} which catalog this node has seen: {error}");
                has_failed = true;
            }
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn any_flipped_bit_makes_the_file_count_as_none() {
        let dir = tempfile::tempdir().unwrap();
        let sighting =
            Sighting { stamp: Stamp { entries: 7, ..Stamp::default() }, voters: vec!["a:1".into()] };
        save(dir.path(), &sighting).unwrap();
        assert_eq!(load(dir.path()), sighting);
        let sound = fs::read(dir.path().join(FILE)).unwrap();
        for bit in 0..sound.len() * 8 {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            fs::write(dir.path().join(FILE), bytes).unwrap();
            assert_eq!(load(dir.path()), Sighting::default());
        }
    }
}
