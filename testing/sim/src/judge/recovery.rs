//! Promise 4 for old disks, beyond Raft: state that is rebuilt from a disk is the cluster's state.

use reshard_catalog::Catalog;
use reshard_wire::ClusterStatus;

use super::saving;

/// The voter has rebuilt its catalog from whatever snapshot its disk had, and the encoded entries after it.
pub fn takes_office(own: &Catalog, committed: &Catalog) {
    require!(Recovery, own == committed, "a new leader's catalog isn't the committed one");
}

/// Stores that came back with less than they had must not be counted as if they had it.
pub(super) fn misreport(status: &ClusterStatus, catalog: &Catalog) -> Option<String> {
    let mut real = [0; 3];
    catalog.extents().for_each(|(id, placed)| real[saving::good_hosts(id, placed).len().min(2)] += 1);
    let reported = [status.extents_with_no_copy, status.extents_with_one_copy];
    (reported != real[..2]).then(|| format!("extents with 0 and 1 copies: {reported:?}, but really {real:?}"))
}
