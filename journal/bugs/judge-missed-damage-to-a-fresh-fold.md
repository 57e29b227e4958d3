# The simulation's judge missed damage to a base that compaction had just written

**Seen:** seed 77 failed with "freed extent 2 of publish 12.1, though a holder had no good copy", once flipped bits had changed every seed's story.

**Cause:** the judge was wrong. Its rule is that each holder has had a good copy since the surplus copy moved. This holder had one from 57.6 s, the move came at 62.3 s, and a fault struck at 69.4 s. The
holder then had two files of the extent: the delta, and the base that compaction had written and read back. The fault damaged the base, the delta hid that loss from the judge, and compaction then deleted the delta.
The judge allowed for such a hidden loss only in a file of an *earlier* publish.

**Fix:** it allows for the extent's own file too. The holder must still have been good at the move, and the fault must still have come after it.
