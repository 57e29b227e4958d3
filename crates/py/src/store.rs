//! The handle on a cluster.

use std::{ops::Deref, path::PathBuf, sync::Arc};

use pyo3::prelude::*;
use reshard_client::{
    self as client, Among, ConnectOptions, FOREVER, ListingOptions, Selector, Succession, WriterOptions,
};

use crate::{
    arrays::Arrays,
    error::raise,
    follower::{self, Follower},
    handle::Handle,
    listing::Listing,
    process::{GOODBYES_WITHIN, Process},
    reader::{Held, Reader, Version},
    wait::{seconds, wait},
    writer::Writer,
};

/// A reader's name, host, version and state.
type ReaderStatus = (String, String, Option<u64>, &'static str);

/// A tensor's name, status, changed elements and elements, and whether it is the same alias in both versions.
type TensorDiff = (String, &'static str, Option<u64>, u64, bool);

/// Python gives a [`Succession`] as its name, or as the claim to carry.
fn succession_of(text: &str) -> Result<Succession, client::Error> {
    match text {
        "takes over" => Ok(Succession::TakesOver),
        "continues" => Ok(Succession::Continues),
        claim => claim.parse().map(Succession::Carries),
    }
}

/// A [`Selector`] as Python gives it. `None` is the latest.
#[derive(FromPyObject)]
pub enum Which {
    Number(u64),
    /// A pin's name, or `step:N`.
    Named(String),
    /// A tuple of one number.
    After((u64,)),
    /// A pin, and the version that it must not name.
    Changed((String, u64)),
}

/// Refuses a name that no version can have.
#[pyfunction]
pub fn check_version_name(name: &str) -> PyResult<()> {
    Selector::named(name).map(drop).map_err(raise)
}

/// Refuses a name that no pin can have.
#[pyfunction]
pub fn check_pin(name: &str) -> PyResult<()> {
    client::check_pin(name).map_err(raise)
}

pub fn selector(which: Option<Which>) -> Selector {
    match which {
        None => Selector::Latest,
        Some(Which::Number(number)) => Selector::Number(number),
        // Python has refused a name that no version can have, or else no pin has it.
        Some(Which::Named(name)) => Selector::named(&name).unwrap_or(Selector::Pin(name)),
        Some(Which::After((number,))) => Selector::After(number),
        Some(Which::Changed((pin, from))) => Selector::Changed(pin, from),
    }
}

/// Makes an exit wait for the store's goodbyes, even if the store itself was dropped before.
struct Connected(client::Store, &'static Process);

impl Deref for Connected {
    type Target = client::Store;

    fn deref(&self) -> &client::Store {
        &self.0
    }
}

impl Drop for Connected {
    fn drop(&mut self) {
        let (store, process) = (self.0.clone(), self.1);
        process.goodbyes.spawn_on(async move { store.close(FOREVER).await }, process.control.handle());
    }
}

#[pyclass(frozen, module = "reshard._native")]
pub struct Store {
    handle: Handle<Connected>,
    /// Without the secret.
    #[pyo3(get)]
    url: String,
    /// Kept outside the handle, which a forked child can't use.
    full_url: client::Url,
}

#[pymethods]
impl Store {
    #[new]
    fn new(
        py: Python<'_>,
        url: Option<String>,
        socket: Option<PathBuf>,
        node: bool,
        delta: bool,
        timeout: f64,
    ) -> PyResult<Self> {
        let process = Process::current_or_start(py)?;
        let options = ConnectOptions { url, socket, no_node: !node, no_delta: !delta, purpose: None };
        let connect = async { client::Store::connect(options, seconds(timeout)).await.map_err(raise) };
        let store = wait(py, process, &process.control, connect)?;
        Ok(Self {
            url: store.url().to_string(),
            full_url: store.url().clone(),
            handle: Handle::new("store", process, Connected(store, process)),
        })
    }

    fn writer(
        &self,
        py: Python<'_>,
        model: &str,
        arrays: &Arrays,
        place: (u32, u32, Option<String>, Option<String>, Option<String>),
        aliases: Vec<(String, String)>,
        timeout: f64,
    ) -> PyResult<Writer> {
        let ((rank, world_size, launch, run, succession), shards) = (place, arrays.shards.clone());
        let succession = succession.as_deref().map(succession_of).transpose().map_err(raise)?;
        let writer = self.handle.call_moving(py, arrays.bytes, async |store| {
            let run = run.or_else(|| launch.clone()).unwrap_or_else(|| WriterOptions::default().run);
            let launch = launch.as_deref().map(str::parse).transpose()?;
            let options = WriterOptions { rank, world_size, launch, run, aliases, succession };
            store.writer_in(|rank| arrays.snapshot(rank), model, shards, options, seconds(timeout)).await
        })?;
        let steps = Handle::new("writer", self.handle.process, writer.step_log());
        let claim = writer.claim();
        Ok(Writer(self.handle.child("writer", Some(writer).into()), steps, claim))
    }

    /// Whether this rank has met a failure in a launch, and whether it would continue in its old group.
    fn launch_state(&self, model: &str, launch: &str, rank: u32, world_size: u32) -> PyResult<(bool, bool)> {
        let store = self.handle.get()?;
        let state = |launch| reshard_client::LaunchState::of(&store, model, launch, rank, world_size);
        let state = launch.parse().map(state).unwrap_or_default();
        Ok((state.has_failed, state.would_continue))
    }

    /// With no `name`, the reader isn't listed.
    fn reader(
        &self,
        py: Python<'_>,
        model: &str,
        arrays: &Arrays,
        name: Option<String>,
        timeout: f64,
    ) -> PyResult<Reader> {
        let (shards, timeout) = (arrays.shards.clone(), seconds(timeout));
        let (reader, listing) = self.handle.call_moving(py, arrays.bytes, async |store| {
            let options = ListingOptions { name, ..ListingOptions::default() };
            let list = async {
                match options.name {
                    Some(_) => store.listing(model, options, timeout).await.map(Some),
                    None => Ok(None),
                }
            };
            tokio::try_join!(store.reader_here(model, shards, timeout), list)
        })?;
        Ok(Reader::new(self.handle.child("reader", reader), arrays.bytes, listing))
    }

    fn listing(
        &self,
        py: Python<'_>,
        model: &str,
        name: String,
        place: (u32, u32, u64, bool),
        timeout: f64,
    ) -> PyResult<Listing> {
        let (rank, ranks, group, is_followed) = place;
        let options = ListingOptions { name: Some(name.clone()), rank, ranks, group, is_followed };
        let listing =
            self.handle.call(py, async |store| store.listing(model, options, seconds(timeout)).await)?;
        Ok(Listing { handle: self.handle.child("listing", listing.closing_with_its_store()), name })
    }

    fn follow(&self, arguments: follower::Arguments) -> PyResult<Follower> {
        Follower::start(&self.handle, self.handle.get()?.0.clone(), arguments)
    }

    fn objection(
        &self,
        py: Python<'_>,
        model: &str,
        pin: Option<&str>,
        version: u64,
        timeout: f64,
    ) -> PyResult<Option<&'static str>> {
        let timeout = seconds(timeout);
        self.handle.call(py, async |it| reshard_follow::objection(&it, model, pin, version, timeout).await)
    }

    fn reader_name(&self) -> PyResult<String> {
        self.handle.get().map(|store| store.default_reader_name())
    }

    fn readers(&self, py: Python<'_>, model: &str, timeout: f64) -> PyResult<Vec<ReaderStatus>> {
        let fleet = self.handle.call(py, async |store| store.readers(model, seconds(timeout)).await)?;
        Ok(fleet.readers.into_iter().map(|it| (it.name, it.host, it.version, it.state.name())).collect())
    }

    fn wait_applied(
        &self,
        py: Python<'_>,
        model: &str,
        version: u64,
        among: (Option<u64>, Option<String>, Option<Vec<String>>, bool),
        timeout: f64,
    ) -> PyResult<Vec<String>> {
        let among = Among { count: among.0, pattern: among.1, names: among.2, only_followed: among.3 };
        let outcome = self
            .handle
            .call(py, async |store| Ok(store.wait_applied(model, version, among, seconds(timeout)).await))?;
        outcome.or_else(|client::NotApplied { error, confirmed }| {
            let error = crate::error::raise(error);
            error.value(py).setattr("confirmed", confirmed)?;
            Err(error)
        })
    }

    fn hold(
        &self,
        py: Python<'_>,
        model: &str,
        which: Option<Which>,
        tenure: &str,
        timeout: f64,
    ) -> PyResult<(Held, Version)> {
        let tenure = match tenure {
            "lease" => client::Tenure::Lease,
            _ => client::Tenure::UntilClosed,
        };
        let held = self
            .handle
            .call(py, async |store| store.hold_for(model, selector(which), tenure, seconds(timeout)).await)?;
        let version = Version::new(held.version(), held.layout());
        Ok((Held(self.handle.child("hold", held)), version))
    }

    fn info(&self, py: Python<'_>, model: &str, which: Option<Which>, timeout: f64) -> PyResult<Version> {
        let info =
            self.handle.call(py, async |store| store.info(model, selector(which), seconds(timeout)).await)?;
        Ok(Version::new(&info.version, &info.layout))
    }

    fn diff(
        &self,
        py: Python<'_>,
        model: &str,
        versions: (Which, Which),
        timeout: f64,
    ) -> PyResult<(u64, u64, Vec<TensorDiff>)> {
        let (from, to) = (selector(Some(versions.0)), selector(Some(versions.1)));
        let diff = async |store: Arc<Connected>| store.diff(model, from, to, seconds(timeout)).await;
        let client::Diff { from, to, tensors } = self.handle.call_moving(py, u64::MAX, diff)?;
        let row =
            |it: &client::TensorDiff| (it.name.clone(), it.status(), it.changed, it.elements(), it.is_alias);
        Ok((from.number, to.number, tensors.iter().map(row).collect()))
    }

    fn latest(&self, py: Python<'_>, model: &str, timeout: f64) -> PyResult<Option<u64>> {
        self.handle.call(py, async |store| store.latest(model, seconds(timeout)).await)
    }

    fn versions(&self, py: Python<'_>, model: &str, timeout: f64) -> PyResult<Vec<u64>> {
        self.handle.call(py, async |store| store.versions(model, seconds(timeout)).await)
    }

    fn claim(&self, py: Python<'_>, model: &str, timeout: f64) -> PyResult<String> {
        self.handle.call(py, async |store| Ok(store.claim(model, seconds(timeout)).await?.to_string()))
    }

    fn claim_if_new(&self, py: Python<'_>, model: &str, claim: &str, timeout: f64) -> PyResult<()> {
        self.handle.call(py, async |store| store.claim_if_new(model, claim.parse()?, seconds(timeout)).await)
    }

    fn models(&self, py: Python<'_>, timeout: f64) -> PyResult<Vec<String>> {
        self.handle.call(py, async |store| store.model_names(seconds(timeout)).await)
    }

    fn wait_saved(&self, py: Python<'_>, model: &str, version: u64, timeout: f64) -> PyResult<()> {
        self.handle.call(py, async |store| store.wait_saved(model, version, seconds(timeout)).await)
    }

    fn archive(&self, py: Python<'_>, model: &str, which: Option<Which>, timeout: f64) -> PyResult<u64> {
        self.handle.call(py, async |store| store.archive(model, selector(which), seconds(timeout)).await)
    }

    fn wait_archived(&self, py: Python<'_>, model: &str, version: Option<u64>, timeout: f64) -> PyResult<()> {
        self.handle
            .call(py, async |store| store.wait_archived(model, version, seconds(timeout)).await.map(drop))
    }

    fn pin(
        &self,
        py: Python<'_>,
        model: &str,
        which: Which,
        name: &str,
        moving: bool,
        timeout: f64,
    ) -> PyResult<u64> {
        let selector = selector(Some(which));
        self.handle
            .call(py, async |store| store.pin_selected(model, selector, name, moving, seconds(timeout)).await)
    }

    fn revert(&self, py: Python<'_>, model: &str, which: Option<Which>, timeout: f64) -> PyResult<u64> {
        self.handle.call(py, async |store| store.revert(model, selector(which), seconds(timeout)).await)
    }

    fn unpin(&self, py: Python<'_>, model: &str, name: &str, timeout: f64) -> PyResult<()> {
        self.handle.call(py, async |store| store.unpin(model, name, seconds(timeout)).await)
    }

    fn remove(&self, py: Python<'_>, model: &str, version: Option<u64>, timeout: f64) -> PyResult<()> {
        self.handle.call(py, async |store| store.remove(model, version, seconds(timeout)).await)
    }

    fn configure(
        &self,
        py: Python<'_>,
        model: &str,
        wishes: (Option<u32>, Option<String>, Option<u32>),
        archive: (Option<String>, Option<u32>, bool),
        timeout: f64,
    ) -> PyResult<(u32, String, usize, Option<String>, u32)> {
        let ((retain, durability, copies), (url, every, stop)) = (wishes, archive);
        let durability = durability.as_deref().map(str::parse).transpose().map_err(raise)?;
        let (settings, archive) = self.handle.call(py, async |store| {
            let archive = client::ArchiveOptions { url, every, stop, overrule_lost: false };
            store.configure_with_archive(model, (retain, durability, copies), archive, seconds(timeout)).await
        })?;
        let (url, every) = archive.map_or((None, 0), |it| (Some(it.url), it.every));
        Ok((settings.retain, settings.durability.to_string(), settings.copies.count(), url, every))
    }

    /// The URL with its credential, for connecting from another process.
    fn secret_url(&self) -> String {
        self.full_url.reveal()
    }

    fn traffic(&self) -> PyResult<(u64, u64)> {
        let traffic = self.handle.get()?.traffic();
        Ok((traffic.sent, traffic.received))
    }

    fn close(&self, py: Python<'_>, timeout: f64) -> PyResult<()> {
        let Ok(store) = self.handle.get() else { return Ok(()) };
        self.handle.close();
        let process = self.handle.process;
        wait(py, process, &process.control, async {
            store.close(seconds(timeout).min(GOODBYES_WITHIN)).await;
            Ok(())
        })
    }
}
