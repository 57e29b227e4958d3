# What the checks run, and how they skip

## The problem

Six Rust tests passed without namespaces or a browser. They printed a line with `eprintln!`, which the harness hides
when a test passes. Chaos left out the faults whose tools were missing, and CI installed none of those tools. vLLM's tests
were skipped everywhere but on the machine where they were written.

## Skips

| Option | |
|---|---|
| `#[ignore]`, and `--include-ignored` in CI | A developer who has root and a browser would no longer run those tests by default. |
| Fail wherever a tool is missing | The suite would fail for anyone without root. |
| Decide at run time, print past the harness, and fail if `CI=true` | Chosen. |

Rust has `reshard_bench::skip`. Python has a pytest plugin that looks at reports, so it also catches a plain `skipif` or
`importorskip` that is added later. `scripts/check` refuses `#[ignore]` on anything but a function that writes a fixture.

## vLLM

Its tests never needed a GPU, only the package. vLLM 0.36.0 pins torch 2.14, while the other tests get 2.16, and
`test_random_meshes.py` tries more on 2.16. One environment for both would have weakened that test, so vLLM has its own.

## Disk

A cold run left 27 GB, and failed once when pip found the disk full. Peaks were measured with `df` every 2 s, on a file system of its own that had the clone, `TMPDIR` and all caches.

| Change | Saves, in GiB |
|---|---|
| The two environments take turns, and CI deletes the first | 6, for 2 to 6 minutes that overlap with the Rust tests |
| uv installs the stacks, and keeps no wheels | Not measured. For the other environment, pip keeps 3 |
| vLLM's GPU kernels and Triton are left out | 3 |
| No incremental files | 5.4, in a folder that had been built in several times |
| No line tables in CI | 4.1 in the tests' folder, and 1 in the two for releases |
| The wheel's build folder is deleted | 0.9 |

Without the last of these, and with Triton and the tests' line tables, the peak was 20.9. With all it is 15.5, of which about 4 are the tests' own data. The peak depends on which steps happen to overlap.
One torch for both environments would have saved as much as taking turns, but no test would then have run on the newest.

## Time

These runs were on 32 cores at a load average of 60 to 180, so they only show where the time goes.

- pytest-xdist is safe, since each worker has its own cluster and runtime folder. Workers take whole files, which keeps
  the fixtures of a module together.
- With 8 workers, 95% of the Python tests ended in about two minutes. The example's two tests were the slowest of the
  rest: it gives torch all cores, whose threads spin. With `OMP_WAIT_POLICY=passive` one took 56 s, against 93 s.
- One test of Ctrl-C never ended, which I first took for slowness. A shell's background job inherits SIGINT ignored, and
  the Python half now runs as one. A fixture puts the handler back.
- The Rust tests took 398 s, one binary after another. Chaos took 84 s of that.
- cargo-nextest was not tried. It hides what a passing test writes, and so would hide the skips again.
