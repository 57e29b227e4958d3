//! Setting a model's archive, and waiting for it.

use std::time::Duration;

use reshard_base::{Error, ErrorCode, ErrorKind, Result};
use reshard_session::expect;
use reshard_wire::{
    ArchiveSettings, ArchiveState, ArchiveStatus, Durability, Selector, Settings,
    change::{ArchiveChange, Change},
    message::{CatalogRequest, CatalogResponse},
};

use crate::{FOREVER, Store};

const POLL_EVERY: Duration = Duration::from_millis(50);

/// What to change of a model's archive. The default changes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ArchiveOptions {
    /// See [`ArchiveSettings::url`].
    pub url: Option<String>,
    /// See [`ArchiveSettings::every`].
    pub every: Option<u32>,
    /// Archive nothing more. What is in the bucket stays.
    pub stop: bool,
    /// After a force, mark the versions at `url` that only the lost voters had as removed.
    pub overrule_lost: bool,
}

impl ArchiveOptions {
    fn into_change(self, series: u64) -> Result<Option<ArchiveChange>> {
        match self {
            Self { url: None, every: None, stop, .. } => Ok(stop.then_some(ArchiveChange::Stop)),
            Self { url, every, stop: false, .. } => Ok(Some(ArchiveChange::Set { url, series, every })),
            Self { stop: true, .. } => Err(Error::invalid("an archive can't be both stopped and set")),
        }
    }
}

/// The bucket of a stopped archive may have other versions and pins than the cluster, even if nothing waits.
fn check_running(status: &ArchiveStatus) -> Result<()> {
    match status.trouble.as_ref().filter(|_| status.is_stopped) {
        Some(why) => Err(Error::conflict(why.clone()).with_code(ErrorCode::NotArchived)),
        None => Ok(()),
    }
}

impl Store {
    /// [`Self::configure`], which also changes and returns the model's archive. A change to that needs an administrator's
    /// credential for all models, since the stores write to the bucket with their own.
    ///
    /// After a force, it lists the bucket with this process's credentials, and gives `Conflict` if that has later versions.
    pub async fn configure_with_archive(
        &self,
        model: &str,
        (retain, durability, copies): (Option<u32>, Option<Durability>, Option<u32>),
        archive: ArchiveOptions,
        timeout: Duration,
    ) -> Result<(Settings, Option<ArchiveSettings>)> {
        // A URL with a secret in it must not reach the log.
        let url = archive.url.as_deref().map(ArchiveSettings::parse_url).transpose()?.map(str::to_owned);
        let overrules = archive.overrule_lost;
        let archive = archive.into_change(self.session().environment.random_u64())?;
        let overruled = match &url {
            Some(url) => self.check_lost_versions(model, url, overrules, timeout).await?,
            None => None,
        };
        let change = Change::Configure { model: model.to_owned(), retain, durability, copies, archive };
        let settings = expect!(self.change(change, timeout).await?, CatalogResponse::Settings(it) => it)?;
        let what = || "asking the catalog, which has made the change".into();
        let status = match self.session().within(timeout, what, self.archiving(model, 0)).await {
            Err(error) if error.kind == ErrorKind::InvalidArgument => return Ok((settings, None)),
            answer => answer?.0,
        };
        // Nothing takes a mark back, so the marks come last.
        if let Some((listing, last)) = overruled.zip(status.forced_at) {
            self.mark_lost_versions(&listing, last, timeout).await?;
        }
        Ok((settings, Some(status.settings)))
    }

    /// Archives a version whether or not it is due, and returns its number once that is done. The stores read back all that
    /// it rests on in the bucket, and upload again what is missing or damaged.
    pub async fn archive(&self, model: &str, selector: Selector, timeout: Duration) -> Result<u64> {
        self.check_role(reshard_net::Role::Writer)?;
        let work = async {
            let (version, lease) = match self.lease_named(model, selector.clone()).await {
                Err(removed) if removed.kind == ErrorKind::NotFound && selector == Selector::Latest => {
                    let newest = self.versions(model, FOREVER).await?.pop().ok_or(removed)?;
                    self.lease_named(model, Selector::Number(newest)).await?
                }
                leased => leased?,
            };
            self.wait_read_back(model, version, FOREVER).await?;
            if let Err(refusal) =
                self.change(Change::Archive { model: model.to_owned(), version }, FOREVER).await
            {
                // A version that lacks a store for its saving has gone up unsaved.
                let state =
                    async || self.info(model, Selector::Number(version), FOREVER).await.ok()?.version.archive;
                if refusal.kind != ErrorKind::Conflict || state().await != Some(ArchiveState::Archived) {
                    return Err(refusal);
                }
            }
            lease.release().await;
            self.archived(model, version).await.map(|()| version)
        };
        self.session().within(timeout, || format!("archiving a version of model {model:?}"), work).await
    }

    /// Waits until a version is archived, or with `None`, all that are due among the versions committed so far.
    ///
    /// It gives `Conflict`, with the code `not_archived`, for a version that was skipped or isn't due.
    pub async fn wait_archived(
        &self,
        model: &str,
        version: Option<u64>,
        timeout: Duration,
    ) -> Result<ArchiveStatus> {
        let work = async {
            match version {
                Some(version) => self.archived(model, version).await?,
                None => self.all_archived(model).await?,
            }
            let status = self.archiving(model, 0).await?.0;
            check_running(&status).map(|()| status)
        };
        self.session().within(timeout, || format!("waiting for the archive of model {model:?}"), work).await
    }

    /// One version's failure doesn't end the wait for the others.
    async fn all_archived(&self, model: &str) -> Result<()> {
        let unsaved = self.status(FOREVER).await?.unsaved.into_iter().filter(|it| it.model == model);
        let (mut due, mut outcome) = (Vec::new(), Ok(()));
        for unsaved in unsaved {
            outcome = outcome.and(self.wait_read_back(model, unsaved.version, FOREVER).await);
            due.extend(self.archiving(model, unsaved.version).await?.1.map(|_| unsaved.version));
        }
        let ArchiveStatus { waiting, removals, .. } = self.pins_moved(model).await?;
        for version in waiting.into_iter().chain(due) {
            outcome = outcome.and(self.archived(model, version).await);
        }
        loop {
            let status = self.archiving(model, 0).await?.0;
            if !removals.iter().any(|it| status.removals.contains(it)) {
                return outcome.and(self.pins_recorded(model, None).await);
            }
            self.pause_for_upload(status).await?;
        }
    }

    /// Waits for the moves of pins that have begun, which make their versions due.
    async fn pins_moved(&self, model: &str) -> Result<ArchiveStatus> {
        let mut status = self.archiving(model, 0).await?.0;
        for version in status.awaiting_pins.clone() {
            while status.awaiting_pins.contains(&version) {
                status.trouble.get_or_insert_with(|| {
                    format!("a pin moves to version {version} once the stores have read that back")
                });
                self.pause_for_upload(status).await?;
                status = self.archiving(model, 0).await?.0;
            }
        }
        Ok(status)
    }

    /// Waits until the bucket has the present pins, or until `version` isn't the one that a job would resume from. Pins may
    /// move faster than they go up, so later changes don't count.
    async fn pins_recorded(&self, model: &str, version: Option<u64>) -> Result<()> {
        let mut goal = None;
        loop {
            let status = self.archiving(model, 0).await?.0;
            let is_behind = status.unrecorded_pins.is_some_and(|(has, all)| has < *goal.get_or_insert(all));
            if !is_behind || version.is_some_and(|it| Some(it) != status.newest) {
                return Ok(());
            }
            self.pause_for_upload(status).await?;
        }
    }

    async fn pause_for_upload(&self, status: ArchiveStatus) -> Result<()> {
        check_running(&status)?;
        if let Some(why) = status.trouble {
            self.session().note_failure(reshard_session::Effort::Archive, &Error::unavailable(why));
        }
        tokio::time::sleep(POLL_EVERY).await;
        Ok(())
    }

    async fn archived(&self, model: &str, version: u64) -> Result<()> {
        if self.archiving(model, version).await?.1.is_none() {
            // It may become due in the entry that saves it.
            self.wait_read_back(model, version, FOREVER).await?;
        }
        let why = loop {
            let (status, state) = self.archiving(model, version).await?;
            match (state, status.skipped.iter().rfind(|skipped| skipped.version == version)) {
                (Some(ArchiveState::Archived), _) => return self.pins_recorded(model, Some(version)).await,
                (Some(ArchiveState::Waiting), _) => {}
                (_, Some(skipped)) => break format!("was skipped, since {}", skipped.reason),
                (_, None) => {
                    break "isn't due; `reshard archive push` or `store.archive` archives it anyway".into();
                }
            }
            self.pause_for_upload(status).await?;
        };
        let message = format!("version {version} of model {model:?} isn't archived: it {why}");
        Err(Error::conflict(message).with_code(ErrorCode::NotArchived))
    }

    pub(crate) async fn archiving(
        &self,
        model: &str,
        version: u64,
    ) -> Result<(ArchiveStatus, Option<ArchiveState>)> {
        let response =
            self.session().call(&CatalogRequest::Archiving { model: model.to_owned(), version }).await?;
        expect!(response, CatalogResponse::Archive(status, state) => (*status, state))
    }
}
