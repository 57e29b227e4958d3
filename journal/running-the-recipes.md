# Running the recipes

The operations guide had been tried once, by hand, and each recipe only as far as its last line. One of them erased a
node's extents to mend its log, and nobody had asked what one more fault would then do.

`scripts/recipes` reads the shell blocks out of the guide, so the two can't drift apart. It edits only the number of
hosts (12 for 96) and of voters. Rust scenarios would have been quicker to run, but they would test a paraphrase, and
skip `enroll` and the unit file. It is a script and not a test since it needs root, and 30 clusters of 12 nodes.

A trainer publishes up to ten times a second and pins every tenth version, and a reader checks each word, that no number
names two steps, and that none goes back. All 30 trials passed on a busy machine, ten at a time. In the 27 that stay
within what the copies and the catalog survive, no call failed and no pin was lost.

| What the trials or their writing showed | What came of it |
|---|---|
| Replacing all three voters in turn stranded the running nodes. | It passes since nodes learn new voters. |
| "Stop it, then `remove-node`" can't remove one of two voters. | It has its own recipe. |
| Three voters that restart while one loses its disk had only `force-majority`, which can lose commits. | [`--voter-id`](lost-folders.md) |
| After a forced majority on a survivor that lagged, the trainer's next commit waited out its whole timeout. | It now gets `Conflict`, and opens its writer again. |
| Such a survivor lists versions whose files retention had already freed. | They read as lost until newer ones push them out. |

The first trial of a double loss wiped five stores and lost nothing, since no pinned version had both copies there. It now
finds the two disks by their bytes.

Not covered: real `ssh`, and Prometheus. The installation and the other examples [were tried apart](installing.md).
