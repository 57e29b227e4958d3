# A silent lease never yielded to weights that shrink

## Found by

A tester of the stores (a model).

## How it showed

The stores had room for two coded versions of bf16 weights, and a vanished reader kept a third. Every publish got `Full`, and fitted after `reshard release`. With bytes that don't shrink, the lease yielded.

## Cause

The stores forecast their room in the bytes of files, and the leader compared that with the writer's plain lengths, which are half as long again. Repair did the same, and so did a store that judged whether a copy left room for the next deltas.

## Fix

A store that refuses a coded file tells the leader for two minutes what part of the plain length it took. The leader scales the lack by the least such part for that writer group, for a publish and for repair.
A copy from another store is admitted by the length of its file, once that is coded.

Two more miscounts went with it. A put's receipt gave the plain length, so `stored_bytes` was too high. And a full store tried only the fold that seemed to gain most, whose new base may shrink less than the old one. It now tries up to four.

| Option | Why not |
|---|---|
| The length in the refusal itself | An error has only a kind, a code and a text, and repair's refusals take another way. |
| The writer codes the extent to learn its length | The form is the store's decision, and the bytes may be on a device. |
| The mean of the refused files | Too high an estimate stops the trainer for an hour. Too low a one ends a silent lease in vain. |

## Test

`a_lease_yields_to_extents_that_fit_only_since_they_shrink` in `crates/leader/tests/leader/room.rs`, and `a_refusal_tells_how_short_the_file_was_and_a_copy_is_admitted_by_that_length` in `crates/store/src/coded_tests.rs`.

## Cost

One optional field in a heartbeat. An import beside an open trainer still asks for room for its plain bytes, since nothing has read them yet.
