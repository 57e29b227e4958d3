# Copies go to different racks, and there may be three

## The problem

Any two of 16 stores shared some extent, and a version needs all of its extents. So the loss of a rack of four lost every version, pinned ones too. The only remedy was one `--host-id` for a whole rack,
which made every trainer host in it send its first copies to the same store.

## Who enforces the rule

| Option | Why not, or why |
|---|---|
| The catalog refuses a commit with two copies in a rack, as it does for a host | With two racks, the loss of one would stop every sync. The catalog can't know who is up, and old logs must still apply. |
| The leader sends the writer back | A silent rack counts as up for 3 s. And once racks are named, the next sync would copy half of the chains while readers wait. |
| Only a preference, and repair tidies up | A put that loses one race would be acknowledged with both copies in a rack. |
| **The commit takes any hosts, and saving waits for the racks** | Chosen. Readers never wait for a copy, and an acknowledgement means what an operator expects. |

The number of copies works the same way. After `--copies 3` the writer goes on with its two holders, repair adds the third, and saving waits. A version that must be saved by its commit, behind a full trail, is sent back to its writer:
always for a missing holder, and once for a rack, which that writer may be unable to reach. In that last case the trail passes its bound, which seemed better than a weaker acknowledgement.

Saving must never wait for what repair can't do. So it counts a rack only if a store there is up, has room and a sound disk, and hasn't failed repair twice. `status` counts every rack that is up, so a full rack shows as a problem.

All choices share one ordering, `Fit`: the site first, and then the rack. All judgements share `Racks::crowded`.

## Even load with unequal racks

The first copy stays on the writer's host, so only the others can be dealt. Take racks of 8, 4, 3 and 1 stores.

| Second copies go to | The fullest store's second copies, in shares |
|---|---|
| Any store of another rack, in turn | 1.56 |
| **The stores that are at least a longest rack further round a ring that is sorted by rack** | 1.00 |

Each turn of the ring is a permutation, so the load is exact for any number of extents. If only some stores' hosts write, that no longer helps, and a host takes the other racks' stores in turn.
A rack with more than half of the stores can't be evened out by any rule. Safety wins there, and the small racks hold more.

A replacement is drawn from the equally good stores by the extent's index. Filtering one fixed ranking, as before, would have given the first store after each rack all of that rack's turns.
My first draft dealt second copies to the other store on the writer's own host, and then fell back unevenly. Four stories of the simulation noticed that levelling moved a chain.

## A silent rack

With two racks, the only stand-in that keeps a delta in two racks is in the absent holder's own. If that whole rack is silent, each of its stores would cost 1.5 s until the leader called them dead.
Now such a stand-in is raced like a holder, and a rack in which two stores have failed an extent comes last. The first commit takes two waits of 0.3 s, where it took 1.9 s in the simulation without the race. With three racks it takes one, since the third rack comes first.

## Three copies with a store away

| Option | Why not, or why |
|---|---|
| Three stores must take every delta | Three hosts couldn't restart one. With two racks, one rack has two holders, and would need two stand-ins. |
| Two holders of three are enough, with no stand-in | A holder that is merely late would leave a committed version open to two losses. |
| **One stand-in for all absent holders, and none if two holders have the delta and no store is left** | Chosen. The manifest gains one optional field. |

Going back to two copies drops a holder only while the other two serve. The dropped copy is then surplus, so it is freed only after those two have read theirs back.

## Sites

A copy at another site would make every sync wait for the thin link, so the site outranks the rack. Levelling would have filled an empty far store, and now never makes a copy's fit worse.
It brings chains back to the writer's site only if that has a name. Otherwise, while an operator names the stores one by one, all chains would chase the last unnamed ones.

## What a lost rack costs

`reshard bench lost-rack --link-mbit 200` takes three of nine stores away for four versions, a voter among them. In two runs on one machine that sync took 0.16 and 0.17 s, against 0.09 to 0.15 s for the other sparse ones. No read failed or was wrong.
The rack returned after about 10 s, and the versions were saved then.

## Only the acknowledgement waits

Two choices above were wrong. Not counting a silent rack [acknowledged a version within the other](bugs/version-is-saved-within-one-rack.md), and letting the trail pass its bound [had no limit](bugs/unsaved-versions-pile-up-without-limit.md).

| Option | Why not, or why |
|---|---|
| Saving counts every rack | With one of two racks lost, the trail fills and commits stop. |
| The leader looks at the holders whenever a caller waits | Repair moves old versions into the one rack too, so a version that was acknowledged would turn unsaved. |
| **The catalog marks a version as crowded when it is read back** | Chosen. It needs only the registered stores, so every voter decides alike, and no command is new. |

A crowded version leaves the trail, may leave retention and is archived. Waits, listings and pins treat it as committed, until a move or a change of stores ends the mark. The last acknowledged version stays meanwhile, or a short pause of one rack
could leave only versions in the other. The rule starts with feature level 2, which is an entry of the log, so old entries replay as before.

Two of the simulation's 24 seeds with racks then stalled, since a rack's only store was lost for good. That is the new rule's price, and the simulated operator now drains such a rack.
