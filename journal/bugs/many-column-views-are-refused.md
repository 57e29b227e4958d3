# 24,000 column views of one buffer were refused

## Found by

An independent tester of release 0.3.0 (a model), from reading.

## How it showed

A read into that many columns of one array failed after 10 s, since they "interleave too intricately".

## Cause

Every two destinations whose ranges of addresses cross were compared, within a budget of 2<sup>28</sup> steps. All columns of
one buffer cross, so the steps grew with the square of their number.

## Fix

The destinations are first divided into parts that can't meet: by address, or by their columns if memory is taken as rows of
one of their strides. Each part is divided again, and only what is left is compared in pairs. Columns, slices of the last axis
and grids of blocks all come apart completely, for the price of a few sorts.

A larger budget would only have moved the limit, and made the wait longer. Views with unrelated strides can still exhaust it.

## Test

`crates/plan/tests/interleaving.rs` has 100,000 views in four patterns, and compares random boxes with a count of each byte's uses.

## Cost

A few more passes over the list of destinations, each time that they are checked.
