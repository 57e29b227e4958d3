# The Python bindings

All figures are from a 32-core VM that other jobs kept at a load average of 60 to 380. CPU times are rough there, and wall
times say little. Nothing here has been measured on a quiet machine.

## Arrays that change after opening

A writer or reader should do no Python work per tensor after it opens, so it keeps raw pointers. But FSDP and offloading
free and replace storage between steps, and NumPy can resize in place. A stale pointer would be a silent write into
someone else's memory.

| Option | Outcome |
|---|---|
| `tensor.numpy()`, DLPack or the buffer protocol | Not tried. `numpy()` makes a storage unresizable, which breaks FSDP, and NumPy's bf16 and fp8 arrays export neither. |
| Keep the storage alive from opening on | Not tried. It is safe against replacement, but the reader would fill memory that the model no longer uses, and offloading would free nothing. |
| Look at every array again, from Rust, before each copy | Chosen. |

Checking the array alone isn't enough. A view isn't told when its base is resized, and a tensor whose storage was freed
still reports its shape. So the check also finds the owner (the base array, an `mmap`, the storage) and requires the
array's span to lie inside it. During the copy, a weak reference to the base array makes NumPy refuse a resize, an exported
buffer keeps an `mmap` open, and a reference keeps a storage alive. Nothing can stop another thread's
`storage.resize_(0)`.

I guessed that the weak references would cost next to nothing. But Python's collector counts them, and making 250,000 set
it off. `apply` of 250,000 small NumPy arrays took 215 to 336 ms of CPU, and 71 to 106 ms with the collector paused during
the check.

`python bench/scripts/python_calls.py`, medians of 5 in milliseconds, with CPU time in brackets, at a load of 170 to 280.
Opening includes making the `Shard` objects.

| Arrays | Tensors | Open a reader | `apply` |
|---|---|---|---|
| NumPy | 2,000 | 51.3 (9.6) | 0.3 (0.3) |
| NumPy | 25,000 | 484 (284) | 27 (10) |
| NumPy | 250,000 | 4,999 (1,603) | 173 (121) |
| torch | 2,000 | 19.1 (18.0) | 9.0 (4.9) |
| torch | 25,000 | 330 (119) | 28 (27) |
| torch | 250,000 | 2,555 (1,821) | 273 (262) |

An earlier run, which began at a load of 65, opened 2,000 tensors in 5.4 ms (NumPy) and 10.0 ms (torch) of wall time. Opening
costs 5 to 11 µs of CPU per tensor at every size.

## Threads

768 ranks share one machine in the benchmark, so a thread for each core would be 24,576 threads. One thread would limit a
process that moves gigabytes. So a process has one control thread, and starts a second runtime of up to 8 only for a
writer, reader or read of 32 MiB or more. The threshold is one extent, and wasn't tuned. Copies run on the calling thread
and leases on the control thread, so neither a long copy nor a thread that holds the GIL can cost a lease.

For the same reason no background thread takes the GIL. Log events wait in a bounded queue for the next call. A thread to
deliver them would be prompter, but is one more thread in every rank and one more to stop at exit.

asyncio gets one function, `to_thread`, instead of an awaitable twin of every call. Its cancellation token is a thread
local that every wait checks, so it also cancels code built on the core, such as `reshard.torch`.

## Fork

A forked child shares its parent's sockets but has none of its threads. Running a connection's destructor there could
break the parent. So each value is owned by a task, and the Python object has only a weak pointer and a token. The child
has no tasks, so it never drops a value. Closing a store cancels the tokens below it, and an exit cancels the root.

What remains is that the child keeps those sockets open. When the parent of a live child was killed, the test took 40 s
to see its group end: the limit for a silent rank, not the one for a closed connection.

## Python ranks against Rust ranks

`reshard bench halvard --link-mbit 375`, whose bound is 5.59 s, with and without
`--rank-command "python bench/scripts/python_rank.py"`. Both used the wheel's command. No run read a wrong byte.

| Ranks | Load at start and end | Sync time of versions 1 to 4, in seconds | A writer's peak memory |
|---|---|---|---|
| Python | 175, 377 | Failed in version 2: the leader took a rank for gone | |
| Rust | 377, 305 | 34.1, 23.7, 16.7, 20.8 | 29 MB |
| Python | 305, 281 | 11.5, 8.6, 10.0, 7.9 | 54 MB |

The load decided these times, so they don't show whether Python is within 1.15 times of Rust. CPU time is steadier. In
versions 2 to 4, all writers together used 2.3 to 3.4 s in Python and 3.3 to 4.3 s in Rust. All readers used 10.0 to 11.1 s
against 5.0 to 6.0 s, or about 10 ms more each. That includes poisoning the arrays, which is outside the sync time and which
the Python ranks do with NumPy.

Run again alternately when the machine was nearly idle, there was no gap to find:

| Ranks | First run | Second run |
|---|---|---|
| Python | 7.89, 6.55, 6.45, 6.52 | 8.43, 6.39, 6.26, 6.34 |
| Rust | 6.87, 6.34, 6.67, 6.47 | 7.18, 6.54, 6.71, 6.60 |
