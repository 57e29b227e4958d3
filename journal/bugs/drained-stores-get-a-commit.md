# A version committed on two drained stores

**Found by** two independent testers (models), of the operator's tools and of the stores.

**How it showed.** A publish was on its way to two stores over a slow link. Both were drained, and both commands said "can be removed". The
version then committed with both copies there, and went with the hosts.

**Cause.** An extent shows at the leader only with its receipt, and the leader didn't look at `draining` when it committed. `drain` only
waited a second longer, in the hope that the receipt would come.

**Fix.** A draining holder is misplaced, so the leader has the writer store that copy again. The catalog itself can't refuse the commit,
since old logs have such commits and must replay alike. Two more of the kind: a copy that repair was making *to* the store didn't count
against it, and now does. And `drain` took a node that was missing from the status, or whose drain someone had undone, for drained. It now
fails with `Conflict`.

**Test.** `a_copy_on_a_store_that_was_drained_meanwhile_is_sent_back` in `crates/proto/tests/proto/commits.rs`, and
`a_store_is_not_drained_while_repair_copies_to_it` in `crates/proto/tests/proto/restarts.rs`.

**Cost.** A publish that meets a drain sends those extents twice. With too few other stores it waits for them, where it used to commit.
