//! How a job tells its node to end.

use std::io;

use futures::future::{FutureExt, LocalBoxFuture};
use reshard_base::Result;
use tokio::sync::oneshot;

use crate::runtime;

/// What a node knows when its time is up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ending {
    /// The job has said that it needs nothing of the folder.
    Delete,
    /// The job has said that it needs the folder, or can no longer be heard.
    Keep,
    /// The job has ended without a word.
    Unexplained,
}

/// Ends at SIGINT or SIGTERM.
pub fn by_signal() -> Result<LocalBoxFuture<'static, Ending>> {
    Ok(runtime::stop_signal()?.map(|()| Ending::Unexplained).boxed_local())
}

/// Ends at the first line of standard input, or at its end.
pub fn by_input() -> LocalBoxFuture<'static, Ending> {
    let (sender, ending) = oneshot::channel();
    // The runtime would wait at its end for a read of its own.
    std::thread::spawn(|| {
        let mut line = String::new();
        sender.send(match io::stdin().read_line(&mut line) {
            Ok(0) => Ending::Unexplained,
            Ok(_) if line.trim() == "delete" => Ending::Delete,
            _ => Ending::Keep,
        })
    });
    ending.map(|ending| ending.unwrap_or(Ending::Keep)).boxed_local()
}
