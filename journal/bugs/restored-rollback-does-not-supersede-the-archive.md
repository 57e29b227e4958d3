# A rollback by `archive restore` on a new cluster was undone

## Found by

A tester of the operator's tools (a model).

## How it showed

An operator gave a new cluster the archive, restored step 2 of 4, and pushed it. The next restore gave step 4. The same commands on the first cluster did roll back.

## Cause

A model's first version counts as a copy of its original, so that a job which only reads changes nothing.

## Fix

If the model already archives to that URL, `archive restore` of any but the newest version gives it an origin of its own. So it is no copy, and supersedes what the archive had, as on the first cluster.

The first attempt had the command revert to the restored version. That took the next number, and a test showed it breaking a trainer that restores version 40 and goes on with 41.

A push can't decide this, since every job's end pushes. A restore into a model with no archive stays a copy, so an evaluation of an old version still rolls nothing back.

## Test

`an_older_version_that_a_new_cluster_restores_rolls_the_archive_back_only_if_it_archives_there` in `testing/system/tests/scenarios/archives.rs`.

## Cost

The archive then has two versions of that number, so a restore by that number asks for an id.
