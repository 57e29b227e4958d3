# A store that was once displaced stayed so

**Found by** an independent tester of disks and mount points (a model).

**How it showed.** When its disk was later replaced, its old id was never forgotten, and `status --check` never passed.

**Cause.** Only registering clears the mark, and a store that came back at its own address didn't register.

**Fix.** A displaced store registers again.

**Test.** `a_displaced_store_that_returns_to_its_own_address_loses_the_mark`, in `crates/proto/tests/proto/upkeep.rs`.

**Cost.** None.
