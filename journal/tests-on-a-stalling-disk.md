# Tests that failed by chance on a stalling disk

## The problem

A commit passed a full rehearsal, and then failed in CI. Two scenarios had failed within seconds of each other:
`repair_adds_no_delta_to_a_full_chain_that_cannot_be_compacted`, and `random_fleets_are_exact_and_pay_what_they_tell`.

## Finding the cause

| Disturbance | Runs of the two tests that failed |
|---|---|
| A random process is stopped for 0.1 to 0.8 s, about once a second | 0 of 1, in a run of 563 tests |
| That, and the disk is frozen for 0.3 to 1.7 s about every 3.5 s | 0 of 8 |
| That, and the disk is frozen for 0.3 to 0.7 s after every 60 ms or so | 6 of 12, with both of CI's messages |

Our first guess was a want of cores, and stopping processes didn't bear it out. A writer takes a stand-in when one holder has synced and the other hasn't, so the disk must stall often, not long.
We didn't observe CI's own disk. All its lanes shared one ext4, to which the engines' tests write checkpoints.

The system was right both times:

- The sick store had taken version 67 as a stand-in, and the test blamed repair. It now waits until that delta is freed before it starts the repair.
- An owner takes its deltas in whether or not another host then asks for them. The test left out only the rounds in which the host had served. A new counter has that intake: in one round it was 226,690 of 326,113 bytes, where a failure had shown 327,419.
  So the test now accounts for those rounds too, about 12 in place of 7.

## The rest of the kind

The 710 Rust tests that aren't simulations or kernels, and the Python tests but for the engines', then ran on a loaded machine with the disk frozen for two thirds of the time. No other count failed.
Two Rust tests ran out of time: a repair of 200 extents beside a load, and a chaos client that needs about eight versions in a row. We left their limits alone, and didn't trace them further.

In CI, each of those two lanes now also has an ext4 of its own in memory. `scripts/own-disk` makes it, and `--stalls` repeats the experiment.

## Two more, which no disk caused

**The couriers' two counts** failed in about one run of twenty under load. Their limit was five manifests of 2.4 kB, and they used 9.8 to 13.6 kB, since 20 hosts' own requests had grown to three manifests and more.
We blamed the 64 open ranks for the spread, and closing those changed nothing. It fits each host's first renewal, which may or may not arrive before the count.
The manifest now has 8.5 kB, and the limit is 3.5 of them. Of 60 counts, 59 had one copy. One had two, which we didn't trace and the limit allows. Three would fail.
An independent check (a model) found this looser than before, when a second copy just failed. An exact count needs the simulation, which [now has one](many-hosts.md#how-ci-counts).

**Four runs of chaos** didn't recover within 90 s, though their clients' calls kept succeeding. That was while they ran at once beside all other lanes, two compilers and three more clusters. A mutex was meant to keep them apart, but nextest gives each test a process.
Now two run at a time. The logs fit starvation and show no stuck node, but don't prove it.

## Starvation, seen again

One run of chaos later missed its 90 s in the same way, again with other work beside CI. This time we read its record. Calls for the latest version took 0.15 s at the median before any fault, and up to 8 s.
Every client went on succeeding, and the leader never changed. A look for recovery makes a call for each version, twice over, so only two or three looks fitted into the 90 s.

Linux's autogroups share the cores among sessions first, and `nice` counts only inside a session. So each other session weighed as much as all of CI. So did each vLLM server of the tests, which we had believed to be niced,
since it was started in a session of its own. The servers now get only a process group. The test's limits are as they were.

In the same minutes Ray, which was niced, didn't start within its own 30 s. All three suites began with their heaviest tests, and the load average passed 400 on 32 cores.
So the engines' tests now follow the other Python tests, and meet only the last of Rust's.
