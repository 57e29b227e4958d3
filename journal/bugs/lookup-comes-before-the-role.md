# A weak credential got `NotFound` where it should get `Denied`

## Found by

[An independent check](../check-of-saving-and-stand-ins.md), by a model.

## How it showed

A reader's credential that pinned a missing version got `NotFound`. With a version that existed it got `Denied`.

## Cause

The catalog checks the role of each request. But `pin` first waits for its version to be saved, which any reader may do. `rm` and `revert` with a pin's name, `promote`, `drain` and
`remove-node` also look something up first.

## Fix

Each of those checks its own credential's role before it asks anything. The catalog still checks every request. `a_role_allows_only_its_own_work` has a case for each.
