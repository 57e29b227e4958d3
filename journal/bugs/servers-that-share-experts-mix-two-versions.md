# Servers that share experts answered from two versions

**Found by** an independent tester (a model), on real servers.

**How it showed.** A mixture had one vLLM server and one follower for each data-parallel rank. After one follower had paused for 6 s, the servers stayed a version apart. One answered under the newest label with half of the experts from the version before, and was off by up to 1.8 in log-probability. The other answered nothing. Both were ready.

**Cause.** A server took the engines behind its own address for all that share the experts. vLLM's pause waits for all of them, but nothing compared the versions that they had paused for.

**Fix.** The cores vote between two of their common steps, in the [one sequence](../one-sequence.md). A server whose partner has staged nothing serves on. One whose partner waits with a later version has its follower take exactly that one. The cores also compare the weights that they hold, and answer nothing while those differ.

**Cost.** One more small all-reduce wherever vLLM's cores already have one, and empty steps while a server waits for its partner. Such servers refuse `--max-paused`, under which each would keep its turn while it waited for the other.

**Test.** `python/tests/stacks/test_fleet_shared_experts.py`, and `test_a_follower_takes_the_version_that_its_engines_partners_wait_with` in `python/tests/test_following.py`.
