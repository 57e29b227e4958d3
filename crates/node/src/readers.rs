//! Taking the reports of this host's readers, and passing the leader's roll calls on to them.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

use std::{
    os::fd::{AsFd, OwnedFd},
    time::Duration,
};

use futures::FutureExt;
use parking_lot::Mutex;
use reshard_base::{
    Error,
    timing::{LAST_REPORT_WITHIN, READER_SILENT_AFTER, READERS_LEAVE_WITHIN},
};
use reshard_net::Connection;
use reshard_proto::{
    HoldId,
    message::{DataRequest, DataResponse, ReaderReport},
};
use reshard_session::{
    Heard,
    serve::{Failure, Served, reply},
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::Node;

/// How often a node that stops looks which readers still have their claims.
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// The end of a node's reports.
#[derive(Default)]
pub(crate) struct Parting {
    /// Each conversation has a receiver.
    has_begun: watch::Sender<bool>,
    /// The readers that the node has hung up on, each with its claim.
    readers: Mutex<Vec<(u64, HoldId)>>,
}

/// Hangs up on the readers, and tells the leader of those that end together with the node. Nobody else may be left to.
///
/// A reader gives its claim up when it ends, or once the leader has its own report, which the node's word can't undo.
pub(crate) async fn part_with_all(node: &Node) {
    let Node { session, parting, .. } = node;
    let follow = async {
        // A claim whose file was deleted says nothing of its reader.
        let traceable = match parting.has_begun.is_closed() {
            true => None,
            false => session.claims_in_use().await,
        };
        parting.has_begun.send_replace(true);
        parting.has_begun.closed().await;
        let mut left = std::mem::take(&mut *parting.readers.lock());
        left.retain(|(_, claim)| traceable.as_ref().is_some_and(|it| it.contains(claim)));
        while !left.is_empty() {
            sleep(LOOK_EVERY).await;
            let Some(claimed) = session.claims_in_use().await else { return };
            let gone = left.extract_if(.., |(_, claim)| !claimed.contains(claim));
            gone.for_each(|(id, _)| session.withdraw_reader(id));
        }
    };
    _ = timeout(READERS_LEAVE_WITHIN, follow).await;
    _ = timeout(LAST_REPORT_WITHIN, session.readers_reported()).await;
}

/// Why a conversation has ended without an error.
enum End {
    ReaderLeft,
    NodeStops { claim: Option<HoldId> },
}

fn stopping() -> Failure {
    Failure::Broken(Error::unavailable("the node is stopping"))
}

/// Reports a reader until it hangs up. If this is dropped instead, the node is stopping and the reader lives on.
pub(crate) async fn serve(node: &Node, connection: &mut Connection, first: ReaderReport) -> Served {
    first.check()?;
    let mut parting = node.parting.has_begun.subscribe();
    if *parting.borrow() {
        return Err(stopping());
    }
    // A reader that is paused stays listed, however long it reads nothing.
    connection.set_patience(Duration::MAX);
    let claim = Some(node.session.next_claim_id(&first.model));
    let report = ReaderReport { host: node.host.clone(), is_silent: false, claim, ..first };
    let id = report.id;
    let served = converse(node, connection, report, &mut parting).await;
    if let Ok(End::NodeStops { claim }) = served {
        node.parting.readers.lock().extend(claim.map(|claim| (id, claim)));
        return Err(stopping());
    }
    node.session.withdraw_reader(id);
    served.map(drop)
}

/// The descriptors that keep the reader listed if this node dies, or none if they can't be made.
async fn make_claim(node: &Node, shares_network: bool, report: &ReaderReport) -> Vec<OwnedFd> {
    let Some(id) = report.claim else { return Vec::new() };
    node.session.claim_descriptors(id, shares_network).await.ok().flatten().unwrap_or_default()
}

async fn converse(
    node: &Node,
    connection: &mut Connection,
    mut report: ReaderReport,
    parting: &mut watch::Receiver<bool>,
) -> Result<End, Failure> {
    let mut news = node.session.heard();
    // The edit that has the reader's last report, and the sequence of the last that the leader has.
    let (mut edit, mut listed) = (node.session.report_reader(report.clone()), 0);
    let mut silence = Box::pin(sleep(READER_SILENT_AFTER));
    let (mut lifeline, shares_network) = (node.session.shared_lifeline(), connection.peer_shares_network());
    let mut claim = make_claim(node, shares_network, &report).await;
    if claim.is_empty() {
        report.claim = None;
        edit = node.session.report_reader(report.clone());
    }
    loop {
        if lifeline != node.session.shared_lifeline() && shares_network {
            lifeline = node.session.shared_lifeline();
            claim = make_claim(node, shares_network, &report).await;
        }
        let heard = *news.borrow();
        if heard.edit >= edit {
            listed = report.sequence;
        }
        let host = node.host.clone();
        reply(
            connection,
            DataResponse::Heard { claim: claim.len() as u8, roll: heard.roll, listed, host },
            &[],
        )
        .await?;
        for descriptor in claim.drain(..) {
            connection.send_fd(descriptor.as_fd()).await.map_err(Failure::Broken)?;
        }
        let before = report.clone();
        let is_news = |now: &Heard| now.roll != heard.roll || (listed < before.sequence && now.edit >= edit);
        tokio::select! {
            biased;
            () = connection.has_news() => {
                let Some(request) = connection.next_request().await.map_err(Failure::Broken)? else {
                    return Ok(End::ReaderLeft);
                };
                let DataRequest::Report(ReaderReport { sequence, version, roll, .. }) = request else {
                    return Err(Error::invalid("this connection carries only a reader's reports").into());
                };
                report = ReaderReport { sequence, version, roll, is_silent: false, ..report };
                silence.set(sleep(READER_SILENT_AFTER));
            }
            () = parting.wait_for(|has_begun| *has_begun).map(drop) => return Ok(End::NodeStops { claim: report.claim }),
            // Nothing is sent to a silent reader, whose socket would fill up.
            () = news.wait_for(is_news).map(drop), if !report.is_silent => {}
            () = &mut silence, if !report.is_silent => report.is_silent = true,
        }
        if report != before {
            edit = node.session.report_reader(report.clone());
        }
    }
}
