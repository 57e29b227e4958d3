//! Links that stay broken for longer than a lease.

use std::time::{Duration, Instant};

use fastrand::Rng;
use reshard_base::{Error, Result};
use reshard_client::Store;
use reshard_net::Endpoint;
use reshard_session::Session;
use reshard_wire::message::CatalogRequest;

use super::{Run, Step};
use crate::{
    load::{KEEPER_HOSTS, RETAKEN_WITHIN},
    models::Model,
    record::Event,
    run::recovery::release_silent_holds,
};

/// The documented lease of a hold is 30 s.
const OUTLASTS_LEASE: Duration = Duration::from_secs(35);
/// Long enough that no call which began before a cut counts as a success after it.
const CUT_TAKES_EFFECT: Duration = Duration::from_secs(2);
/// How long the keepers get to check their holds, beyond the time that the holds get.
const KEEPERS_NEED: Duration = Duration::from_secs(10);
/// How long the other clients get to list the versions that are left.
const YIELD_IS_SEEN_WITHIN: Duration = Duration::from_secs(3);
const ASK_WITHIN: Duration = Duration::from_secs(5);

impl Run<'_> {
    /// Breaks one link to the leader. Every client must go on working, and every hold must last.
    pub(super) fn work_around_a_link(&mut self, random: &mut Rng) -> Step<String> {
        let find = |run: &mut Self| run.bed.find_leader().ok_or_else(|| Error::timeout("no voter leads"));
        let leader = self.require(Event::Stall, "with no fault", find)?;
        let keeper = random.choice(KEEPER_HOSTS).filter(|_| random.bool());
        let (began, link) = (Instant::now(), self.cut_link(leader, keeper, random)?);
        self.pass(CUT_TAKES_EFFECT)?;
        self.require_progress(&format!("with only the link between {link} broken"))?;
        if keeper.is_some() {
            self.pass(OUTLASTS_LEASE.saturating_sub(began.elapsed()))?;
        }
        self.bed.cluster.fabric()?.heal()?;
        Ok(link)
    }

    /// Lets the keepers' holds fall silent, has their leases yield as a publish could, and ends the rest as an operator
    /// could. It then gives them the calm in which to see what became of their holds.
    pub(super) fn cut_holders(&mut self) -> Step<String> {
        self.bed.cut_off(&KEEPER_HOSTS)?;
        self.pass(OUTLASTS_LEASE)?;
        let yielded =
            self.require(Event::Stall, "with the keepers cut off", |run| run.bed.admin(make_room))?;
        self.pass(YIELD_IS_SEEN_WITHIN)?;
        let since = self.recorder.now();
        self.require(Event::Stall, "with the keepers cut off", |run| {
            run.bed.admin(|store| release_silent_holds(store, |_| true))
        })?;
        self.recorder.write(since, Event::Releasing)?;
        self.bed.cluster.fabric()?.heal()?;
        self.require_progress("after the heal")?;
        self.pass(Duration::from_nanos(RETAKEN_WITHIN as u64) + KEEPERS_NEED)?;
        Ok(format!("hosts {KEEPER_HOSTS:?}, of whose holds {yielded} yielded"))
    }
}

/// Asks what a rank asks whose stores are full, and gives how many silent holds that has ended. Filling them for real
/// would stop every trainer, and so every new version.
async fn make_room(store: Store) -> Result<u64> {
    let silent =
        async || Ok::<u64, Error>(store.status(ASK_WITHIN).await?.holds.iter().map(|it| it.silent).sum());
    let (before, session) = (silent().await?, Session::new(Endpoint::new(store.url())?, true, None));
    let what = || "asking for room".into();
    session
        .within(
            ASK_WITHIN,
            what,
            session.call(&CatalogRequest::MakeRoom { group: 0, lack: Default::default() }),
        )
        .await?;
    // This entry follows the one that ends the leases.
    store.configure(Model::Adapter.name(), None, None, None, ASK_WITHIN).await?;
    Ok(before.saturating_sub(silent().await?))
}
