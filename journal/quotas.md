# Quotas

[Scopes](scopes.md) kept teams out of each other's models, but one team that pinned every step still filled the disks, and every other team's trainer then got `Full`.

**The rule.** A publish is refused if, once it is saved, the retained, pinned and held versions of the quota's models would add up to more than the quota. Each counts at its whole size.

## Where the limit lives

| Option | Verdict |
|---|---|
| Signed into the credential, as its patterns are | Raising it would take a new URL, and so a relaunch of the trainer that has just been refused. Credentials that are already out would have none. |
| In the catalog, by the credential's id | Each version would have to name who pays for it. A team with two credentials would have two quotas, and a revoked one's bytes no owner. |
| **In the catalog, by the credential's patterns** | No credential's format changes. Every writer of those models is bound, whichever release issued its URL. |

The catalog checks the rule in the entry that commits. So two models that publish at once can't both take the last room, and no election changes the answer. Old logs have no quotas, and replay as before.

## What counts

The example is 140 GB with 2% changed and `retain` 4.

| Option | One copy counts as | Verdict |
|---|---|---|
| The files on the disks | About 150 to 250 GB, as chains grow and are compacted | Only the stores know it, and late. Removing a version often frees nothing, since later deltas rest on it, so the team couldn't get out. |
| The sum of what each kept version added | 11 GB, once the first version has left retention | It forgets the base. |
| One base, and the deltas | 150 GB, and 560 GB after four dense steps | A steady trainer would be refused for its data, hours into a run. |
| **Each kept version at its whole size** | 560 GB | A user can work it out from `reshard ls`, and removing a version always gives its size back. |

The price is that a sparse job is charged for up to `retain` times what it uses.

- **The count is taken after retention.** Otherwise a trainer at its quota could never publish the version that frees its oldest. A pin that the publish moves is counted where it will be.
- **Holds count, and leases don't.** A forgotten hold fills a disk as a pin does. A lease comes and goes with a read, so it would make refusals random, and a dead worker's would last an hour. [Exports and loads](bugs/export-stops-a-trainer-that-just-fits-its-quota.md) get one version for free. Leaving them all out [let a team fill the stores](bugs/silent-exports-let-a-team-fill-the-stores.md).
- **What saving or an archive keeps doesn't count.** Both are bounded, and the team can't hurry them.
- **A removed version counts while it is held.** At first it didn't, so that `rm` always worked as a way out, but [that passed any quota](bugs/held-and-removed-versions-escape-the-quota.md).
- **Only publishes are refused.** A pin, a hold, a revert or a higher `retain` adds no byte, and is paid for at the next publish.

I first let a publish pass if it left the count as it was, even above the quota. That spares a look at the quota's other models, but a lowered quota would then never bind a steady trainer.

A writer is also checked when it opens, but only for one version that replaces all of its model's. The full rule would have refused a relaunched trainer whose first publish moves a pin, and so fits.

## Not done

- A refused version is on the disks until its refusal, so a team can exceed its quota by the publishes that it has in flight. Those now have [a bound of their own](bugs/publishes-in-flight-escape-the-quota.md).
- The check looks at every model's name, and at the versions under the quota, for each commit under one. A running total would have to follow every hold, pin and save.
- Memory, links and the catalog's size have no quotas.
