//! Finding a version by its training step.

use reshard_base::{Error, Result};
use reshard_wire::limits::STEP_PREFIX;

use super::{Model, Version};

/// How many versions an error lists.
const LISTED: usize = 20;

impl Model {
    /// The only version that has this step. A revert has its original's, and a trainer that goes back repeats steps.
    pub(super) fn of_step(&self, step: i64) -> Result<u64> {
        // A pin from before release 0.7 may be spelled like the step, and its name must not come to mean another version.
        let pinned = self.pins.get(&format!("{STEP_PREFIX}{step}"));
        let found = Vec::from_iter(
            self.visible().filter(|it| it.info.step == Some(step) || Some(it.info.number) == pinned),
        );
        match found[..] {
            [] => Err(self.no_step(step)),
            [only] => Ok(only.info.number),
            _ => {
                let unlisted = found.len().saturating_sub(LISTED);
                let listed = Vec::from_iter(found[unlisted..].iter().map(|it| describe(it))).join(", ");
                let rest = if unlisted > 0 { format!(", and {unlisted} older ones") } else { String::new() };
                Err(Error::conflict(format!(
                    "{} versions of model {:?} have step {step}: {listed}{rest}; name one by its number",
                    found.len(),
                    self.name
                )))
            }
        }
    }

    fn no_step(&self, step: i64) -> Error {
        let steps = || self.visible().filter_map(|it| it.info.step);
        let nearest = [steps().filter(|it| *it < step).max(), steps().filter(|it| *it > step).min()];
        let hint = match nearest {
            [Some(below), Some(above)] => format!("the nearest steps are {below} and {above}"),
            [Some(highest), None] => format!("its highest step is {highest}"),
            [None, Some(lowest)] => format!("the lowest step that it still has is {lowest}"),
            [None, None] => "none of its versions was published with a step".into(),
        };
        Error::not_found(format!("model {:?} has no version with step {step}; {hint}", self.name))
    }
}

fn describe(Version { info, .. }: &Version) -> String {
    match info.reverted_to.filter(|original| *original != info.number) {
        Some(original) => format!("{} (a revert to {original})", info.number),
        None => format!("{} (run {:?})", info.number, info.run),
    }
}
