# A refused `--overrule-lost` still hid the lost voters' versions

## Found by

An independent tester of the archive's rules (a model), on real nodes and SeaweedFS.

## How it showed

After a force, `configure --archive URL --overrule-lost --retain 0` failed with "retain is at least 1". But the bucket's versions 3 and 4 were marked as removed, and nothing takes a mark back.
The leader has other refusals, such as that of a survivor whose newest version isn't saved. An operator who then turned to the bucket's newest version would get an older one.

## Cause

The command wrote the marks before it asked the catalog.

## Fix

It lists the bucket, sets the archive, and writes the marks last. Until the last mark is there, a job finds two newest versions and asks for an id.
The model remembers which series the force had stopped, so the command can be repeated if the marks fail, or if the archive was set without them.

Checking the catalog's refusals beforehand in the client was weighed. It would have repeated each of them, and missed those that arise in between.

## Test

`a_survivor_that_lags_its_bucket_is_refused_until_it_overrules_that` in `testing/system/tests/scenarios/stored_releases.rs`.

## Cost

One more field in the catalog, for models that have gone on after a force.
