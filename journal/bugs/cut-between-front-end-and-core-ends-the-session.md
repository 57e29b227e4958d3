# A cut between vLLM's front end and its core left a serving replica unlisted

## Found by

An independent tester of the clients' and connectors' fixes (a model).

## How it showed

The link to a headless core was silent for 40 s, and came back. vLLM served on, but the replica wasn't listed, and `update_weights` failed until it was initialised again.

## Cause

[The core took its front end for ended](vanished-front-end-leaves-its-replica-listed.md), and its workers forgot their model. vLLM's own connections outlive such a cut.

## Fix

The workers leave the list and free their buffers, but keep their model, connection and version. When a front end is back, they are listed again.

Dropping the probes was the other option, but `wait_applied` would then count a replica that serves nobody.

## Test

`test_workers_whose_server_was_only_cut_off_return_with_their_version` in `python/tests/stacks/test_vllm_data_parallel.py`, and `python/tests/stacks/test_vllm_front_ends.py`.

## Cost

Orphaned workers keep an idle connection to the cluster. The first update after a cut plans and pulls anew, and one that was open across the cut fails.
