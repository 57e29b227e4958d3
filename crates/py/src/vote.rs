//! A replica's vote on its version.

use pyo3::prelude::*;
use reshard_client::{self as client, Ballot, Move};

use crate::error::raise;

#[pyclass(module = "reshard._native")]
pub struct Vote(client::Vote);

#[pymethods]
impl Vote {
    #[new]
    fn new(rank: usize) -> Self {
        Self(client::Vote::new(rank))
    }

    /// Gives whether the ranks agree, and else the version that this one must catch up with, if any.
    fn count(&mut self, ballots: Vec<(u64, Option<String>, u64)>) -> PyResult<(bool, Option<u64>)> {
        let ballots = ballots.into_iter().map(|(version, asked, model)| Ballot { version, asked, model });
        Ok(match self.0.count(&Vec::from_iter(ballots)).map_err(raise)? {
            Move::Write => (true, None),
            Move::Stay => (false, None),
            Move::CatchUp(version) => (false, Some(version)),
        })
    }

    #[staticmethod]
    fn confirm(versions: Vec<u64>) -> PyResult<()> {
        client::Vote::confirm(&versions).map_err(raise)
    }
}
