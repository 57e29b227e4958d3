//! Asking the catalog's leader until it answers, and keeping track of which catalog that was.

use std::{
    borrow::Cow,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use reshard_base::{
    Error, ErrorCode, ErrorKind, FeatureLevel, Result, Sighting, Stamp,
    timing::{ATTEND_PATIENCE, CLIENTS_RECONNECT_WITHIN, KEEPALIVE, PATIENCE, RANK_SILENT_WHILE_AWAITED},
};
use reshard_net::{Address, Connection, Endpoint, Lane, Load, RoundTrip};
use reshard_wire::message::{CatalogRequest, CatalogResponse, PeerRequest, PeerResponse};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use super::{
    CatalogCall, CatalogReply, Effort, Errand, PeerCall, Session, Signed,
    pace::{Manner, Pace},
    search::LeaderSearch,
};

/// The pause before trying again, times the failures so far.
const PAUSE_PER_FAILURE: Duration = Duration::from_millis(10);
/// The most failures that lengthen the pause.
const MAX_FAILURES: u32 = 15;
/// After this many failures in a row a voter is given longer: the machine may just be busy.
const FAILURES_PER_PATIENCE: u32 = 5;
/// The pause after an overloaded leader has put a call off. It doubles each time.
const FIRST_PUT_OFF: Duration = Duration::from_millis(100);
/// After so many times a call no longer offers to wait, so that none starves.
const MAX_PUT_OFFS: u32 = 4;
/// A call that has asked for rare keepalives bears a silence as long as this many.
const RARE_KEEPALIVES_MISSED: u32 = 4;
/// How often an idle client asks who the voters are.
const FOLLOW_EVERY: Duration = Duration::from_secs(2);
// A client skips one round after the leader has answered it.
const _: () = assert!(2 * FOLLOW_EVERY.as_millis() < CLIENTS_RECONNECT_WITHIN.as_millis());
/// How long an idle client looks for the leader, before it tries its node again.
const FOLLOW_FOR: Duration = Duration::from_secs(10);

/// What a process knows of the catalog.
pub(super) struct Bearings {
    pub search: Arc<Mutex<LeaderSearch>>,
    /// Held by the call that asks whether a quiet leader has a successor.
    pub inquiry: tokio::sync::Mutex<()>,
    pub round_trip: Mutex<RoundTrip>,
    pace: watch::Sender<Pace>,
    /// The voter that has last brought an answer of the leader's, unless it has failed a call since.
    found: watch::Sender<Option<String>>,
    /// Whether this process has held a version, or been in a writer group.
    has_joined: AtomicBool,
    seen: watch::Sender<Sighting>,
    feature_level: watch::Sender<FeatureLevel>,
    /// Whether the leader has answered since an idle client last looked.
    answered: AtomicBool,
    /// The last refusal by a catalog that is older than `seen`, unless a leader has answered since.
    refusal: Mutex<Option<Error>>,
    /// The last node that said it was waiting, and why, unless that node or a leader has answered since.
    pub waiting: Mutex<Option<(String, Error)>>,
}

impl Bearings {
    pub fn new(addresses: &[String]) -> Self {
        Self {
            search: Arc::new(Mutex::new(LeaderSearch::new(addresses))),
            inquiry: Default::default(),
            round_trip: Mutex::default(),
            pace: watch::Sender::default(),
            found: watch::Sender::default(),
            has_joined: AtomicBool::new(false),
            seen: watch::Sender::default(),
            feature_level: watch::Sender::default(),
            answered: AtomicBool::new(false),
            refusal: Mutex::default(),
            waiting: Mutex::default(),
        }
    }

    /// Bearings that learn whatever these do, and the other way round.
    pub fn shared(&self) -> Self {
        Self {
            search: self.search.clone(),
            inquiry: Default::default(),
            round_trip: Mutex::default(),
            pace: watch::Sender::default(),
            found: watch::Sender::default(),
            has_joined: AtomicBool::new(false),
            seen: self.seen.clone(),
            feature_level: self.feature_level.clone(),
            answered: AtomicBool::new(false),
            refusal: Mutex::default(),
            waiting: Mutex::default(),
        }
    }

    pub fn note_found(&self, voter: &str) {
        self.found.send_if_modified(|found| found.replace(voter.to_owned()).is_none_or(|last| last != voter));
    }

    /// Takes in the leader's reply to a call that said `sent`. The leader has checked that it descends from that.
    fn accept(&self, sent: Stamp, Sighting { stamp, voters }: Sighting) -> Result<()> {
        let mut is_in_line = true;
        self.seen.send_if_modified(|seen| {
            let is_same_line = (stamp.line, stamp.reign) == (seen.stamp.line, seen.stamp.reign);
            is_in_line = is_same_line || seen.stamp == sent;
            if !is_in_line || is_same_line && stamp.entries <= seen.stamp.entries {
                return false;
            }
            seen.stamp = stamp;
            if !voters.is_empty() {
                self.search.lock().set_voters(&voters);
                seen.voters = voters;
            }
            true
        });
        if !is_in_line {
            return Err(Error::unavailable("another catalog answered while this call was on its way"));
        }
        self.answered.store(true, Relaxed);
        *self.refusal.lock() = None;
        *self.waiting.lock() = None;
        Ok(())
    }
}

/// One try of a call. The last two fields are [`CatalogCall`]'s.
struct Attempt<'a> {
    address: &'a str,
    patience: Duration,
    /// Where the call is left open if the voter is silent.
    unanswered: &'a mut Option<(String, Connection)>,
    /// The leader to which that voter should pass the request on.
    around: Option<String>,
    may_wait: bool,
    keepalive_ms: Option<u32>,
}

/// How long a voter may be silent over `request`.
pub fn patience_for(request: &CatalogRequest) -> Duration {
    // The leader takes a rank that hangs up for one that has died, so a rank doesn't do so lightly.
    // A reporter's other calls notice a silent leader.
    let is_long = matches!(request, CatalogRequest::Attend { .. } | CatalogRequest::AwaitRoll { .. });
    if is_long { ATTEND_PATIENCE } else { PATIENCE }
}

/// Makes one exchange on the catalog's lane.
pub async fn call_voter(mut connection: Connection, call: &CatalogCall<'_>) -> Result<CatalogReply> {
    let reply = connection.call(call).await?;
    connection.recycle();
    Ok(reply)
}

impl Session {
    /// Asks the leader, again and again until it gives an answer that trying again wouldn't change. The
    /// caller sets the deadline.
    pub async fn call(&self, request: &CatalogRequest) -> Result<CatalogResponse> {
        self.call_counting(request, &mut 0).await
    }

    /// Adds to `lost` each attempt that was sent and got no final answer, and so may have been carried out.
    pub(super) async fn call_counting(
        &self,
        request: &CatalogRequest,
        lost: &mut u32,
    ) -> Result<CatalogResponse> {
        // Boxed, or each future around this one would take its many kilobytes again, on its caller's stack.
        let answer = Box::pin(self.call_leader(request, lost));
        // A node reads for many clients, and each of them checks against what it has seen itself.
        if self.own.is_some() {
            return answer.await;
        }
        let mark = self.marks.lock().before(request);
        let mut response = answer.await?;
        self.marks.lock().after(mark, request, &mut response)?;
        Ok(response)
    }

    /// Whether a version is committed and not deleted. The user isn't told of the numbers, so no mark rises.
    pub async fn has_version(&self, model: &str, number: u64) -> Result<bool> {
        let request = CatalogRequest::Versions { model: model.to_owned(), polled: Some(number) };
        let response = Box::pin(self.call_leader(&request, &mut 0)).await?;
        crate::expect!(response, CatalogResponse::Numbers(numbers) => numbers.contains(&number))
    }

    async fn call_leader(&self, request: &CatalogRequest, lost: &mut u32) -> Result<CatalogResponse> {
        let answer = self.search_and_ask(request, lost).await;
        if self.revocations.last_heard().is_some_and(|theirs| self.lacks_revocations(theirs)) {
            Box::pin(self.exchange_revocations()).await;
        }
        answer
    }

    pub(super) async fn search_and_ask(
        &self,
        request: &CatalogRequest,
        lost: &mut u32,
    ) -> Result<CatalogResponse> {
        let search = &self.bearings.search;
        let (manner, mut failures, mut refusals, mut put_offs) = (Manner::of(request), 0, 0, 0);
        let mut unanswered = None;
        loop {
            // Only the leader deserves a long wait. A rank that spent one on a silent follower would lose its group.
            if failures > 0 && patience_for(request) > PATIENCE {
                Box::pin(self.find_leader(unanswered.take())).await?;
            }
            let (address, around) = search.lock().route();
            let patience = patience_for(request).max(PATIENCE * (1 + failures / FAILURES_PER_PATIENCE));
            // A new leader has all nodes' handshakes to make, and one that is given up only lengthens their queue.
            let patience = patience + self.pace().spread() * failures.min(1);
            let voter = Address::Tcp(address.clone());
            let connect = Box::pin(self.endpoint.call(&voter, Lane::Catalog, Load::MESSAGES, patience));
            let connected = self.unless_succeeded(&address, patience, connect).await;
            let is_sent = connected.is_ok();
            let answer = match connected {
                Ok(connection) => {
                    refusals = 0;
                    let is_joining = manner.joins && !self.bearings.has_joined.load(Relaxed);
                    let may_wait = (manner.is_poll || is_joining) && put_offs < MAX_PUT_OFFS;
                    let attempt = Attempt {
                        address: &address,
                        patience,
                        unanswered: &mut unanswered,
                        around,
                        may_wait,
                        keepalive_ms: None,
                    };
                    self.ask_or_await(connection, attempt, manner, request).await
                }
                Err(error) if error.is_transient() => Err(error),
                // A former voter's address may now be another cluster's, so one refusal isn't final.
                Err(error) if refusals + 1 < search.lock().candidate_count() => {
                    refusals += 1;
                    Err(Error { kind: ErrorKind::Unavailable, ..error })
                }
                // Also for another protocol version: `InvalidArgument` would say that nothing has changed, but
                // an earlier try may have been carried out.
                Err(error) => return Err(Error { kind: ErrorKind::Denied, ..error }),
            };
            if answer.is_err() {
                search.lock().note_silence(&address);
                self.ask_stores_for_voters();
            }
            let (mut hint, was_heard) = (None, answer.is_ok());
            match answer.flatten() {
                // The leader has done nothing.
                Ok(CatalogResponse::Again) => continue,
                Ok(CatalogResponse::Later) => {
                    self.note(&Error::unavailable(format!("the leader at {address} is overloaded")));
                    sleep((FIRST_PUT_OFF * (1 << put_offs)).mul_f64(0.5 + self.random_share())).await;
                    put_offs += 1;
                    continue;
                }
                Ok(CatalogResponse::Elsewhere(Some(leader))) => hint = Some(leader),
                Ok(CatalogResponse::Elsewhere(None)) => self.note_failure(
                    Effort::Search,
                    &Error::unavailable(format!("{address} knows no leader; most voters must be up")),
                ),
                Err(error) if error.is_transient() => {
                    self.note_failure(if was_heard { Effort::Call } else { Effort::Search }, &error)
                }
                answer => {
                    let has_joined =
                        answer.is_ok() && (manner.joins || matches!(request, CatalogRequest::Open(_)));
                    self.bearings.has_joined.fetch_or(has_joined, Relaxed);
                    (failures + put_offs > 0).then(|| self.note_success(Effort::Call));
                    return answer;
                }
            }
            *lost += u32::from(is_sent);
            let at_least =
                if was_heard && hint.is_none() { self.pace().search_pause() } else { Duration::ZERO };
            search.lock().move_on(&address, hint);
            self.bearings.found.send_if_modified(|found| found.take_if(|it| *it == address).is_some());
            Box::pin(self.await_turn(manner, at_least.max(PAUSE_PER_FAILURE * failures))).await;
            failures = (failures + 1).min(MAX_FAILURES);
        }
    }

    /// Searches for the leader, unless it first answers the sign of life that it had left `unanswered`.
    async fn find_leader(&self, unanswered: Option<(String, Connection)>) -> Result<()> {
        let answered = async {
            let (voter, mut connection) = unanswered?;
            connection.set_patience(RANK_SILENT_WHILE_AWAITED);
            let CatalogReply { response, passed_on, .. } = connection.recv().await.ok()?;
            connection.recycle();
            (matches!(response, Ok(CatalogResponse::Attended { .. })) && !passed_on).then_some(voter)
        };
        let search = async { self.call_leader(&CatalogRequest::Ping, &mut 0).await };
        tokio::select! {
            biased;
            found = search => found.map(drop),
            Some(voter) = answered => {
                self.bearings.search.lock().follow(voter);
                Ok(())
            }
        }
    }

    pub(super) fn random_share(&self) -> f64 {
        (self.environment.random_u64() % 1000) as f64 / 1000.0
    }

    /// Pauses after a failure. A node's calls leave the search to its heartbeat, and the urgent ones then go first.
    async fn await_turn(&self, manner: Manner, pause: Duration) {
        let (share, spread) = (self.random_share(), self.pace().spread());
        let pause = sleep(pause.mul_f64(0.5 + share));
        if !manner.searches && !spread.is_zero() {
            let is_found =
                timeout(spread, self.bearings.found.subscribe().wait_for(Option::is_some)).await.is_ok();
            if is_found && manner.is_chore {
                sleep(spread.mul_f64(share)).await;
            }
        }
        pause.await;
    }

    /// [`Self::ask_voter`], but in a large cluster a node's call that awaits news has rare keepalives. The node's heartbeats
    /// then notice a lost leader first, and the call is made again when they have found one, or the cluster has grown.
    async fn ask_or_await(
        &self,
        mut connection: Connection,
        mut attempt: Attempt<'_>,
        manner: Manner,
        request: &CatalogRequest,
    ) -> Result<Result<CatalogResponse>> {
        let (keepalive, mut found) = (self.pace().keepalive(manner), self.bearings.found.subscribe());
        let may_be_rare = manner.awaits_news && attempt.around.is_none();
        let are_rare = may_be_rare && keepalive > KEEPALIVE;
        if are_rare {
            attempt.keepalive_ms = Some(keepalive.as_millis() as u32);
            attempt.patience = attempt.patience.max(RARE_KEEPALIVES_MISSED * keepalive);
            connection.set_patience(attempt.patience);
        }
        let found_anew = async { while found.changed().await.is_ok() && found.borrow().is_none() {} };
        let mut pace = self.bearings.pace.subscribe();
        let has_grown = async { _ = pace.wait_for(|pace| pace.keepalive(manner) > keepalive).await };
        tokio::select! {
            biased;
            answer = self.ask_voter(connection, attempt, request) => answer,
            () = found_anew, if are_rare => Ok(Ok(CatalogResponse::Again)),
            () = has_grown, if may_be_rare => Ok(Ok(CatalogResponse::Again)),
        }
    }

    /// The outer error is the connection's, and the inner one the voter's.
    async fn ask_voter(
        &self,
        mut connection: Connection,
        Attempt { address, patience, unanswered, around, may_wait, keepalive_ms }: Attempt<'_>,
        request: &CatalogRequest,
    ) -> Result<Result<CatalogResponse>> {
        *self.bearings.round_trip.lock() = connection.round_trip();
        let errand = match around {
            Some(leader) => {
                self.probe_leader();
                Errand::Around { leader, signed: Signed::new(&self.endpoint, request) }
            }
            None => Errand::Ask(Cow::Borrowed(request)),
        };
        let seen = self.bearings.seen.borrow().stamp;
        let wants_stores = self.bearings.search.lock().wants_stores();
        let call = CatalogCall { wants_stores, may_wait, keepalive_ms, ..CatalogCall::new(seen, errand) };
        self.unless_succeeded(address, patience, connection.send(&call)).await?;
        let sent = tokio::time::Instant::now();
        let CatalogReply { sighting, passed_on, revocations, stores, feature_level, response } = loop {
            // A rank hangs up only once it has found the leader again. Behind a long queue, this is its only way there.
            if matches!(request, CatalogRequest::Attend { .. })
                && let Err(error) = self.unless_succeeded(address, patience, connection.await_message()).await
            {
                *unanswered = Some((address.to_owned(), connection));
                return Err(error);
            }
            if let Some(reply) =
                self.unless_succeeded(address, patience, connection.recv_or_keepalive()).await?
            {
                break reply;
            }
            // A wait for news may get no answer before its timeout. Only a leader keeps a call this long.
            if sent.elapsed() > PATIENCE {
                self.note_success(Effort::Search);
            }
        };
        // It counts as silent, since the voters may have moved and left it behind.
        if let Some(error) = response.as_ref().err().filter(|error| error.code == ErrorCode::NodeWaiting) {
            *self.bearings.waiting.lock() = Some((address.to_owned(), error.clone()));
            return Err(error.clone());
        }
        self.bearings.waiting.lock().take_if(|(node, _)| node == address);
        connection.recycle();
        // A voter that only points to another may be far behind.
        if !matches!(response, Ok(CatalogResponse::Elsewhere(_)))
            && !response.as_ref().is_err_and(Error::is_transient)
        {
            self.revocations.hear(revocations);
            self.note_success(Effort::Search);
        }
        if let Some(error) = response.as_ref().err().filter(|error| error.code == ErrorCode::OlderCatalog) {
            *self.bearings.refusal.lock() = Some(error.clone());
        }
        let mut search = self.bearings.search.lock();
        search.heard(address);
        if sighting.stamp == Stamp::default() {
            search.add_hints(&sighting.voters);
            return Ok(response);
        }
        search.set_stores(stores);
        self.bearings
            .feature_level
            .send_if_modified(|known| std::mem::replace(known, feature_level.max(*known)) < feature_level);
        if !passed_on {
            search.reached_leader(address);
        }
        drop(search);
        self.bearings.note_found(address);
        Ok(self.bearings.accept(seen, sighting).and(response))
    }

    /// Opens a lifeline to the leader, if that can be reached directly. A voter or a proxy in between could close it
    /// too. It comes with its name.
    pub(crate) async fn open_lifeline(&self) -> Option<(u64, Connection)> {
        let random = self.environment.random_u64();
        let (address, None) = self.bearings.search.lock().route() else { return None };
        let mut connection =
            self.endpoint.connect(&Address::Tcp(address), Lane::Catalog, PATIENCE).await.ok()?;
        let seen = self.bearings.seen.borrow().stamp;
        let name = random << u16::BITS | u64::from(connection.own_port().unwrap_or(0));
        let call = CatalogCall::new(seen, Errand::Ask(Cow::Owned(CatalogRequest::Lifeline(name))));
        let reply: CatalogReply = connection.call(&call).await.ok()?;
        (reply.response == Ok(CatalogResponse::Done)).then_some((name, connection))
    }

    /// Tries the leader of a detour in the background, so that no call waits to learn that the link is still broken.
    fn probe_leader(&self) {
        let search = self.bearings.search.clone();
        let Some(leader) = search.lock().take_probe() else { return };
        let endpoint = self.endpoint.clone();
        self.environment.spawn(async move {
            if probe(&endpoint, &leader).await.is_ok() {
                search.lock().heard(&leader);
            }
        });
    }

    /// Asks the stores where the voters are, if all that this process knows are silent. The voters call every store after
    /// a move, but no stager and no client. It runs in the background, so that a dead store slows no call.
    fn ask_stores_for_voters(&self) {
        let stores = self.bearings.search.lock().take_stores_to_ask();
        for store in stores {
            let (endpoint, search) = (self.endpoint.clone(), self.bearings.search.clone());
            self.environment.spawn(async move {
                let connected =
                    endpoint.call(&Address::Tcp(store), Lane::Data, Load::MESSAGES, PATIENCE).await;
                let Ok(connection) = connected else { return };
                if let Ok(PeerResponse::Voters(voters, _)) =
                    PeerCall::over(connection).ask(&PeerRequest::Voters).await
                {
                    search.lock().add_hints(&voters);
                }
            });
        }
    }

    /// How this process paces its calls.
    pub fn pace(&self) -> Pace {
        *self.bearings.pace.borrow()
    }

    /// Takes the leader's count of nodes. A lower one counts only little by little, since a new leader has yet to hear from most.
    pub fn hear_of_nodes(&self, count: u32) {
        self.bearings.pace.send_if_modified(|Pace(nodes)| {
            let heard = count.max(*nodes - nodes.div_ceil(16));
            std::mem::replace(nodes, heard) != heard
        });
    }

    /// Follows the newest catalog that has answered this process.
    pub fn sighting(&self) -> watch::Receiver<Sighting> {
        self.bearings.seen.subscribe()
    }

    /// Follows the highest feature level that a leader has told this process.
    pub fn feature_level(&self) -> watch::Receiver<FeatureLevel> {
        self.bearings.feature_level.subscribe()
    }

    /// Why this process gets no answers, if the last leader that it reached has an older catalog than it has seen.
    pub fn refusal(&self) -> Option<Error> {
        self.bearings.refusal.lock().clone()
    }

    /// Starts from what an earlier process on the same folder had seen. It comes before any call.
    pub fn recall(&self, sighting: Sighting) {
        self.bearings.search.lock().add_hints(&sighting.voters);
        self.bearings.seen.send_replace(sighting);
    }

    /// Adds an address to those that are asked for the leader, until a leader next lists the voters.
    pub fn try_voter(&self, address: String) {
        self.bearings.search.lock().add_hints(&[address]);
    }

    /// Keeps the voters and the revocations fresh while this client makes no calls, since all that it knows may be
    /// replaced meanwhile. It asks its host's `node` if that answers, so that idle readers cost the leader nothing.
    ///
    /// It also learns this client's place: from `$RESHARD_SITE`, or else from that node once it answers.
    pub fn follow_voters(self: &Arc<Self>, node: Option<Address>) {
        if let Some(site) = self.environment.variable("RESHARD_SITE") {
            self.set_place(reshard_wire::Place { site: Some(site.into()), rack: None });
        }
        self.environment.spawn(follow_voters(Arc::downgrade(self), node));
    }

    async fn refresh_voters(&self, node: Option<&Address>) {
        if let Some(node) = node {
            match self.ask(node, &PeerRequest::Voters, PATIENCE).await {
                Ok(PeerResponse::Voters(voters, revocations))
                    if !voters.is_empty() && !self.lacks_revocations(revocations) =>
                {
                    // The node may know less than this client does, so only a leader's list replaces the voters.
                    return self.bearings.search.lock().add_hints(&voters);
                }
                // Reads through that node only wait, so their timeouts have nothing else to name.
                Err(error) if error.code == ErrorCode::OlderCatalog => {
                    self.note(&error.context("this host's node is refused"));
                }
                _ => {}
            }
        }
        _ = timeout(FOLLOW_FOR, self.call_leader(&CatalogRequest::Ping, &mut 0)).await;
    }
}

async fn follow_voters(session: Weak<Session>, node: Option<Address>) {
    while let Some(session) = session.upgrade() {
        if let Some(node) = node.as_ref().filter(|_| session.place().is_none())
            && let Ok(PeerResponse::Stats(stats)) = session.ask(node, &PeerRequest::Stats, PATIENCE).await
        {
            session.set_place(stats.place);
        }
        if !session.bearings.answered.swap(false, Relaxed) {
            session.refresh_voters(node.as_ref()).await;
            session.bearings.answered.store(false, Relaxed);
        }
        drop(session);
        sleep(FOLLOW_EVERY).await;
    }
}

pub(super) async fn probe(endpoint: &Endpoint, address: &str) -> Result<CatalogReply> {
    let connection =
        endpoint.call(&Address::Tcp(address.into()), Lane::Catalog, Load::MESSAGES, PATIENCE).await?;
    call_voter(connection, &CatalogCall::new(Stamp::default(), Errand::Ask(Cow::Owned(CatalogRequest::Ping))))
        .await
}
