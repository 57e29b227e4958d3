# A new layout passes a new infinity, or refuses a mask

## Found by

Publishing masks and infinities after tensors were added, resized or cast.

## How it showed

A `Publisher` in a new layout committed a weight that had become infinite, if most of its extent was of tensors that the newest version lacked. If less of it was, a new mask was refused as "finite and now infinite".

## Cause

Infinities were judged by the fill that is made for deltas. From another layout, that gives up on an extent that is mostly new, and puts zeros where the version lacks a tensor.
With deltas off, a device fills in every publish that has an infinity, and it went on reading the version from before the new layout.

## Fix

A fill knows its purpose. An extent that was filled with such zeros still gives a delta, but its old bytes judge nothing. If it has an infinity, it is filled again for judging. That fill takes any extent, stores no origin, and puts NaNs where the version lacks a tensor.
Once the group has committed, it reads the group's own version. So the rule no longer depends on extents: an infinity passes where the newest version has no finite weight, in a tensor of that name, shape and dtype.

## Test

`test_only_a_new_tensor_may_bring_infinities_to_a_new_layout`, on the host and on a simulated device.

## Cost

An extent that has both a new tensor and an infinity is read twice and sent whole, once. [A trained weight is searched by itself](first-version-passes-an-overflow.md).
