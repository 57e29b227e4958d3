# Publishes in flight escape the quota

**Found by** an independent tester of the documented limits (a model).

**Symptom.** Seven trainers with a hung rank took 127 MiB of a store under a quota of 20 MiB, and another team got `Full`.

**Cause.** A publish was checked only at its commit.

**Fix.** A writer opens only if one version of each open writer fits in the quota. That bound is apart from the count of versions, or a trainer that just fits could never publish.

**Test.** `one_version_of_each_open_writer_must_fit`.

**Cost.** An idle writer takes part of that bound. It needs level 2.
