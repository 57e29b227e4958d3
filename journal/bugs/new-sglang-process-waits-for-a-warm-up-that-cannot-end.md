# A new HTTP process of SGLang waited for a warm-up that couldn't end

**Found by** [the engines' record](../engine-record.md).

**How it showed.** With `--tokenizer-worker-num 2`, the process that ran a load died in its pause, and SGLang started another. Twice the replica then served nothing for the 90 s that the record allows. It was unready, and gave no wrong answer.

**Cause.** Each process let its first staging wait up to a minute for its own warm-up, so that [a map is learned after the model's first step](../cold-start.md). That warm-up is a request, and only the next load could end the
pause that held it. With both processes new, the follower could wait a minute at each.

**Fix.** A process waits only while no rank has a version. If one dies in the very first load's pause before the write, its successor still waits for that minute.

**Test.** `test_only_a_first_version_waits_for_a_warm_up`, in `python/tests/stacks/test_sglang.py`.
