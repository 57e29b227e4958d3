//! The client's errors as Python exceptions.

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
}

pub fn raise(Error { kind, message }: Error) -> PyErr {
    match kind {
        ErrorKind::InvalidArgument => python::InvalidArgument::new_err(message),
        ErrorKind::NotFound => python::NotFound::new_err(message),
        ErrorKind::Conflict => python::Conflict::new_err(message),
        ErrorKind::Unavailable => python::Unavailable::new_err(message),
        ErrorKind::Timeout => python::Timeout::new_err(message),
        ErrorKind::Denied => python::Denied::new_err(message),
        ErrorKind::Full => python::Full::new_err(message),
    }
}

pub fn invalid(message: impl Into<String>) -> PyErr {
    raise(Error::invalid(message))
}
