//! Showing that a holder of the token has made a call to an engine. See `journal/engine-token.md`.
//!
//! A follower or a trainer never sends the token, since whoever listens at the engine's address would then have it. Each
//! call carries a *proof*, which is good once, for that call's fields, at the engine whose *challenge* it has.
//!
//! A server may have several processes. So a challenge names a folder, in which each proof that is used leaves a file.

use std::{
    fs, io,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::Path,
    time::{Duration, SystemTime},
};

use reshard_base::{Context, Error, Result, random_u64};
use serde_json::Value;

use crate::token::engine_token;

/// Empty files take none of its room, and no disk can fill or hang under it.
const SHARED_MEMORY: &str = "/dev/shm";
const PREFIX: &str = "reshard-calls-";
/// A challenge is good in the period in which it was made, and in the next.
const PERIOD: Duration = Duration::from_secs(60);

/// What an engine makes of a proof.
#[derive(Debug, PartialEq)]
pub enum Admission {
    /// The call may be made, and the proof is used up.
    Granted,
    /// No holder of the token has made it for this call.
    Forged,
    /// It is used, too old, or for another engine. The caller needs a new one, with this challenge.
    Stale(String),
}

/// The proof for a call named `route` with these fields, which are JSON. A first call has an empty challenge.
pub fn proof(route: &str, fields: &str, challenge: &str) -> Result<String> {
    let occasion = format!("{challenge}:{:016x}", random_u64());
    Ok(format!("{occasion}:{}", signature(route, fields, &occasion)?))
}

/// Judges a call's proof for the engine that listens on `port`.
pub fn admit(route: &str, fields: &str, proof: &str, port: u16) -> Result<Admission> {
    let (occasion, given) = proof.rsplit_once(':').unwrap_or_default();
    let expected = signature(route, fields, occasion)?;
    // Hashes compare in constant time.
    if blake3::Hash::from_hex(given).ok() != Some(expected) {
        return Ok(Admission::Forged);
    }
    let period = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / PERIOD.as_secs();
    let (challenge, _) = occasion.rsplit_once(':').unwrap_or_default();
    Challenges { root: Path::new(SHARED_MEMORY), period, port }
        .redeem(challenge, &expected.to_hex())
        .context(|| format!("cannot note a call to the engine in {SHARED_MEMORY}"))
}

fn signature(route: &str, fields: &str, occasion: &str) -> Result<blake3::Hash> {
    let mut fields: Value =
        serde_json::from_str(fields).map_err(|error| Error::invalid(error.to_string()))?;
    fields.sort_all_objects();
    let key = blake3::derive_key("reshard: a call to an engine", engine_token()?.as_bytes());
    Ok(blake3::keyed_hash(&key, serde_json::json!([route, fields, occasion]).to_string().as_bytes()))
}

/// One engine's challenges at one time. Each is `PERIOD-PORT-RANDOM`.
struct Challenges<'a> {
    root: &'a Path,
    period: u64,
    port: u16,
}

impl Challenges<'_> {
    fn redeem(&self, challenge: &str, signature: &str) -> io::Result<Admission> {
        if self.is_own(challenge, self.period.saturating_sub(1)) || self.is_own(challenge, self.period) {
            match fs::File::create_new(self.root.join(format!("{PREFIX}{challenge}/{signature}"))) {
                Ok(_) => return Ok(Admission::Granted),
                Err(it) if matches!(it.kind(), io::ErrorKind::AlreadyExists | io::ErrorKind::NotFound) => {}
                Err(error) => return Err(error),
            }
        }
        self.present().map(Admission::Stale)
    }

    fn is_own(&self, challenge: &str, period: u64) -> bool {
        parts_of(challenge) == Some((period, self.port))
            && fs::symlink_metadata(self.root.join(format!("{PREFIX}{challenge}")))
                .is_ok_and(|it| it.is_dir() && it.uid() == rustix::process::geteuid().as_raw())
    }

    /// Finds or makes this period's challenge, and deletes those of any engine that have expired.
    fn present(&self) -> io::Result<String> {
        let mut found = None;
        for entry in fs::read_dir(self.root)? {
            let name = entry?.file_name();
            let Some(challenge) = name.to_str().and_then(|it| it.strip_prefix(PREFIX)) else { continue };
            if self.is_own(challenge, self.period) {
                found = Some(challenge.to_owned());
            } else if parts_of(challenge).is_some_and(|(period, _)| period.abs_diff(self.period) > 2) {
                // It may be another user's. The spare period is for a process that has just found it good.
                _ = fs::remove_dir_all(self.root.join(&name));
            }
        }
        if let Some(challenge) = found {
            return Ok(challenge);
        }
        let challenge = format!("{}-{}-{}", self.period, self.port, random_u64());
        fs::DirBuilder::new().mode(0o700).create(self.root.join(format!("{PREFIX}{challenge}")))?;
        Ok(challenge)
    }
}

/// A challenge's period and port.
fn parts_of(challenge: &str) -> Option<(u64, u16)> {
    let (period, rest) = challenge.split_once('-')?;
    let (port, random) = rest.split_once('-')?;
    random.parse::<u64>().ok().and(period.parse().ok().zip(port.parse().ok()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_challenge_is_good_at_its_own_engine_for_two_periods() {
        let (here, elsewhere) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let engine = |period, port| Challenges { root: here.path(), period, port };
        let challenge = engine(5, 80).present().unwrap();
        let takes = |engine: Challenges, call| engine.redeem(&challenge, call).unwrap() == Admission::Granted;
        assert!(takes(engine(5, 80), "a") && !takes(engine(5, 80), "a") && !takes(engine(6, 80), "a"));
        assert!(takes(engine(6, 80), "b") && !takes(engine(7, 80), "c") && !takes(engine(5, 81), "d"));
        assert!(!takes(Challenges { root: elsewhere.path(), ..engine(5, 80) }, "e"));
        assert!(!engine(5, 80).is_own(&format!("{challenge}/.."), 5));
        engine(10, 80).present().unwrap();
        assert_eq!(fs::read_dir(here.path()).unwrap().count(), 1);
    }
}
