# The first example of the commands failed when pasted

**Found by** a tester (a model).

**How it showed.** Each command after `reshard up &` exited with 2, since the cluster was still starting.

**Cause.** Clients find a local cluster only once it is ready, and the example did not wait for that.

**Fix.** The example waits for `reshard status --check`.

**Cost.** None.

**Test.** `test_the_first_example_of_the_commands_runs_as_typed`.
