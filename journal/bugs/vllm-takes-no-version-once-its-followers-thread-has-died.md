# One unexpected error ended all later syncs

**Found by** a reviewer (a model), and a tester then showed it on a real server.

**How it showed.** A version's odd `config.json` raised `TypeError` on the staging thread. All four syncs of two later jobs timed out.

**Cause.** The thread caught only reshard's errors. Once it was dead, the rank went on saying that it was pulling.

**Fix.** The thread outlives any error, notes it as its failure, and tries again.

**Cost.** None.

**Test.** `test_the_staging_thread_outlives_any_error` in `python/tests/test_sequence.py`.
