# Silent exports let a team fill the stores

## Found by

An independent tester of the fixes to pins (a model).

## How it showed

An export of each version hung. The team kept 152 MiB under a quota of 16 MiB, and another team, which had stored nothing, got `Full`.

## Cause

[The fix for a slow export](export-stops-a-trainer-that-just-fits-its-quota.md) counted no export's hold, and those yield to no publish for an hour.

## Fix

Such holds count again, apart from as many bytes as the model's newest version has. A removed model has no allowance.

Counting a hold once it is silent was the other way. Only the leader knows of silence, and a slow export is as large as a silent one.

## Test

`exports_keep_at_most_one_version_beyond_a_quota` in `crates/proto/tests/proto/catalog/quotas.rs`.

## Cost

Slow exports of two versions at once stop a trainer that just fits its quota.
