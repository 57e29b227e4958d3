//! The files that users name, such as those that hold URLs.

use std::path::Path;

use reshard_base::{Context, Result};
pub use reshard_files::*;
use reshard_net::Url;

pub fn read_url(path: &Path) -> Result<Url> {
    read_text(path)?.trim().parse::<Url>().context(|| format!("{path:?}"))
}

pub fn write_url(path: &Path, url: &Url) -> Result<()> {
    write_private(path, &url.reveal())
}
