# Moving every voter stranded the running nodes

This bug is fixed. The last section says how.

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The only voter, or all three, moved to other addresses as the guide says. The running stores never found the catalog, and the trainer committed no more.
With its old URL, a moved sole voter led while its own node couldn't reach it.

**Cause.** A node learned the voters' addresses only from a catalog's answers.

**Fix.** A leader asks every store what it has seen. A store that reaches no leader now tries the address of a voter that asks, and its clients learn the voters from it. A voter's node also tries its own address.
Only a voter in the era that the store has seen counts: otherwise a forced copy could draw the real stores to itself during an election.

**Test.** `test_running_stores_and_their_clients_follow_when_every_voter_moves`, in `python/tests/faults/test_copied_folders.py`.

**Cost.** A store that is cut off from the real voters now also finds disk images of them that have started elsewhere. It follows those only if they lack nothing that it has seen.

**Still open.** No voter calls a stager or a client, so those need a new URL and a restart, unless the voters have kept their names. They could ask the stores that they have read from. That was not built, since each
dead address among the candidates slows the search after an ordinary failover. The expected failure `test_a_client_without_a_node_follows_a_voter_that_has_moved` shows it.

## How it ended

The leader names four stores that don't vote to any caller whose list is over 30 s old. When every voter that a process knows is silent, it asks those stores for the voters, every 2 s and in the background.
They never become candidates for the leader, so a dead one slows no failover. Taking the stores from manifests was the first idea, but an idle stager has read none, and long answers come by hash through a courier.
`test_a_stager_and_a_client_without_a_node_follow_a_voter_that_has_moved` checks it. If every store moves too, nobody is left to ask.

## A stager that knows no store

That test failed 2 of 9 runs. In the log that was read, the voter had led for 0.4 s before it moved, and heartbeats are 0.5 s apart. A stager whose only heartbeat
comes before any store has registered knows no store to ask, and no rule can help it. The test now starts the stager after the stores, with the same assertions,
and passed 12 of 12 runs. The manual states the limit.
