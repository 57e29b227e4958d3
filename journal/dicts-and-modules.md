# A dict means its own tensors

## The problem

`model.state_dict()` is a dict of other tensor objects on the module's memory. After offloading or `to()`, the two have different memory, and
whoever passed the dict may mean either. Three fixes in a row tried to work out which, and each had bugs of its own:

| Attempt | What went wrong |
|---|---|
| Follow the module | It [overwrote a moving average](bugs/following-overwrites-an-ema-dict.md) that a module had only borrowed. |
| Find the module among the collector's objects, to run its load hooks | It [found the wrong one](bugs/kept-dict-finds-wrong-module.md), and needed `unsafe` code to see past `gc.freeze()`. |
| Refuse a dict once it has parted, going by autograd's version counters | It [missed eight cases](bugs/state-dict-outlives-its-module.md#still-open) and [refused correct programs](bugs/parting-refuses-correct-dicts.md). With 2,000 tensors, a publish took 35 ms in place of 11. |

Each missed case had a correct program with exactly the same states, so no further check could work.

## Options

| Option | Verdict |
|---|---|
| Take a `state_dict()` as a plain dict | It publishes old weights in silence after offloading, which is the first bug again. |
| Warn about it | The weights are still wrong. |
| **Refuse it when it is passed** | Chosen. The error comes at the first line of a job, and the fix is to delete two brackets. |

torch marks these dicts with `_metadata`. `copy.deepcopy` and `torch.load` keep the mark, so snapshots are refused too, and need `dict(snapshot)`.
The error leaves that out on purpose: whoever follows it with a live module's dict gets the old bug back.

A source's function may return a `state_dict()`, since it is asked anew on each call. A target's may not, since no load hook would run.
We considered refusing a source's function that returns the same object twice. That is a guess again, and would refuse a loaded checkpoint.

This deleted 527 lines of Python and the walk of the collector's list in Rust. We didn't time the calls again.

## Files that are mapped twice

Two shared mappings of one file can't take different values. We used to rehearse each write, and refuse it only if the values differed. That
couldn't reach [a module that loads itself](bugs/hooked-target-mapped-twice.md), whose hooks may change the values. Now the addresses alone decide,
so one function serves every path, and the rehearsal is gone from the planner and the reader.

- An array counts from its first byte to its last. Interleaved views of two mappings are therefore refused, though they share no element. Views of one
  mapping do the same job, so an exact test wasn't worth a second overlap solver.
- Two mappings that the kernel lists alike are one file unless `stat` shows two. That ends the case of a second name that was deleted. It wrongly refuses two
  deleted files of different Btrfs subvolumes with one inode number, which is the safe side.
- Private mappings and devices still pass, with a mirror and a comparison after the write.
