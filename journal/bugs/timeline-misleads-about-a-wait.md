# The timeline hid two waits

## Found by

Starting a vLLM replica after its follower, and reading the rule for when a replica serves.

## How it showed

- A replica whose engine took 40 s to start "asked only 39.90 s after the commit", with no cause.
- A replica that was still computing its running requests' KV cache counted as serving. Its time grew only once the first token had come.

## Cause

A follower's trouble was shown only while it lasted. A missing first token fell back to the end of the pause, for the sake of engines that never tell of one.

## Fix

An update that begins as a trouble ends notes that trouble. A replica that has dropped tokens serves at its first token, or with a later version. For an adapter that doesn't see tokens, the middleware gives the end of the pause as that time.

## Test

`an_update_notes_the_trouble_that_it_has_waited_for`, `a_replica_that_still_recomputes_doesnt_serve` and `test_an_engine_that_tells_of_no_tokens_serves_after_its_pause`.
