# Two cut-off keepers still stall hosts that read the same region

## Found by

An independent tester of the fixes to recovery and saving (a model).

## How it showed

Two of four far hosts lost their route to the stores, and all four read the same region. The healthy hosts' syncs took 24 and 36 s.

## Cause

A host [leaves such a keeper](two-cut-off-keepers-stall-their-sites-healthy-hosts.md), and then asks the same host as a relay, for 16 s.

## Fix

A host that finds a keeper cut off leaves it as a relay too, and cancels its requests to that relay.

The script of the earlier bug, whose hosts read different regions, was reported to fail again. In seven runs before this fix its healthy hosts took 8.2 to 8.4 s, so that report is unexplained.

## Test

`test_healthy_hosts_go_round_two_keepers_that_reach_no_store[0]`, which was an expected failure, and the scheduler's `a_keeper_that_is_cut_off_is_left_as_a_relay_too`.

## Cost

None. Each sync still has to find such keepers out. A later tester (a model) measured 16.1 s in six of six sparse syncs, and 8.2 s in five of six dense ones.
