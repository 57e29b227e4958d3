//! Pinning a version, and keeping it from the first moment of a call that names it and then waits.

use std::time::Duration;

use futures::future::OptionFuture;
use reshard_base::{Error, ErrorCode, ErrorKind, Result};
use reshard_net::Role;
use reshard_session::Lease;
use reshard_wire::{Selector, change::Change, limits::check_pin, message::CatalogRequest};

use crate::{FOREVER, Store};

impl Store {
    /// Keeps a version from now until [`Self::unpin`], and names it once it is saved. A name that is on another version is
    /// a conflict. After a `Timeout` the version may still get the name.
    ///
    /// It returns once all its holders have read the version back, and repair has mended what they found.
    pub async fn pin(&self, model: &str, version: u64, name: &str, timeout: Duration) -> Result<()> {
        self.pin_selected(model, Selector::Number(version), name, false, timeout).await.map(drop)
    }

    /// Like [`Self::pin`], but takes the name from the version that has it, in one step and only after the read-back.
    /// Until then both versions are kept. A later change of the pin wins.
    pub async fn move_pin(&self, model: &str, version: u64, name: &str, timeout: Duration) -> Result<()> {
        self.pin_selected(model, Selector::Number(version), name, true, timeout).await.map(drop)
    }

    /// [`Self::pin`] or [`Self::move_pin`], for a version that `selector` means during the call. Returns its number.
    pub async fn pin_selected(
        &self,
        model: &str,
        selector: Selector,
        name: &str,
        moving: bool,
        timeout: Duration,
    ) -> Result<u64> {
        self.check_role(Role::Writer).and_then(|()| check_pin(name))?;
        self.set_pin(model, selector, name, moving, timeout).await
    }

    /// [`Self::pin_selected`] for any name that an archive may have.
    #[doc(hidden)]
    pub async fn set_pin(
        &self,
        model: &str,
        selector: Selector,
        name: &str,
        moving: bool,
        timeout: Duration,
    ) -> Result<u64> {
        let mut awaited = format!(
            "a version of model {model:?} to be saved and pinned; the catalog may still make the change"
        );
        let work = async {
            let (version, lease) = match selector {
                Selector::Number(number) => (number, None),
                _ => self.lease_named(model, selector).await.map(|(number, lease)| (number, Some(lease)))?,
            };
            let change = match (moving, model.to_owned(), name.to_owned()) {
                (true, model, name) => Change::BidForPin { model, version, name },
                (false, model, name) => Change::Pin { model, version, name },
            };
            self.change(change, FOREVER).await.map_err(as_loss)?;
            OptionFuture::from(lease.map(Lease::release)).await;
            self.wait_saved_or_replaced(model, version).await?;
            let state = if moving { "the version is kept, and the pin moves then" } else { "the pin is set" };
            awaited = format!("the stores to read version {version} of model {model:?} back; {state}");
            let verify =
                |_| CatalogRequest::Verify { model: model.to_owned(), version, pin: name.to_owned() };
            self.session().call_once(verify, |what| awaited = what).await?;
            Ok(version)
        };
        let answer = tokio::time::timeout(timeout, Box::pin(work)).await;
        let what = format!("waiting for {awaited}");
        answer.map_err(|_| self.session().timed_out(timeout, &what))?
    }

    /// Removes a pin.
    pub async fn unpin(&self, model: &str, name: &str, timeout: Duration) -> Result<()> {
        self.change(Change::Unpin { model: model.to_owned(), name: name.to_owned() }, timeout).await.map(drop)
    }

    /// Keeps a version for a call that will wait for its saving, in whose entry retention could delete it.
    pub(crate) async fn lease_named(&self, model: &str, selector: Selector) -> Result<(u64, Lease)> {
        let lease = Box::pin(Lease::take(self.session(), model, selector)).await.map_err(as_loss)?;
        Ok((lease.resolved.version.number, lease))
    }

    /// Waits for a version that this call has seen in the catalog. If it is gone and wasn't lost, it had been saved.
    pub(crate) async fn wait_saved_or_replaced(&self, model: &str, version: u64) -> Result<()> {
        match self.wait_saved(model, version, FOREVER).await {
            Err(error) if error.kind == ErrorKind::NotFound => match self.latest(model, FOREVER).await? {
                latest if latest >= Some(version) => Ok(()),
                _ => Err(error),
            },
            saved => saved,
        }
    }
}

/// Whoever waits for a version's saving is told `Lost`, where a reader is told `NotFound`.
fn as_loss(error: Error) -> Error {
    if error.code == ErrorCode::VersionLost { Error::lost(error.message) } else { error }
}
