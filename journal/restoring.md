# A restore founds a new cluster

## The problem

A restore of every node was a force on copies, under the old key. Nodes then had to guess whether the restored catalog replaced the one that they had seen. With new disks the force
[opened too low an era](bugs/restore-on-new-disks-strands-stagers.md), so the recipe borrowed a `seen` file from the stager that had saved it last. And a rehearsal looked just like the real thing,
so it could [stop the real voters](bugs/forced-copy-stops-a-cluster-with-a-voter-down.md), and had to run in a network namespace.

## Options

| Option | Why not |
|---|---|
| Let stagers outbid a force | A stager's credential isn't trusted to stop a voter, and two live catalogs would outbid each other. |
| A flag for rehearsals | It doesn't help the operator who leaves it out. |
| **Copies alone get a new key** | Chosen. The handshake then keeps the two clusters apart, with no rule of its own. |

## How it goes

`restore --urls` writes the new URLs, relabels the folder, and only then forces its log. In the other order, a crash would leave a forced copy in the old cluster that asks for no original.
The log drops its holds and revocations, since no old client can come back. The numbers still leap, because version numbers live on in logs and labels outside the cluster.

`restore --join ID` gives each other folder to the new cluster. The first idea was to pass it the new `node.url`, as `format` takes it. But a URL doesn't say which cluster was restored, and all
clusters number their extents alike, so a wrong folder would have had its files freed. The id names the old cluster, the new one and the founder. With that, a folder that has joined already is left alone, and so is the founder's log.

## Cost

Every job restarts with a new URL, and every credential is issued again. A stager no longer refuses another cluster's URL.
