# A reader of live weights checks while they serve

## The problem

An engine whose own weights are the reader's arrays wants the shortest pause, and has no room for a mirror. The reader had two ways to write. One pass summed everything in the pause, and couldn't vote first.
A check and a later write could vote, but the write trusted the check's sums. That holds only if nothing runs in between, and an engine serves in between. It may reload, sleep or move its experts.

The roofline for the pause is one pass over the tensors that change: about 0.14 CPU-s/GB of those, and nothing for the others.

## The design

`Reader::set_live` changes three rules, and adds no second path.

| Rule | Why |
|---|---|
| The write sums again what it patches, in [the same loop](fused-pause.md). | A step that is added to an overwritten element gives a wrong one. |
| A wrong sum there undoes the pass, and leaves no version. The write never pulls. | The weights aren't those of the old version either. The engine goes unready, and its next check pulls only what is wrong. |
| Nothing makes a mirror. | Two overwrites in eight versions would otherwise double the memory. |

While the reader has no version, it says that all tensors have changed, since what the engine derived from them can't be trusted.

## How an unchanged tensor costs nothing

A piece is what a view takes of 32 MiB of a writer's tensors, so one changed expert shares it with many others.

| Option | Verdict |
|---|---|
| Sum each piece that has a change | The first version did. With one busy expert in each piece, it reads everything. |
| The check keeps a sum for each box | 8 bytes for boxes that may have 64. |
| A second pass of the check sums the unchanged boxes | It doubles the check for cold experts. |
| **The check sums a piece's changed and unchanged boxes apart** | Chosen. The sum is linear, so one more sum for each piece is enough. The pause adds it to what it finds in the changed boxes. |

Both steps work out from the cut which boxes change. If they ever disagreed, the sum would be wrong, and the write refused. Finding them costs a search for each box, which adds an eighth to the pass for boxes of 2 KB. Smaller boxes count as changed in groups of that size.

A tensor that doesn't change, and is overwritten after the check, stays wrong until the next check finds it. That is what any write after a plain `apply` does too.

## Memory

At 2% of bf16 changed, the cuts take about 1.2% of the view and their decoded lists 3%. Both go when the staged version is closed.

## Measured

A Python reader had 30,000 tensors of 16 KB, in a development build on a busy machine. With 2% of each changed, its write took 0.14 to 0.18 CPU-s, and its process grew by 3.4% of the view, or by 5.7% the first time.
With one tensor changed, or 300, the write took 14 to 19 ms. That is about 0.5 µs for each tensor, and includes comparing every array's address.
