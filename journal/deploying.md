# Deploying in one step

## The problem

The Kubernetes example needed `reshard init` on a laptop, two `kubectl create secret`, a `kubectl cp` of the founder's log and a `format`. Its stager asked for 300 GB. Slurm users could bring only stagers, and Ray users nothing.
The hard part is that [only an operator may format](formatting.md), while a scheduler runs whatever it is given again and again: at each restart, upgrade and rollback, and sometimes twice at once.

Nothing here is on a sync's path. The options were weighed by the histories that each gets wrong.

## Who formats under Helm

| Option | What it gets wrong |
|---|---|
| An init container formats an empty volume | It is a format in a start script. A voter's replaced volume rejoins as new, and five replaced volumes found a second catalog under the old key. |
| The same, only if `.Release.IsInstall` | The pods keep that flag until the first upgrade, which may be weeks later. Tools that only render a chart always say "install". |
| A `post-install` hook | With `--wait`, Helm runs the hook once the pods are ready, and they wait for the hook. |
| Helm draws a secret with `randAlphaNum`, and keeps it with `lookup` | Rendering without a cluster draws another each time. Helm can't sign credentials, so every pod would hold the cluster's key. |
| **A Job whose progress is in Secrets** | Chosen. |

The Job draws the key into `NAME-founding`, formats, and moves the key to `NAME-admin` once the cluster answers. It may format only while the first Secret exists and the second doesn't, and it issues the trainers' credential only after the move.
So nobody has published while it may format, and it can be repeated after a crash at any point. The API server's refusal to create a name twice is its only lock. Helm doesn't own the Secrets, so they outlive an uninstall, as the volumes do.

Two details close the remaining histories:

- **It formats nothing until all nodes accept the key.** If all Secrets were deleted and the volumes kept, it draws a new key, but the nodes with old folders never answer to that. Otherwise one empty volume would be given to a cluster that can't exist.
- **It connects first, reads the Secrets again, and sends the orders on those connections.** A founder on a machine that was cut off may wake long after its successor has finished. Its orders then reach only processes that began before the founding ended. This is argued, and no test pauses a founder there.

An order gained the field `founds`, in place of the copied log. `reshard format` has no flag for it, since that would let an operator found a second catalog under an old key.
The price of the rule is that a store that is added later waits for `format`. The Job could remember how many stores it has formatted, but then it would format after the first publish.

## Other choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Voters that store? | Two StatefulSets, one that only votes and one that only stores. | Kubernetes updates sets at the same time, and disruption budgets don't bind updates. Stores in both sets would lose both copies of some extent. With one set, every store would vote, or run on the voters' machines. |
| Places | An init container reads its machine's labels, and alone has a token. | The downward API gives a pod only its own labels, and a rack's label can have any name. |
| The API's client | Three verbs on hyper and rustls, which were already built. No crate was added. | `kube` brings the types of all of Kubernetes into each build. `kubectl` in the image would put the rule in shell. |
| A stager's memory | 24 GiB. Half is the 12 GiB that `plan` gives for the real job, and more spills. | 300 GB held two whole models, which only a first version or a dense step could use. |
| Who owns the socket's folder | Stores and stagers run as root with no capabilities. | The kubelet makes a `hostPath` root's, so another user needs a root init container anyway. |
| A job's key | It follows from a secret in the job's environment. | URL files need a shared file system, and outlive a killed job. A flag of `reshard node` that formats a fresh folder could be pointed at a lasting cluster. |
| Who deletes a job's folders | A parent on each host, which also restarts the node. It kills the node, since a clean stop would save what is about to go. | A last `srun rm` can't start in a cancelled job, and Ray gives a killed actor no last call. |
| What a job archives | Every saved version, and the last before it ends. Both recipes call the same two commands. | Only the last, on a signal before the time limit: a cancelled or preempted job gets no such warning, and an archived step costs only its change. |
| How that parent learns of Ray's end | Its standard input closes. It runs outside the actor's children and process group. | A signal at the actor's death would race with Ray's own SIGKILL. |

## What running it showed

The test runs Kubernetes's own API server, controllers and scheduler, with about 200 lines in place of the kubelet. That checks the RBAC rules, the order of an update and the disruption budgets, which no schema does.

- **A voter with a new address was ready before its leader could reach it again.** Each one followed the leader within 10 ms of starting, lost it 1.5 s later, and had it back after 3 to 3.5 s. The cause wasn't traced; the rig cuts the old address off in silence, so a call to it can only time out. Meanwhile the update had taken the next voter.
  A DNS cache would stretch that to its 30 s. So voters and stores begin their readiness probes only after `dnsCacheSeconds`. `minReadySeconds` would not bind the disruption budgets.
- **[A node whose socket was deleted never got ready again.](bugs/deleted-socket-stops-a-node.md)** The first guess was a fault of stand-ins, since a publish failed with one of three nodes lost.
- **A cancelled Slurm job was expected to leave its folders,** since `srun` prints "forcing job termination". It left none, even with 200,000 files in each.
