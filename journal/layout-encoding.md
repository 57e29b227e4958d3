# Layout encoding and plans

## The problem

256 ranks with a shard of each of 2,000 tensors make 512,000 boxes, and `moe.json` has 5 million. A table of
boxes takes megabytes, and every reader would fetch and walk it. One reader of `halvard-full.json` may spend
10 ms and 2 MB on planning, which is 20 ns and 4 bytes a box. So nothing may exist once per box.

## The choice

- Tensors with the same dtype, shape, cells and holders form a **class**, planned as one array with an extra
  axis for its members.
- A rank's snapshot is a row of **blocks**, each one cell of a range of members. Offsets are sums, so they are
  not stored. Wide dtypes come first, which aligns every element without padding.
- A class with replicated cells is divided by member into as many parts as a cell has holders. Each block goes,
  largest first, to the holder that owns the fewest bytes. One replicated tensor is never split between owners.
- Names sort with their numbers by value, so "every 16th expert" is one stride. They are front-coded, cuts are
  stored as lengths and owners as differences, and zstd removes the repeats that this exposes.
- A declaration has a schema (names, and which tensors are held alike) apart from its coordinates. Sealing parses
  each distinct schema once, and checks the tiling once for all tensors that are held alike.
- A plan keeps one **take** for each wanted box in each block, and 32 bytes for each extent. A parcel's strides are
  worked out when asked for.
- A demand cuts each tensor's union into slabs wherever its cross-section changes. That form is unique, so eight
  column views hash the same as the whole tensor.

## Options that were dropped

These were ruled out by arithmetic, and not built.

| Option | Why not |
|---|---|
| A table of boxes, compressed | Small on the wire, but 512,000 entries again once decoded. |
| A stored list of strided pieces for each extent | `halvard-full` has 4,352 extents, whose ends cut a block into as many as 5 pieces. At about 100 bytes each that is the whole 2 MB. |
| Snapshots ordered by member, then cell | A rank with several cells of a class would interleave them, and a take would no longer be one dense array. |
| Deriving owners when decoding | It saves a few bytes, but makes the balancing rule part of the stored format. |

## Measured

`cargo run --release -p reshard-plan --example planning`, on one core of a busy 32-core AMD EPYC VM (load average
68), best of 3 or 5. A reader's plan is `Demand::of`, `Plan::new`, `View::bind` and `ApplyPlan::new` together.

| Model | One declaration | Seal | Layout | Decode | Reader's plan | Its peak memory |
|---|---|---|---|---|---|---|
| `halvard-full`, a column reader | 254 B | 2.5 ms | 264 B | 0.07 ms | 1.26 ms | 0.69 MB |
| `halvard-full`, a block reader | the same | | | | 0.76 ms | 0.16 MB |
| `moe`: 1,024 ranks, 250,000 tensors | 1,265 B | 127 ms | 8,369 B | 6.1 ms | 10.4 ms | 2.2 MB |
| 50,000 tensors of different shapes, 16 ranks | 214 kB | 656 ms | 209 kB | 141 ms | 1,254 ms | 329 MB |

The last row is the worst case. No two tensors share a class, so each of its 800,000 boxes costs about 1.6 µs
and 400 bytes. Real models repeat a few shapes.

## What a process of `moe` keeps

The benchmark budgets 25 MB a process for 250,000 tensors, and the guess was that layout and plan took all of it. By the
counting allocator of the same example, the layout keeps 7.2 MB (9.6 MB while it is decoded) and a reader's plan 0.8 MB.
In a run with 128 writers and 16 readers, most ranks peaked at 11 MB of anonymous memory and the largest at 24 to 28 MB.
Those are presumably the readers, whose arrays and lists of 16,500 shards come on top.

The layout has 29 bytes for each tensor: 13 of name, 8 for where the name ends and 8 for its class and member. Ends of 4
bytes would save 1 MB. Keeping runs of numbered names unexpanded would save most of it, but names could no longer be
borrowed as strings. Decoding takes 5 ms and planning 9 ms, so neither was built.

## Limits on intricate demands

A host's demand comes from readers that it doesn't control, and neither a union nor a plan may fail. So a tensor
whose union needs over 262,144 boxes is wanted by its bounding box, and a demand that needs 4 million takes more
than the layout has blocks gets whole tensors. Both move extra bytes, never wrong ones.
