# The target: a trillion parameters, for 1,024 hosts at three sites

## The question for many machines

`target-counts` has the target's 1,024 writers, 120,000 tensors and 8,192 readers on 1,024 hosts, with tiny tensors. Is every byte right at those counts, and does a sync take under 2 s?
One machine can't run it. A quarter of its readers took 20,206 of that kernel's 32,768 thread ids, 50 GiB, and 120 processor seconds for each version.
So the whole needs about 200 GiB and 400 processor seconds. Forty machines of eight cores are about the fewest whose cores alone don't take the 2 s.
