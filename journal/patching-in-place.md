# Patching in place, or through a mirror

## The problem

A reader host kept two copies of its demand, patched one from the other, and each reader then copied all of its view out.
On the real job that is 26 GB on a machine of 16 GiB, in which the readers' own arrays take 8.75. So a step had to be
written into those arrays. But they are the caller's, who may have changed them, and a read that fails must leave them alone.

## The two ways

Both are built, since some readers can't be patched in place. They share the patches, the sums and the verification.

| | In place | Mirror |
|---|---|---|
| The pause | Sum the arrays, then patch them | Patch a private copy, then copy all of it out |
| Memory beside the arrays | The patches | The view |
| Arrays that the caller wrote to | Those pieces are pulled, in the pause | Cost nothing |

`cargo run --release -p reshard-plan --example patching`: one thread's processor time in ms, the best of five. The
machine was a Zen 5 with a load of 70 on 32 cores, so differences of under a third mean little. 2% changed unless it says otherwise.

| Reader | MB | Sum + patch | **In place** | Patch + copy | **Mirror** | The mirror's first touch |
|---|---|---|---|---|---|---|
| Columns, as in the real job | 1,114 | 100 + 104 | **204** | 79 + 172 | **251** | 639 |
| Blocks | 1,093 | 74 + 97 | **171** | 103 + 139 | **242** | 774 |
| Whole rows | 1,093 | 67 + 118 | **185** | 96 + 80 | **176** | 692 |
| Columns, 0.1% changed | 1,114 | 117 + 20 | **137** | 18 + 190 | **208** | 789 |
| Columns, 20% changed | 278 | 25 + 120 | **145** | 105 + 48 | **153** | 181 |
| Transposed arrays | 557 | 507 + 72 | **579** | 47 + 2,207 | **2,254** | 363 |
| 250,000 tensors of 64 × 8 | 256 | 310 + 170 | **480** | 24 + 34 | **58** | 155 |

Eight column readers on four such cores would pause for 0.41 s in place, and 0.50 s through mirrors. That is arithmetic
from the kernels, and not a run.

**In place won on memory, and hardly on time.** The guess was that touching 2% must beat copying 100%. But 2% of the elements
lie in half of the cache lines, and the check reads all the rest. For tiny tensors a mirror is eight times faster. It is
still not chosen for them, since it doubles the memory; choosing by the arrays' mean size is the open idea.

A mirror could be patched during `stage`, which would leave only the copy in the pause. It isn't, because the mirror would
then run ahead of a version that was staged earlier and is applied later, and that would cost the whole view.

Readers that ask for a mirror have since been given that, where it is safe: see [what a read costs](what-a-read-costs.md).

## Who gets a mirror

- Views that cast, overlap, or name a tensor and its alias.
- Readers that call `copy`, from the first call on. Pulling only that part each time was the alternative. Engines copy all of
  the view, part by part, and so would never get a delta.
- Readers that find over a sixteenth of the view overwritten, twice within 8 versions. Once is not enough, since a
  mirror for each reader doesn't fit on the real job's hosts. Twice in a row would miss an engine that swaps weights every other step.
- Modules that load through `load_state_dict`, from the start. Their tensors are new each time.

A mirror stays once it is there, since nothing checks the arrays any more. After four dense versions in a row a reader keeps
no base of either kind: the sum after a whole copy adds 60% to the pause for columns, and nine times the copy for tiny
tensors. The price is that the first sparse version after that comes whole too.

## What the arrays lack

| The check finds | The reader pulls |
|---|---|
| Pieces that differ: up to 64 MiB or a sixteenth of the view, and at most half of it | Those pieces, from the stores, onto the heap |
| More than that | The whole view, through its node, within the budget or in a spill file |
| Another version that it applied since this one was staged | The patches from that one, or the whole view if that one is newer |

Undoing the other version's patches would need no network. It helps only two versions that were staged from one base, and not
a pipeline in which each is staged before the last is applied, so it was left out.

## A blocking call that needs the network

`apply` and `copy` block, and may be called on the only thread of the client's runtime. `block_in_place` panics there, and
`block_on` would wait for tasks that can't run. So when something is lacking, and only then, they start a thread with a runtime
and a twin of the session. It shares the idle connections and what is known of the catalog. That path sums the arrays a second time.
`fetch`, Python and the simulation use the asynchronous `check`, which a timeout or Ctrl-C ends.

At first the pull had the timeout of its `stage`. A worker that polls with `stage(after=n, timeout=0.05)` could then never
have repaired its arrays. Python now allows 600 s, and Rust at least a minute.

## What it costs in promises

A staged version used to apply with the whole cluster gone. It still does if the arrays are as the reader left them. If they
aren't, `apply` needs a store, and fails with the arrays unchanged if there is none.

A reader that skips over a dense version learns only from the stores' answers that no deltas lead to its target. The pieces
that were on their way are wasted: a random test saw 1.47 times a view of 2 MB.
