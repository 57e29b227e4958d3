//! The checks on a workload's sites and racks.

use reshard_base::{Context, Result};
use reshard_lab::HOME_SITE;
use reshard_wire::Place;

use super::{file::File, require};

const MAX_ROUND_TRIP_MS: f64 = 10_000.0;

pub fn check(file: &File) -> Result<()> {
    require(file.racks != Some(0), "racks", "must be at least 1")?;
    for (name, link) in &file.sites {
        Place::new(Some(name), None).context(|| "sites")?;
        require(!name.is_empty(), "sites", "each needs a name")?;
        let key = format!("sites.{name}");
        require(name != HOME_SITE, &key, "is the name of the trainer's site, which has no link of its own")?;
        require((1.0..=1e7).contains(&link.mbit), &format!("{key}.mbit"), "must lie between 1 and 10000000")?;
        require(
            (0.0..=MAX_ROUND_TRIP_MS).contains(&link.round_trip_ms),
            &format!("{key}.round_trip_ms"),
            &format!("must lie between 0 and {MAX_ROUND_TRIP_MS}"),
        )?;
    }
    file.readers.iter().enumerate().try_for_each(|(at, group)| {
        let is_listed = group.site.as_ref().is_none_or(|site| file.sites.contains_key(site));
        require(
            is_listed,
            &format!("readers[{at}].site"),
            "must be one of `sites`, or absent for the trainer's",
        )
    })
}
