# A force on a copy stopped the healthy cluster

## Found by

An independent tester who followed leads from reading the code (a model).

## How it showed

`force-majority` was rehearsed on a copy of a voter's folder. The copy called the addresses in its log, the real voters heard of a
later era, and they stopped for good. When the copy ran on the voter's own host, the stores followed it and freed a pinned version.

## Cause

Any account of a later era barred every voter, and a forced voter showed its era from its first answer on.

## Fix

A forced voter now answers as a mere store until it has led. Before that it asks the voters that it has written off, and those that the
stores name. If enough of them answer to go on without it, the force is void: the voter saves that, and waits for an operator. It must
be saved, or a service manager would restart the copy until it met a moment with the real voters down.

A copy on another host exits even sooner, since its original answers. One that has led out of reach is
[weighed as a rumour](forced-drill-with-new-voters-stops-the-real-cluster.md) when it comes into reach.

## What was tried

Having the command itself ask was dropped on paper: it has no URL, and the voters may return between the command and the start. So was
dropping the forced log and joining the others, which would destroy the best log if the others only seem to work.

## Test

`test_a_force_on_a_backup_is_void_while_the_cluster_has_a_majority` in `python/tests/faults/test_copied_folders.py`. In the voter
simulation, `a_force_on_a_copy_is_void_while_the_voters_have_a_majority` and
`a_forced_copy_that_has_led_apart_stops_nobody_when_it_comes_within_reach`.

## Cost

A forced voter's first start waits up to 4 s more for addresses that drop packets. A force that starts at the voter's own address while
the others are out of reach still replaces them when they meet. Nothing tells that from the force that an operator means.
