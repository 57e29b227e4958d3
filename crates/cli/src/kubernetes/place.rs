//! `reshard kubernetes place`. Kubernetes tells a pod its machine's name, but not that machine's labels.

use std::path::PathBuf;

use reshard_base::{Error, Result};

use super::api::Api;
use crate::{files, output};

#[derive(clap::Args)]
pub struct PlaceArgs {
    /// The name of the Kubernetes node
    machine: String,
    /// The label that names its site
    #[arg(long, value_name = "LABEL")]
    site_label: String,
    /// The label that names its rack
    #[arg(long, value_name = "LABEL")]
    rack_label: String,
    /// The file to write, for `reshard node --config`
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

pub async fn place(api: &Api, PlaceArgs { machine, site_label, rack_label, out }: PlaceArgs) -> Result<()> {
    let found = api.get(&format!("/api/v1/nodes/{machine}")).await?;
    let found = found.ok_or_else(|| Error::not_found(format!("Kubernetes has no node {machine:?}")))?;
    let setting = |(name, label): (&str, String)| {
        Some((name.to_owned(), found["metadata"]["labels"][label].as_str()?.into()))
    };
    let labels = [("site", site_label), ("rack", rack_label)];
    let settings = toml::Table::from_iter(labels.into_iter().filter_map(setting)).to_string();
    files::write_private(&out, &settings)?;
    output::print(&settings)
}
