# A host has one place

## The problem

Each store is started with its own `--rack`. The judge of placement gave a host the rack of its store with the lowest id, and those who choose stores took each store's own.
So a version [was acknowledged within one rack](bugs/version-is-saved-in-one-rack-beside-a-store-without-it.md), or [was never saved](bugs/store-without-its-hosts-rack-stops-saving.md).
The judge is a rule of the catalog, which decides in the log whether a version is acknowledged.

## Options

| Option | Why not, or why |
|---|---|
| Refuse a store whose place differs from its neighbour's | Stores restart one by one, so nobody could name or rename a rack. A cluster that differs already wouldn't start. |
| The catalog works out each host's place | Old logs would replay to other pins and deletions, so it takes a feature level. An upgraded cluster would keep the bug until its upgrade was finished. And five other places read a store's own rack. |
| **The leader registers every store with its host's place** | Chosen. No command or rule is new, and writers, repair and the catalog all read the one place that is in the log. |

A host's place comes from its stores that aren't drained. A store that names no rack or no site has that of the others, since that is what its operator meant. The leader also registers a store again that is down, and keeps what else the catalog knows of it.

## Two names for one host

Such a host is *disputed*. It keeps the place that it had, and `status --check` fails and names its stores. That is no obstacle to a restart, which is the cure.
The leader takes a copy there to share a rack with every other copy. Repair moves it to a rack that has none, and saving waits for that, also while that rack is away. If there is no other rack, versions are saved as in a cluster with one.

The catalog doesn't know of the dispute. So one case is left: with a disputed host, the only other rack away, and 32 versions unsaved, the next commit is acknowledged by the host's earlier place. [Closing it](bugs/disputed-host-is-a-second-rack-behind-a-full-trail.md) takes the feature level.
