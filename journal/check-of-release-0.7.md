# Checking release 0.7 against what came before

The release changes the protocol, the crates and many private names. This is what was tried to see that old data, old programs and old bugs stay as promised. It ran on 3f404b18, and the fresh clone on later commits.
[The mutants](full-run-of-mutants.md#the-run-for-07) have their own entry.

## Old clusters

Each format has a fixture that a test opens. But that of 0.5 is an empty cluster, and the others have two hosts and tensors of 2 KiB. So real builds also made clusters, which were then upgraded as [the guide](../docs/operations/upgrading.md) says.

Each had three voters that store, a fourth store and a stager. It had 14 versions of 8 MiB in bf16 from two ranks, most of them deltas, with three pins, a reader's credential and 13 more models.

| Release | Its stop | Its archive | Result |
|---|---|---|---|
| 0.6.0 | Clean, with a model in memory | Every version | Whole |
| 0.6.0 | `SIGKILL` for all nodes | Every version | Whole |
| 0.5 | Clean, with a model in memory | Every version | Whole |
| 0.4.0 | Clean, with a model in memory | It has none, so one was set afterwards. | Whole |

*Whole* means all of this:

- Every version, pin, step and meta read back exactly, with the old credential.
- The first publish sent 0.12 MB, so it was a delta on the old chains. 36 versions followed, and a reader checked each.
- The newest and the pinned versions read back exactly while each store in turn was killed.
- Archived versions from before and after the upgrade were restored exactly.
- An old client's error named both protocols. An old node refused the folder, which the new release then opened again.

Formats 1 and 2 have run only from their fixtures.

## The tests of 0.6

0.6's Python tests of the core, PyTorch and JAX ran on this release, with aliases for the private modules that have moved. 1,489 passed, 21 failed as they were marked to, and 74 need a GPU. The other 119 were these:

| Cause | Tests | In the changelog |
|---|---|---|
| Random bits have NaNs, which a `Publisher` now refuses. | 32 | Yes. They pass with `allow_nonfinite=True`. |
| A save needs a claim, or writers take turns without a new launch. | 31 | Yes |
| An adapter is merged, its base is inexact or unnamed, or a sharded worker has no group. | 26 | Yes |
| `fp8-block` has powers of two. | 7 | Yes. They pass with the old scales. |
| Presets refuse some families or write `compressed-tensors`, and `export` refuses foreign stacks. | 7 | Yes |
| Megatron's old interface, whose megatron-core is no longer among the dev extras. They didn't start. | 9 | Yes |
| A known bug's test now passes. | 4 | |
| A private name or function | 3 | |

The old test of exports found Llama's parameters 5,000 times too large, which looked like lost scales. transformers only keeps a `compressed-tensors` checkpoint as codes in memory. Its logits were within 5% of the trainer's, as with the method `fp8`.

## Old bugs

159 scripts each show one bug of 0.5 or 0.6. None shows it now. Six of them were also run on 0.6, where each still does.

- The scripts got the changelog's steps: `--few-voters`, a job's archive at its start, `store.claim`, and Megatron's bridge.
- One filled the trail of unsaved versions with 31 commits, so it passed without its trigger once the trail was 32. It passes with 71 too.
- One complains that a load makes SGLang compute running requests again. That is still the default, since only then is each token exactly one version's. With `running="keep"` it computes none again.
- One gave no verdict in the first of three runs, because [Kubernetes never placed a pod](bugs/scheduler-strands-a-tests-pod.md).

## A fresh clone

On six cores of a busy machine:

| Step | Time |
|---|---|
| The quick start from the wheel | 15 s |
| The quick start by `pip install .` | 38 minutes of CPU |
| `scripts/check quick`, the first time | 794 s, beside other tests |
| The same after an edit to the leader | 50 s |
| The same after a comment was added to `wire` | 64 s |
| `scripts/check python` on one file, the first time | 322 s |
| The same after an edit in Python | 15 s |

The first `scripts/check quick` failed. A writer's memory had grown past clippy's limit for a variant in the Python module, which is another crate than the one that was edited.
