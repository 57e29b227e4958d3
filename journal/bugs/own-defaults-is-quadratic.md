# A large table in a config held up a publish for a minute

## Found by

An independent tester of the last fixes to the engines (a model).

## How it showed

A model with remote code had a dict of 3,000 entries in its config. Making a `Publisher` took 49 s, and so did a publish after any change of the config, whatever its timeout.

## Cause

[Listing the defaults](../own-code-of-a-version.md) made the whole config once for each entry.

## Fix

A dict of more than 200 entries is a default only as a whole, unless it is the config of a part of the model. The same calls take 0.6 s and 0.8 s.

**Left open at first:** the limit is for each dict. With 15 dicts of 190 entries, the list took 44 s on a loaded machine. We didn't try a limit for the whole config, which would turn this delay into refusals of sound versions.

## How it ended

[Settings must now be equal, and code must have the same hash](../equal-settings.md). The list of defaults is gone, and with it this cost.

## Test

None is left, since the code is gone.

## Cost

An engine refuses a version whose class fills in only some entries of such a table, until its config has them too.
