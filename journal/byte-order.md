# Naming the order of staged bytes

## The problem

A node lays its host's demand out in a buffer by `Plan::new`, and each reader derives the same plan again to find its
bytes there. Relays do the same between hosts. The messages named the layout, the demand and a parcel's index, and took
"same inputs, same plan" for granted. A client built with one sort key reversed read wrong bytes through its node with no
error, and every test of the planner passed: they all stage and apply with one build, so any consistent order is right.

Reads straight from the stores were never affected. There the asker sends the gather, and the store has no plan.

## Options

| Option | Why not, or why |
|---|---|
| A constant `ORDER = 1` in the messages, raised by whoever changes the order | The fault is exactly that somebody didn't notice a change. The reversed build would have sent the same constant. |
| Hash the order of a fixed probe layout at start-up | It misses a change that shows only on other shapes, such as in the cut at extents. |
| Hash the segments and shares | Cheaper, but it leaves out the order inside a take, which is code too. |
| **Hash every parcel's extent and gather** | A gather is the definition of which bytes go where, so no change of order can keep the name. |

The guess was that hashing all gathers would be too slow for 250,000 tensors. It isn't, because tensors that are cut alike
share one piece. Once for each plan, on one core of a busy machine:

| Workload | Parcels | `Plan::order` |
|---|---|---|
| `halvard` | 512 | 0.4 ms |
| `moe` | 1,024 | 0.8 ms |
| `tiny-tensors` | 128 | 0.9 ms |
| `halvard-full` | 2,176 | 4.9 ms |

## What a mismatch does

It costs time and not the read: the reader logs why and pulls from the stores, and so does a host that a relay refuses.
Failing the read was the other choice, but it would stop a fleet in the middle of replacing its workers' images.

The name is also in each parcel's checksum, so a relay that skipped the comparison would still be caught.

## What the name can't cover

The order inside an extent is derived from the stored layout, by a writer that may be long gone. Nothing can be compared
at run time, so it is a stored format, and `crates/plan/tests/golden/order.txt` pins it along with the staged
order. The file was written from the planner as released. It first held the layouts' hashes too; those depend on zstd's
output, which may change with no harm, so they were taken out.
