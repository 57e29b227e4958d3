# Setting the archive after a force ended repair from it

## Found by

A tester of the operator's tools (a model), who followed the recipe for a lost majority.

## How it showed

Two of three voters were lost with their stores. The recipe's wait ended after 9 s, before repair had begun, and `configure --archive` then began a new series. The pinned and the pushed version became unreadable, though the bucket had both.

## Cause

Repair knew only the present series. And one unreadable version turned the word `unknown`, for whose end the recipe waits, into `unreadable`.

## Fix

[Repair reads every series](../repair-reads-every-series.md), and `status` says `unknown` until it has tried them.

## Test

`after_a_force_repair_looks_for_a_version_that_only_the_lost_voters_knew_to_be_archived` and the two tests after it in `crates/leader/tests/leader/archives.rs`.

## Cost

See the decision.
