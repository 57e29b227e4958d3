# The seal has room for a linear sum

If a version is to be committed before its stores rebuild it, something else must catch a delta that was damaged after the writer's proof. The [linear sum](linear-sums.md) can: the
parent's sum plus the delta's value must equal the sum of the new bytes, and a store needs no base to check that.

| Where to keep it | Why not, or why |
|---|---|
| In the digest | Every committed digest hashes a seal without one, so there would be two kinds. Salvage also rebuilds a lost seal from the chunk checksums of several damaged files, which gives no sum. |
| In the link's copy in a delta's body | It would move the delta. Two holders mend each other block by block, so their offsets must agree even if only one knows the sum. |
| **After the seal or link in the header, outside the digest** | The header is padded with zeros, and a zero reads as "none". So old files are valid as they are, and the files' version stays 2. |

The header's checksum protects the sum. A damaged header gives none, and a store can compute it again from the bytes. A sum that is wrong on arrival can only make the check fail, and never passes a wrong delta.

## Nothing fills it in yet

The writer's pass compares, proves and checksums each chunk, and computes no sum. Adding one reads every byte again, if only from the core's cache, on every sync's path, and no store checks it yet. To fill it in:

1. Sum each chunk of *new* bytes in `snapshot/update.rs`, next to its CRC, and add the chunks at their offsets' keys. Don't derive it from the old sum and the delta, or the check proves nothing.
2. Checksum the delta before its proof, and never compute that again.
3. A store takes the parent's sum from the parent's seal. If that has none, it confirms by reading back, as today.
4. Compaction and repair copy the seal, so they keep the sum. `Seal` and `Link` compare it in `==`, so compare `record()` wherever two holders' links meet.
