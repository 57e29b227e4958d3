//! The secret that an engine shares with those who may drive it. See `journal/engine-token.md`.

use std::{fs, io::Write};

use reshard_base::{Context, Result, random_u64};

const VARIABLE: &str = "RESHARD_ENGINE_TOKEN";
const FILE: &str = "engine.token";

/// `$RESHARD_ENGINE_TOKEN`, or else this user's own on this host, which is made if there is none.
pub fn engine_token() -> Result<String> {
    if let Some(token) = std::env::var_os(VARIABLE).filter(|token| !token.is_empty()) {
        return Ok(token.to_string_lossy().into_owned());
    }
    let folder = reshard_net::runtime_dir()?;
    let path = folder.join(FILE);
    let read = || -> std::io::Result<String> {
        if !path.try_exists()? {
            let mut file = tempfile::NamedTempFile::new_in(&folder)?;
            (0..4).try_for_each(|_| write!(file, "{:016x}", random_u64()))?;
            file.as_file().sync_all()?;
            // Another process may have been quicker, and may already use its own.
            if let Err(failure) = file.persist_noclobber(&path)
                && failure.error.kind() != std::io::ErrorKind::AlreadyExists
            {
                return Err(failure.error);
            }
        }
        let token = fs::read_to_string(&path)?;
        if token.is_empty() { Err(std::io::Error::other("it is empty")) } else { Ok(token) }
    };
    read().context(|| format!("cannot keep the engines' token in {path:?}, so set ${VARIABLE}"))
}
