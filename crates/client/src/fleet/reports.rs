//! Reporting on one reader: through its host's node, or straight to the leader while there is none that answers
//! and has had the reader listed.

use std::{convert::Infallible, pin::pin, sync::Arc, time::Duration};

use reshard_base::{
    Result,
    timing::{NODE_PATIENCE, READER_REPORTS_EVERY},
};
use reshard_net::{Connection, Lane};
use reshard_session::{Session, expect};
use reshard_wire::{
    Absence,
    message::{LocalRequest, LocalResponse, ReaderReport, Request, Roll},
};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::listing::Target;
use crate::{Store, silence::Silence};

/// How long a reader that closes waits for its node to take its last report. Without that it is listed as dead.
const LAST_REPORT_WITHIN: Duration = Duration::from_millis(500);

struct Reports {
    session: Arc<Session>,
    target: Arc<Target>,
    last: ReaderReport,
    /// The sequence of the last report that this process made itself, until the leader has a later one from the node.
    direct: Option<u64>,
    /// The edit that has that report.
    direct_edit: u64,
    /// If the node hasn't had the reader listed by then, this process reports too.
    due: Instant,
    /// The edits of the target's updates that `last` has.
    traced: u64,
}

/// Reports until the target is closed. A node that isn't known to be silent gets `head_start` to have the reader listed.
pub(super) async fn run(store: Store, first: ReaderReport, target: Arc<Target>, head_start: Duration) {
    let head_start =
        if store.node().is_some_and(|it| it.silence.lasts()) { Duration::ZERO } else { head_start };
    let mut reports = Reports {
        session: store.session().clone(),
        target,
        last: first,
        direct: None,
        direct_edit: 0,
        due: Instant::now() + head_start,
        traced: 0,
    };
    let (target, mut to_node) = (reports.target.clone(), None);
    tokio::select! {
        biased;
        _ = target.is_closed.wait() => {}
        never = reports.keep_reporting(&store, &mut to_node) => match never {},
    }
    reports.close(to_node).await;
}

impl Reports {
    /// `to_node` has the connection to the node while there is one.
    async fn keep_reporting(&mut self, store: &Store, to_node: &mut Option<Connection>) -> Infallible {
        let Some(node) = store.node() else { return self.directly_until(std::future::pending()).await };
        let (endpoint, model) = (&store.session().endpoint, self.last.model.clone());
        let connect = || endpoint.connect(&node.address, Lane::Data, NODE_PATIENCE);
        let mut connected = self.unlisted_until(connect()).await;
        loop {
            if let Ok(connection) = connected.and_then(|connection| connection.trusted_with(Some(&model))) {
                let Err(error) = self.through_node(to_node.insert(connection), &node.silence).await;
                *to_node = None;
                tracing::debug!(%error, "a reader reports without its node");
            }
            let reconnect = async {
                sleep(READER_REPORTS_EVERY).await;
                connect().await
            };
            connected = self.directly_until(reconnect).await;
        }
    }

    /// Tells the leader how the last update went, and that this is no death.
    async fn close(&mut self, to_node: Option<Connection>) {
        let mut last = self.refresh(self.last.roll, true);
        last.course.end = Some(Absence::Closed);
        if self.direct.take().is_some() {
            return self.session.end_reader(last);
        }
        let Some(mut connection) = to_node else { return };
        // A node that found the connection closed as it answered an earlier report would never read this one.
        let tell = async {
            connection.send(&LocalRequest::Report(last).envelope()).await?;
            while let LocalResponse::Heard { .. } = connection.recv::<Result<_>>().await?? {}
            Result::<()>::Ok(())
        };
        _ = timeout(LAST_REPORT_WITHIN, tell).await;
    }

    /// Looks at the target. It must be called after `roll` was heard, since the leader relies on that order.
    fn refresh(&mut self, roll: Roll, has_changed_ways: bool) -> ReaderReport {
        let state = self.target.state.lock();
        let (now, last) = ((state.version(), roll, state.updates.edits), &mut self.last);
        if has_changed_ways || now != (last.version, last.roll, self.traced) {
            (last.sequence, (last.version, last.roll, self.traced)) = (last.sequence + 1, now);
        }
        last.course = state.updates.course();
        drop(state);
        self.last.clone()
    }

    /// Returns only when the node has hung up or refused. It never gives up on a silent node: one that woke up would
    /// take the end of the connection for the reader's.
    async fn through_node(&mut self, connection: &mut Connection, silence: &Silence) -> Result<Infallible> {
        let mut roll = self.introduce(connection).await?;
        let mut has_changed_ways = self.direct.is_some();
        loop {
            connection.send(&LocalRequest::Report(self.refresh(roll, has_changed_ways)).envelope()).await?;
            let patience = if silence.lasts() { Duration::ZERO } else { NODE_PATIENCE };
            let news = async { Ok(timeout(patience, connection.has_news()).await.is_ok()) };
            has_changed_ways = silence.sign(news).await != Ok(true);
            if has_changed_ways {
                self.directly_until(connection.has_news()).await;
                continue;
            }
            let mut period = pin!(sleep(READER_REPORTS_EVERY));
            while roll == self.last.roll {
                tokio::select! {
                    biased;
                    () = connection.has_news() => (roll, _) = self.hear(connection).await?,
                    () = self.target.changed.notified() => break,
                    () = &mut period => break,
                }
            }
        }
    }

    /// Waits until the leader has heard of the reader from this node, which may be out of its reach for ever.
    async fn introduce(&mut self, connection: &mut Connection) -> Result<Roll> {
        let report = LocalRequest::Report(self.refresh(Roll::default(), true));
        connection.send(&report.envelope()).await?;
        loop {
            self.unlisted_until(connection.has_news()).await;
            if let (roll, true) = self.hear(connection).await? {
                return Ok(roll);
            }
            // A node tells a silent reader nothing. The report keeps its sequence, so a direct one outranks it.
            if self.unlisted_until(timeout(READER_REPORTS_EVERY, connection.has_news())).await.is_err() {
                connection.send(&report.envelope()).await?;
            }
        }
    }

    /// Gives the node's last roll call, and whether the leader has had any of its reports of this reader.
    async fn hear(&mut self, connection: &mut Connection) -> Result<(Roll, bool)> {
        let (roll, listed, host) = expect!(connection.recv::<Result<_>>().await??,
            LocalResponse::Heard { roll, listed, host } => (roll, listed, host))?;
        self.last.host = host;
        if listed > 0 {
            _ = self.target.is_listed.set(());
        }
        if self.direct.take_if(|direct| listed > *direct).is_some() {
            self.session.withdraw_reader(self.last.id);
        }
        Ok((roll, listed > 0))
    }

    /// Waits for a node that has yet to have the reader listed, and reports directly once that is due.
    async fn unlisted_until<T>(&mut self, end: impl Future<Output = T>) -> T {
        let mut end = pin!(end);
        if self.direct.is_none()
            && let Ok(output) = timeout_at(self.due, &mut end).await
        {
            return output;
        }
        self.directly_until(end).await
    }

    async fn directly_until<T>(&mut self, end: impl Future<Output = T>) -> T {
        let (mut end, mut news, mut edit) = (pin!(end), self.session.heard(), self.direct_edit);
        loop {
            let heard = *news.borrow_and_update();
            let report = self.refresh(heard.roll, self.direct != Some(self.last.sequence));
            if self.direct.replace(report.sequence) != Some(report.sequence) {
                self.direct_edit = self.session.report_reader(report);
                edit = if edit == 0 { self.direct_edit } else { edit };
            }
            if heard.edit >= edit && edit > 0 {
                _ = self.target.is_listed.set(());
            }
            tokio::select! {
                biased;
                output = &mut end => return output,
                () = self.target.changed.notified() => {}
                _ = news.changed() => {}
                () = sleep(READER_REPORTS_EVERY) => {}
            }
        }
    }
}

impl Drop for Reports {
    fn drop(&mut self) {
        if self.direct.is_some() {
            self.session.withdraw_reader(self.last.id);
        }
    }
}
