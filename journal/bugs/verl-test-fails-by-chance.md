# The test of verl failed by chance

## Found by

A run of CI, in `test_one_line_has_a_replica_follow_the_trainer[full]`. Its output was not kept, so the cause below is
inferred from a failure that we reproduced, and not read from that run.

## How it showed

The test failed once on code that had passed it before. Until it was traced, we took it for wrong weights.

## Cause

The test never looked at the weights. It sampled five tokens after each of six syncs, and wanted the server's and the
trainer's logarithms of their probabilities within 0.05. Both sides compute in bf16, with different kernels.

We added a comparison of every weight, and sampled 200 tokens after each sync:

| Job | Syncs | Weights that differ | Mean error | Largest error | Samples past 0.05 |
|---|---|---|---|---|---|
| Full, twice | 12 | None | 0.006 to 0.013 | 0.0499 | 0 of 2,400 |
| LoRA | 6 | None | 0.006 to 0.012 | 0.051 | 2 of 1,200 |

So the bound is passed with weights that are equal bit for bit. The trainer's own bf16 result was up to 0.060 from the
same model's in f32. The trained weights also differ from run to run, in spite of the seeds, so each run draws 30 new
samples from that tail. That makes about one failure in 60 runs.

## Fix

The product was right, and the test was replaced. It now compares every parameter of the server with the trainer's,
gathered and merged by code of its own: bit for bit, or within one rounding for a merged adapter. The old test would
have passed a wrong element, and a whole wrong tensor that matters little. That the server computes with those weights
is shown by the mean error of the distinct tokens in 20 samples, under a bound of 0.03, which the mean before the sync must exceed.

A reference in f32 was tried, to keep the old form. It lowered the largest error only to 0.0485, which would still fail
now and then.

### A second failure: a worker crashes as it starts

In one of those nine runs a worker of Ray died within seconds of its start, before it had run anything of the job's, and
its output was lost. We guessed at the race between `getenv` and `setenv` that Ray's tracker describes. But none of 156
workers that did nothing except change their environment died, nor any of 138 of verl's own. The job now prints the logs
of its workers if one dies.

Those logs later showed the guess to be right, in `test_a_whole_loop_trains_on_what_a_following_replica_generates` on a
loaded machine. A worker got SIGSEGV in `getenv`, on a background thread, before it had loaded torch or reshard. A trace
showed that gRPC's threads read `LOCALDOMAIN` and `RES_OPTIONS` about 20 times as a worker starts. Before 2.41, glibc's
`setenv` frees the list that they read. Turning off Ray's metrics, which its tracker blames, left 18 of those 20 reads.

The tests now give Ray's processes a `setenv` that frees nothing, `python/tests/stacks/safe_setenv.c`. A program that
sets 300 variables while a thread reads one crashed in 134 of 300 runs without it, and in none of 300 with it. No limit,
seed or assertion has changed. Any job on Ray with such a glibc can still meet this crash.

## Test

`test_one_line_has_a_replica_follow_the_trainer`, in `python/tests/stacks/test_verl.py`.

## Cost

Nothing in the product.
