//! A store's claims: by which token it has each model that it trains.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use reshard_base::{ErrorKind, Result};
use reshard_session::expect;
use reshard_wire::{
    change::Change,
    launch::ClaimId,
    limits::check_name,
    message::{CatalogRequest, CatalogResponse},
};

use crate::{FOREVER, Store};

/// Which claim a launch's first opening carries. Its later ones carry their first group's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Succession {
    /// That of [`Store::claim`], if that was called. Otherwise the launch takes the model over.
    TakesOver,
    /// The store's, however it came by one. Only a store's first writer takes the model over.
    Continues,
    /// This one, which may be another store's.
    Carries(ClaimId),
}

#[derive(Default)]
struct OfModel {
    /// What the last call of [`Store::claim`] that succeeded gave.
    made: Option<ClaimId>,
    /// That of a later call, which may have succeeded unheard. The next call repeats it, so that neither fences the other.
    unheard: Option<ClaimId>,
    /// The store's newest group, and its claim.
    opened: Option<(u64, ClaimId)>,
}

/// A store's claims, by model.
#[derive(Default)]
pub(crate) struct Claims(Mutex<BTreeMap<String, OfModel>>);

impl Claims {
    fn of<T>(&self, model: &str, look: impl FnOnce(&mut OfModel) -> T) -> T {
        look(self.0.lock().entry(model.to_owned()).or_default())
    }

    /// The claim that a launch's first opening carries.
    pub fn begin_launch(&self, model: &str, succession: Succession) -> Option<ClaimId> {
        self.of(model, |it| match succession {
            Succession::TakesOver => {
                // The opening may succeed unheard.
                it.opened = None;
                it.made
            }
            Succession::Continues => it.made.or(it.opened.map(|(_, claim)| claim)),
            Succession::Carries(claim) => Some(claim),
        })
    }

    /// Notes the claim by which a group has opened. It may be another rank's, which then stands for the `carried` one.
    pub fn note_group(&self, model: &str, group: u64, carried: Option<ClaimId>, claim: ClaimId) {
        self.of(model, |it| {
            it.opened = it.opened.max(Some((group, claim)));
            it.made = it.made.map(|made| if Some(made) == carried { claim } else { made });
        });
    }
}

impl Store {
    /// Takes a model for this trainer, which then loads its state. Once this returns, no earlier trainer commits, and
    /// none of their commits moves a pin.
    ///
    /// The store's new launches carry the claim, and are refused once another trainer has taken the model. One rank's
    /// claim is enough for its group. Of two calls that overlap, either may count as the later.
    pub async fn claim(&self, model: &str, timeout: Duration) -> Result<ClaimId> {
        check_name("model", model)?;
        let to = self.claims().of(model, |it| *it.unheard.get_or_insert_with(|| self.launch()));
        let bidder = Mutex::new(None);
        let claim = async {
            // The first try may lose to a dead process's late request. The second loses only to a caller that has seen the
            // first one's winner, and so has run during this call.
            for _ in 0..2 {
                let response =
                    self.session().call(&CatalogRequest::Owner { model: model.to_owned() }).await?;
                let from = expect!(response, CatalogResponse::Owner(owner) => owner)?;
                if from != Some(to) {
                    self.change(Change::Claim { model: model.to_owned(), from, to }, FOREVER).await?;
                }
            }
            self.await_pins(model, &bidder).await
        };
        let what = || match *bidder.lock() {
            None => format!("claiming model {model:?}, which may still happen; claim again before loading"),
            Some(version) => format!(
                "claiming model {model:?}, whose version {version} gets a pin once it is saved; `reshard status` \
                 shows what that waits for; claim again before loading"
            ),
        };
        self.session().within(timeout, what, claim).await?;
        self.claims().of(model, |it| (it.made, it.unheard) = (Some(to), None));
        Ok(to)
    }

    /// A commit moves its pin only when it is saved, and its trainer is then told of success, even if it has been replaced.
    async fn await_pins(&self, model: &str, awaited: &Mutex<Option<u64>>) -> Result<()> {
        let response = self.session().call(&CatalogRequest::Bidders { model: model.to_owned() }).await?;
        for version in expect!(response, CatalogResponse::Numbers(numbers) => numbers)? {
            *awaited.lock() = Some(version);
            match self.wait_saved(model, version, FOREVER).await {
                // One that is lost or gone gets no pin.
                Err(error) if !matches!(error.kind, ErrorKind::Lost | ErrorKind::NotFound) => {
                    return Err(error);
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Gives a model to this claim only if no trainer has ever had it. An opening that carries the claim shows which it was.
    pub async fn claim_if_new(&self, model: &str, to: ClaimId, timeout: Duration) -> Result<()> {
        self.change(Change::Claim { model: model.to_owned(), from: None, to }, timeout).await.map(drop)
    }
}
