//! Taking the reports of this host's readers, and passing the leader's roll calls on to them.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

use std::time::Duration;

use futures::FutureExt;
use reshard_base::{Error, ErrorCode, timing::READER_SILENT_AFTER};
use reshard_net::Connection;
use reshard_session::{
    Heard,
    serve::{Failure, Served, reply},
};
use reshard_wire::{
    Absence,
    message::{DataRequest, LocalRequest, LocalResponse, ReaderReport},
};
use tokio::time::{Instant, sleep};

use crate::Node;

/// Reports a reader until it hangs up. If this is dropped instead, the node is stopping and the reader lives on.
pub(crate) async fn serve(node: &Node, connection: &mut Connection, first: ReaderReport) -> Served {
    first.check()?;
    // A reader that is paused goes on where it was, however long it has read nothing.
    connection.set_patience(Duration::MAX);
    let mut report = ReaderReport { host: node.host.clone(), is_silent: false, ..first };
    let mut heard_at = Instant::now();
    let served = converse(node, connection, &mut report, &mut heard_at).await;
    let has_closed = report.course.end.is_some();
    report.course.age_by(heard_at.elapsed());
    report.course.end.get_or_insert(Absence::Died);
    node.session.end_reader(report);
    if has_closed { reply(connection, LocalResponse::Done, &[]).await } else { served }
}

/// Keeps `report` up to date, and returns once it is the reader's last.
async fn converse(
    node: &Node,
    connection: &mut Connection,
    report: &mut ReaderReport,
    heard_at: &mut Instant,
) -> Served {
    let mut news = node.session.heard();
    // The edit that has the reader's last report, and the sequence of the last that the leader has.
    let (mut edit, mut listed) = (node.session.report_reader(report.clone()), 0);
    let mut silence = Box::pin(sleep(READER_SILENT_AFTER));
    loop {
        let heard = *news.borrow();
        if heard.edit >= edit {
            listed = report.sequence;
        }
        let host = node.host.clone();
        reply(connection, LocalResponse::Heard { roll: heard.roll, listed, host }, &[]).await?;
        let state = |report: &ReaderReport| (report.sequence, report.is_silent);
        let before = state(report);
        let is_news = |now: &Heard| now.roll != heard.roll || (listed < before.0 && now.edit >= edit);
        tokio::select! {
            biased;
            () = connection.has_news() => {
                let request = match connection.next_request::<DataRequest>().await {
                    Ok(Some(request)) => request,
                    Ok(None) => return Ok(()),
                    Err(error) if error.code == ErrorCode::UnknownMessage => return Err(Failure::Refused(error)),
                    Err(error) => return Err(Failure::Broken(error)),
                };
                let DataRequest::Local(LocalRequest::Report(told)) = request else {
                    return Err(Error::invalid("this connection carries only a reader's reports").into());
                };
                told.check()?;
                let ReaderReport { sequence, version, roll, course, .. } = told;
                *report = ReaderReport { sequence, version, roll, course, is_silent: false, ..std::mem::take(report) };
                *heard_at = Instant::now();
                if report.course.end.is_some() {
                    return Ok(());
                }
                silence.set(sleep(READER_SILENT_AFTER));
            }
            // Nothing is sent to a silent reader, whose socket would fill up.
            () = news.wait_for(is_news).map(drop), if !report.is_silent => {}
            () = &mut silence, if !report.is_silent => report.is_silent = true,
        }
        if state(report) != before {
            report.course.age_by(std::mem::replace(heard_at, Instant::now()).elapsed());
            edit = node.session.report_reader(report.clone());
        }
    }
}
