# A force pinned a version that still waited for a rack

## Found by

A developer (a model), from reading.

## How it showed

With one rack away, a sparse version with `pin=` was read back, and a force had that entry in doubt. The version then had its pin, and `saved` was false.

## Cause

The force gave a saved version its pins without looking at its racks.

## Fix

It leaves the pins to the entry that acknowledges the version, as any save does.

## Test

`a_save_in_doubt_gives_its_pin_only_once_the_version_is_in_two_racks`.

## Cost

None.
