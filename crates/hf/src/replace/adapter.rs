//! Tells an adapter that an export wrote, which the next export may replace, from one that a user has saved.

use std::{collections::BTreeMap, path::Path};

use reshard_base::Result;

use crate::{
    index,
    source::{ADAPTER_CONFIG_FILE, ADAPTER_FILE},
    volume::{Staged, Volume},
};

/// Has the checksum of each of [`FILES`], by name.
pub const RECEIPT_FILE: &str = ".exported-adapter.json";
pub const FILES: [&str; 2] = [ADAPTER_CONFIG_FILE, ADAPTER_FILE];

/// The receipt for an adapter, whose [`FILES`] have these checksums.
pub fn receipt(volume: &Volume, folder: &Path, sums: [u64; 2]) -> Result<Staged> {
    let sums = BTreeMap::from_iter(FILES.into_iter().zip(sums.map(text)));
    let receipt =
        volume.stage(&folder.join(RECEIPT_FILE), &serde_json::to_vec(&sums).expect("it is plain data"))?;
    receipt.sync().map(|()| receipt)
}

/// Whether each file of the folder's adapter is as an export wrote it.
pub fn is_exported(volume: &Volume, folder: &Path) -> Result<bool> {
    let path = folder.join(RECEIPT_FILE);
    if !volume.has(&path) {
        return Ok(false);
    }
    let sums: BTreeMap<String, String> = serde_json::from_str(&volume.read_text(&path)?).unwrap_or_default();
    for name in FILES.into_iter().filter(|name| volume.has(&folder.join(name))) {
        if sums.get(name) != Some(&text(volume.open(&folder.join(name))?.checksum()?))
            && !index::is_unfinished(volume, &folder.join(name))
        {
            return Ok(false);
        }
    }
    Ok(true)
}

fn text(sum: u64) -> String {
    format!("{sum:016x}")
}
