# A slow owner holds up a whole version

## Found by

Whole versions of 280 MB for six reader hosts on 500 Mbit/s, while one host had a tenth of that.

## How it showed

In one of three such versions, a healthy host needed 14.4 s, nearly as long as the slow one. The others took 4.8 s, and release 0.6 took 4.3 and 4.7 s. No commit was later.

## Cause

That run kept no log, so this is from the scheduler's rules, and its test shows the same. With [wider windows](../first-version.md) all of an owner's share is asked for at once, and only queued parcels can be borrowed from a store.
An owner that had delivered 40% of its share, and was never silent for long, was then neither helped nor left.

## Fix

Where owners take whole extents, the last host is left if it needs over a third of the time so far, as it is over a sixteenth with patches.

## Tests

`a_slow_host_is_left_at_the_end_though_all_its_share_has_been_asked_for`.
