# A worker with another active adapter computes otherwise

**Open.** [An independent check](../check-of-adapters-and-votes.md) (by a model) found it.

With `names="module"`, a fetch fills all adapters and switches none. A worker that has another one active than its trainer has the version's bytes, and other outputs.

We left it. A reference policy does exactly this on purpose, so a refusal would stop programs that are right, and nothing tells them from a slip. The caller would have to say which it means.
A dict as the target is alike: it names no module, so [no load hook can run](../loading-modules.md).

`test_a_worker_with_another_active_adapter_computes_alike_or_is_refused`, in `python/tests/torch_sync/test_adapter_bases.py`, shows it.
