//! Keeping a held version for as long as a read or its caller needs it, whatever becomes of the host's node.

use std::{convert::Infallible, future::pending, sync::Arc};

use reshard_base::{
    Error, ErrorKind, Result,
    timing::{HOLD_RENEWAL, NODE_PATIENCE},
};
use reshard_net::{Address, Connection, Lane};
use reshard_session::{Lease, Renewal, Session, exchange};
use reshard_wire::{HoldId, Selector, Tenure, message::LocalRequest};
use tokio::{sync::watch, time::sleep};

use crate::{
    local::{LOOK_FOR_NODE_EVERY, NodeHold},
    silence::Silence,
};

/// Whatever keeps a version from being deleted, until it is dropped. It begins as a lease.
pub(crate) enum Keeper {
    Node(Kept),
    Own(Box<Lease>),
}

impl Keeper {
    /// The tenure that the catalog has granted.
    pub fn tenure(&self) -> Tenure {
        match self {
            Self::Node(kept) => kept.granted.borrow().tenure,
            Self::Own(lease) => lease.tenure(),
        }
    }

    /// Whether other readers may share the hold, which must then stay a lease.
    pub fn is_shared(&self) -> bool {
        matches!(self, Self::Node(kept) if !kept.is_own)
    }

    /// Returns once the catalog has granted at least this tenure. It gives `NotFound` if the lease has lapsed, and its
    /// version is gone.
    pub async fn keep(&self, tenure: Tenure) -> Result<()> {
        let Kept { wanted, granted, .. } = match self {
            Self::Node(kept) => kept,
            Self::Own(lease) => return lease.keep(tenure).await,
        };
        wanted.send_if_modified(|wanted| std::mem::replace(wanted, tenure.max(*wanted)) < tenure);
        let mut granted = granted.clone();
        match granted.wait_for(|it| it.tenure >= tenure || it.refusal.is_some()).await.as_deref() {
            Ok(Granted { tenure: has, refusal: Some(refusal) }) if *has < tenure => Err(refusal.clone()),
            Ok(_) => Ok(()),
            Err(_) => Err(Error::unavailable("the runtime that renews this hold has ended")),
        }
    }
}

/// Releases a [`NodeHold`], and the buffer staged under it, when dropped.
pub(crate) struct Kept {
    wanted: watch::Sender<Tenure>,
    granted: watch::Receiver<Granted>,
    is_own: bool,
}

struct Granted {
    tenure: Tenure,
    /// Why it can't rise.
    refusal: Option<Error>,
}

impl NodeHold {
    /// Watches the node in the background, and takes the hold over if the node fails or can't renew it.
    pub fn keep(self, session: &Arc<Session>, model: &str) -> Kept {
        let Self { mut connection, id, version, socket, silence, claim, is_own } = self;
        let (wanted, granted) = (
            watch::Sender::new(Tenure::Lease),
            watch::Sender::new(Granted { tenure: Tenure::Lease, refusal: None }),
        );
        let (wishes, answers) = (wanted.subscribe(), granted.subscribe());
        let (model, number) = (model.to_owned(), version.number);
        let task = Keeping { session: session.clone(), model, number, id, wanted: wishes, granted };
        session.spawn_goodbye(async move {
            let _claim = claim;
            match task.through_node(&mut connection, &silence).await {
                Ok(()) => connection.recycle(),
                // The connection stays open meanwhile: a node that wakes up takes its end as a release.
                Err(_) => Box::pin(task.take_over(&socket, is_own)).await,
            }
        });
        Kept { wanted, granted: answers, is_own }
    }
}

/// The task behind a [`Kept`].
struct Keeping {
    session: Arc<Session>,
    model: String,
    number: u64,
    id: HoldId,
    /// It is closed once the hold is to be released.
    wanted: watch::Receiver<Tenure>,
    granted: watch::Sender<Granted>,
}

impl Keeping {
    /// Passes the catalog's answer on. It gives back a failure that may not be the last word.
    fn note<T>(&self, tenure: Tenure, outcome: Result<T>) -> Result<()> {
        match outcome {
            Ok(_) => self.granted.send_modify(|it| it.tenure = tenure.max(it.tenure)),
            Err(error) if error.kind == ErrorKind::NotFound => {
                self.granted.send_modify(|it| it.refusal = Some(error))
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Returns once the node has released the hold, or has failed.
    async fn through_node(&self, connection: &mut Connection, silence: &Silence) -> Result<()> {
        let mut wanted = self.wanted.clone();
        loop {
            let request = tokio::select! {
                biased;
                changed = wanted.changed() => match changed {
                    Ok(()) => LocalRequest::Keep(*wanted.borrow_and_update()),
                    Err(_) => LocalRequest::Release,
                },
                () = connection.closed() => return Err(Error::unavailable("the node has hung up")),
                () = sleep(HOLD_RENEWAL) => LocalRequest::Ping,
            };
            match request {
                LocalRequest::Release => return exchange(connection, &request).await.map(drop),
                // A read waits for this one.
                LocalRequest::Keep(tenure) => {
                    self.note(tenure, silence.exchange(connection, &request).await)?
                }
                _ => _ = exchange(connection, &request).await?,
            }
        }
    }

    /// Returns once the hold is to be released.
    async fn take_over(&self, socket: &Address, is_own: bool) {
        // A version that a user has removed takes no new hold, so the node's is kept alive too.
        let renew = if is_own { Renewal::inherit } else { Renewal::adopt };
        let (renewal, mut wanted) = (renew(&self.session, self.id), self.wanted.clone());
        tokio::select! {
            biased;
            () = async { while wanted.changed().await.is_ok() {} } => {}
            never = self.by_itself(&renewal) => match never {},
            never = self.keep_adopted(socket) => match never {},
        }
    }

    async fn by_itself(&self, renewal: &Renewal) -> Infallible {
        // The node may yet release its own, as when it has lost this process's connection.
        let second = Lease::take(&self.session, &self.model, Selector::Number(self.number)).await;
        let mut wanted = self.wanted.clone();
        loop {
            let tenure = *wanted.borrow_and_update();
            let keep = async {
                if second.is_err() || self.granted.borrow().tenure < tenure {
                    renewal.set_version(&self.model, self.number);
                    renewal.keep(tenure).await?;
                }
                match &second {
                    Ok(second) => second.keep(tenure).await,
                    Err(_) => Ok(()),
                }
            };
            match self.note(tenure, keep.await) {
                Err(error) if error.is_transient() => {
                    sleep(HOLD_RENEWAL).await;
                    continue;
                }
                Err(error) => self.granted.send_modify(|it| it.refusal = Some(error)),
                Ok(()) => {}
            }
            if wanted.changed().await.is_err() {
                return pending().await;
            }
        }
    }

    /// Has each new process of the node renew the hold. A reader with no network can't do so itself.
    async fn keep_adopted(&self, socket: &Address) -> Infallible {
        let mut wanted = self.wanted.clone();
        while self.granted.borrow().refusal.is_none() {
            sleep(LOOK_FOR_NODE_EVERY).await;
            let (model, tenure) = (self.model.clone(), *wanted.borrow_and_update());
            let adopt = LocalRequest::Adopt { model, number: self.number, hold: self.id, tenure };
            if let Ok(connection) = self.session.endpoint.connect(socket, Lane::Data, NODE_PATIENCE).await
                && let Ok(mut connection) = connection.trusted_with(Some(&self.model))
                && self.note(tenure, exchange(&mut connection, &adopt).await).is_ok()
            {
                tokio::select! {
                    biased;
                    () = connection.closed() => {}
                    _ = wanted.changed() => {}
                }
            }
        }
        pending().await
    }
}
