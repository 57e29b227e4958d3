# `after=` refused a trainer's own last save, and a pickle vouched for an early load

**Found by** a tester (a model), in the [fix of loads in other processes](claim-after-a-load-in-another-process-saves-over-the-successor.md).

**How it showed.** A trainer made a writer for each save, and gave it the newest version as `after`. Its second save was refused.
Another loaded step 10 in a pool before its claim, pickled the reader again after it, and saved step 11 over a successor's step 20.

**Cause.** `after` had to equal the version that the claim had found. And each pickle of a reader replaced the note of the one before.

**Fix.** Any later version passes as `after` too. Once a reader has been pickled before the first claim, no later pickle counts as a load.

**Cost.** A program that pickles a reader before it claims, and then loads only in a pool, must give `after=`.

**What is left.** A pickle can't say what it is for. If the early load went by another store, or under an earlier claim, a reader that is pickled after the claim still counts as a load.

**Tests.** `test_each_save_may_come_after_the_trainers_own_last_one` and `test_a_second_pickle_of_a_reader_does_not_vouch_for_a_load_before_the_claim`.
