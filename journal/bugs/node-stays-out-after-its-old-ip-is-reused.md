# A store stays down after another node has taken its old address

## Open

**Found by** a tester of deployments (a model).

**How it showed.** Nodes advertised names. A store and a voter restarted under a trainer, the voter got the store's old IP address, and the names followed 10 s later. Two minutes on, the store was still down.

That case has since recovered within 2 s in four of four runs, perhaps because the leader now also calls a store back through the other voters. But when a store and a node that only stages swapped addresses in the same way, the store was down 20 s after the names were right, with one voter and with three.

**Cause.** This is from reading the code. The leader believes a store only once it has called it back, with `PeerRequest::Stats` (`Routes::find` in `crates/node/src/catalog/passing.rs`). That request names no store, so the wrong node answers and doesn't hang up. The leader sees the wrong id, but keeps the pooled connection, and so never looks the name up again.

**Proposed fix.** Close a connection on which another node has answered than the one that was meant.

**Test.** None. Any stall that breaks the stale connection also cures the store, so a test that expects the failure could pass on a busy machine.

## The catalog's case, which is fixed

### Found by

An independent tester of deployments (a model).

### How it showed

All nodes restarted with each other's addresses, and their names followed 10 s later. Two minutes on there was no
leader.

### Cause

Connections are pooled by name. One that had reached the wrong node was used again after each refusal, so the name was
never looked up again.

### Fix

Voters' names that are in use are looked up every 5 s in the background, and a pooled connection to an address that the
name has left is closed. A node that is asked for another store refuses and hangs up.

Hanging up alone wouldn't do for the catalog, whose requests don't say which voter they mean. A limit on a connection's
age was simpler, but would stop a running cluster whenever its name server failed. Looking up every peer on the data
lane would mean about a million lookups for each sync of 1,000 hosts.

### Test

`test_the_cluster_returns_once_its_names_are_right` in `python/tests/faults/test_names.py`.

### Cost

One system call for each request to a voter, and one lookup in 5 s for each name in use.
