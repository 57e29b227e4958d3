//! Steps between machines. Machine 0 coordinates, and every other one follows.
//!
//! The coordinator opens one connection to each follower that lasts for the run, so that either notices when
//! the other goes. Each step takes a connection of its own from the pool.

use std::{env, fs, future::pending, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use reshard_base::{Context, Error, Hash, Result};
use reshard_lab::Machine;
use reshard_net::{Address, Connection, Endpoint, Incoming, Lane, Role, Url};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::{
    Share,
    step::{Outcome, Step},
};
use crate::{job::Job, text::note};

pub const SECRET_VARIABLE: &str = "RESHARD_BENCH_SECRET";
const MIN_SECRET_BYTES: usize = 16;
const CONNECT_RETRY: Duration = Duration::from_millis(200);

#[derive(Serialize, Deserialize)]
enum Request {
    /// Opens the lasting connection, on which the run's verdict follows.
    Join {
        fingerprint: Hash,
        machine: usize,
    },
    Take(Step),
}

/// The credential that all machines derive from their shared secret.
pub fn endpoint(job: &Job, machines: &[Machine]) -> Result<Endpoint> {
    let secret = match &job.args.secret_file {
        Some(file) => fs::read_to_string(file)
            .map_err(|error| Error::invalid(format!("cannot read {file:?}: {error}")))?,
        None => env::var(SECRET_VARIABLE).unwrap_or_default(),
    };
    if secret.trim().len() < MIN_SECRET_BYTES {
        return Err(Error::invalid(format!(
            "--machines needs a shared random secret of at least {MIN_SECRET_BYTES} characters, in ${SECRET_VARIABLE} or --secret-file"
        )));
    }
    Endpoint::new(&Url::from_secret(
        vec![machines[0].addresses(0)?.advertise],
        false,
        secret.trim().as_bytes(),
    ))
}

/// The coordinator's way to one follower.
pub struct Follower {
    endpoint: Endpoint,
    address: Address,
    patience: Duration,
}

impl Follower {
    /// Waits for machine number `place` to come up. Also returns the connection that lasts for the run.
    pub async fn join(
        job: &Job,
        endpoint: &Endpoint,
        machine: &Machine,
        place: usize,
    ) -> Result<(Self, Lifeline)> {
        let address = Address::Tcp(machine.addresses(0)?.advertise);
        let follower = Self { endpoint: endpoint.clone(), address, patience: job.patience() };
        let deadline = Instant::now() + job.timeout();
        let mut connection = loop {
            match follower.connect().await {
                Err(error) if error.is_transient() && Instant::now() < deadline => sleep(CONNECT_RETRY).await,
                connection => break connection?,
            }
        };
        let join = Request::Join { fingerprint: job.fingerprint(), machine: place };
        connection.call::<_, Result<()>>(&join).await.flatten().context(|| follower.name())?;
        let lifeline = Lifeline { connection, name: follower.name() };
        Ok((follower, lifeline))
    }

    pub async fn take(&self, step: Step) -> Result<Outcome> {
        let mut connection = self.connect().await?;
        let outcome: Result<Outcome> = connection.call(&Request::Take(step)).await.context(|| self.name())?;
        connection.recycle();
        outcome.context(|| self.name())
    }

    async fn connect(&self) -> Result<Connection> {
        self.endpoint.connect(&self.address, Lane::Data, self.patience).await.context(|| self.name())
    }

    fn name(&self) -> String {
        format!("machine {}", self.address)
    }
}

/// The coordinator's end of the connection that lasts for the run.
pub struct Lifeline {
    connection: Connection,
    name: String,
}

impl Lifeline {
    /// Keeps the follower at work, and fails when it goes away.
    pub async fn hold(&mut self) -> Result<()> {
        self.connection.working(pending()).await.context(|| format!("{} has left the run", self.name))
    }

    /// Tells the follower how the run ended. One that can't hear it ends when the connection closes.
    pub async fn release(mut self, verdict: &Result<bool>) {
        const PATIENCE: Duration = Duration::from_secs(5);
        self.connection.set_patience(PATIENCE);
        let _ = self.connection.call::<_, ()>(verdict).await;
    }
}

/// Takes the coordinator's steps until the run ends, and returns its verdict.
pub async fn follow(job: &Job, machines: &[Machine], own: usize) -> Result<bool> {
    let address = machines[own].addresses(0)?.listen;
    let listener = endpoint(job, machines)?.listen(&Address::Tcp(address.clone())).await?;
    // A machine that can't take its share says so to the coordinator, where the user is looking.
    let follower = Following { job, share: Share::new(job), joined: false.into() };
    note(format!("Machine {own} waits for machine 0 on {address}"));
    let (mut connections, mut deadline) = (FuturesUnordered::new(), std::pin::pin!(sleep(job.patience())));
    loop {
        tokio::select! {
            incoming = listener.accept() => connections.push(follower.serve(incoming?)),
            Some(served) = connections.next() => if let Ok(Some(verdict)) = served { return verdict },
            () = &mut deadline, if !follower.joined.get() => if !follower.joined.get() {
                let silence = Error::timeout("machine 0 has not called; do all machines have the same secret?");
                return follower.share.as_ref().map_err(Error::clone).and(Err(silence));
            },
        }
    }
}

struct Following<'a> {
    job: &'a Job,
    share: Result<Share<'a>>,
    joined: std::cell::Cell<bool>,
}

impl Following<'_> {
    /// Serves one connection. The one that lasts for the run gives the verdict; an error ends only the
    /// connection.
    async fn serve(&self, incoming: Incoming) -> Result<Option<Result<bool>>> {
        let mut connection = incoming.greet().await?.establish().await?;
        if !connection.peer_access().covers(Role::Admin) {
            return Ok(None);
        }
        connection.set_patience(self.job.patience());
        while let Some(request) = connection.next_request().await? {
            match (request, &self.share) {
                (Request::Join { fingerprint, machine }, _) if !self.joined.replace(true) => {
                    return Ok(Some(self.attend(connection, fingerprint, machine).await));
                }
                (Request::Take(step), Ok(share)) if self.joined.get() => {
                    let outcome = connection.working(share.take(step)).await?;
                    connection.send(&outcome).await?;
                }
                _ => break,
            }
        }
        Ok(None)
    }

    async fn attend(&self, mut connection: Connection, fingerprint: Hash, machine: usize) -> Result<bool> {
        let fit = match &self.share {
            Err(error) => Err(error.clone()),
            Ok(_) if (fingerprint, machine) == (self.job.fingerprint(), self.job.network.own_machine()) => {
                Ok(())
            }
            Ok(_) => {
                Err(Error::invalid("the machines differ in their workload or options, or --machine is wrong"))
            }
        };
        connection.send(&fit).await?;
        let verdict = connection.recv::<Result<bool>>().await.context(|| "machine 0 has left the run");
        if verdict.is_ok() {
            connection.send(&()).await?;
            // Closing first would discard the answer.
            let _ = tokio::time::timeout(self.job.patience(), connection.closed()).await;
        }
        fit?;
        verdict?.context(|| "the run failed")
    }
}
