//! The replica's line in its model's timeline. Nothing that the follower decides depends on it.

use std::time::Duration;

use reshard_base::Result;
use reshard_client::{Listing, Point, Store, Tracer};
use reshard_wire::{limits::MAX_NAME_BYTES, message::Aim, seconds};

use crate::{Follower, engine::Sighting};

/// Ranks that leave a question unanswered for this long are named as what holds an update up.
const SILENCE_NOTED_MS: u64 = 2000;

/// Closes the line, however the follower's run ends.
pub(crate) struct Unlists<'a>(pub &'a Follower);

impl Drop for Unlists<'_> {
    fn drop(&mut self) {
        self.0.listing.lock().take();
    }
}

impl Follower {
    /// Opens the line at its first poll, and keeps the replica's version and trouble there. A follower that waits for
    /// another has no line, since that one speaks for the replica.
    pub(crate) async fn keep_listed(&self, store: &Store) -> Result<()> {
        let (options, mut last) = (&self.options, None);
        let url = &options.engine[..options.engine.floor_char_boundary(MAX_NAME_BYTES)];
        let name = options.name.as_deref().unwrap_or(url);
        let aim = if options.pin.is_some() { Aim::Pin } else { Aim::Newest };
        let open = || store.follower_listing(&options.model, name.to_owned(), aim).ok();
        loop {
            let facts = |it: &crate::State| (it.version(), it.status().error, self.engine.is_second());
            let news = self.until(|state| Some(facts(state)).filter(|it| Some(it) != last.as_ref())).await;
            let (version, trouble, is_second) = last.insert(news);
            let mut listing = self.listing.lock();
            if *is_second {
                *listing = None;
            } else if listing.is_none() {
                *listing = open().map(Listing::closing_with_its_store);
            }
            if let Some(listing) = &*listing {
                listing.tracer().set_trouble(trouble.as_deref());
                listing.set(*version);
            }
        }
    }

    pub(crate) fn tracer(&self) -> Tracer {
        self.listing.lock().as_ref().map(Listing::tracer).unwrap_or_default()
    }

    pub(crate) fn trace_sighting(&self, sighting: &Sighting) {
        let tracer = self.tracer();
        for (version, age_ms) in &sighting.first_tokens {
            tracer.passed(*version, Point::FirstToken, Duration::from_millis(*age_ms));
        }
        if let Some(version) =
            self.read(|state| state.updating_to).filter(|_| sighting.silent_ms >= SILENCE_NOTED_MS)
        {
            tracer.remark(
                version,
                &format!("the engine's ranks didn't answer for {}", seconds(sighting.silent_ms)),
            );
        }
    }
}
