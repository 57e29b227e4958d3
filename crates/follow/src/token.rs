//! The secret that an engine shares with those who may drive it. See `journal/engine-token.md`.
//!
//! A follower or a trainer never sends it, since whoever listens at the engine's address would then have it. Each call
//! carries a *proof*, which is good for that call's fields alone.

use std::{fs, io::Write};

use reshard_base::{Context, Error, Result, random_u64};
use serde_json::Value;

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

/// What shows that a holder of the token has made the call named `route` with these fields, which are JSON.
pub fn proof(route: &str, fields: &str) -> Result<String> {
    let mut fields: Value =
        serde_json::from_str(fields).map_err(|error| Error::invalid(error.to_string()))?;
    fields.sort_all_objects();
    let key = blake3::derive_key("reshard: a call to an engine", engine_token()?.as_bytes());
    Ok(blake3::keyed_hash(&key, format!("{route} {fields}").as_bytes()).to_hex().to_string())
}
