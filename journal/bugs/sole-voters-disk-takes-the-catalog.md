# A sole voter's disk takes the catalog with it

## Found by

The documents admitted it.

## How it showed

The only voter came back with an empty disk. Both stores had every byte, and no version could be read.

## Cause

The catalog was on that disk alone.

## Fix

None is possible with one voter. The stores' files [don't make a catalog](force-lacks-what-its-survivor-missed.md), and a node that takes each entry before it is acknowledged is a second voter.
The empty voter founds nothing, so no answer is wrong and no file is freed.

## Test

The expected failure `test_a_version_outlives_the_only_voters_disk`.

## Cost

None.
