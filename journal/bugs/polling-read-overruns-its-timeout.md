# A read that continues a timed-out call overruns its timeout

**Open. Found by** an auditor of the documents (a model).

**How it shows.** In a loop of `stage(after=0, timeout=0.01)`, with a new version of 200 MiB before each call, a call took up to 0.08 s. Release 0.3 returned on time, and never got a version.

**Cause.** `resume_or_begin` in `crates/client/src/reader/attempts.rs` gives a call that finds the work done half a second to confirm it with the catalog. After two overtaken attempts
it gives one call as long as staging takes.

**Why it is open.** Three promises meet: the answer is no older than the call, the call ends in time, and a loop of calls makes progress. A fresh answer takes a round trip within the call, and
a staging too if a version commits between any two calls. With a shorter timeout than that, no design keeps all three ([more](../short-calls.md)). Keeping the timeout would starve the loop or
return a stale version, and both are worse. So nothing was changed.

**Test.** `test_a_call_that_continues_overtaken_work_keeps_its_timeout` in `python/tests/test_patching.py`, expected to fail.

**Ended** by making `after=` a [watch](../watches.md), which gives up freshness and keeps the timeout. The test now passes.
