# Checks in a quarter of an hour

## The problem

`.ci/run` took 35 minutes on 32 cores, so few changes could be checked in a day.

## The roofline

Each step now prints its processor time. On a loaded machine they were:

| Step | CPU-s |
|---|---|
| Clippy, with the fuzz targets | 870 |
| Building the Rust tests | 2,530 |
| Building the wheel | 1,500 |
| Installing three vLLMs and compiling their kernels | 1,320 |
| Rust tests | 1,590 |
| Python tests | 1,900 |
| vLLM, TRL and verl tests | 3,040 |

With the small steps that is 12,900 CPU-s, or 6.7 minutes of 32 cores. So four fifths of the old run was waiting in turn.

## What changed

| Change | What it removes |
|---|---|
| One wheel serves both Python environments | A second release build. It also found [a crash that only the wheel had](bugs/wheel-crashes-at-exit.md). |
| Both environments are installed at once, by uv | The wait of the Python tests for vLLM's. The peak on the disk rises from 16 to about 21 GB. |
| cargo-nextest | Test programs that ran one after another. A test that hangs now ends after 20 minutes, and one did. |
| pytest schedules by case, on 16 workers | 8 workers that took whole files |
| vLLM's tests run in three groups for each release | One process for each release |
| Rules about holds run on the virtual clock, and six cases on real time share one wait | About 250 s of waiting in the Python tests, and more in the scenarios |

The changes were not timed one by one, since the machine was never quiet for long enough.

nextest had been rejected because it hides what a passing test prints, and so would hide skips. A skip now goes to the file
that `$RESHARD_SKIPS` names, and the script prints it.

## What failed

Four workers for each of the five vLLM suites, with no groups, was too many. Each worker started its own servers. Beside other work the
load passed 380 and memory nearly ran out, and I stopped the run. Cases that share a server now stay on one worker.

Starting each lane's tests as soon as its own build ends would save the builds' tail, which is about a minute. It was not tried: some
tests have deadlines of a few seconds, and compilers would starve them.

## The result

On a quiet machine the run took 726 s, of which 236 s were builds. With 16 workers each, the Rust and Python tests ended after 266 and 313 s, while 300 threads
waited for a core. vLLM's then ran alone until 480 s. So those two runners now have 10 workers each, which lowers the load and shouldn't lengthen the run.

## Twenty minutes again

The tests then doubled, and the engines' were put after Python's, since they starved each other. A run of release 0.6 took 2,077 s. Its times by lane were not kept.

| Change | What it removes |
|---|---|
| Each lane of tests has cores of its own: 9, 11 and 12 of 32 | The engines' wait for Python's tests |
| Older releases of vLLM run ten of the adapter's tests | Two of three runs of the others |
| The system's tests are three programs | 22 links of the whole product |
| `proto` is five crates | An edit to the leader no longer rebuilds the reader and the store. This helps an edit, and not a fresh build. |

They were not timed one by one. With Megatron's tests added, a run took 1,190 s, of which 387 s were builds, while one more small build and test ran beside it:

| Step | s | CPU-s |
|---|---|---|
| Clippy | 232 | 1,188 |
| Installing the engines | 305 | 1,738 |
| Building the wheel | 350 | 2,891 |
| Building the Rust tests | 353 | 4,536 |
| Rust tests, and then Megatron's | 728 and 72 | 4,027 and 21 |
| Python tests | 581 | 3,213 |
| vLLM, SGLang, TRL and verl tests | 702 | 3,701 |

The builds use every core. The tests use under half of theirs, and mostly wait for the product's timeouts, so that is where the next minutes are. The count for Megatron seems to miss its ranks.
