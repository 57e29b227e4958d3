# `version` was stale for tensors that were shared after a fetch

**Found by** a tester (a model).

**How it showed.** A process fetched version 1 and called `share_memory()`. A worker then wrote version 2, and `Reader.version` and `Subscriber.version` still said 1.

**Cause.** Whether to keep sums was decided at the write, when the memory was private.

**Fix.** Both remember which tensors were private, and give `None` once any is in shared memory, until the next read. Giving `None` for every move would have hit offloading. Two readers of one private array are [another bug](version-is-stale-after-another-reader-in-the-process.md).

**Cost.** `version` looks at each tensor in host memory, and is `None` after sharing even if nobody has written.

**Test.** `test_tensors_that_are_shared_after_a_fetch_have_no_version_until_the_next` in `python/tests/torch_sync/test_other_mappings.py`.
