# One wrong bit in `node.json` stopped all of `up`

## Found by

The documents admitted it, and an independent tester (a model) showed it.

## How it showed

A bit flipped in the digit of `format`. The node took its folder for a later release's and refused it, and `up` stopped.

## Cause

The record has no checksum, so nothing told a damaged number from a true one.

## Fix

The record has its format twice, and every later format must too. A number that is one bit from the second, or from 1 or
2 where there is no second, is damage, and the record is mended like any damaged one. A checksum would not do: a later
format may compute it otherwise, and must then be refused and not mended. A bit that lowers the number only has the node
raise it again.

## Test

`one_wrong_bit_in_a_folders_format_is_mended`, in `crates/cli/tests/up.rs`.

## Cost

One more field in format 3.
