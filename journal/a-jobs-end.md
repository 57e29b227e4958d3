# A job's end

## The problem

A job's node deleted its folder at SIGTERM, or when its input ended. Six scripts lost saved versions that way or by the nodes' deaths: neither event means that the job is over, let alone archived.

## The rule

A node ends when its job tells it to, through standard input. The line `delete` comes only after `job finish` has succeeded, which first ends all changes to the models that have an archive. A job with an archive that ends in any other way
leaves its folders, each with a `job.env` from which the node starts again.

## Options

| Question | Option | Outcome |
|---|---|---|
| How does Slurm's script reach its nodes? | `scancel` for each step | Not built: any signal that it could send is one that a user may choose for a warning. |
| | A pipe into each host's `srun` | Chosen. Under Slurm 22.05 it still works during a cancelled job's grace. |
| How do the nodes outlive `scancel`? | They ignore SIGTERM | Not enough, though the first run passed. With `proctrack/linuxproc` each `srun` gets the signal too, and sends SIGKILL, which in the second run reached a host before Slurm's own SIGTERM. |
| | Each `srun` is also an orphan, in a process group of its own | Chosen. Only `linuxproc` has been run. Where Slurm signals every process of a job's cgroup, the race remains, and the folders stay if it is lost. |
| How does a node outlive its Ray actor? | Restart the actor | Not built: the node still couldn't tell a dead actor from a dead driver, and Ray would kill the new actor too. |
| | Wait a while for a successor | Not built: a clock would decide a deletion. |
| | A TCP connection from the driver as the node's input | Chosen. The driver's kernel closes it exactly when the driver ends. A connection that breaks proves nothing, and keeps the folder. |
| What does a node do that starts again with no folder? | Make a new one | No. A tester had seen that found the cluster twice under one URL. `--again` stays out. |
| What stops a trainer that outlives the command? | Kill its steps or actors | Not built: a job doesn't know all who have its URL. |
| | `fence`, or archive until nothing changes | Not built: a trainer opens again after a fence, and can save between the last look and the deletion. |
| | A log entry after which changes are refused | Chosen. Whatever was acknowledged comes before it. |
| The catalog is silent at the end, and no model was named. | Delete after 15 s | Built, and wrong: the command may have set an archive itself. |
| | Always wait, and then fail | Built before that. A job with no archive kept its hosts for half an hour. |
| | Wait if any voter knows of an archive, and else end but keep the folders | Chosen. |
| Who ends a job whose first host is lost? | Slurm, without `--no-kill` | Not built: the loss of any host would end the job. |
| | The first host that Slurm still lists | Built, and undone: it deleted a live job's versions [with `--batch`](bugs/live-job-is-taken-over.md), and [when only slurmd had died](bugs/slurmd-crash-ends-a-live-job.md). |
| | The user, or the time limit | Built next. The job kept its hosts, and archived nothing more. |
| | One host that listens for the script, and only archives and cancels | Built. It could be lost with the first, and a shutdown of the first killed its step. |
| | Every other host listens, in a step that has no `srun` | Chosen. No other host can tell that the command has ended, so [none deletes anything](bugs/slurm-job-hangs-after-losing-its-first-host.md). |

A node at first got SIGINT for its clean stop. Under Ray it never stopped, since it had inherited a worker's mask of signals, and under Slurm a warning by SIGINT stopped it. Now the end of its own input does.

The script at first answered signals inside its traps. Cancelled jobs then hung in `wait` with no child left, so its traps now only take note.

## Cost

A folder that stays has the job's key, in a file of mode 600, and somebody must delete it. Slurm's first host runs one `srun` and one `sattach` for each host. That has run with 15 hosts at most.
