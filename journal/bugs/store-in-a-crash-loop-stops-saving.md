# A store in a crash loop stopped all saving

## Found by

An independent tester of writes and saving (a model).

## How it showed

One holder died every 4 s and was restarted at once. `commit.wait()` still waited after 150 s, beside four healthy
stores.

## Cause

Each start of a store wiped its record of failed passes, so it never became an obstacle.

## Fix

A restart excuses a store once. The next does so only after the store has answered a pass.

## Test

`a_holder_that_keeps_dying_in_its_pass_is_passed_by` in `crates/proto/tests/proto/saving.rs`.

## Cost

A store that restarts twice within one pass has its chains copied elsewhere.
