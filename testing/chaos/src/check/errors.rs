//! A fault may delay or refuse a call, but must not tell a caller that did nothing wrong to fix its call.

use reshard_base::{Error, ErrorKind};

use super::{History, Judge};
use crate::{
    load::Manner,
    models::Model,
    record::{Call, Entry},
    report::Rule,
};

pub fn check(judge: &mut Judge, history: &History) {
    for (entry, call) in &history.calls {
        let Some(error) = error_of(call) else { continue };
        judge.report.checked.failed_calls += 1;
        if !is_fair(history, entry, call, error) {
            judge.blame(
                Rule::Errors,
                history.model,
                entry,
                format_args!("{:?}: {:?}", error.kind, error.message),
            );
        }
    }
}

fn error_of(call: &Call) -> Option<&Error> {
    match call {
        Call::Open { result: Err(error), .. }
        | Call::Published { result: Err(error), .. }
        | Call::Saved { result: Err(error), .. }
        | Call::Reverted { result: Err(error), .. }
        | Call::Latest(Err(error))
        | Call::Versions(Err(error))
        | Call::Resolve { result: Err(error), .. }
        | Call::Read { result: Err(error), .. } => Some(error),
        _ => None,
    }
}

fn is_fair(history: &History, entry: &Entry, call: &Call, error: &Error) -> bool {
    match (error.kind, call) {
        (ErrorKind::Unavailable | ErrorKind::Timeout | ErrorKind::Full, _) => true,
        (ErrorKind::NotFound, Call::Resolve { .. } | Call::Read { .. } | Call::Reverted { .. }) => true,
        // The rules `copies` and `kept` judge whether these are true.
        (ErrorKind::Lost | ErrorKind::NotFound, Call::Saved { .. }) => true,
        (ErrorKind::Conflict, Call::Saved { version, .. })
        | (ErrorKind::Lost, Call::Reverted { to: version, .. }) => {
            history.may_have_forgotten_saving(*version, entry.to)
                || history.was_being_removed(*version, entry.to)
        }
        (ErrorKind::Conflict, Call::Open { .. } | Call::Published { .. }) => true,
        // A client that has seen a version which a forced majority lost is refused the lower one.
        (ErrorKind::Conflict, Call::Latest(_) | Call::Versions(_) | Call::Resolve { .. }) => {
            history.awaits_commit_since_forced(entry)
        }
        (ErrorKind::InvalidArgument, Call::Published { edition, .. }) => {
            // Ranks that give `step` and skip nothing must be put back in step, so they get no such error.
            let out_of_step = match (history.model, Manner::of(edition.launch)) {
                (Model::Adapter, Manner::Plain) => error.message.contains("`step=`"),
                (Model::Adapter, Manner::Careless) => error.message.contains("disagree on `step`"),
                _ => false,
            };
            out_of_step || error.message.contains("meta isn't JSON")
        }
        _ => false,
    }
}
