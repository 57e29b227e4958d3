# The benchmark's data

## The problem

In `halvard-real` a reader host checks 4.4 G elements after each of 70 versions, on 4 cores, with no memory for a second
copy. So an element's value must follow from its position and the version alone, cheaply. It must also look like an
optimiser's work to a codec. Data with a pattern would report a gain that no user gets.

## How an element changes

| Option | Why not |
|---|---|
| Replay every version's changes | The cost grows with the version. |
| Flip between a weight and that weight plus a step | At 100% changed, versions two apart are equal, so a stale read would pass. |
| One even pace for all elements, each with its own phase | At 2% no element changes twice within 50 versions, so a chain of deltas never touches one element twice. |
| **That pace, with a sixteenth of the changes on elements that change in every version** | Chosen. |

The value is a normal weight plus the number of changes so far times the element's own step. So an element always takes
the same step. A codec that remembered earlier deltas could gain from that and from the even pace; the product's codec
sees only two states. Steps don't depend on the weight, which denies a codec a gain that real weights might offer.

## How it is computed

Nanoseconds of processor time for each bf16 element that takes steps, to make / to check. A check also works out the
version before, to count the changes exactly. These are single runs on a 32-core EPYC VM with a load of 30 to 60, so they
only rank the options. A loop that adds a constant to each element took 0.19 there.

| Option | Rows of 34 | Rows of 534 | Whole rows |
|---|---|---|---|
| Hash each position in 32-bit lanes, AVX2 | 1.97 / 2.28 | 1.72 / 2.12 | 1.61 / 2.05 |
| The same, AVX-512 | 0.90 / 1.12 | 0.82 / 1.07 | 0.81 / 1.04 |
| Windows into small tables, AVX2 | 0.83 / 1.06 | 0.50 / 0.70 | 0.44 / 0.62 |
| **The same, without bounds checks in the loop** | 0.59 / 0.88 | 0.38 / 0.54 | 0.32 / 0.48 |

The first guess was that any vectorised hash would be far under a nanosecond. But a phase, a step and a normal weight take
six multiplications in 32-bit lanes. With tables, one hash serves 1,024 positions, the lanes are as narrow as the element,
and the weights and steps are worked out once. Short rows cost more because each takes a hash, and 34 elements take 48 lanes.

## What failed

The phase was first the sum of two table entries, one of them XORed with the span's salt. Two spans whose windows lay the
same distance apart, and whose salts had the same top bits, then changed in nearly the same places. A test that looks for
repeated runs of six gaps found it. Multiplying by the salt removed the repeats. The test stays, with one that the gaps
have the 7.07 bits of entropy that independent positions have at 2%.
