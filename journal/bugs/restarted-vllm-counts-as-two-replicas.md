# A restarted vLLM counted as two replicas

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

Only the first process of `vllm serve` got SIGKILL. 40 s later `wait_applied(count=1)` still returned the replica, and after a restart `count=2` returned its name twice.

## Cause

vLLM leaves its core and workers running, and a rank was listed for as long as its worker lived.

## Fix

From its first call on, a core keeps an idle connection to each of its front ends. Once all have closed, it has its workers leave the list of readers, after any update that was under way.

Watching the core's parent was rejected. With several API servers, or on a headless node, the parent isn't the process that serves.

SGLang needs no fix, since the kernel kills its ranks with their parent. With two ranks, its replica left the list within 0.1 s of the same kill.

## Test

`test_workers_that_outlive_their_server_leave_the_list_of_readers` in `python/tests/stacks/test_vllm_data_parallel.py`.

## Cost

A thread in each core, and a connection to each front end. The orphans still run and keep the model's memory, as they do without reshard.
