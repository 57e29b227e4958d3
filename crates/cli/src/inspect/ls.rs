//! `reshard ls`.

use reshard_base::{Error, Result};
use reshard_client::Store;
use reshard_wire::{ArchiveState, ModelSummary, VersionInfo, message::Subject};
use serde_json::{Value, json};

use super::{footprint_cells, version_json};
use crate::{client::Client, output};

#[derive(clap::Args)]
pub struct LsArgs {
    /// List this model's versions
    model: Option<String>,
    #[command(flatten)]
    client: Client,
}

pub async fn ls(args: LsArgs) -> Result<()> {
    let store = args.client.connect().await?;
    let models = store.models(args.client.timeout()).await?;
    match args.model {
        Some(name) => {
            let model = find_model(&store, models, &name)?;
            args.client.format.print(model_json(&model), || match model.parked.is_empty() {
                true => versions_table(&model),
                false => [versions_table(&model), parked_table(&model)].join("\n"),
            })
        }
        None => args
            .client
            .format
            .print(models.iter().map(model_json).collect::<Vec<_>>(), || models_table(&models)),
    }
}

pub fn find_model(store: &Store, models: Vec<ModelSummary>, name: &str) -> Result<ModelSummary> {
    // The list leaves out the models that the credential isn't for, whether or not they exist.
    Subject::Model(name.to_owned()).check_alone(store.url().scope())?;
    let model = models.into_iter().find(|model| model.name == name);
    model.ok_or_else(|| Error::not_found(format!("there is no model {name:?}; `reshard ls` lists them")))
}

fn model_json(model: &ModelSummary) -> Value {
    json!({
        "model": model.name,
        "latest": model.latest,
        "retain": model.settings.retain,
        "copies": model.settings.copies,
        "durability": model.settings.durability,
        "versions": model.versions.iter().map(version_json).collect::<Value>(),
        "archive": model.archive,
        "parked": model.parked.iter().map(parked_json).collect::<Value>(),
    })
}

fn parked_json(parked: &VersionInfo) -> Value {
    let mut json = version_json(parked);
    (json["version"], json["id"]) = (Value::Null, json!(parked.publish.to_string()));
    json
}

fn parked_table(model: &ModelSummary) -> String {
    let rows = model.parked.iter().map(|parked| {
        [
            parked.publish.to_string(),
            output::time(parked.time_ms),
            output::size(parked.bytes),
            output::list(parked.step),
            parked.run.clone(),
            output::list(&parked.pins),
        ]
    });
    output::headed(["PARKED", "LOGGED", "SIZE", "STEP", "RUN", "PINS"], rows)
}

fn models_table(models: &[ModelSummary]) -> String {
    let rows = models.iter().map(|model| {
        let newest = model.versions.last();
        [
            model.name.clone(),
            output::list(newest.map(|version| version.number)),
            output::list(newest.and_then(|version| version.step)),
            output::list(newest.map(|version| output::time(version.time_ms))),
            output::list(newest.map(|version| output::size(version.bytes))),
            model.versions.len().to_string(),
            model.settings.retain.to_string(),
            model.settings.durability.to_string(),
        ]
    });
    output::headed(["MODEL", "NEWEST", "STEP", "COMMITTED", "SIZE", "VERSIONS", "RETAIN", "DURABILITY"], rows)
}

fn archive_note(state: ArchiveState) -> &'static str {
    match state {
        ArchiveState::Waiting => ", to archive",
        ArchiveState::Archived => ", archived",
        ArchiveState::Skipped => ", not archived",
    }
}

fn versions_table(model: &ModelSummary) -> String {
    let rows = model.versions.iter().map(|version| {
        let [changed, stored] = footprint_cells(version.footprint);
        [
            version.number.to_string(),
            output::list(version.step),
            output::time(version.time_ms),
            output::size(version.bytes),
            changed,
            stored,
            version.durability.to_string(),
            version.state.name().to_owned() + version.archive.map_or("", archive_note),
            version.run.clone(),
            output::list(&version.pins),
        ]
    });
    output::headed(
        ["VERSION", "STEP", "COMMITTED", "SIZE", "CHANGED", "STORED", "DURABILITY", "STATE", "RUN", "PINS"],
        rows,
    )
}
