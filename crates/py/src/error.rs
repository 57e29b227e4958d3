//! The client's errors as Python exceptions.

use std::panic::AssertUnwindSafe;

use futures::FutureExt;
use pyo3::prelude::*;
use reshard_client::{Error, ErrorKind};

mod python {
    pyo3::import_exception!(reshard._errors, InvalidArgument);
    pyo3::import_exception!(reshard._errors, NotFound);
    pyo3::import_exception!(reshard._errors, Conflict);
    pyo3::import_exception!(reshard._errors, Unavailable);
    pyo3::import_exception!(reshard._errors, Timeout);
    pyo3::import_exception!(reshard._errors, Denied);
    pyo3::import_exception!(reshard._errors, Full);
    pyo3::import_exception!(reshard._errors, Lost);
}

pub fn raise(error: Error) -> PyErr {
    let arguments = (error.message.clone(), error.code_name());
    match error.kind {
        ErrorKind::InvalidArgument => python::InvalidArgument::new_err(arguments),
        ErrorKind::NotFound => python::NotFound::new_err(arguments),
        ErrorKind::Conflict => python::Conflict::new_err(arguments),
        ErrorKind::Unavailable => python::Unavailable::new_err(arguments),
        ErrorKind::Timeout => python::Timeout::new_err(arguments),
        ErrorKind::Denied => python::Denied::new_err(arguments),
        ErrorKind::Full => python::Full::new_err(arguments),
        ErrorKind::Lost => python::Lost::new_err(arguments),
    }
}

pub fn invalid(message: impl Into<String>) -> PyErr {
    raise(Error::invalid(message))
}

/// Makes an error of a panic in `work`. PyO3's own exception for one isn't even an `Exception`, so a caller's recovery
/// loop would miss it.
pub async fn without_panics<T>(work: impl Future<Output = T>) -> Result<T, Error> {
    AssertUnwindSafe(work).catch_unwind().await.map_err(|panic| Error::of_panic(&*panic))
}
