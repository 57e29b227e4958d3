# A force parks what it has doubts about

## The problem

A survivor's last entries may or may not have been committed. [The first rule](forced-majority.md#the-survivors-last-entries) applied them after the leap, so
that an acknowledged version was never lost. That made [a refused or overtaken publish the newest version](bugs/force-revives-an-overtaken-commit.md), and workers
went back to it with no error. Three histories leave the survivor with the same log, and five ways to tell them apart had failed.

That rule had also grown two more. `carry_over` rewrote each later pin, hold and removal to follow its commit's new number. `apply_proven` applied a group's opening before the leap
if a commit proved it, since extents are stored under the group's id. Each had come from a bug in the rule before it.

## Options

| Option | Why not |
|---|---|
| Drop the entries in doubt | A follower hears that an entry is final one message late. So this loses the last acknowledged version whenever the leader dies right after a commit. |
| Apply them after the leap | The bug above. |
| Have the stores record which numbers they were told | It changes the stores' format, and helps only if such a store is up. The lost voters are mostly stores too. |
| **Keep each commit without a number, and let the operator decide** | Chosen. The operator can compare its step with the trainer's, which no node can. |

## The rule

The force applies the entries in doubt to a scratch copy of the catalog. From each one that succeeds there, the real catalog takes only what can't lose data or give out a number:

| Entry | Becomes |
|---|---|
| A commit or a revert | A parked commit, with its layout. Its files are repaired and drained like a version's. |
| A pin | A pin of the parked commit. On a numbered version it is set only if the name is free, since a move is also a removal. |
| A store's registration, a repair's move, a revocation | Applied |
| Anything else | Dropped, as if it had never arrived. That state had to be handled anyway. |

All writer groups end, so no group's id needs to survive the leap, and nothing stays an entry. A force that must later go to a higher era leaves parked commits as they are.

A parked commit is named by its publish, such as `7.41`. A serial number would look like a version's, and two forces on one backup would give the same one to different contents.
A promotion takes the revert's path, so both holders confirm each extent first: the lost voters may have had the files freed.

A promoted version has `reverted_to` set to its own number. The first idea was to leave that empty. But clients work out a version's era from its writer group unless it is a revert, and
would then have refused the lower numbers of the new era as reused. The number that it had in doubt is no better, since the lost voters may have given that to other contents.

A log with no record of its progress used to count as wholly committed. That was a guess too, so all that follows its snapshot is now in doubt.

## What the operator says

`--lost` names every other voter. Naming only the dead ones was considered, but a survivor that is left out loses its seat and its commits just as they do.
The forced voter checks the claim: it waits while one of them answers with a log that could still vote.

A force on a copy must also reach a node with an original folder. A rehearsal behind a firewall then never leads, so it has nothing with which to
[stop the real voters](bugs/forced-copy-stops-a-cluster-with-a-voter-down.md) later. That check is a round of its own, before the round that looks for live voters. In one round, a firewall
that is lifted halfway could show it a store and hide the voters. Refusing every force on a copy would be simpler, but a cluster's only voter with a
damaged log would then need new URLs, while all its stores and jobs run on.

A node is an original if it remembers a catalog. A restored folder forgets its stamp, so this took no new field and no new file.

## Cost

Trainers must open their writers again after every force, where most used to carry on. An acknowledged version may wait for `reshard promote`.
