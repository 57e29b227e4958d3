# The status named a version as lost that a read-only store still served

**Found by** an independent tester of security (a model).

**How it showed.** One holder's disk was read-only, and the other holder was down. `status` said that the version couldn't be read, while
every read was exact. It also called the store "not ready".

**Cause.** A store whose disk fails counts as having no copies, so that repair makes them elsewhere. The status took that for their loss,
and took the hidden inventory for one that hadn't come.

**Fix.** An extent whose only listed copy is on a failing disk is *not reported*: the check fails, the health is `unknown`, and no version
is named. The store is shown as `DISK FAILS`.

**Test.** `a_version_is_not_named_while_a_failing_disk_still_lists_it`, in `crates/proto/tests/proto/restarts.rs`.

**Cost.** The health stays `unknown` until repair has made a copy, or a read has found the listed one damaged.
