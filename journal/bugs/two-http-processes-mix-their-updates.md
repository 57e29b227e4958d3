# Two of a server's HTTP processes mixed the steps of their updates

**Found by** [the engines' record](../engine-record.md), whose tester (a model) had first suspected it from the code.

**How it showed.** SGLang had `--tokenizer-worker-num 2`, and its follower was killed and restarted during loads with `--running finish`. In two runs, 27 of 1,794 answers of a ready replica had tokens labelled `unknown`.
One request changed its label in mid-answer, which `finish` forbids. No answer that named a version had wrong probabilities.

**Cause.** An update outlives its follower, and only a lock in each process kept two apart. The new follower's call came to the other process, and both waited for the same requests to finish. They then went in step.
The second write found the staging used up, and that counted as a load which had failed halfway.

The code allowed worse. If the new follower had staged a later version, the first update's end of the pause could come between the second's flush and its write, and old prefixes would be served under the new label.
vLLM's engines that share experts have a pause of the same kind, and several HTTP processes by default.

**Fix.** A process locks a file that is named for its engine, for each staging and each load. Another that finds it locked refuses, and the follower tries again. SGLang's ranks also refuse a staging that is used up, before the load begins.

| Option | |
|---|---|
| The schedulers know which update owns the pause | It mends only SGLang, and each of five calls must heed the owner. |
| Name the lock for the server's address | One server has several addresses, so two followers may name two locks. |
| Wait for the lock | A call whose follower is dead could be overtaken, and then take the replica back to an older version. |
| **Name it for the engine, and refuse** | Chosen. A server that is killed in an update leaves an empty file in `/dev/shm`. |

With the first run's seed and load, the fix refused 12 calls in 87 kills, and all 791 answers were exact.

**Tests.** `test_no_process_of_a_server_begins_an_update_while_another_has_one_open` in `test_following.py`, and `test_a_version_that_another_process_has_written_is_refused_before_a_second_write` in `stacks/test_sglang_live.py`.
