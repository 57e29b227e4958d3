# A read changed weights without telling autograd

**Found by** a tester (a model).

**How it showed.** The guide had it as a limit. A `Reader`'s fetch between a forward and a backward pass gave gradients of neither version, where torch's own write makes the backward pass raise.

**Cause.** Only the `Subscriber` and checkpoints raised the tensors' version counters. The core API sees only memory.

**Fix.** `apply`, `load`, `copy` and `Held.read` raise the counters of the torch tensors that they were given. An `apply` that fails and leaves its version in place doesn't. A NumPy view and `.data` have no link to the counter, as for torch's own writes.

**Cost.** One call over the list of tensors for each read. It wasn't timed.

**Test.** `test_a_read_between_a_forward_pass_and_its_backward_pass_is_noticed` in `python/tests/torch_sync/test_open_edges.py`.
