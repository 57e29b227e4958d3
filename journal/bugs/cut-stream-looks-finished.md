# A stream that a rollback has cut looks finished to Anthropic's client

## Found by

Rolling back under a stream of each route that demanded a step, and giving the bytes to the route's own client.

## How it showed

On `/v1/messages`, the client's loop ended with no exception, so a caller took the first part of an answer for all of it.

## Cause

That route names each of its events, and its client passes over one that has no name. The error had none.

## Fix

If a stream names its events, the error is named `error`. Other streams keep their form, since simple clients expect only `data:` lines there.

## Test

`test_a_stream_that_names_its_events_names_the_error_too`. Anthropic's and OpenAI's clients were run by hand against vLLM and SGLang, and both raise.
