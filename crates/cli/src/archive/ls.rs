//! `reshard archive ls`.

use futures::{StreamExt, stream};
use reshard_archive::{Archive, Archived, Entry, ListedPins, Manifest};
use reshard_base::Result;
use serde_json::{Value, json};

use crate::output::{self, Format};

const MANIFESTS_AT_ONCE: usize = 32;

#[derive(clap::Args)]
pub struct LsArgs {
    /// The archive
    #[arg(value_name = "s3://BUCKET/PREFIX")]
    archive: String,
    /// List only this model's versions
    model: Option<String>,
    #[command(flatten)]
    format: Format,
}

/// A manifest or a record of pins that can't be read makes it fail, but only after it has listed the others.
pub async fn ls(LsArgs { archive, model, format }: LsArgs) -> Result<()> {
    let listing = Archive::open(&archive)?.list(model.as_deref()).await?;
    let pins = ListedPins::read(&listing).await;
    let read = async |it: &Archived| {
        let entry = Entry::read(it).await?;
        Result::<_>::Ok((
            it.series(),
            listing.is_removed(&entry),
            Manifest {
                pins: pins.of(&entry),
                meta: None,
                model_pins: None,
                pin_changes: None,
                ..entry.manifest
            },
        ))
    };
    let read: Vec<_> = stream::iter(&listing.versions).map(read).buffered(MANIFESTS_AT_ONCE).collect().await;
    let mut sound = Vec::from_iter(read.iter().flatten());
    sound.sort_by_key(|(.., it)| (&it.model, it.time_ms, it.version));
    format.print(
        sound.iter().map(|(series, is_removed, it)| version_json(series, *is_removed, it)).collect::<Value>(),
        || {
            let headings = ["MODEL", "VERSION", "STEP", "COMMITTED", "SIZE", "RUN", "PINS", "SERIES", "ID"];
            output::headed(
                headings,
                sound.iter().map(|(series, is_removed, it)| row(series, *is_removed, it)),
            )
        },
    )?;
    read.into_iter().try_for_each(|manifest| manifest.map(drop))?;
    pins.check()
}

fn version_json(series: &str, is_removed: bool, manifest: &Manifest) -> Value {
    json!({
        "model": manifest.model,
        "version": manifest.version,
        "step": manifest.step,
        "time": output::time(manifest.time_ms),
        "time_ms": manifest.time_ms,
        "bytes": manifest.bytes,
        "run": manifest.run,
        "pins": manifest.pins,
        "removed": is_removed,
        "series": series,
        "id": manifest.id.to_string(),
    })
}

fn row(series: &str, is_removed: bool, manifest: &Manifest) -> [String; 9] {
    [
        manifest.model.clone(),
        format!("{}{}", manifest.version, if is_removed { " (removed)" } else { "" }),
        output::list(manifest.step),
        output::time(manifest.time_ms),
        output::size(manifest.bytes),
        manifest.run.clone(),
        output::list(&manifest.pins),
        series.to_owned(),
        manifest.id.to_string(),
    ]
}
