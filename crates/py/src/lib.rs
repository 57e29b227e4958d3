//! The native half of the Python package. `python/reshard` checks arguments and holds the public classes;
//! `python/reshard/_native.pyi` lists what is here.

mod arrays;
mod device;
mod digest;
mod dlpack;
mod error;
mod follower;
mod handle;
mod listing;
mod logs;
mod marks;
mod memory;
mod origins;
mod plain_loans;
mod process;
mod reader;
mod snapshot;
mod storage_fields;
mod storages;
mod store;
mod targets;
mod vote;
mod wait;
mod watched;
mod writer;

#[pyo3::pymodule(gil_used = true)]
mod _native {
    use std::ffi::OsString;

    use pyo3::{prelude::*, types::PyString};

    #[pymodule_export]
    use crate::{
        arrays::Arrays,
        digest::keyed_sum,
        follower::{Follower, engine_admit, engine_proof, engine_token},
        listing::Listing,
        marks::Marks,
        process::shut_down,
        reader::{Checked, Held, Reader, Staged, Version},
        store::{Store, check_pin, check_version_name},
        targets::{refuse_mapped_twice, refuse_overlap},
        vote::Vote,
        wait::{Canceller, check_cancelled},
        writer::{Commit, Writer, draw_launch},
    };

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");

    /// For the errors that the Python half makes itself.
    #[pyfunction]
    fn hide_credentials(text: &Bound<'_, PyString>) -> String {
        reshard_client::Error::invalid(text.to_string_lossy()).message
    }

    /// Gives the heap's free pages back to the kernel.
    #[pyfunction]
    fn trim_heap(py: Python<'_>) {
        py.detach(reshard_memory::trim_heap);
    }

    /// Runs the `reshard` command, and returns its exit code.
    #[pyfunction]
    fn main(py: Python<'_>, args: Vec<OsString>, program: Vec<OsString>) -> u8 {
        py.detach(|| reshard_cli::main(args, program))
    }
}
