use std::{fmt, io};

use serde::{Deserialize, Serialize};

use crate::{ErrorCode, hide_credentials};

/// The same number on every Unix.
const EIO: i32 = 5;

/// The result of any call in reshard.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Errors, sorted by what the caller should do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ErrorKind {
    /// The call is wrong. Nothing changed; fix the call.
    InvalidArgument,
    /// There is no such model, version, pin or tensor.
    NotFound,
    /// The writer group has ended or was fenced, or the number or name is taken.
    Conflict,
    /// A node or a quorum can't be reached. Try again.
    Unavailable,
    /// Time ran out. A commit's outcome may be unknown: wait again.
    Timeout,
    /// The credential is missing, wrong, revoked or too weak for this call.
    Denied,
    /// A memory or disk budget is used up. Free something or raise the budget.
    Full,
    /// The version was committed, but will never be saved. Its writer is still open: publish again.
    Lost,
}

/// A failure with its kind, and a message that names the cause.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Error {
    /// What to do next.
    pub kind: ErrorKind,
    /// The cause, where programs need more than the kind.
    #[serde(default)]
    pub code: ErrorCode,
    /// What went wrong, for people.
    pub message: String,
}

macro_rules! constructors {
    ($($name:ident => $kind:ident),*) => {$(
        #[doc = concat!("An error of kind [`ErrorKind::", stringify!($kind), "`].")]
        pub fn $name(message: impl Into<String>) -> Self {
            Self::new(ErrorKind::$kind, message)
        }
    )*};
}

impl Error {
    /// What a caller is told of a panic.
    pub fn of_panic(panic: &(dyn std::any::Any + Send)) -> Self {
        let message =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Self::unavailable(format!("reshard has a bug, please report it: {}", message.unwrap_or("a panic")))
    }

    constructors!(invalid => InvalidArgument, not_found => NotFound, conflict => Conflict,
        unavailable => Unavailable, timeout => Timeout, denied => Denied, full => Full, lost => Lost);

    /// An error with no code beyond its kind.
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        Self { kind, code: ErrorCode::General, message: hide_credentials(message.into()) }
    }

    /// Gives the cause a name that programs can match.
    pub fn with_code(self, code: ErrorCode) -> Self {
        Self { code, ..self }
    }

    /// The code's stable name, or the kind's if there is no code.
    pub fn code_name(&self) -> &'static str {
        self.code.name().unwrap_or(match self.kind {
            ErrorKind::InvalidArgument => "invalid_argument",
            ErrorKind::NotFound => "not_found",
            ErrorKind::Conflict => "conflict",
            ErrorKind::Unavailable => "unavailable",
            ErrorKind::Timeout => "timeout",
            ErrorKind::Denied => "denied",
            ErrorKind::Full => "full",
            ErrorKind::Lost => "lost",
        })
    }

    /// Whether the same call may work later with nothing changed by the caller.
    pub fn is_transient(&self) -> bool {
        matches!(self.kind, ErrorKind::Unavailable | ErrorKind::Timeout)
    }

    /// Puts what was being done in front of the message.
    pub fn context(self, what: impl fmt::Display) -> Self {
        Self { message: hide_credentials(format!("{what}: {}", self.message)), ..self }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.message)
    }
}

impl std::error::Error for Error {}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        use io::ErrorKind::*;
        let kind = match error.kind() {
            StorageFull | QuotaExceeded | OutOfMemory | FileTooLarge => ErrorKind::Full,
            _ => ErrorKind::Unavailable,
        };
        let code = if error.raw_os_error() == Some(EIO) { ErrorCode::IoError } else { ErrorCode::General };
        Self::new(kind, error.to_string()).with_code(code)
    }
}

/// Adds [`Error::context`] to results.
pub trait Context<T> {
    /// Puts what was being done in front of the error's message.
    fn context<D: fmt::Display>(self, what: impl FnOnce() -> D) -> Result<T>;
}

impl<T, E: Into<Error>> Context<T> for Result<T, E> {
    fn context<D: fmt::Display>(self, what: impl FnOnce() -> D) -> Result<T> {
        self.map_err(|error| error.into().context(what()))
    }
}
