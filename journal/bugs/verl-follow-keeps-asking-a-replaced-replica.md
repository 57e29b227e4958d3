# verl's trainer kept asking a replica that had been replaced

**Found by** an independent tester of the clients (a model).

**How it showed.** With `follow=true`, after a replica's replacement and one failed sync, every sync raised `ActorDiedError`.

**Cause.** The trainer got the replicas' handles only once, and asks them for their format whenever it opens a publisher.

**Fix.** It gets them at each sync. verl's own way to change them would have disconnected every earlier replica, and failed on the dead one, so only the handles are replaced.

**Test.** `test_a_driver_counts_its_replicas_lag_itself_and_asks_only_those_that_it_has_now`, in `python/tests/stacks/test_verl.py`.

**Cost.** One more call to the actor's ranks in each sync.
