# Two damaged copies of a delta lost a byte that lay in good blocks of neither

**Found by** a model as a suspicion, and then shown on real nodes.

**How it showed.** After 130 versions, one holder was wiped while the other was down, and got the next version whole. A later delta then had one bad block on one store, and the two
blocks after it on the other, both beyond parity. Each block was right in one copy, and the version and all after it read as lost.

**Cause.** A delta's body begins with its link, in which each holder has its own count of deltas. A count takes one byte up to 127, and then two. So the delta began a byte later in one file,
and a bad block there shared one byte with the block before it in the other. A file that had lost its headers was also read at the other file's offset, which spoiled all of it.

**Fix.** Counts are taken modulo 128, so the links of one delta always have one length. Only their remainder modulo 32 was ever used. The scrub writes an earlier release's deltas
with longer counts again, from its second pass over them on, and reads each back before the old file goes.

**Weighed and not taken.** A count of fixed width would change the format. Solving the checksum for the shared bytes leaves the cause, works for four of them at most, and needs the blocks' checksums to find them.

**Test.** `holders_that_have_counted_differently_mend_each_others_deltas` in `crates/cli/tests/scenarios/chain_damage.rs`, and
`the_scrub_shortens_the_counts_in_an_earlier_releases_deltas` in `crates/store/src/chain_tests.rs`.

**Cost.** After an upgrade, the deltas of runs with more than 127 sparse versions are written once more, at the scrub's pace. Until both holders have done so, their copies may be out of line.
A delta that was already damaged in both is not helped.
