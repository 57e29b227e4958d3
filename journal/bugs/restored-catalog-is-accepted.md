# Restored voters were refused only at first

## Found by

Two independent testers (models), of the operator's tools and of the catalog.

## How it showed

All three voters were restored from backups. Stores refused the old catalog until they restarted, or until its log had grown as long as
the lost one. They then freed a pinned version, and one client read two contents for version 2.

## Cause

A stamp was a line and a length, and only a sole voter opened a new line. A node also didn't save a stamp that had only grown.

## Fix

[Naming each leader's entries](../named-reigns.md). A leader that lacks what a store has seen now stops, and says to force a majority.
Nodes save every stamp, without a sync if it has only grown.

## Test

`a_client_refuses_an_older_catalog_however_long_that_grows`, among the scenarios.
`restored_voters_stop_when_they_meet_a_store_however_long_their_log_has_grown`, in the voter simulation.
`each_stamp_is_kept_and_one_of_an_earlier_reign_never_returns`, in `seen.rs`.

## Cost

One more commit in each election, and up to 1 s after one that counted a restarted voter, if a store drops packets. Each call and reply
is up to 9 bytes longer. Snapshots and `seen` have a field more.
