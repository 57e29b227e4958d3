# Checkpoints that equal torch's files

The first back end passed its tests and was wrong in five ways, each shown by a script of a few lines: overlapping saves
put step 1 under step 2's pin, a reader forgot its id, every failure to read metadata was one `AssertionError`, and
`async_save` stored the wrong sign for a negated view and uninitialised memory for a float8 wrapper. We took torch's file
back end as the specification. All of this was read and run against torch 2.16, and nothing was timed.

## The order of saves

torch starts a thread for each asynchronous save. The only hook on the caller's thread is `stage`, and no hook runs after
the last collective or after a planner's error.

| Option | Result |
|---|---|
| Keep the id for each thread | Needed, and mends the pins. The older step can still commit last, and the two groups fence each other. |
| Refuse a second save | Files take it, and a slow save would end a training run. |
| Queue in the background | Copies of the state pile up without bound. In process mode, torch's code lets two early saves each start a process. |
| Wait in `stage` for the model's previous save | Chosen. It is what `publish` does, and there is one copy at most. |

A turn ends when its thread does, which covers every way to fail. To learn which thread has the save, `stage` wraps one
value in a `Stateful`: torch unwraps it in the saving thread, or pickles it there for the saving process. With several
ranks the thread also waits for other models' saves, since two saves on one process group interleave their collectives.
[A later design](seeing-a-save-begin.md) replaced the wrapped value.

## A rank that never arrives

`timeout` was never reached, because torch's first collective comes before `write_data`. Raising from a planning hook
doesn't help: torch catches the error and gathers it, in the same collective. One call is outside that net, the look-up
of `checkpoint_id` for torch's log. The ranks meet there, and take the process group from the caller's frame, since no
hook is given it. A `group=` argument would have been cleaner, and wrong by default for `no_dist=True`. If torch changes
this, the tests of timeouts and of error kinds fail.

Giving up made a new fault possible, which we saw only after the first version had landed. The late rank's step 1 meets
the others' step 2, and without ids the mix commits. A rank can't tell a late peer from one that skipped the call.
Letting the rank that is behind catch up is right in the first case and mixes steps for ever in the second. So ranks
compare how many saves they have missed, and refuse until a new id shows that they are at one step.

## Errors

torch catches whatever `read_metadata` raises. Inside a load the reader returns a placeholder that raises when torch next
touches it. Outside one it raises at once. Two more things looked like a run that had never saved: a hold that lapsed
during the load, now `Unavailable`, and a removed newest version, which now gives the one before.

## Values

torch's `DefaultStager` copies storage. For a float8 wrapper it returns a plain, uninitialised tensor, and the file back
end saves that too when it is given this stager. Ours resolves lazy views and sends wrappers through `torch.save`.

Storing every wrapper as its values would quantise again on load, and storing every one as a pickle would hide float8
weights from subscribers. So transparent wrappers are values, and the rest are pickled box by box and loaded with `copy_`,
as files do. Seven quantised types of torchao 0.18 (int8 twice, float8, NF4 and three optimiser states) came back exactly.

The seeded comparison with files found one fault: torch's stager can't copy a `ShardedTensor`. After that 500 seeds in one
process and 120 on eight ranks agreed. We differ from files on purpose for sparse and `qint8` targets. The file reader
copies into a detached twin, which for `qint8` left the old scale in place. Our first version did the same, and loaded
nothing into a sparse tensor.
