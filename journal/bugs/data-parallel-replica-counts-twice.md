# A data-parallel server counted as several replicas

**Found by** an independent tester who worked as a user (a model).

**How it showed.** `wait_applied(count=2)` returned `['a', 'a']` while `b` had the version before.

**Cause.** Each engine listed its own ranks as a reader. A dense model's engines know nothing of each other.

**Fix.** The HTTP process collects the ids of all engines' ranks, and they are listed as one group. That goes for a trainer's updates too.

**Test.** `test_the_server_is_one_reader_under_its_present_followers_name`, in `python/tests/stacks/test_fleet_access.py`.

**Cost.** Two more calls to the workers, once.
