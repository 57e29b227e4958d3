# Two cut-off keepers still stall hosts that read the same region

## Found by

An independent tester of the fixes to recovery and saving (a model).

## How it showed

Two of four far hosts lost their route to the stores, and all four read the same region. The healthy hosts' syncs took 24 and 36 s.

## Cause

A host [leaves such a keeper](two-cut-off-keepers-stall-their-sites-healthy-hosts.md), and then asks the same host as a relay, for 16 s.

## Fix

**Open**, and not yet tried. Leaving a keeper should also leave its host's other roles.

## Test

`test_healthy_hosts_go_round_two_keepers_that_reach_no_store[0]` is expected to fail.

## Cost

None.
