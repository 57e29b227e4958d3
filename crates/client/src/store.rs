//! The handle on a cluster, and the calls that only ask the catalog.

use std::{collections::BTreeSet, ops::Range, path::PathBuf, pin::pin, sync::Arc, time::Duration};

use futures::{
    FutureExt, StreamExt,
    future::{Either, OptionFuture, ready, select, try_join},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use reshard_base::{
    Context, Error, ErrorKind, Hash, Introduction, NodeId, Release, Result, timing::PATIENCE,
};
use reshard_memory::{Budget, Pool};
use reshard_net::{Address, Connection, Endpoint, Lane, Load, Role, Traffic, Url};
use reshard_plan::{Layout, Shard};
use reshard_session::expect;
use reshard_session::{Environment, Session};
use reshard_stager::Stagings;
use reshard_wire::{
    ClusterStatus, Durability, Manifest, ModelSummary, NodeStats, Selector, Settings, SyncReport, Tenure,
    VersionInfo,
    change::Change,
    launch::LaunchId,
    message::{CatalogRequest, CatalogResponse, PeerRequest, PeerResponse, SaveQuery},
};

use crate::{
    Held, HostMemory, ListingOptions, RankLayout, Reader, Tensor, Writer, WriterMemory, WriterOptions,
    claim::Claims, local::LocalNode, moving_on::MovingOn, writer::LastWriters,
};

const GREET_AGAIN_AFTER: Duration = Duration::from_millis(200);
const MAY_STILL_CHANGE: &str = "asking the catalog, which may still make the change";

/// How to find the cluster. The default follows the environment.
#[derive(Clone, Default)]
pub struct ConnectOptions {
    /// The default is `$RESHARD_URL`, else this user's running `reshard up`.
    pub url: Option<String>,
    /// The socket of this host's node. The default is `$RESHARD_SOCKET`, else where a node puts it.
    pub socket: Option<PathBuf>,
    /// Don't look for a node on this host.
    pub no_node: bool,
    /// Never send or ask for deltas.
    pub no_delta: bool,
    /// A word for what this process does, which `reshard upgrade` shows.
    #[doc(hidden)]
    pub purpose: Option<&'static str>,
}

/// All that the catalog knows of a version.
#[derive(Clone, Debug)]
pub struct Info {
    /// The version.
    pub version: VersionInfo,
    /// Its tensors.
    pub layout: Arc<Layout>,
    /// Where its bytes are.
    pub manifest: Manifest,
}

/// A handle on a cluster. Clones share their connections.
#[derive(Clone)]
pub struct Store {
    session: Arc<Session>,
    node: Option<Arc<LocalNode>>,
    last_writers: Arc<LastWriters>,
    claims: Arc<Claims>,
}

impl Store {
    /// Connects, and checks that some node accepts the credential.
    pub async fn connect(options: ConnectOptions, timeout: Duration) -> Result<Self> {
        let (environment, url) = (Environment::real(), find_url(options.url)?);
        let socket =
            match options.socket.or_else(|| environment.variable("RESHARD_SOCKET").map(PathBuf::from)) {
                _ if options.no_node => None,
                Some(socket) => Some(socket),
                None => Some(reshard_net::default_socket(&url)?),
            };
        reshard_net::raise_file_limit();
        let (name, purpose) = (environment.name(), options.purpose.map(String::from));
        let endpoint = Endpoint::of_client(&url, Introduction { name, release: Release::own(), purpose });
        let session = Session::new_in(environment, endpoint, !options.no_delta, None);
        Self::connect_through(session, socket, timeout).await
    }

    /// [`Store::connect`] with a session that has an environment and a transport of the caller's choice.
    #[doc(hidden)]
    pub async fn connect_through(
        session: Arc<Session>,
        socket: Option<PathBuf>,
        timeout: Duration,
    ) -> Result<Self> {
        let node = socket.map(|socket| Arc::new(LocalNode::new(session.clone(), Address::Unix(socket))));
        let store = Self { session, node, last_writers: Arc::default(), claims: Arc::default() };
        store
            .session
            .within(timeout, || format!("connecting to {}", store.url()), store.greet(timeout))
            .await?;
        store.session.follow_voters(store.node().map(|node| node.address.clone()));
        Ok(store)
    }

    async fn greet(&self, patience: Duration) -> Result<()> {
        let voter = self.greet_voters(patience);
        // A reader in a container may have its node's socket and no network at all.
        let node = async { self.node()?.connect().await.ok() };
        let greeted = match select(pin!(voter), pin!(node)).await {
            Either::Left((Ok(greeted), _)) => greeted,
            Either::Left((Err(error), node)) => node.await.ok_or(error),
            Either::Right((Some(connection), _)) => Ok(connection),
            Either::Right((None, voter)) => voter.await?,
        };
        greeted.map(|connection| connection.recycle())
    }

    /// The first voter to accept the credential, or else a refusal. It fails if none answers.
    async fn greet_voters(&self, patience: Duration) -> Result<Result<Connection>> {
        let (endpoint, url) = (&self.session.endpoint, self.url());
        let failed = Mutex::new(BTreeSet::new());
        let all = BTreeSet::from_iter(url.addresses().iter().cloned());
        let greet = async |address: &String| loop {
            let greeted =
                endpoint.call(&Address::Tcp(address.clone()), Lane::Catalog, Load::MESSAGES, patience).await;
            failed.lock().extend(greeted.is_err().then(|| address.clone()));
            if !greeted.as_ref().is_err_and(Error::is_transient) || *failed.lock() == all {
                return greeted;
            }
            // It may be starting, while a host that has vanished takes all the time that there is.
            tokio::time::sleep(GREET_AGAIN_AFTER).await;
        };
        let mut greetings: FuturesUnordered<_> = url.addresses().iter().map(greet).collect();
        match greetings.next().await.expect("a URL has an address") {
            Ok(connection) => Ok(Ok(connection)),
            // A former voter's address may now be another cluster's.
            Err(refusal) if !refusal.is_transient() => {
                let mut accepted = greetings.filter_map(|greeted| ready(greeted.ok()));
                Ok(tokio::time::timeout(PATIENCE, accepted.next()).await.ok().flatten().ok_or(refusal))
            }
            Err(error) => Err(error.context(format!("no voter of {url} answers"))),
        }
    }

    /// The cluster's URL.
    pub fn url(&self) -> &Url {
        self.session.endpoint.url()
    }

    /// Refuses a credential without this role, as the catalog would. A call that looks something up before it changes anything
    /// begins with this, so that its error doesn't depend on what it finds.
    #[doc(hidden)]
    pub fn check_role(&self, needed: Role) -> Result<()> {
        self.url().access().require_role(needed)
    }

    /// The TCP bytes that this handle has moved.
    pub fn traffic(&self) -> Traffic {
        self.session.endpoint.traffic()
    }

    /// Waits until the catalog has heard of the holds and writers that were dropped, so that nothing is left
    /// to a lease when the process exits. Any that are still open make it wait for the whole timeout.
    pub async fn close(&self, timeout: Duration) {
        self.session.goodbyes.close();
        _ = tokio::time::timeout(timeout, self.session.goodbyes.wait()).await;
    }

    /// Draws a new launch. Rank 0 does that whenever its job starts or goes back to a checkpoint, and sends it to the
    /// other ranks for their [`WriterOptions::launch`].
    pub fn launch(&self) -> LaunchId {
        LaunchId::draw(|| self.session.environment.random_u64())
    }

    /// Opens one rank of a writer group, and returns once all ranks have.
    pub async fn writer(
        &self,
        model: &str,
        shards: Vec<Shard>,
        options: WriterOptions,
        timeout: Duration,
    ) -> Result<Writer> {
        self.writer_in(HostMemory::new, model, shards, options, timeout).await
    }

    /// [`Self::writer`] for arrays in any kind of memory. `make_memory` is called once all ranks have opened.
    #[doc(hidden)]
    pub async fn writer_in<Memory: WriterMemory, Made: Future<Output = Result<Memory>>>(
        &self,
        make_memory: impl FnOnce(RankLayout) -> Made,
        model: &str,
        shards: Vec<Shard>,
        options: WriterOptions,
        timeout: Duration,
    ) -> Result<Writer<Memory>> {
        Writer::open(self, model, shards, options, make_memory, timeout).await
    }

    /// Opens a reader. The model needn't exist yet: the shards are checked against each version's layout.
    pub async fn reader(&self, model: &str, shards: Vec<Shard>, timeout: Duration) -> Result<Reader> {
        self.reader_listed_as(model, shards, Some(ListingOptions::default()), timeout).await
    }

    /// [`Self::reader`] with a name of the caller's choice. With `None` it isn't listed, for a caller that keeps a
    /// [`Listing`](crate::Listing) of its own.
    pub async fn reader_listed_as(
        &self,
        model: &str,
        shards: Vec<Shard>,
        options: Option<ListingOptions>,
        timeout: Duration,
    ) -> Result<Reader> {
        let listing = OptionFuture::from(options.map(|options| self.listing(model, options, timeout)));
        let open = self.open_reader(&self.session.environment, model, shards, timeout);
        let (reader, listing) = try_join(open, listing.map(Option::transpose)).await?;
        Ok(reader.listed_by(listing))
    }

    /// A reader that isn't listed, and that stages on the caller's runtime, which must outlast it.
    #[doc(hidden)]
    pub async fn reader_here(&self, model: &str, shards: Vec<Shard>, timeout: Duration) -> Result<Reader> {
        self.open_reader(&Environment::real(), model, shards, timeout).await
    }

    async fn open_reader(
        &self,
        on: &Environment,
        model: &str,
        shards: Vec<Shard>,
        timeout: Duration,
    ) -> Result<Reader> {
        self.session
            .within(timeout, || "opening a reader".into(), Reader::open(self, on, model, shards))
            .await
    }

    /// Keeps a version from being deleted, however long this process is paused or cut off. If its host is lost, the
    /// version stays until an operator releases it.
    pub async fn hold(&self, model: &str, selector: Selector, timeout: Duration) -> Result<Held> {
        self.hold_for(model, selector, Tenure::UntilClosed, timeout).await
    }

    /// [`Self::hold`] with any tenure. A caller that can read another version instead needs only [`Tenure::Lease`].
    pub async fn hold_for(
        &self,
        model: &str,
        selector: Selector,
        tenure: Tenure,
        timeout: Duration,
    ) -> Result<Held> {
        let what = || format!("waiting for a version of model {model:?} to hold");
        let held = self.session.within(timeout, what, Held::take_for(self, model, selector, tenure)).await?;
        self.session.marks.lock().note_returned(model, held.version().number);
        Ok(held)
    }

    /// Reads one tensor, or one range of it in each dimension.
    pub async fn get(
        &self,
        model: &str,
        tensor: &str,
        selector: Selector,
        ranges: Option<&[Range<u64>]>,
        timeout: Duration,
    ) -> Result<Tensor> {
        let get = async {
            let moving_on = MovingOn::default();
            loop {
                let held = Held::take(self, model, selector.clone(), false).await?;
                held.give_way();
                let (number, has_it) = (held.version().number, held.layout().tensor(tensor).is_some());
                match held.get(tensor, ranges).await {
                    Err(error) if has_it && moving_on.resolves_again(&selector, number, &error) => drop(held),
                    got => return got.inspect(|_| self.session.marks.lock().note_returned(model, number)),
                }
                moving_on.leave_dead_end(self, model, &selector).await;
            }
        };
        self.session.within(timeout, || format!("reading tensor {tensor:?} of model {model:?}"), get).await
    }

    /// The highest number that the model has committed. It never falls.
    pub async fn latest(&self, model: &str, timeout: Duration) -> Result<Option<u64>> {
        let response = self.ask(CatalogRequest::Latest { model: model.to_owned() }, timeout).await?;
        expect!(response, CatalogResponse::Numbers(numbers) => numbers.first().copied())
    }

    /// The lowest number that the model's next version may have. It follows [`Self::latest`], except after a forced
    /// majority.
    pub async fn next_number(&self, model: &str, timeout: Duration) -> Result<u64> {
        let response = self.ask(CatalogRequest::NextNumber { model: model.to_owned() }, timeout).await?;
        expect!(response, CatalogResponse::Numbers(numbers) => numbers.first().copied().unwrap_or(1))
    }

    /// The versions that are committed and not deleted, in order.
    pub async fn versions(&self, model: &str, timeout: Duration) -> Result<Vec<u64>> {
        let response =
            self.ask(CatalogRequest::Versions { model: model.to_owned(), polled: None }, timeout).await?;
        expect!(response, CatalogResponse::Numbers(numbers) => numbers)
    }

    /// Describes a version.
    pub async fn info(&self, model: &str, selector: Selector, timeout: Duration) -> Result<Info> {
        let request = CatalogRequest::Info { model: model.to_owned(), selector };
        let info = async {
            loop {
                let resolved = expect!(self.session.call(&request).await?, CatalogResponse::Resolved(resolved) => resolved)?;
                match self.layout(resolved.version.layout).await {
                    // Nothing holds the version, and it has just been deleted.
                    Err(error) if error.kind == ErrorKind::NotFound => {}
                    layout => {
                        return Ok(Info {
                            version: resolved.version,
                            layout: layout?,
                            manifest: resolved.manifest,
                        });
                    }
                }
            }
        };
        self.session.within(timeout, || format!("describing model {model:?}"), info).await
    }

    /// All models.
    pub async fn models(&self, timeout: Duration) -> Result<Vec<ModelSummary>> {
        expect!(self.ask(CatalogRequest::Models, timeout).await?, CatalogResponse::Models(models) => models)
    }

    /// The names of all models. Unlike [`Self::models`], it takes no longer when they have many versions.
    pub async fn model_names(&self, timeout: Duration) -> Result<Vec<String>> {
        expect!(self.ask(CatalogRequest::Names, timeout).await?, CatalogResponse::Names(names) => names)
    }

    /// The cluster as its leader sees it.
    pub async fn status(&self, timeout: Duration) -> Result<ClusterStatus> {
        expect!(self.ask(CatalogRequest::Status, timeout).await?, CatalogResponse::Status(status) => status)
    }

    /// How a version's sync went, if it is among the last few and this leader saw it.
    pub async fn sync_report(&self, version: &VersionInfo, timeout: Duration) -> Result<Option<SyncReport>> {
        let response = self.ask(CatalogRequest::Timeline { detail: Some(version.publish) }, timeout).await?;
        let syncs = expect!(response, CatalogResponse::Timeline(syncs) => syncs)?;
        Ok(syncs.into_iter().find(|sync| (sync.publish, sync.version) == (version.publish, version.number)))
    }

    /// The last syncs of a model that this leader saw, newest first, also of versions that have been deleted.
    pub async fn sync_history(&self, model: &str, timeout: Duration) -> Result<Vec<SyncReport>> {
        let response = self.ask(CatalogRequest::Timeline { detail: None }, timeout).await?;
        let syncs = expect!(response, CatalogResponse::Timeline(syncs) => syncs)?;
        Ok(syncs.into_iter().filter(|sync| sync.model == model).collect())
    }

    /// One node's counters.
    pub async fn node_stats(&self, address: &Address, timeout: Duration) -> Result<NodeStats> {
        expect!(self.session.ask(address, &PeerRequest::Stats, timeout).await?, PeerResponse::Stats(stats) => stats)
    }

    /// Waits until a committed version is saved. It fails with `Lost` if the version never will be.
    pub async fn wait_saved(&self, model: &str, version: u64, timeout: Duration) -> Result<()> {
        self.await_saved(SaveQuery::new(model, version, None), timeout).await
    }

    /// [`Self::wait_saved`], whichever racks the copies are in. That is all that the archive needs.
    #[doc(hidden)]
    pub async fn wait_read_back(&self, model: &str, version: u64, timeout: Duration) -> Result<()> {
        self.await_saved(SaveQuery { ignores_racks: true, ..SaveQuery::new(model, version, None) }, timeout)
            .await
    }

    /// Has the saving of a model's versions begin now, for a caller that will look and not wait.
    #[doc(hidden)]
    pub async fn start_saving(&self, model: &str, timeout: Duration) -> Result<()> {
        self.await_saved(SaveQuery { only_starts: true, ..SaveQuery::new(model, 0, None) }, timeout).await
    }

    pub(crate) async fn await_saved(&self, query: SaveQuery, timeout: Duration) -> Result<()> {
        let what = || format!("waiting for version {} of model {:?} to be saved", query.version, query.model);
        let request = CatalogRequest::AwaitSaved(query.clone());
        self.session.within(timeout, what, self.session.call(&request)).await.map(drop)
    }

    /// Removes a version, or a whole model. Pinned versions are refused, and held ones go when released.
    pub async fn remove(&self, model: &str, version: Option<u64>, timeout: Duration) -> Result<()> {
        self.change(Change::Remove { model: model.to_owned(), version }, timeout).await.map(drop)
    }

    /// Ends the model's writer groups, which frees the room of a publish that is stuck. Their ranks get `Conflict`.
    pub async fn fence(&self, model: &str, timeout: Duration) -> Result<()> {
        self.change(Change::Fence { model: model.to_owned() }, timeout).await.map(drop)
    }

    /// Ends a model's holds whose holders have been silent for a whole lease, and returns their versions. Its silent
    /// readers that no node speaks for leave the list.
    pub async fn release_silent(&self, model: &str, timeout: Duration) -> Result<Vec<u64>> {
        let response = self.ask(CatalogRequest::ReleaseSilent { model: model.to_owned() }, timeout).await?;
        expect!(response, CatalogResponse::Numbers(versions) => versions)
    }

    /// Changes the settings that are given, and returns all of them.
    pub async fn configure(
        &self,
        model: &str,
        retain: Option<u32>,
        durability: Option<Durability>,
        copies: Option<u32>,
        timeout: Duration,
    ) -> Result<Settings> {
        let response = self
            .change(
                Change::Configure { model: model.to_owned(), retain, durability, copies, archive: None },
                timeout,
            )
            .await?;
        expect!(response, CatalogResponse::Settings(settings) => settings)
    }

    /// Starts moving a store's extents to other stores. [`Self::status`] shows how many are left.
    pub async fn drain(&self, node: NodeId, timeout: Duration) -> Result<()> {
        self.change(Change::Drain { node, draining: true }, timeout).await.map(drop)
    }

    /// Like [`Self::drain`], but a `Conflict` unless two other hosts have stores that aren't draining.
    pub async fn drain_spare(&self, node: NodeId, timeout: Duration) -> Result<()> {
        self.change(Change::DrainSpare(node), timeout).await.map(drop)
    }

    /// Lets a drained store take extents again.
    pub async fn undrain(&self, node: NodeId, timeout: Duration) -> Result<()> {
        self.change(Change::Drain { node, draining: false }, timeout).await.map(drop)
    }

    /// Forgets a voter, or a store that is stopped and holds nothing.
    pub async fn remove_node(&self, node: NodeId, timeout: Duration) -> Result<()> {
        self.change(Change::RemoveNode(node), timeout).await.map(drop)
    }

    /// Revokes a credential.
    pub async fn revoke(&self, credential_id: u64, timeout: Duration) -> Result<()> {
        let warrant = self.url().sign_revocation(credential_id).into();
        let request = CatalogRequest::Revoke { credential: credential_id, warrant };
        self.session.within(timeout, || MAY_STILL_CHANGE.into(), self.session.call(&request)).await.map(drop)
    }

    pub(crate) async fn change(&self, change: Change, timeout: Duration) -> Result<CatalogResponse> {
        let named = |request| CatalogRequest::Change { request, change: change.clone() };
        self.session.within(timeout, || MAY_STILL_CHANGE.into(), self.session.call_once(named, drop)).await
    }

    pub(crate) async fn ask(&self, request: CatalogRequest, timeout: Duration) -> Result<CatalogResponse> {
        self.session.within(timeout, || "asking the catalog".into(), self.session.call(&request)).await
    }

    pub(crate) fn session(&self) -> &Arc<Session> {
        &self.session
    }

    /// A handle on the same cluster and node, whose tasks run on the caller's runtime.
    pub(crate) fn reconnect(&self) -> Self {
        let session = self.session.reconnect();
        let node = self.node().map(|node| Arc::new(LocalNode::new(session.clone(), node.address.clone())));
        Self { session, node, ..self.clone() }
    }

    pub(crate) fn last_writers(&self) -> &LastWriters {
        &self.last_writers
    }

    pub(crate) fn claims(&self) -> &Claims {
        &self.claims
    }

    pub(crate) fn node(&self) -> Option<&LocalNode> {
        self.node.as_deref()
    }

    pub(crate) async fn layout(&self, hash: Hash) -> Result<Arc<Layout>> {
        loop {
            if let Some(node) = self.node()
                && let Ok(layout) = self.session.layout(hash, Some(&node.address)).await
            {
                return Ok(layout);
            }
            if let Some(layout) = self.without_node(self.session.layout(hash, None)).await {
                return layout;
            }
        }
    }

    /// Stagings in this process's own memory, pulled straight from the stores.
    pub(crate) fn own_stages(&self, model: &str) -> Stagings {
        self.stages_in(model, private_pool())
    }

    pub(crate) fn stages_in(&self, model: &str, pool: Arc<Pool>) -> Stagings {
        Stagings::new(self.session.clone(), model, pool)
    }
}

pub(crate) fn private_pool() -> Arc<Pool> {
    Pool::new(Budget::new("this process's memory", reshard_memory::memory_limit()), false)
}

fn find_url(given: Option<String>) -> Result<Url> {
    let (url, source) = match (given, Url::from_environment()) {
        (Some(text), _) => (text.parse::<Url>().context(|| "the given URL")?, "the given URL"),
        (None, Some(url)) => (url?, "$RESHARD_URL"),
        (None, None) => {
            let text = std::fs::read_to_string(reshard_net::runtime_dir()?.join("up.url"));
            let none = "there is no cluster to connect to: give a URL, set $RESHARD_URL, or run `reshard up`";
            let text = text.map_err(|_| Error::invalid(none))?;
            (text.parse::<Url>().context(|| "`reshard up`")?, "`reshard up`")
        }
    };
    tracing::info!("connecting to {url}, from {source}");
    Ok(url)
}
