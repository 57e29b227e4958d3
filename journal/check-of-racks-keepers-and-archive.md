# An independent check of racks, keepers, sites and the archive

## The problem

Racks, three copies, returning stores, keepers, sites, rolling upgrades, object storage and the archive were written apart. Each had tests of its own, and little had run them together.
A model that wrote none of them listed their promises, recorded Python clients on real processes under faults, and judged the records. It also compared each changed test with what that replaced.

## The promises

The brief's promises and the other [guarantees](../docs/guarantees.md) were judged as in the [earlier record](record-check.md). These were added:

| Promise | Outcome |
|---|---|
| An acknowledged version is in two racks, and with `copies=3` on three stores. | **Broken by `revert`.** Publishes kept it. |
| New racks, a change of `copies`, a drain and a store's return lose nothing, and end in a passing `status --check`. | Kept |
| Keepers give no wrong byte, also to a reader whose `assume=` is false. Their memory goes with the model. | Kept |
| A keeper that is dead, silent or lacks something stops nobody. | No read was stuck, but **two kinds took tens of seconds.** |
| A far site that is cut off delays nobody else, and then catches up exactly. | Kept |
| `rescue` commits the right bytes or nothing. | Kept |
| Nodes can go to the next release and back, and old processes block `--finish`. | Kept, with the pretended release |
| An archived version is in the bucket, restores bit for bit, and can be published on. | Kept, but **a damaged download was blamed on the archive.** |
| A dead, full or hung bucket fails no publish. Repair takes from the archive what all stores have lost. | Kept |
| An export to a bucket imports as one version or not at all. | Kept |
| Racks, three copies, keepers and the archive work on the stored cluster of release 0.4.0. | Kept, but for the same `revert` |

## What ran

| Kind of run | Runs | Faults or events | Commits | Reads compared | Restores |
|---|---|---|---|---|---|
| Some 50 to 70 clients on three models, with random faults: 141,198 calls | 6 | 49, and 5 of the bucket | 4,642 | 31,752 | 153 |
| A *walk*: 6 stores in 3 racks and 7 reader hosts at 3 sites, with one event at a time | 17 | 772 | 2,899 | 5,952 | 86 |

After each event of a walk the readers had to get the right bytes, with no later publish to help them. Events included a rack lost at a commit or an acknowledgement, the loss of every file or every base,
a revert, a removed and remade model, a new layout, a relaunch, 70 unread steps and a restarted leader, all also while a far site was cut off. The bucket was SeaweedFS behind a proxy that refused, held, dropped or garbled requests.

We expected the loaded runs to find the most. On an overloaded machine they got through few faults, and the walks found more: a read that is only slow stands out there, and the disks can be read at the very acknowledgement.
The loaded runs' checker caught 40 of 41 lies that were planted in one record. It missed a wait for readers that returns too soon.

## What was found

| Finding | State |
|---|---|
| [`revert` acknowledged](bugs/revert-ignores-racks.md) a version with two copies of three, or with both copies in one rack. | Fixed |
| [A keeper's stale base](bugs/a-stale-base-stalls-joiners.md) made a whole read of 6 MB take up to 29 s. | Fixed |
| One bit that flipped in a download made `restore` call the archive damaged. Repair once took a minute after the same fault. | Fixed |
| [A sick keeper at a far site](bugs/sick-far-keeper-delays-its-site.md) delays every sync there. | Open |

Three of the walks and one loaded run came after these fixes, and were clean. None had the later changes to far sites' connections, windows and choice of keeper.

No read or restore gave a wrong byte, and no client's `latest` fell. The checker raised three other kinds of alarm, none of them a bug:

- One run destroyed two stores under a model that it had left with two copies, and lost a version. We corrected the run, and repeated it.
- In three runs a worker that polled a pin with a timeout of 10 ms starved. Only `after=` and numbers promise progress, so the checker now leaves that worker out of its last rule.
- One wait of 2 s timed out while the machine starved the leader.

## The changed tests

| Test | Verdict |
|---|---|
| The fleets' accounts | They cover more rounds, but nothing bounded an owner's own count of its intake. The simulation now does. |
| The owners' byte counts | They had turned keepers off. The simulation now checks the stores' one copy, and the sleeping host, with keepers on. A lone whole read is still counted only without them. |
| Placement | Four cases had gone: few extents for each host, a lone writer without a store, new extents beside a dead store, and each of 32 stores as the dead one. They are back, and pass. |
| A subscriber keeps a frozen part | It no longer compared any weights. It does again. The refusals went with their rule. |
| Laggards in the simulation | Its readers' order had been reversed to catch a mutant. In the first order a far site then took 1.157 copies, against a limit of 1.1. Both orders now run, and the rule that caused it is gone, with its test. |
| Repair of a full chain, `a_proof_works_once`, the chart's tests, the judges of chaos and of the simulation | As strict, or stricter |

## Not checked

`hf://`, Amazon's S3, a finished upgrade, a forced majority, memory durability or full disks beside the new features, and how many bytes cross between sites. With a bucket all hosts shared loopback, so a far site was paused there and not cut off.
The walks had one voter, and no model was over 8 MB.
