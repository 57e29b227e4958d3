# A trainer that was replaced before an upgrade's finish takes its model back

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A trainer hung and was replaced before `upgrade --finish`, and woke after it. The two then fenced each other for ever, and workers got their weights in turn.

## Cause

The catalog notes a model's newest launch only from feature level 2 on. Where it knew none, anybody could open again.

## Fix

Where it knows none, the leader goes by the groups that the catalog remembers. It refuses a launch if another has begun since that launch's last group, and has committed more than one version. That also covers a forced majority.

The obvious fix was to note each model's open launch in the entry that raises the level. But level 1 doesn't record which launch a group continues, nor whether it is an import's. That would have locked live trainers out for good.

**Left open at first:** the successor has committed only once, which looks like an import, or the woken trainer draws a new launch for each opening. Both end with the model's next new launch.

## Closed

[Claims](../claim-then-load.md) replaced the fix above. Where no owner is known, every carried claim is refused, and a force ends all claims. The search of the remembered groups is gone.

## Test

`crates/leader/tests/leader/catalog/owners.rs`.

## Cost of the first fix

None.
