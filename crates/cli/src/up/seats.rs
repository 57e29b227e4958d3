//! Which voter each node of a local cluster is.
//!
//! A voter that has lost its folder normally joins under a new id, which takes a leader. Voters that have all just
//! started elect none without its vote. `up` knows that a port is always the same node's, so it gives the node its
//! old id back. To the others it is then a voter whose disk was rolled back, and the usual recovery applies.

use reshard_base::{Context, NodeId, Result};

use super::{
    folder::{Folder, MAX_VOTERS, node_dir},
    ports::address,
};

/// The id of each voter: the one that the newest log lists at its address, or else its folder's.
///
/// A folder that can't be read has none of its own, and its node says why when it starts. Fails if the voters would only
/// wait for an operator.
pub fn voter_ids(folder: &Folder) -> Result<Vec<Option<NodeId>>> {
    let ports = folder.ports.iter().take(MAX_VOTERS);
    let survey = |index| reshard_node::survey(&node_dir(&folder.path, index)).ok();
    let surveys: Vec<_> = (0..ports.len()).map(survey).collect();
    let logs = Vec::from_iter(surveys.iter().flatten().filter_map(|survey| survey.log.as_ref()));
    let newest = logs.iter().max_by_key(|log| log.end);
    let checked = newest.map_or(Ok(()), |newest| newest.check_originals(&logs));
    checked.context(|| format!("cannot start the cluster in {:?}", folder.path))?;
    let seat = |port| newest?.seats.get(&address(port)).copied();
    Ok(ports
        .zip(&surveys)
        .map(|(&port, survey)| seat(port).or(survey.as_ref().map(|survey| survey.id)))
        .collect())
}
