//! What an operator does to the nodes' folders.

use std::{fs, io::ErrorKind};

use reshard_base::{Context, Error, Result};

use crate::{Cluster, command};

/// The format in this release's `node.json`.
const FORMAT: u32 = 4;

/// Where an operator says that a folder comes from.
#[derive(Clone, Copy, Debug)]
pub enum Source {
    /// Whatever it lacks is on a new disk.
    New,
    /// It is a backup.
    Restored,
    /// It is a copy of a retired folder.
    Moved,
}

impl Cluster {
    /// Formats a stopped node's folder, as an operator who knows that any earlier disk is gone.
    pub fn format(&self, host: usize, source: Source) -> Result<()> {
        let mut format = command(&self.spec.program)?;
        format.args(["format", "--lose-data", "--dir"]).arg(self.data_dir(host));
        format.args(match source {
            Source::New => None,
            Source::Restored => Some("--restored"),
            Source::Moved => Some("--moved"),
        });
        let ran = format.env("RESHARD_URL", self.url()?.reveal()).output()?;
        let failure = || Error::unavailable(String::from_utf8_lossy(&ran.stderr).trim_end());
        ran.status.success().then_some(()).ok_or_else(failure).context(|| "`reshard format` failed")
    }

    /// Whether the folder has no label, and is no other release's, which is left to its node.
    pub(crate) fn has_a_new_disk(&self, host: usize) -> bool {
        let is_foreign = self.record(host).is_ok_and(|record| record["format"] != FORMAT);
        !is_foreign
            && ![1, 2].iter().any(|copy| self.data_dir(host).join(format!("folder.{copy}.label")).exists())
    }

    fn record(&self, host: usize) -> Result<serde_json::Value> {
        let record = serde_json::from_slice(&fs::read(self.data_dir(host).join("node.json"))?);
        record.map_err(|error| Error::invalid(error.to_string()))
    }

    /// Makes a copied folder pass for its original, as a snapshot of a whole disk does. It is forged into one of
    /// release 0.3, which kept no sign of being a copy.
    pub fn pass_for_snapshot(&self, host: usize) -> Result<()> {
        self.forge_an_original(host).and_then(|()| self.format(host, Source::New))
    }

    /// The same, but leaves the labels to the node. It needs no URL.
    pub fn forge_an_original(&self, host: usize) -> Result<()> {
        let dir = self.data_dir(host);
        let parts = [("", "folder"), ("extents/", "extents"), ("catalog/", "catalog")];
        let labels = parts.map(|(place, part)| [1, 2].map(|copy| format!("{place}{part}.{copy}.label")));
        for sign in labels.into_iter().flatten().chain(["catalog/log.origin".into()]) {
            match fs::remove_file(dir.join(sign)) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                removed => removed.context(|| "cannot forge a snapshot")?,
            }
        }
        let mut record = self.record(host)?;
        (record["format"], record["format_again"]) = (3.into(), 3.into());
        Ok(fs::write(dir.join("node.json"), record.to_string())?)
    }
}
