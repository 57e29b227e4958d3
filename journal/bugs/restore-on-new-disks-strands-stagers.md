# After a restore onto new disks, stagers refused the catalog and gave no reason

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A backup from before two forces was restored onto new disks. Every stager stayed out, also after a restart, and even a new reader on its host timed out.
`status --check` passed. The stager logged only that it could reach no leader, and the reader's error named no cause.

## Cause

A force opens the era after the last that its own folder or a store knows. [The earlier fix](ops-older-restore-strands-stagers.md) keeps those nodes' `seen` files,
and new disks have none. So the force opened era 1, and the stagers, which had saved era 2, rightly refused a catalog whose numbers are lower than those that their readers have.

## Fix

- In the guide's restore, a forced voter with no `seen` borrows it from the stager that saved it last. The force then passes every era that this stager has seen.
- A session remembers that a leader refused it for its history, until one answers. The node logs that. It also gives it to its clients when they ask for the voters,
  as idle ones do every 2 s, and their timeouts name it. A client without a network may name its own failure to connect instead.
- The guide has a way out for a stager that is refused all the same.

## Still open

The force doesn't hear stagers or clients by itself. They stay out if the restore borrows no `seen`, or one from a stager that missed the later forces. No answer is wrong.

Two fixes were considered, and not made:

- The leader could force again when a stager shows a later era. But a stager's credential isn't trusted to stop a voter, and two live catalogs must not outbid each other.
- The node could fail its readers' holds. They would then go round it, and one that waits with `after=` would follow a catalog with lower numbers, with no error at all.

## Test

In `python/tests/faults/test_full_restores.py`, `test_a_stager_joins_a_cluster_that_is_restored_onto_new_disks`, whose case without the borrowed file is expected to fail, and
`test_a_stager_that_refuses_a_restored_catalog_says_why_and_so_does_its_reader`. The guide's own commands run in
`scripts/recipes a_backup_from_before_two_forces_is_restored_onto_new_disks_then_the_leader`.

## Cost

A restore onto new disks logs in to each inference host, and trusts one stager's file for the size of the leap.

## How it ended

Copies alone now [found a new cluster](../restoring.md). A stager gets the new URL and forgets what it has seen, so nothing is borrowed.
`test_a_stager_that_has_seen_later_forces_joins_a_cluster_that_is_restored_onto_new_disks` checks it.
