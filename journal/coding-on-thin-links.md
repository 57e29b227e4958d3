# Entropy coding between sites

## The problem

A whole version's time at a far site is its bytes over the link's rate. A bf16 weight has about 10.5 bits of entropy, and the waste is nearly all in its exponent.

## The code

These are shares of the plain size, for the weights of SmolLM2-135M-Instruct. `cargo run --release -p reshard-net --example coding FILE` gives the first column.

| Bytes | Four planes, each Huffman-coded by zstd | Plain `zstd -1` |
|---|---|---|
| bf16, as published | **0.673** | 0.782 |
| FP8 (e4m3), scaled by row | 0.828 | 0.829 |
| f32, with noise in the low bits | 0.837 | 0.927 |
| f16, likewise | 0.851 | 0.922 |
| Random | 1.0002, and so they go plain | 1.0000 |

Four planes by offset suit every width at any alignment, so a store needs no dtypes, and packed parcels are coded like extents. Moving bf16's last exponent bit to the others would give about 0.66, and would need the dtype.
One core codes 0.5 to 0.8 GB/s, in a development build on a busy machine. The benchmark's whole versions cross at 0.66 to 0.69, with headers.

Deltas gain nothing. `zstd -19` shortened part of a stored delta by 1.0% at 2% changed, and not at all at 10%.

The connection decodes, one block of at most 256 KiB at a time, and only as far as its caller reads. So every receiver keeps its own bounds and checks the writer's checksums, and none knows of the coding.

## When to code

| Rule | Why not |
|---|---|
| Always between sites | Two zones with 100 Gbit/s between them would be bound by their cores. |
| While the socket has unacknowledged bytes | A receiver that is short of cores also leaves those, and would get more to decode. |
| By the measured time of coding | A stall would change the bytes that cross, and no test could assert them. |
| **Between sites, up to 256 MB/s for each core of either side** | Chosen. It takes about a third of the cores, and a link that carries more isn't the limit. |

Only the last was built.

A [vector code](coding-whole-bytes.md) has since replaced this one, and its example.
