# Launches

## The problem

A version must hold one state of one trainer. Two things could break that, and both were settled by inference:

| Question | What inferred the answer | What was left |
|---|---|---|
| Do these ranks belong together? | Their run name, a dozen variables of torchrun and Slurm, their master's addresses, and whether their torchrun lives | [A leftover rank with the same variables joined](bugs/leftover-rank-with-the-same-environment.md). |
| Which rank is behind, after a failure? | Each rank's trail of steps, with its falls, strides and leaps | [Epochs mixed](bugs/failures-in-a-row-mix-epochs.md), and [level ranks were ended](bugs/level-ranks-are-ended.md). |

Those entries show that the open cases can't be decided: two different jobs send the same messages. The trails had been through four fixes, and each
fix had cases of its own. So the caller has to say more.

## The rule

Rank 0 draws a launch's id and broadcasts it. A launch is a fixed set of processes. They begin at one step. A step never falls, and repeats only after
its publish has failed. The leader then gathers ranks by the id, and finds who is behind by comparing two integers.

Each clause closes one way to mix:

| Without | What mixes |
|---|---|
| A drawn id | A leftover rank has the same chosen name. So the id has a form that nobody types, and no environment variable gives it, since restarts inherit those. |
| Equal first steps | A job draws a launch after each failure. One rank is at step 9 and the other at step 0 of the next epoch. The second skips up to its own 9. |
| A fall ending the launch for good | Only that call is refused. The rank reopens, counts up, and meets a rank that is still in the last epoch. |
| The rule for repeats | A job gives a constant step. Rank 0 fails in its first call, and rank 1 hears of it in its second. Both reopen at "step 0", a state apart. |
| Fixed processes | A restarted rank has forgotten its steps, so none of the above binds it. |

## What counts as failed

The first thought was the publish's true outcome. That is wrong in both directions. In the constant-step job above, rank 1's first publish did fail, so its
second would pass for a retry. And a rank whose `wait` timed out has every reason to retry a step that went on to commit.

So it is what the caller knows. A repeat is a retry if the caller got an error for that publish. The wait that `publish` makes for the commit before doesn't
count, since the caller had chosen its step by then. It is also a retry if the rank has opened a new writer and the publish never committed, since ranks that
agree on a failure by an all-reduce get no error from us. Calls that fail early, as for bad `meta`, still note their step.

## Where each part lives

| Part | Where | Why |
|---|---|---|
| A rank's steps, and whether it has ended the launch | In its process | The launch admits no other process, so a rank that refuses to open has ended it, whatever the catalog has heard. |
| The processes: a random number for each rank | In each group's log entry | A newcomer is refused at once and alone, and can't displace a waiting rank. The catalog remembers 256 ended groups. After that, ranks that say they have been in the launch still don't gather with one that hasn't. |
| Telling the other ranks that the launch is over | In the leader's memory | It only spares them a timeout. |
| First steps | Sent with each comparison of steps | They never change, so a mismatch is for good with nothing stored. |

A hash of the processes would be 16 bytes where the list takes 8 a rank. It lost because it can be compared only once all ranks have come.

A process remembers 4,096 seats. With one queue, a job's checkpoints, each a launch, would have pushed its trainer's seat out, so one rank of one model
keeps only its last 16 launches.

## Callers that vote

Checkpoints have no step, and TRL may sync twice at one `global_step`. Both vote before each publish, and draw a new launch after any failure. For them the
step is a label, and the group's own count of publishes pairs the ranks. That is refused in a group that has reopened, where the counts may differ. A
second counter on the wire would only have repeated the publish's sequence number.

`Publisher` draws a launch whenever it is made, except after a failure. Its ranks may then be a step apart, and a new launch would refuse them for their
first steps, again and again. `relaunch=True` says that they are level.

A single rank can't mix, so without a launch it may give any steps.

## Cost

A rank that abandons its launch's very first publish gives no step for it. At first the job then had to draw a new launch, for fear of guessing how many steps
the rank had left out. [It counts them now](bugs/abandon-at-first-step-bricks-launch.md).

Every group after a launch's first now compares steps before its first publish, also after a clean close. That is one round trip, and a wait for the slowest rank.
Nothing was timed: a publish in an open group sends the same messages as before.
