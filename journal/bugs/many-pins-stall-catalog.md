# Many pins silenced the catalog at each sync

**Found by** two independent testers (models), of limits and of the catalog.

**How it showed.** With 8,000 pins, 512 workers read one version, and the catalog answered nobody for a minute.

**Cause.** Each release of a hold compared every version with every pin, on the log's one thread.

**Fix.** Pins are indexed both ways, and each change names the versions that it may have let go. [A catalog with many pins](../ageing.md) has
the measurements.

**Test.** `a_release_takes_no_longer_with_many_pins` in `crates/proto/tests/proto/ageing.rs`.

**Cost.** A second index of the pins, in memory.
