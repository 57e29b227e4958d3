# A reader with no network stayed stuck after its node restarted

**Found by** an independent tester of reads (a model).

**How it showed.** A version was staged as patches, the node restarted, and the worker wrote to its arrays. Every later `apply` and `fetch(after=)` timed out.

**Cause.** Staging a version a second time didn't register the view, which the new node didn't know. That refusal counts as transient, so the reader asked for ever.

**Fix.** Every conversation that stages begins in `Source::by_node`, which registers first.

**Test.** `test_it_applies_a_version_that_was_staged_before_its_node_restarted`.

**Cost.** A blocking `apply` in Rust that must stage again opens one more connection to its node.
