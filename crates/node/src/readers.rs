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
use reshard_wire::message::{DataRequest, LocalRequest, LocalResponse, ReaderReport};
use tokio::time::sleep;

use crate::Node;

/// Reports a reader until it hangs up. If this is dropped instead, the node is stopping and the reader lives on.
pub(crate) async fn serve(node: &Node, connection: &mut Connection, first: ReaderReport) -> Served {
    first.check()?;
    // A reader that is paused goes on where it was, however long it has read nothing.
    connection.set_patience(Duration::MAX);
    let report = ReaderReport { host: node.host.clone(), is_silent: false, ..first };
    let id = report.id;
    let served = converse(node, connection, report).await;
    node.session.withdraw_reader(id);
    served
}

async fn converse(node: &Node, connection: &mut Connection, mut report: ReaderReport) -> Served {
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
        let before = report.clone();
        let is_news = |now: &Heard| now.roll != heard.roll || (listed < before.sequence && now.edit >= edit);
        tokio::select! {
            biased;
            () = connection.has_news() => {
                let request = match connection.next_request::<DataRequest>().await {
                    Ok(Some(request)) => request,
                    Ok(None) => return Ok(()),
                    Err(error) if error.code == ErrorCode::UnknownMessage => return Err(Failure::Refused(error)),
                    Err(error) => return Err(Failure::Broken(error)),
                };
                let DataRequest::Local(LocalRequest::Report(ReaderReport { sequence, version, roll, .. })) = request else {
                    return Err(Error::invalid("this connection carries only a reader's reports").into());
                };
                report = ReaderReport { sequence, version, roll, is_silent: false, ..report };
                silence.set(sleep(READER_SILENT_AFTER));
            }
            // Nothing is sent to a silent reader, whose socket would fill up.
            () = news.wait_for(is_news).map(drop), if !report.is_silent => {}
            () = &mut silence, if !report.is_silent => report.is_silent = true,
        }
        if report != before {
            edit = node.session.report_reader(report.clone());
        }
    }
}
