# An infinity is judged by an outdated version, or by none after one try

## Found by

Reverting, deleting and restarting between a `Publisher`'s opening and its first publish.

## How it showed

A model with a mask was refused at once, and its `Publisher` ended, if the stores were restarting. The guide promised to wait for half of the timeout.
In a new layout it was also refused if the version that was newest at the opening had been deleted. And if that version had an infinity and had been reverted, the same infinity committed again.

## Cause

The fill that judges was the fill for deltas, which nothing depends on. So it asked each holder once, and read the version that the group had been told of when it opened.

## Fix

In a new layout it reads the version that is newest at the publish. After any failure it asks the catalog for the newest version and tries again, until the publish's patience ends or the leader says that the extent is lost.

## Test

`test_a_mask_is_judged_once_the_stores_are_back` and `test_an_infinity_is_judged_by_the_version_that_is_newest_at_the_publish`.

## Cost

This left out [a snapshot that is already filled](rolled-back-infinity-counts-as-old.md).
