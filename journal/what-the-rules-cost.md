# What the rules, the tagged wire and the moves cost

None of this work was meant to change a sync's speed. Release 0.4.0 and this code ran in turn, three times each, on one machine with 32 AMD EPYC
cores that ran nothing else, at default settings. Each figure is one run's median sync from its second version on, in the order of the runs. No run had a wrong byte or a failed read.

| `reshard bench` | 0.4.0, s | This code, s |
|---|---|---|
| `real-slice --link-mbit 2000 --versions 6` | 1.63, 1.74, 1.65 | 1.62, 1.76, 1.85 |
| Its worst sync | 1.86, 1.98, 1.94 | 1.95, 2.02, 2.03 |
| `halvard --link-mbit 375 --versions 3` | 6.57, 6.65, 6.56 | 6.66, 6.79, 6.57 |
| `bulk` with 2% changed, on three stores | 1.16, 1.25, 1.18 | 1.18, 1.19, 1.17 |
| `tiny-tensors` | 0.218, 0.212, 0.200 | 0.209, 0.211, 0.214 |
| `small-version --versions 101` | 0.0089, 0.0072, 0.0072 | 0.0079, 0.0086, 0.0077 |

## The catalog's traffic grew

| Bytes to and from the catalog in the last version | 0.4.0 | This code |
|---|---|---|
| `real-slice` | 45 to 48 kB | 123 to 140 kB |
| `halvard` | 223 to 230 kB | 1,038 to 1,048 kB |
| `tiny-tensors` | 41 kB | 98 to 99 kB |

[The tagged wire](tagged-wire.md) names its fields. Its manifest was only 1.6 times as long, but small messages such as heartbeats are mostly names. No sync here
waits for those bytes. With thousands of hosts one might, and numbered tags would then be the first thing to try. That must happen before this wire is released.

## Not measured

The benchmark's ranks stage with a lease, as the adapters do. A plain `stage()` or `hold()` also waits for one more log entry, which these figures leave out.
Nor were votes on the private gloo group timed, or the questions that a send to vLLM asks to find a balancer.

## `real-slice` again

Its third run above was slower, so six more pairs ran, with eight versions each. Release 0.4.0 took 1.61, 1.64, 1.70, 1.65, 1.61 and 1.74 s. This code took
1.65, 1.66, 1.70, 1.65, 1.59 and 2.28 s. In that last run the machine's cores waited 73 s for their host, against under 1 s in every other.
