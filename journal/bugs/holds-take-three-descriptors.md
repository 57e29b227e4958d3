# 400 holds didn't fit in 1,024 descriptors

**Found by** a developer (a model), from a lead.

**How it showed.** A process with the usual limit on open files ran out of them after about 330 holds through its node.

**Cause.** Each hold kept its connection, its claim's file, and a copy of its own of the node's lifeline.

**Fix.** A store's claims share one copy of the lifeline, which the client knows by its inode. A hold still takes two descriptors.

**Test.** `test_400_holds_fit_in_1024_descriptors` in `python/tests/faults/test_holds.py`.

**Cost.** One `fstat` for each descriptor of a claim.
