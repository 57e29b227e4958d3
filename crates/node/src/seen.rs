//! The newest catalog that has answered this node, kept over a restart.
//!
//! With it the node refuses an older catalog, tells a voter with an old disk so, and finds voters that its URL doesn't
//! name.

use std::{
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use reshard_base::{BareSighting, Reign, Sighting, Stamp};
use tokio::{sync::watch, task::spawn_blocking, time::sleep};

use crate::summed;

const FILE: &str = "seen";
/// A later stamp of the same reign. It is never synced, since a sync for each commit would compete with extents.
const LATER_FILE: &str = "seen.later";
/// The least time between two saves.
const SAVE_PAUSE: Duration = Duration::from_millis(250);
const WHAT: &str = "which catalog it has seen";

/// What the folder holds. A file that can't be trusted counts as none: a wrong stamp would stop a sound catalog.
pub(crate) fn load(dir: &Path) -> Sighting {
    let synced = load_synced(dir);
    let later = Sighting { stamp: summed::load(&dir.join(LATER_FILE), WHAT), voters: synced.voters.clone() };
    if has_only_grown(&synced, &later) { later } else { synced }
}

fn load_synced(dir: &Path) -> Sighting {
    summed::load::<(BareSighting, Reign)>(&dir.join(FILE), WHAT).into()
}

fn save(dir: &Path, sighting: &Sighting) -> io::Result<()> {
    // Several voters have each other to vouch for their logs, so a loss of power may cost the last of their stamps.
    if !sighting.stamp.alone && has_only_grown(&load_synced(dir), sighting) {
        return summed::overwrite(&dir.join(LATER_FILE), &sighting.stamp);
    }
    summed::save(&dir.join(FILE), &<(BareSighting, Reign)>::from(sighting.clone()))
}

/// Makes the node forget where the voters were, so that it sends no caller to those that a force has given up on.
pub(crate) fn forget_voters(dir: &Path) -> io::Result<()> {
    save(dir, &Sighting { voters: Vec::new(), ..load(dir) })
}

/// Makes a restored node one that has seen no catalog, and so no original that a force on a copy could lean on.
pub(crate) fn forget_stamp(dir: &Path) -> io::Result<()> {
    let seen = load(dir);
    if seen.stamp == Stamp::default() {
        return Ok(());
    }
    summed::overwrite(&dir.join(LATER_FILE), &Stamp::default())?;
    save(dir, &Sighting { stamp: Stamp::default(), ..seen })
}

/// Makes the node forget the catalog, when its folder goes to another cluster.
pub(crate) fn forget_all(dir: &Path) -> io::Result<()> {
    forget_stamp(dir).and_then(|()| forget_voters(dir))
}

/// The same for a restored cluster, whose founder asks the node how far the old one's numbers had come.
pub(crate) fn forget_all_but_numbers(dir: &Path) -> io::Result<()> {
    let stamp = Stamp { reach: load(dir).stamp.last_era_taken(), ..Stamp::default() };
    save(dir, &Sighting { stamp, voters: Vec::new() })?;
    summed::overwrite(&dir.join(LATER_FILE), &Stamp::default())
}

fn has_only_grown(before: &Sighting, now: &Sighting) -> bool {
    let is_same_reign = Stamp { entries: before.stamp.entries, ..now.stamp } == before.stamp;
    is_same_reign && before.stamp.entries < now.stamp.entries && before.voters == now.voters
}

/// Saves what the node sees, until `stop` resolves and the last of it is saved.
pub(crate) async fn keep(dir: PathBuf, mut seen: watch::Receiver<Sighting>, stop: impl Future) {
    let mut stop = std::pin::pin!(stop);
    let (mut saved, mut is_stopping, mut has_failed) = (load(&dir), false, false);
    while !is_stopping {
        let news = async {
            sleep(SAVE_PAUSE).await;
            _ = seen.wait_for(|now| *now != saved).await;
        };
        is_stopping = tokio::select! {
            _ = &mut stop => true,
            () = news => false,
        };
        let (now, to) = (seen.borrow().clone(), dir.clone());
        if now == saved {
            continue;
        }
        match spawn_blocking(move || save(&to, &now).map(|()| now)).await.expect("saving doesn't panic") {
            Ok(now) => (saved, has_failed) = (now, false),
            Err(error) if !has_failed => {
                tracing::warn!(
                    "cannot save in {:?} which catalog this node has seen: {error}",
                    reshard_net::shown(&dir)
                );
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
    fn each_stamp_is_kept_and_one_of_an_earlier_reign_never_returns() {
        let dir = tempfile::tempdir().unwrap();
        for (reign, entries) in [(1, 7), (1, 300), (1, 301), (2, 8), (2, 9)] {
            let sighting =
                Sighting { stamp: Stamp { entries, reign, ..Stamp::default() }, voters: Vec::new() };
            save(dir.path(), &sighting).unwrap();
            assert_eq!(load(dir.path()), sighting);
        }
    }

    #[test]
    fn a_file_of_format_2_is_read() {
        let (dir, stamp) = (tempfile::tempdir().unwrap(), Stamp { entries: 7, reach: 1, ..Stamp::default() });
        summed::save(&dir.path().join(FILE), &((stamp.line, 7u64, false, 1u64), vec!["a:1"])).unwrap();
        assert_eq!(load(dir.path()), Sighting { stamp, voters: vec!["a:1".into()] });
    }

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
