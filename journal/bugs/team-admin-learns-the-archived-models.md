# A team's admin could learn the names of other teams' archived models

## Found by

A developer (a model), when the test of scopes failed for a new request that took the same way.

## How it showed

By reading: a voter that knew of an archive answered `ArchivedModels` with every such model's name, whatever the credential's scope.

## Cause

That answer needs no leader, and so came before the check of the scope. The test's cluster had no archive.

## Fix

Only a credential with no scope gets the early answer.

## Test

`one_teams_credentials_get_nothing_of_anothers_with_any_request_at_any_door` in `crates/cli/tests/scopes/every_request.rs`, whose other team now has an archive.

## Cost

None.
