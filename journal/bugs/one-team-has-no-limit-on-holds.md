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
