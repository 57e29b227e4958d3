# A tensor beyond the limits stalled a save on every rank

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** With a tensor of over 8 dimensions, or a key of over 1,024 bytes, `dcp.save` on two ranks waited until its timeout.

**Cause.** The rank that had the tensor failed to open its writer, and waited in torch's collective. The others waited for it to open.

**Fix.** If its own tensors are refused before it has joined, the rank joins with no tensors and abandons the group, as after an error in gathering them. The others get `Conflict` with its message. After other errors of one rank, the others still wait until their timeout.

Doing so after any `InvalidArgument` was tried, and stalled `test_a_save_that_fails_on_one_rank_commits_nothing`: the group's own refusal reaches all ranks, and one that has abandoned it doesn't come again.

**Test.** `test_a_tensor_that_one_ranks_writer_refuses_stalls_no_rank` in `python/tests/torch_sync/test_checkpoint.py`.

**Cost.** None.
