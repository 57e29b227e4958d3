//! Holds that this process takes and renews itself. One that lapses, because the catalog couldn't be reached for
//! too long, is taken again as soon as it can be.
//!
//! The leader keeps the holds of a holder that is merely silent. So that it needn't keep those of a dead one, each
//! holder keeps a *lifeline* to it: an idle connection that only the end of the process closes. A node's holds must
//! last as long as its readers do, which [`crate::claims`] sees to.

use std::{
    collections::BTreeSet,
    os::fd::OwnedFd,
    path::PathBuf,
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use futures::future::{OptionFuture, join_all};
use parking_lot::Mutex;
use reshard_base::{
    Error, ErrorKind, Hash, Result, checksum, encode,
    timing::{HOLD_LEASE, HOLD_OVERDUE_AFTER, HOLD_RENEWAL, PATIENCE, RENEWAL_ROUND},
};
use reshard_net::Connection;
use reshard_wire::{
    HoldId, HolderId, Selector, Tenure, VersionInfo,
    message::{CatalogRequest, CatalogResponse, Repeat, Repeated, Resolved},
};
use tokio::{
    sync::watch,
    time::{Instant, sleep_until, timeout},
};

use crate::{
    Environment, Session,
    answers::Announced,
    claims::{CLAIM_WITHIN, Claims, SURVEY_WITHIN, Survey},
    expect,
};

/// The longest that a process's first hold waits for the lifeline. Without one, the holder's death goes unnoticed.
const FIRST_HOLD_WAITS: Duration = Duration::from_millis(250);

pub(super) struct Leases {
    holder: HolderId,
    /// What operators are told if its holds fall silent.
    name: String,
    /// How many holds it has taken.
    count: u32,
    /// Starts each model's serials at a random place of its own. A node's last process had the same `holder`, and
    /// a reader that sees its node's holds must not be able to take the id of another model's next one.
    secret: u64,
    /// Several readers may renew one hold of their node's.
    held: Vec<Arc<Hold>>,
    /// Present once renewals have begun. It turns true when their first round has ended.
    has_renewed: Option<watch::Receiver<bool>>,
    /// Present in a node.
    claims: Option<Arc<Claims>>,
    /// What a node's id as a holder follows from, besides the token of its claims.
    place: u64,
    token: Option<u64>,
    /// The holds that readers claimed when the node last looked.
    claimed: BTreeSet<HoldId>,
    /// The holds of other holders whose claims the node has found closed. It had seen them open, so they aren't copies of
    /// claims that are open elsewhere.
    inherited: BTreeSet<HoldId>,
    /// The holds that a node has taken, until the catalog has confirmed their release.
    unreleased: BTreeSet<HoldId>,
    /// Whether a stopping node has given up its token, without which its next process could end no further hold.
    is_closed: bool,
    /// The checksum of the last renewal that the leader answered.
    last_renewal: Option<u64>,
    /// The id that it was made under.
    renewed_as: Option<HolderId>,
    /// Whether it has held for a reader that can't be given its lifeline.
    has_reader_apart: bool,
    /// Whether the last claim could not be made.
    claims_fail: bool,
    /// Whether the last survey of the claims failed.
    surveys_fail: bool,
}

impl Leases {
    /// `own` is a node's address and socket.
    pub fn new(environment: &Environment, own: Option<&(String, PathBuf)>) -> Self {
        let address = own.map(|(address, _)| address);
        let secret = environment.random_u64();
        Self {
            holder: HolderId(environment.random_u64() as u32),
            name: address.map_or_else(|| environment.name(), |address| format!("the node at {address}")),
            count: 0,
            secret,
            held: Vec::new(),
            has_renewed: None,
            claims: own.map(|(_, socket)| Arc::new(Claims::beside(socket))),
            place: 0,
            token: None,
            claimed: BTreeSet::new(),
            inherited: BTreeSet::new(),
            unreleased: BTreeSet::new(),
            is_closed: false,
            last_renewal: None,
            renewed_as: None,
            has_reader_apart: false,
            claims_fail: false,
            surveys_fail: false,
        }
    }

    /// A renewal of all holds as they are now.
    fn round(&self, lifeline: Option<u64>) -> Round {
        let held = Vec::from_iter(self.held.iter().filter(|hold| hold.loss.get().is_none()).cloned());
        let mut holds = self.claimed.clone();
        holds.extend(held.iter().map(|hold| hold.id));
        let sole = held.iter().filter(|hold| hold.origin == Origin::NodeForThisOne).map(|hold| hold.id);
        let tenures = held.iter().map(|hold| (hold.id, *hold.tenure.lock()));
        let request = CatalogRequest::Renew {
            holder: self.holder,
            name: self.name.clone(),
            holds: holds.into_iter().collect(),
            lifeline,
            tenures: tenures.filter(|(_, tenure)| *tenure > Tenure::Lease).collect(),
            inherited: self.inherited.iter().copied().chain(sole).collect(),
            process: if self.claims.is_some() { checksum(&Hash::of(&encode(&self.secret)).0) } else { 0 },
        };
        Round { request, held }
    }

    fn has_been_heard(&self) -> bool {
        self.renewed_as == Some(self.holder)
    }

    /// There is none once it is closed.
    fn next_id(&mut self, model: &str) -> Option<HoldId> {
        if self.is_closed {
            return None;
        }
        self.count = self.count.wrapping_add(1);
        let start = u128::from_be_bytes(Hash::of(&encode(&(self.secret, model))).0) as u32;
        let id = HoldId::new(self.holder, start.wrapping_add(self.count));
        self.unreleased.extend(self.claims.as_ref().map(|_| id));
        Some(id)
    }

    /// Gives a node's claims and closes, unless the catalog may still have one of its holds.
    fn close(&mut self) -> Option<Arc<Claims>> {
        self.is_closed = self.unreleased.is_empty();
        self.claims.clone().filter(|_| self.is_closed)
    }

    /// Without a token, the id is `random`.
    fn note_survey(&mut self, Survey { holds, closed, token, .. }: Survey, random: u64) {
        if std::mem::replace(&mut self.token, token) != token {
            self.holder = HolderId(checksum(&encode(&(self.place, token.unwrap_or(random)))) as u32);
        }
        let was_open_here = |id: &&HoldId| self.claimed.contains(id);
        self.inherited.extend(closed.iter().filter(was_open_here).filter(|id| id.holder() != self.holder));
        self.claimed = holds;
    }
}

/// One renewal, and the holds of this process that it names.
struct Round {
    request: CatalogRequest,
    held: Vec<Arc<Hold>>,
}

struct Lifeline {
    name: u64,
    _connection: Connection,
}

struct Hold {
    id: HoldId,
    /// The model and the number to hold again after a lapse, once they are known.
    version: OnceLock<(String, u64)>,
    /// Set if the version was deleted during a lapse.
    loss: OnceLock<Error>,
    /// When the catalog last had it.
    confirmed: Mutex<Instant>,
    /// What the catalog has granted, and what the hold is taken again with after a lapse.
    tenure: Mutex<Tenure>,
    /// Has the readers that share the hold raise its tenure with one entry.
    raising: tokio::sync::Mutex<()>,
    origin: Origin,
}

/// Who took a hold that this process renews, and for whom.
#[derive(Clone, Copy, PartialEq)]
enum Origin {
    Here,
    NodeForSeveral,
    NodeForThisOne,
}

/// Renews a hold until it is dropped.
pub struct Renewal {
    session: Arc<Session>,
    hold: Arc<Hold>,
    /// Whether nobody else uses the hold, so that it can be released.
    own: bool,
}

impl Renewal {
    /// Renews a hold that this host's node took for several readers.
    pub fn adopt(session: &Arc<Session>, id: HoldId) -> Self {
        Self::new(session, id, Origin::NodeForSeveral)
    }

    /// The same for one that no other reader shares. This process then speaks for that node, and releases the hold.
    pub fn inherit(session: &Arc<Session>, id: HoldId) -> Self {
        Self::new(session, id, Origin::NodeForThisOne)
    }

    fn new(session: &Arc<Session>, id: HoldId, origin: Origin) -> Self {
        let hold = Arc::new(Hold {
            id,
            version: OnceLock::new(),
            loss: OnceLock::new(),
            confirmed: Mutex::new(Instant::now()),
            tenure: Mutex::new(Tenure::Lease),
            raising: Default::default(),
            origin,
        });
        session.leases.lock().held.push(hold.clone());
        session.keep_renewing();
        Self { session: session.clone(), hold, own: origin != Origin::NodeForSeveral }
    }

    /// Says which version to hold again if the hold lapses.
    pub fn set_version(&self, model: &str, number: u64) {
        self.hold.version.get_or_init(|| (model.to_owned(), number));
    }

    /// Raises the hold's tenure to at least this. It needs [`Self::set_version`], and gives `NotFound` if the hold has
    /// lapsed and its version is gone.
    pub async fn keep(&self, tenure: Tenure) -> Result<()> {
        let _turn = self.hold.raising.lock().await;
        if *self.hold.tenure.lock() < tenure {
            Box::pin(self.session.keep(&self.hold, tenure)).await?;
            *self.hold.tenure.lock() = tenure;
        }
        Ok(())
    }
}

impl Drop for Renewal {
    fn drop(&mut self) {
        let (session, id) = (self.session.clone(), self.hold.id);
        self.session.leases.lock().held.retain(|held| !Arc::ptr_eq(held, &self.hold));
        if self.own {
            // If this doesn't arrive, the leader notices that the renewals leave the hold out.
            let release = async move { timeout(HOLD_LEASE, session.release(id)).await };
            self.session.spawn_goodbye(release);
        }
    }
}

/// It goes on while nothing is held, since that tells the leader of holds whose release was lost.
async fn renew_for_ever(session: Weak<Session>, has_renewed: watch::Sender<bool>) {
    let mut lifeline = None;
    while let Some(session) = session.upgrade() {
        // Counted from the start of a round, so that a round that found no leader is followed by another at once.
        let next = Instant::now() + HOLD_RENEWAL;
        _ = timeout(RENEWAL_ROUND, session.renew_on(&mut lifeline)).await;
        has_renewed.send_replace(true);
        drop(session);
        sleep_until(next).await;
    }
}

/// A resolved version, held until this is dropped. Its tenure is a lease's, until [`Self::keep`] raises that.
pub struct Lease {
    /// The version and its manifest, as they were when it was resolved.
    pub resolved: Resolved,
    renewal: Renewal,
}

impl Lease {
    /// Resolves and holds in one step. [`Selector::After`] doesn't wait here.
    pub async fn take(session: &Arc<Session>, model: &str, selector: Selector) -> Result<Self> {
        Self::take_announced(session, model, selector, None).await
    }

    /// [`Self::take`] for a host that has heard these announcements, which the leader then needn't repeat.
    pub async fn take_announced(
        session: &Arc<Session>,
        model: &str,
        selector: Selector,
        announced: Announced<'_>,
    ) -> Result<Self> {
        if session.own.is_some() && session.leases.lock().count == 0 {
            // Its first round of renewals may not have found the token yet.
            Box::pin(session.survey_claims()).await;
        }
        if session.own.is_some() && !session.leases.lock().has_been_heard() {
            // The leader would take the end of the last process's lifeline for this one's death.
            Box::pin(session.renew_naming(None, false)).await?;
        }
        let id = session.leases.lock().next_id(model);
        // The node's end is about to close the reader's connection.
        let Some(id) = id else { return std::future::pending().await };
        Self::take_as(session, id, model, selector, announced).await
    }

    async fn take_as(
        session: &Arc<Session>,
        id: HoldId,
        model: &str,
        selector: Selector,
        announced: Announced<'_>,
    ) -> Result<Self> {
        // Made first, so that a call that is cancelled still releases.
        let renewal = Renewal::new(session, id, Origin::Here);
        let resolved = session.resolve(model, selector, id, announced).await?;
        renewal.set_version(model, resolved.version.number);
        _ = timeout(FIRST_HOLD_WAITS, session.keep_renewing().wait_for(|has_renewed| *has_renewed)).await;
        Ok(Self { resolved, renewal })
    }

    /// Resolves a version under a hold that exists. That works for a removed version too, which takes no new hold.
    pub async fn under(renewal: Renewal, model: &str, number: u64) -> Result<Self> {
        renewal.set_version(model, number);
        let resolved = renewal.session.resolve_again(model, number, renewal.hold.id).await?;
        Ok(Self { resolved, renewal })
    }

    /// [`Renewal::keep`].
    pub async fn keep(&self, tenure: Tenure) -> Result<()> {
        self.renewal.keep(tenure).await
    }

    /// Drops it, and waits a little for the catalog to hear of that, in case the process exits next.
    pub async fn release(mut self) {
        let (session, id) = (&self.renewal.session, self.id());
        if self.renewal.own && matches!(timeout(PATIENCE, session.release(id)).await, Ok(Ok(()))) {
            self.renewal.own = false;
        }
    }

    /// The tenure that the catalog has granted.
    pub fn tenure(&self) -> Tenure {
        *self.renewal.hold.tenure.lock()
    }

    /// The hold.
    pub fn id(&self) -> HoldId {
        self.renewal.hold.id
    }

    /// Fails if the version was deleted while the hold had lapsed, or if renewals don't reach the catalog.
    pub fn check(&self) -> Result<()> {
        let hold = &self.renewal.hold;
        if let Some(loss) = hold.loss.get() {
            return Err(loss.clone());
        }
        if hold.confirmed.lock().elapsed() > HOLD_OVERDUE_AFTER {
            return Err(Error::unavailable("the renewals of this hold don't reach the catalog"));
        }
        Ok(())
    }
}

/// What keeps a reader's version after its node's death. The node keeps this until the reader is done.
pub struct Claim {
    /// For the reader.
    pub descriptors: Vec<OwnedFd>,
    /// Present where the socket's disk is full or hangs, so that there are no descriptors.
    stand_in: Option<Lease>,
}

impl Claim {
    /// [`Renewal::keep`], for a hold that stands in for the descriptors.
    pub async fn keep(&self, tenure: Tenure) -> Result<()> {
        OptionFuture::from(self.stand_in.as_ref().map(|lease| lease.keep(tenure))).await.unwrap_or(Ok(()))
    }
}

impl Session {
    /// Makes a node's id as a holder follow from `place` and its kernel too. It comes before any hold.
    ///
    /// Only processes that find each other's claims may have the same id, and machines of one image may have the same token.
    pub fn hold_from(&self, place: &impl serde::Serialize) {
        self.leases.lock().place = checksum(&encode(&(place, &reshard_net::default_host_id().ok())));
    }

    /// Has a stopping node delete the folder of its claims, if all its holds are released. It then takes no more.
    pub async fn remove_claims(&self) {
        let claims = self.leases.lock().close();
        if let Some(claims) = claims {
            _ = timeout(SURVEY_WITHIN, self.environment.blocking(move || claims.remove())).await;
        }
    }

    async fn release(&self, id: HoldId) -> Result<()> {
        self.call(&CatalogRequest::Release(id)).await?;
        self.leases.lock().unreleased.remove(&id);
        Ok(())
    }

    /// Starts the renewals, unless they have begun. A node does so at its start, which tells the leader which
    /// holds of its last process are still claimed. The result turns true once the first round has ended.
    pub fn keep_renewing(self: &Arc<Self>) -> watch::Receiver<bool> {
        let start = || {
            let (sender, has_renewed) = watch::channel(false);
            self.environment.spawn(renew_for_ever(Arc::downgrade(self), sender));
            has_renewed
        };
        self.leases.lock().has_renewed.get_or_insert_with(start).clone()
    }

    /// The current manifest of a version that was held. If the hold has lapsed, this takes it again.
    ///
    /// After a force the hold may be on other contents, which its survivor had logged under the same number.
    pub async fn resolve_same(&self, model: &str, held: &VersionInfo, hold: HoldId) -> Result<Resolved> {
        let resolved = self.resolve_again(model, held.number, hold).await?;
        if resolved.version.publish != held.publish {
            return Err(Error::not_found(format!(
                "version {} of model {model:?} is gone, and another has taken its place; hold or stage again",
                held.number
            )));
        }
        Ok(resolved)
    }

    /// [`Self::resolve_same`], for a caller that knows only the number.
    async fn resolve_again(&self, model: &str, number: u64, hold: HoldId) -> Result<Resolved> {
        self.resolve(model, Selector::Number(number), hold, None)
            .await
            .map_err(|error| explain(error, model, number))
    }

    /// Has the catalog hold the version with at least this tenure.
    async fn keep(&self, hold: &Hold, tenure: Tenure) -> Result<()> {
        let (model, version) = hold.version.get().expect("a hold is kept once its version is known").clone();
        let by_node = self.own.is_some();
        // A node's readers outlast its credential, and so do those that share the hold with a revoked one.
        let credential =
            (hold.origin == Origin::Here && !by_node).then(|| self.endpoint.url().credential_id());
        let request = CatalogRequest::Keep {
            hold: hold.id,
            model: model.clone(),
            version,
            by_node,
            tenure,
            credential,
        };
        self.call(&request).await.map(drop).map_err(|error| explain(error, &model, version))
    }

    /// Fails if a renewal has found that this version was deleted while its hold had lapsed.
    pub fn check_not_lost(&self, model: &str, number: u64) -> Result<()> {
        let leases = self.leases.lock();
        let is_of_it =
            |hold: &&Arc<Hold>| hold.version.get().is_some_and(|it| (&*it.0, it.1) == (model, number));
        leases.held.iter().filter(is_of_it).find_map(|hold| hold.loss.get().cloned()).map_or(Ok(()), Err)
    }

    /// Lets a node's reader keep a hold, whatever becomes of the node.
    pub async fn claim(self: &Arc<Self>, lease: &Lease, shares_network: bool) -> Result<Claim> {
        Ok(match self.claim_descriptors(lease.id(), shares_network).await? {
            Some(descriptors) => Claim { descriptors, stand_in: None },
            None => Claim { descriptors: Vec::new(), stand_in: self.hold_unowned(lease).await? },
        })
    }

    /// What shows that the reader with this id lives. There is none where the socket's disk is full or hangs.
    ///
    /// A reader in another network namespace gets no lifeline, since a socket would be its way into this one. The node then
    /// names none from now on, so its death counts as a silence.
    async fn claim_descriptors(&self, id: HoldId, shares_network: bool) -> Result<Option<Vec<OwnedFd>>> {
        let claims = self.leases.lock().claims.clone().expect("only a node has readers");
        if !shares_network && !std::mem::replace(&mut self.leases.lock().has_reader_apart, true) {
            self.renew_naming(None, false).await?;
        }
        let (serial, maker) = (self.environment.random_u64(), claims.clone());
        let made = self.environment.blocking(move || maker.make(id, serial, shares_network));
        let made = timeout(CLAIM_WITHIN, made).await.unwrap_or_else(|_| Err(claims.failure("it hangs")));
        let has_failed_before = std::mem::replace(&mut self.leases.lock().claims_fail, made.is_err());
        if let (Err(error), false) = (&made, has_failed_before) {
            tracing::warn!("{error}; if the node dies, such holds count as silent");
        }
        Ok(made.ok())
    }

    /// Holds a version a second time, under the id of a holder that never speaks. So neither this node's death nor its next
    /// process can end that hold early.
    async fn hold_unowned(self: &Arc<Self>, lease: &Lease) -> Result<Option<Lease>> {
        let (model, number) = lease.renewal.hold.version.get().expect("a lease knows its version");
        match Lease::take_as(
            self,
            HoldId(self.environment.random_u64()),
            model,
            Selector::Number(*number),
            None,
        )
        .await
        {
            // A version that has just been removed takes no new hold.
            Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
            taken => taken.map(Some),
        }
    }

    /// Notes the holds that a node's readers claim, and tells whether the end of its lifeline would show that none is left.
    async fn survey_claims(&self) -> bool {
        let Some(claims) = self.leases.lock().claims.clone() else { return true };
        let random = self.environment.random_u64();
        let survey =
            timeout(SURVEY_WITHIN, self.environment.blocking(move || claims.survey(Some(random)))).await;
        let survey = survey.unwrap_or_else(|_| Err(Error::unavailable("its disk hangs")));
        let mut leases = self.leases.lock();
        if let (false, Err(error)) = (std::mem::replace(&mut leases.surveys_fail, survey.is_err()), &survey) {
            tracing::warn!(%error, "the node cannot list the holds beside its socket; earlier ones count as silent");
        }
        let Ok(survey @ Survey { all_have_lifeline, .. }) = survey else { return false };
        leases.note_survey(survey, random);
        all_have_lifeline
    }

    /// Renews all holds, and replaces a lifeline that the leader doesn't have.
    async fn renew_on(&self, lifeline: &mut Option<Lifeline>) -> Result<()> {
        if self.renew_naming(lifeline.as_ref(), true).await? {
            return Ok(());
        }
        let Some((name, mut connection)) = self.open_lifeline().await else { return Ok(()) };
        let claims = self.leases.lock().claims.clone();
        if let Some(claims) = claims {
            let shared = (name, connection.share());
            self.environment.blocking(move || claims.set_lifeline(shared)).await;
        }
        self.renew_naming(Some(lifeline.insert(Lifeline { name, _connection: connection })), false)
            .await
            .map(drop)
    }

    /// Renews all holds, and names the lifeline if its end would show that they are all given up. It gives false if
    /// another lifeline is needed. If it `may_wait` and nothing has changed, a node's next heartbeat repeats the last renewal.
    async fn renew_naming(&self, lifeline: Option<&Lifeline>, mut may_wait: bool) -> Result<bool> {
        loop {
            let is_proof = self.survey_claims().await && !self.leases.lock().has_reader_apart;
            let (round, holder, last) = {
                let leases = self.leases.lock();
                (
                    leases.round(lifeline.filter(|_| is_proof).map(|it| it.name)),
                    leases.holder,
                    leases.last_renewal,
                )
            };
            let checksum = round.request.checksum();
            let (lapsed, has_lifeline) = if std::mem::take(&mut may_wait)
                && self.own.is_some()
                && last == Some(checksum)
            {
                // Otherwise time has passed, so the renewal is made anew.
                let Some(Repeated::Renewal { lapsed, has_lifeline }) =
                    self.repeat(Repeat::Renewal { holder, checksum }).await
                else {
                    continue;
                };
                (lapsed, has_lifeline)
            } else {
                expect!(self.call(&round.request).await?, CatalogResponse::Renewed { lapsed, has_lifeline } => (lapsed, has_lifeline))?
            };
            {
                let mut leases = self.leases.lock();
                (leases.last_renewal, leases.renewed_as) = (Some(checksum), Some(holder));
            }
            self.note_renewed(round, lapsed).await;
            return Ok(has_lifeline || !is_proof && lifeline.is_some());
        }
    }

    /// Takes the holds that have lapsed again.
    async fn note_renewed(&self, Round { held, .. }: Round, lapsed: Vec<HoldId>) {
        let lapsed = BTreeSet::from_iter(lapsed);
        for hold in held.iter().filter(|hold| !lapsed.contains(&hold.id)) {
            *hold.confirmed.lock() = Instant::now();
        }
        // A hold that was dropped meanwhile is missing because it was released.
        let mut held = self.leases.lock().held.clone();
        held.retain(|hold| lapsed.contains(&hold.id));
        join_all(held.iter().map(|hold| self.hold_again(hold))).await;
    }

    async fn hold_again(&self, hold: &Hold) {
        // A hold without a version is still on its way to the catalog.
        let Some((model, number)) = hold.version.get() else { return };
        let tenure = *hold.tenure.lock();
        match self.keep(hold, tenure).await {
            Ok(()) => {
                tracing::info!("the hold on version {number} of model {model:?} had lapsed, and is back")
            }
            Err(error) if error.kind == ErrorKind::NotFound => {
                tracing::warn!("{error}");
                hold.loss.get_or_init(|| error);
            }
            Err(error) => self.note(&error),
        }
    }
}

/// Says how a version that was held can have gone.
fn explain(error: Error, model: &str, number: u64) -> Error {
    match error.kind {
        ErrorKind::NotFound => Error::not_found(format!(
            "version {number} of model {model:?} is gone: either it was deleted while its hold had lapsed, or a forced \
             majority lost the version or its hold; read or hold another version. Once no renewal has reached the catalog \
             for 30 s, an operator may release any hold, and a read's lease yields to a publish that needs its room. After \
             an hour, a lease ends too"
        )),
        _ => error,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_claim_that_is_found_closed_ends_a_hold_only_if_it_was_open_here() {
        let [dead, alive, copied] =
            [(5, 1), (5, 2), (6, 1)].map(|(holder, serial)| HoldId::new(HolderId(holder), serial));
        let mut leases = Leases { claimed: [dead, alive].into(), ..Leases::new(&Environment::real(), None) };
        let survey = Survey {
            holds: [alive].into(),
            closed: [dead, copied].into(),
            token: Some(1),
            ..Survey::default()
        };
        leases.note_survey(survey, 0);
        assert_eq!(leases.inherited, [dead].into());
    }

    #[tokio::test]
    async fn a_node_gives_up_its_token_only_after_its_last_release_and_then_takes_no_hold() {
        let mut leases = Leases::new(&Environment::real(), Some(&("host:1".into(), "node.sock".into())));
        let id = leases.next_id("m").unwrap();
        assert!(leases.close().is_none());
        leases.unreleased.remove(&id);
        assert!(leases.close().is_some());
        assert_eq!(leases.next_id("m"), None);
    }
}
