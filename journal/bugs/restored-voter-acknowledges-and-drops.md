# A once-sole voter's backup acknowledged commits and dropped them

## Found by

The documents admitted it.

## How it showed

A cluster grew from one voter to three. The first was restored from when it was alone, and started while cut off with one new store. It
gave a stale `latest`, acknowledged commits under numbers that were taken, and dropped them when the link was back.

## Cause

A sole voter needed an answer only if its log named two or more other stores. An answer from any caller would do, even from a store
that had seen nothing.

## Fix

It now needs one answer if its log or its URL names any other node. A caller counts only if the log lists its id, or if it has seen a
catalog. A leader also asks every witness again each 10 s, where it used to ask only until the first answer.

## What was tried

At first a caller counted only if it had seen a catalog. Clusters of format 1 then didn't open at new addresses, since their stores
have saved none. So an answer now carries the node's id.

## Test

`a_disk_from_when_it_was_alone_with_one_store_takes_no_new_store_for_a_witness`, in the voter simulation, whose random runs now excuse
only a disk that knows no other node at all. `the_only_voters_backup_is_refused_and_frees_nothing_until_it_is_forced`, among the
scenarios.

## Cost

In a cluster of one voter and one other store, the voter can't restart while that store is down. It takes the store's return, even on
an empty disk, or a force.
