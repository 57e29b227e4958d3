# Waiting readers went round their restarted node

**Found by** an independent tester of reads (a model).

**How it showed.** After a rolling restart of a far site's nodes, the next version crossed the link six times for six workers.

**Cause.** A wait that had left its node went back only if the network fell silent, and a watch has keepalives.

**Fix.** A wait goes back as soon as its node answers, unless it holds a version by then. Each time that it goes back in vain it stays away twice as long, so a node that answers but fails every read can't starve it.

**Test.** `test_a_waiting_reader_goes_back_to_its_restarted_node`, in `python/tests/faults/test_far_readers.py`.

**Cost.** What the reader had pulled ahead by itself is dropped.
