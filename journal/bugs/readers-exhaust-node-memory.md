# Readers' plans took all of a node's memory

## Found by

The documents admitted it, and an independent tester (a model) showed it.

## How it showed

Two readers of a 4 MiB model aborted a node that had 1 GiB. The model was in 2,048 rows, and each wanted 1,023 single
columns.

## Cause

A plan has an entry of some hundred bytes for each pair of boxes that overlap, here two million, and counted against no
budget.

## Fix

The node counts the pairs before it plans, which takes no memory. Plans and the orders for patches are charged to a
budget for as long as they live. A demand that doesn't fit is widened to whole tensors, whose plan is no larger than the
layout, and the reader takes its boxes from those. The read is exact either way.

Refusing with `Full` was rejected, since a right answer can be had. So was a lower limit in the planner itself: that
bounds one plan and not their sum, and would make every host pull more, however much memory it has.

## Test

`python/tests/faults/test_plans.py`.

## Cost

A new demand is matched with the layout twice. A widened one pulls whole tensors, and gets no deltas.
