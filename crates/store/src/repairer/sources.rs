//! Asking other stores for what they have of a chain, and checking what they send.

use std::{collections::BTreeMap, time::Duration};

use futures::FutureExt;
use reshard_base::{
    Error, ErrorKind, checksum,
    timing::{PATIENCE, SOURCE_ANSWERS_WITHIN},
};
use reshard_plan::CHUNK_BYTES;
use reshard_session::{Callee, Load, PeerCall, Session, expect};
use reshard_transfer::fetch::{Fetch, Source};
use reshard_wire::{
    Seal,
    chain::{Ancestor, Link, State},
    message::{StoreRequest, StoreResponse},
    salvage::{Remains, Scraps},
};
use tokio::time::{Instant, timeout};

use super::copying::Copying;
use crate::{fault::Fault, share::Traffic};

/// A source that sends more slowly than this is given up on, if the bytes can be had elsewhere.
const MIN_BYTES_PER_S: f64 = 2e6;
/// How much of a whole extent is read between two looks at the store's traffic.
const SLICE_BYTES: usize = 128 << 10;

/// Why a chain is copied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    /// The sources are the only way to the bytes, so the last one gets all the time that it needs.
    Repair,
    /// A writer waits, and has the bytes too.
    HandOver,
}

/// What each store has of each state.
pub(super) type Ancestries<'a> = BTreeMap<State, Vec<(&'a str, Ancestor)>>;

/// The stores that a repair asks.
pub(super) struct Sources<'a> {
    session: &'a Session,
    copying: &'a Copying,
    pub purpose: Purpose,
    /// Those that haven't failed to answer, best first.
    answering: Vec<&'a str>,
    /// Why a store that may have had more didn't answer.
    silence: Option<String>,
}

impl<'a> Sources<'a> {
    pub fn new(
        session: &'a Session,
        copying: &'a Copying,
        addresses: &'a [String],
        purpose: Purpose,
    ) -> Self {
        let mut answering = Vec::from_iter(addresses.iter().map(String::as_str));
        answering.sort_by_key(|source| copying.is_shunned(source));
        Self { session, copying, purpose, answering, silence: None }
    }

    /// Waits for a source to answer or to send this many bytes. A source's keepalives don't put the deadline off.
    pub async fn in_time<T>(
        &self,
        source: &str,
        bytes: usize,
        wait: impl Future<Output = reshard_base::Result<T>>,
    ) -> Result<T, Fault> {
        self.within(time_for(bytes), source, wait).await
    }

    async fn within<T>(
        &self,
        limit: Duration,
        source: &str,
        wait: impl Future<Output = reshard_base::Result<T>>,
    ) -> Result<T, Fault> {
        unless_last(self.last_resort(), limit, source, wait).await.map_err(of_source)
    }

    /// The source that gets all the time that it needs.
    fn last_resort(&self) -> Option<&'a str> {
        self.answering.last().copied().filter(|_| self.purpose == Purpose::Repair)
    }

    /// Waits for a sync to pass, unless the copying is a part of that.
    pub async fn give_way(&self, traffic: &Traffic) {
        if self.purpose == Purpose::Repair {
            traffic.give_way().await;
        }
    }

    /// Reads a whole extent, and gives its chunks' checksums. The source isn't blamed for the time that it gives way.
    pub async fn read_extent(
        &self,
        (source, call): (&str, &mut PeerCall),
        traffic: &Traffic,
        bytes: &mut [u8],
    ) -> Result<Vec<u64>, Fault> {
        let (limit, mut took, mut sums) = (time_for(bytes.len()), Duration::ZERO, Vec::new());
        for chunk in bytes.chunks_mut(CHUNK_BYTES) {
            for slice in chunk.chunks_mut(SLICE_BYTES) {
                self.give_way(traffic).await;
                let began = Instant::now();
                self.within(limit.saturating_sub(took), source, call.read_payload(slice)).await?;
                took += began.elapsed();
            }
            sums.push(checksum(chunk));
        }
        self.copying.note_rate(bytes.len(), took);
        Ok(sums)
    }

    pub fn answering(&self) -> Vec<&'a str> {
        self.answering.clone()
    }

    /// Asks these sources in turn, for as long as the caller wants more answers.
    pub fn ask_each(&self, sources: &[&str], request: StoreRequest) -> Fetch<'a, (PeerCall, StoreResponse)> {
        let (&Self { session, copying, purpose, .. }, last_resort) = (self, self.last_resort());
        let is_whole = matches!(request, StoreRequest::ReadExtent { .. });
        let (yields, load) = (
            is_whole && purpose == Purpose::Repair,
            if is_whole { Load::BACKGROUND } else { Load::MESSAGES },
        );
        let sources =
            sources.iter().filter_map(|source| self.answering.iter().find(|it| *it == source)).copied();
        let begin = move |source: &'a str, request: StoreRequest| async move {
            let opened =
                PeerCall::open_for(session, &session.way_to(source), Callee::Store, load, 2 * PATIENCE).await;
            let mut call = opened.map_err(|error| Error::unavailable(error.message))?;
            if yields && let Some(bytes) = copying.window(call.round_trip().least) {
                call.limit_window(bytes);
            }
            let response = unless_last(last_resort, time_for(0), source, call.begin(&request)).await?;
            Ok(Some((call, response)))
        };
        Fetch::new(sources.map(Source::store), move |source, _| {
            begin(source.address, request.clone()).boxed()
        })
    }

    /// Asks every store a question to which no bytes follow. A store whose answer `pick` refuses is asked no more.
    async fn ask_all<T>(
        &mut self,
        request: StoreRequest,
        pick: impl Fn(StoreResponse) -> Option<T>,
    ) -> Vec<(&'a str, T)> {
        let (mut answers, mut fetch) = (Vec::new(), self.ask_each(&self.answering, request));
        while let Some((Source { address: source, .. }, answer)) = fetch.next().await {
            let answer = answer.map_err(of_source).and_then(|(call, response)| {
                call.finish();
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

    pub async fn ancestries(&mut self, state: State) -> Ancestries<'a> {
        let is_valid = |ancestor: &Ancestor| {
            let fits = |link: &Link| link.check().is_ok() && State::of(&link.seal) == ancestor.state;
            ancestor.link.as_ref().is_none_or(fits)
        };
        let pick = |response| match response {
            StoreResponse::Ancestry(ancestry) if ancestry.iter().all(is_valid) => Some(ancestry),
            _ => None,
        };
        let mut ancestries = Ancestries::new();
        for (source, ancestry) in self.ask_all(StoreRequest::Ancestry(state), pick).await {
            ancestry
                .into_iter()
                .for_each(|known| ancestries.entry(known.state).or_default().push((source, known)));
        }
        ancestries
    }

    /// What the stores know of a state's seal.
    pub async fn survey(&mut self, State { id, digest }: State) -> Vec<Remains> {
        let pick = |response| match response {
            StoreResponse::Remains(Remains::Seal(seal)) if seal.digest() != digest => None,
            StoreResponse::Remains(remains) => Some(remains),
            _ => None,
        };
        let answers = self.ask_all(StoreRequest::Survey { id, digest }, pick).await;
        answers.into_iter().map(|(_, remains)| remains).collect()
    }

    /// Fills `bytes` from the first store that has the chunk, and tells whether one has.
    pub async fn fetch_chunk(&mut self, seal: &Seal, chunk: usize, bytes: &mut [u8]) -> bool {
        let request = StoreRequest::ReadChunk { seal: seal.clone(), chunk: chunk as u32 };
        self.fetch(self.answering(), request, seal.sums[chunk], bytes).await
    }

    /// Fills `bytes` from the first of the holders that has the delta, and tells whether one has.
    pub async fn fetch_delta(&mut self, holders: Vec<&str>, link: &Link, bytes: &mut [u8]) -> bool {
        self.fetch(holders, StoreRequest::ReadDelta(link.clone()), link.sum, bytes).await
    }

    /// What is left on each of the holders of the `len` bytes that the request names.
    pub async fn fetch_scraps(
        &mut self,
        holders: Vec<&'a str>,
        request: StoreRequest,
        len: usize,
    ) -> Vec<(&'a str, Scraps)> {
        let (mut found, mut fetch) = (Vec::new(), self.ask_each(&holders, request));
        while let Some((Source { address: source, .. }, answer)) = fetch.next().await {
            let read = async {
                let (mut call, response) = answer.map_err(of_source)?;
                let doubtful =
                    expect!(response, StoreResponse::Scraps { doubtful } => doubtful).map_err(of_source)?;
                let mut bytes = vec![0; len];
                self.in_time(source, bytes.len(), call.read_payload(&mut bytes)).await?;
                call.finish();
                Ok(Scraps { doubtful, bytes })
            };
            match read.await {
                Ok(scraps) => found.push((source, scraps)),
                Err(Fault::Absent(_)) => {}
                Err(fault) => self.drop_source(source, fault),
            }
        }
        found
    }

    async fn fetch(&mut self, sources: Vec<&str>, request: StoreRequest, sum: u64, bytes: &mut [u8]) -> bool {
        let mut fetch = self.ask_each(&sources, request);
        while let Some((Source { address: source, .. }, answer)) = fetch.next().await {
            let read = async {
                let (mut call, _) = answer.map_err(of_source)?;
                self.in_time(source, bytes.len(), call.read_payload(bytes)).await?;
                call.finish();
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

    /// Asks a source that has failed no more.
    pub fn drop_source(&mut self, source: &str, fault: Fault) {
        self.copying.shun(source);
        self.silence = Some(Error::from(fault).message);
        self.answering.retain(|other| *other != source);
    }

    /// Whether they are all the stores that may have some of the chain, and each has answered.
    pub fn are_all_heard(&self) -> bool {
        self.purpose == Purpose::Repair && self.silence.is_none()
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

/// Gives a wait for a source a deadline, unless that source is the last resort.
async fn unless_last<T>(
    last_resort: Option<&str>,
    limit: Duration,
    source: &str,
    wait: impl Future<Output = reshard_base::Result<T>>,
) -> reshard_base::Result<T> {
    if last_resort == Some(source) {
        return wait.await;
    }
    let late = |_| Err(Error::unavailable(format!("{source} didn't answer in time")));
    timeout(limit, wait).await.unwrap_or_else(late)
}

fn time_for(bytes: usize) -> Duration {
    SOURCE_ANSWERS_WITHIN + Duration::from_secs_f64(bytes as f64 / MIN_BYTES_PER_S)
}

/// Sorts an error from talking to another store.
pub(super) fn of_source(error: Error) -> Fault {
    match error.kind {
        ErrorKind::NotFound => Fault::Absent(error.message),
        _ => Fault::Unreachable(error.message),
    }
}

#[cfg(test)]
mod tests {
    use reshard_net::{Endpoint, Url};
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_the_last_source_of_a_repair_may_take_for_ever_and_one_that_failed_comes_last() {
        let url = Url::from_secret(vec!["127.0.0.1:1".into()], true, b"a secret for this test");
        let session = Session::new(Endpoint::new(&url).unwrap(), true, None);
        let (copying, addresses) = (Copying::default(), ["a", "b"].map(String::from));
        let sources = |purpose| Sources::new(&session, &copying, &addresses, purpose);
        let waits_for = async |purpose, source| {
            let trickle = async {
                sleep(Duration::from_secs(100)).await;
                Ok(())
            };
            sources(purpose).in_time(source, 32 << 20, trickle).await.is_ok()
        };
        assert!(!waits_for(Purpose::HandOver, "b").await && !waits_for(Purpose::Repair, "a").await);
        assert!(waits_for(Purpose::Repair, "b").await);
        sources(Purpose::Repair).drop_source("a", Fault::Unreachable(String::new()));
        assert_eq!(sources(Purpose::Repair).answering(), ["b", "a"]);
    }
}
