# A publisher asks transformers what it will make of a version

## The problem

A loader raises nothing when it takes a matrix's codes for its weights. [Our rules](what-is-quantised.md) for which layers stay plain asked the source's module, and otherwise imitated transformers from names.
Testers then found three ways past them: [a dict has no module](bugs/quantised-dict-exports-what-transformers-cannot-load.md), [a list may use other names or patterns](bugs/quantize-ignores-plain-layers-listed-by-module-name.md), and [the tests opened exports in only one of two ways](bugs/quantised-exports-fail-in-a-default-load.md).

## The rule

When a publisher opens, its first rank builds the model of the version's `config.json` on the meta device. It runs transformers' conversions on stand-ins, and its FP8 quantiser on a second copy.
All ranks then get each name's origins in that model, and which layers are linear, tied, in a tower, or left plain by the quantiser. The experts of one stack share an entry, so this stays small. The rules that a module had now apply to every source.

Where transformers would lose a matrix's scales, a preset leaves it plain. A config with a list of its own is some engine's checkpoint, so it is followed, and the export is refused without `--as-stored`. That is also the way out for an engine that started from an earlier release's export.

| Option | Result |
|---|---|
| More rules by name for dicts | It would have caught the experts. No name tells GPT-2's `Conv1D`, or a layer that a family keeps in f32. |
| Send every rank's names to the first, and let it judge | The same answers, but 100,000 names cross the ranks. |
| Run the quantiser with the final list, until nothing changes | transformers compiles each entry for each layer, and Python caches 512 patterns, while real lists are longer. It would also leave a trainer without transformers with no matcher. Not built: ours is two lines, and a test compares it with theirs. |
| Let the quantiser replace experts too | Built first. It raised for five families, and each replacement wraps a class of transformers once more for the whole process. |
| Leave plain whatever makes a default load raise | In four bits that is every layer of most such families. So they are a list, which the sweep checks in both directions. |

## The sweep

`python/tests/every_family.py` publishes a tiny model of each family in all six presets, from its module and from its checkpoint as a dict, and opens each export dequantised and by default. For the method `fp8`, the look for a GPU is skipped, and the codes are multiplied by their scales. CI runs six families in this way, and all of them dequantised in FP8.

It ran with transformers 5.27, and 293 of 320 families could be built small. No export opened as another model, and no dict differed from its module.

| Outcome of 1,758 pairs of a family and a preset | Count |
|---|---|
| Right in both ways | 1,507 |
| The publisher refuses it by name | 90 |
| The export is refused, and transformers does fail on or misread what `--as-stored` writes | 149 |
| The export is refused, though transformers reads it rightly | 12 |

The last are four-bit exports of five families, under the older rule for tensors that loading converts. A refusal there costs only a flag, so the rule stays. CTRL looked like a fault of the sweep's own, but its plain checkpoint answers and its quantised one doesn't.

The engines' sweep now also [leaves each block plain in turn](bugs/engines-round-a-layer-that-stays-plain-for-its-shape.md), which found four families.

## The cost

CPU-seconds on a busy machine, for a mixture of 100,428 small tensors on one rank, with a build that has debug checks.

| Source | Opening, before | After | First publish, before | After |
|---|---|---|---|---|
| A dict, with `store_as` | 8.7 | 13.7 | 0.3 | 0.6 |
| A module, with `store_as` | 15.8 | 16.6 | 0.3 | 0.7 |
| A dict in `fp8-channel` | 34.7 | 39.2 | 2.2 | 3.4 |
| A module in `fp8-channel` | 45.0 | 49.0 | 2.6 | 3.9 |

So the model on the meta device takes about 5 s, once for a config in each process. The first publish has [a search for overflows](bugs/first-version-passes-an-overflow.md). Later publishes run no new code.

## What is left

A family that transformers doesn't know, or a trainer without transformers, has only the rules by name.
