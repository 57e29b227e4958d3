# One team can slow the others, and has no limit on holds

## Found by

The documents admitted it.

## How it showed

The leader granted one team's credential 20,000 holds, each of which takes a log entry and memory on every voter.

## Cause

[Requests, connections and the catalog have shares](one-credential-fills-a-node.md). Holds, links, processors and caches have none, and two teams together can fill the catalog.

## Fix

None was tried. A lease doesn't record its credential, so a limit on holds would have to go by quota. Shares of a link need a scheduler in every store.

## Test

`one_team_gets_only_so_many_holds` in `crates/proto/tests/proto/scopes.rs`, an expected failure. No test shows the slowing, since that would have to assert a speed.

## Cost

None.

## Since then

Since 0.7 a model takes at most 131,072 holds and leases, which is 16 for each of 8,192 workers without a node. A limit for each model needs no credential in a lease, and one team can't use up another's.
The leader checks it before it proposes, so old logs replay alike, and requests that are under way can pass it by a few. A hold that exists is always repeated or raised.
A team that makes many models gets that many for each. Links and processors still have no shares.

`a_model_takes_only_so_many_holds_and_those_that_it_has_go_on` has replaced the expected failure.
