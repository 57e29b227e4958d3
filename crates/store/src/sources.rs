//! Asking other stores for what they have of a chain, and checking what they send.

use std::collections::BTreeMap;

use reshard_base::{Error, ErrorKind, checksum, timing::PATIENCE};
use reshard_net::Connection;
use reshard_proto::{
    Seal,
    chain::{Ancestor, Link, State},
    message::{DataRequest, DataResponse},
    salvage::Remains,
};
use reshard_session::{Session, exchange};

use super::fault::Fault;

/// What each store has of each state.
pub(super) type Lineages<'a> = BTreeMap<State, Vec<(&'a str, Ancestor)>>;

/// The stores that a repair asks.
pub(super) struct Sources<'a> {
    session: &'a Session,
    /// Those that haven't failed to answer, best first.
    answering: Vec<&'a str>,
    /// Why a store that may have had more didn't answer.
    silence: Option<String>,
}

impl<'a> Sources<'a> {
    pub fn new(session: &'a Session, addresses: &'a [String]) -> Self {
        Self { session, answering: addresses.iter().map(String::as_str).collect(), silence: None }
    }

    pub fn answering(&self) -> Vec<&'a str> {
        self.answering.clone()
    }

    pub async fn ask(
        &self,
        source: &str,
        request: &DataRequest,
    ) -> Result<(Connection, DataResponse), Fault> {
        let connected = self.session.connect(source, 2 * PATIENCE).await;
        let mut connection = connected.map_err(|error| Fault::Unreachable(error.message))?;
        let response = exchange(&mut connection, request).await.map_err(of_source)?;
        Ok((connection, response))
    }

    /// Asks every store a question to which no bytes follow. A store whose answer `pick` refuses is asked no more.
    async fn ask_all<T>(
        &mut self,
        request: DataRequest,
        pick: impl Fn(DataResponse) -> Option<T>,
    ) -> Vec<(&'a str, T)> {
        let mut answers = Vec::new();
        for source in self.answering() {
            let answer = self.ask(source, &request).await.and_then(|(connection, response)| {
                connection.recycle();
                pick(response).ok_or_else(|| {
                    Fault::Unreachable(format!("the answer of {source} doesn't fit the request"))
                })
            });
            match answer {
                Ok(answer) => answers.push((source, answer)),
                Err(fault) => self.drop_source(source, fault),
            }
        }
        answers
    }

    pub async fn lineages(&mut self, state: State) -> Lineages<'a> {
        let is_valid = |ancestor: &Ancestor| {
            let fits = |link: &Link| link.check().is_ok() && State::of(&link.seal) == ancestor.state;
            ancestor.link.as_ref().is_none_or(fits)
        };
        let pick = |response| match response {
            DataResponse::Lineage(lineage) if lineage.iter().all(is_valid) => Some(lineage),
            _ => None,
        };
        let mut lineages = Lineages::new();
        for (source, lineage) in self.ask_all(DataRequest::Lineage(state), pick).await {
            lineage
                .into_iter()
                .for_each(|known| lineages.entry(known.state).or_default().push((source, known)));
        }
        lineages
    }

    /// What the stores know of a state's seal.
    pub async fn survey(&mut self, State { id, digest }: State) -> Vec<Remains> {
        let pick = |response| match response {
            DataResponse::Remains(Remains::Seal(seal)) if seal.digest() != digest => None,
            DataResponse::Remains(remains) => Some(remains),
            _ => None,
        };
        let answers = self.ask_all(DataRequest::Survey { id, digest }, pick).await;
        answers.into_iter().map(|(_, remains)| remains).collect()
    }

    /// Fills `bytes` from the first store that has the chunk, and tells whether one has.
    pub async fn fetch_chunk(&mut self, seal: &Seal, chunk: usize, bytes: &mut [u8]) -> bool {
        let request = DataRequest::ReadChunk { seal: seal.clone(), chunk: chunk as u32 };
        self.fetch(self.answering(), request, seal.sums[chunk], bytes).await
    }

    /// Fills `bytes` from the first of the holders that has the delta, and tells whether one has.
    pub async fn fetch_delta(&mut self, mut holders: Vec<&str>, link: &Link, bytes: &mut [u8]) -> bool {
        holders.retain(|holder| self.answering.contains(holder));
        self.fetch(holders, DataRequest::ReadDelta(link.clone()), link.sum, bytes).await
    }

    async fn fetch(&mut self, sources: Vec<&str>, request: DataRequest, sum: u64, bytes: &mut [u8]) -> bool {
        for source in sources {
            let read = async {
                let (mut connection, _) = self.ask(source, &request).await?;
                connection.read_payload(bytes).await.map_err(of_source)?;
                connection.recycle();
                match checksum(bytes) == sum {
                    true => Ok(()),
                    false => {
                        Err(Fault::Unreachable(format!("bytes from {source} were damaged on their way")))
                    }
                }
            };
            match read.await {
                Ok(()) => return true,
                Err(Fault::Absent(_)) => {}
                Err(fault) => self.drop_source(source, fault),
            }
        }
        false
    }

    fn drop_source(&mut self, source: &str, fault: Fault) {
        self.silence = Some(Error::from(fault).message);
        self.answering.retain(|other| *other != source);
    }

    /// A part is absent only if every store has answered.
    pub fn give_up(&self, state: State, last: Fault) -> Fault {
        let what = format!("{} can't be repaired: {}", state.id, Error::from(last).message);
        tracing::warn!(silence = self.silence, "{what}");
        match &self.silence {
            Some(why) => Fault::Unreachable(format!("{what}; {why}")),
            None => Fault::Absent(what),
        }
    }
}

/// Sorts an error from talking to another store.
pub(super) fn of_source(error: Error) -> Fault {
    match error.kind {
        ErrorKind::NotFound => Fault::Absent(error.message),
        _ => Fault::Unreachable(error.message),
    }
}
