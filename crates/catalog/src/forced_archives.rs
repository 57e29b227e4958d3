//! An archive after a forced majority: it stops, and goes on from what the survivor has once an operator says so.
//! See `journal/a-force-stops-the-archives.md`.

use reshard_base::{Context, Result};
use reshard_wire::{Selector, message::ArchiveOrigin};

use super::{Catalog, Model};

impl Model {
    pub(super) fn is_stopped(&self) -> bool {
        self.archive.as_ref().is_some_and(|it| it.stopped_at.is_some())
    }

    /// The series that the last force has stopped, and the last version there that this cluster has had or passed over.
    pub fn forced_at(&self) -> Option<ArchiveOrigin> {
        let archive = self.archive.as_ref()?;
        let (series, stopped_at) = match self.latest_at_force() {
            Some(_) => (archive.series, Some(archive.stopped_at?)),
            None => (self.forebears.as_ref()?.forced_series?, None),
        };
        let passed_over = self.descent_of(self.latest).and_then(|it| it.follows.get(&series).copied());
        Some(ArchiveOrigin { series, number: stopped_at.max(passed_over)? })
    }
}

impl Catalog {
    /// Keeps the survivor of a force from writing over what the lost voters have archived.
    pub(super) fn stop_forced_archives(&mut self) {
        for model in self.models.values_mut() {
            if let Some(latest) = model.latest_at_force()
                && let Some(archive) = &mut model.archive
            {
                archive.stopped_at.get_or_insert(latest.min(model.latest));
            }
        }
    }

    /// Gives the version with which a forced model's next series goes on. It is from after the force, so that nothing which
    /// the lost voters have archived speaks for it. If there is none, the newest version is committed again.
    pub(super) fn go_on_after_force(&mut self, name: &str) -> Result<Option<u64>> {
        let Some(model) = self.models.get(name) else { return Ok(None) };
        let Some(latest) = model.latest_at_force() else { return Ok(None) };
        let number = match model.newest() {
            Some(old) if old <= latest => {
                let version =
                    model.check_saved(old).and_then(|()| self.revertible(name, &Selector::Number(old)));
                let version =
                    version.context(|| "after a force, the archive goes on from the newest version")?.clone();
                Some(self.commit_again(name, &version, version.info.time_ms)?)
            }
            newest => newest,
        };
        self.models.get_mut(name).expect("it was just found").pass_over_lost_pins(latest);
        Ok(number)
    }
}
