# Reverts passed a quota's half of the catalog

## Found by

An independent tester of the core's fixes (a model).

## How it showed

1,309 reverts of a version with 1 MB of `meta` filled the catalog, and another team's publish got `Full`.

## Cause

A revert is allowed in a full catalog, as a way out of trouble. [The quota's share](one-credential-fills-a-node.md) was checked in the same place.

## Fix

A revert is refused past its quota's share.

## Test

`the_models_of_one_quota_leave_half_of_the_catalog_to_the_others`.

## Cost

Such a team must remove a version before it can revert.
