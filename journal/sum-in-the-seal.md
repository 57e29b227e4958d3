# A linear sum in the seal checks each delta on arrival

If a version is to be committed before its stores rebuild it, something else must catch a delta that was damaged after the writer's proof. The [linear sum](linear-sums.md) can: the
parent's sum plus the delta's value must equal the sum of the new bytes, and a store needs no base to check that.

| Where to keep it | Why not, or why |
|---|---|
| In the digest | Every committed digest hashes a seal without one, so there would be two kinds. Salvage also rebuilds a lost seal from the chunk checksums of several damaged files, which gives no sum. |
| In the link's copy in a delta's body | It would move the delta. Two holders mend each other block by block, so their offsets must agree even if only one knows the sum. |
| **After the seal or link in the header, outside the digest** | The header is padded with zeros, and a zero reads as "none". So old files are valid as they are, and the files' version stays 2. |

The header's checksum protects the sum. A damaged header gives none, and a store can compute it again from the bytes. A sum that is wrong on arrival can only make the check fail, and never passes a wrong delta.

## The check

The writer sums each section of *new* bytes from its copy of the arrays, while that is in the core's cache. A sum that followed from the old sum and the delta would prove nothing. A store decodes an arriving
delta before it writes or lists it, so nobody can pull a wrong one ahead.

| What is damaged | What shows it |
|---|---|
| The delta or its checksum, after the proof | The checksum. Until now each put computed that afresh, so it covered only the wire. |
| The delta, in a way that the proof passed | The parent's sum plus the delta's value isn't the seal's sum. |
| The seal's sum, or the writer's memory of the parent's | The same equation |
| One of the seal's chunk checksums | The *guard*, a checksum of those that grows as each is taken |
| The digest in the receipt | The holders don't have that digest when the leader asks, as before. |

**The design had missed the seal's checksums.** The linear sum says nothing of them, and a store can't derive a CRC from arithmetic steps without the base. A version with one flipped bit there would have been
committed, and patched into readers, and never have been readable whole. The guard costs 8 bytes in the offer, and isn't stored.

**The parent's sum travels in the offer.** The first plan took it from the parent's seal on the store. But a stand-in has no parent, and the files of releases have no sum. The writer knows it in both cases: it summed those
bytes one publish ago, or as it filled its snapshot. A store that has the parent's sum compares the two.

**A checksum before the proof.** Sections are proved one by one, long before the delta's bytes are in their final order, since a chunk's header comes before its sections.

| Way | Why not, or why |
|---|---|
| Prove the finished delta in a second pass | It would read the snapshot and the arrays from memory twice. |
| Join the CRCs of headers and sections arithmetically | It needs a matrix power for each join, and leaves the headers unproved. It wasn't timed. |
| **Checksum each chunk's sections before their proofs. At the end checksum the whole, and only then compare its chunks with those.** | The two guards overlap in time. It costs two more passes over the delta, which is 1.2% of the extent at 2% changed. |

## After a refusal

The writer takes all sums again from its snapshot, and sends that store the extent whole. It does so only if the snapshot still gives the old checksums or the old guard, since one flipped bit can't spoil both.
If it gives neither, the snapshot may be what was damaged. The arrays have moved on by then, so the publish fails.

A delta that was damaged on the wire takes the same way. Before, the writer shunned that store, and a successor copied the whole chain.

The simulation flips bits in all six places, in 1% of the extents of its random runs and in 20% in `tests/flips.rs`, where half of the clusters read nothing back. Every publish there must succeed.
