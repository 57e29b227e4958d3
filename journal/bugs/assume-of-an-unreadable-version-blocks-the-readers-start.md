# `assume=` blocked a reader's start for ten minutes

**Found by** an independent tester of reads (a model).

**How it showed.** Both stores of the assumed version were down. `store.reader` blocked for 600 s, though the newest version could be read.

**Cause.** The pull of the hashes waited for absent stores, as a read by number does.

**Fix.** It gives up once no source has given some part for 3 s. The reader then warns, and reads its first version whole.

**Test.** `test_a_reader_starts_although_the_version_that_it_assumes_cannot_be_read`.

**Cost.** A reader that starts during a short outage of both stores pulls its whole view.
