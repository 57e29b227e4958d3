# Dtypes, and floats smaller than a byte

Saving one tensor of each dtype of torch 2.16 with safetensors 0.8 showed five that we refused: complex64, E8M0, two FNUZ
floats and FP4. A test repeats that search, so a new dtype fails it. Layouts number dtypes by their place in a list, so the
new ones went last, and stored layouts decode as before.

FP4 has three forms: torch packs two in a byte and counts bytes, safetensors packs them and counts floats, and ml_dtypes
spends a byte on each.

| Option | Result |
|---|---|
| Count floats | Every stride and box in the planner would need bits, for cuts that torch can't express. |
| Store it as `u8` | An export loses the dtype. |
| An element is a pair, `f4_x2` | Chosen. Only the safetensors header converts, by doubling the last axis. An odd last axis is refused. |

In NumPy a pair is a record with one byte field. Plain `uint8` would have been published again as `u8`.

complex64 brought a trap that no other dtype has: `conj()` only sets a flag, so the memory has the other sign. The core
refuses such a view, as it does a negated one, and the PyTorch layer resolves both.
