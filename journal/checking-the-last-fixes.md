# An independent check of the last fixes of 0.7

A tester who had written none of them ran real nodes in network namespaces, on a busy machine. *Before* is the tree without these fixes. No version was lost, and no read was wrong.

| Fix | What was tried | Result |
|---|---|---|
| [Old extents stay plain](bugs/new-base-makes-a-mixed-pair.md) | Six upgrades of a cluster of 0.6, with new leaders and wiped stores. Three also restored from 0.6's archive, and then lost every copy of an archived model. | Every listed version was exact, and no pair was mixed. Old extents stayed plain in compaction and in repair from the archive. Before, both coded them. |
| [A rolled-back infinity](bugs/rolled-back-infinity-counts-as-old.md) | 169 models of three ranks with masks, under reverts, removals, new layouts and 16 faults of the leader | Each of about 2,400 publishes passed or was refused as the newest version demanded. |
| | 382 reverts and removals during 611 publishes with masks | None was refused, and the slowest took 1.1 s. |
| | The catalog is away for 15 s. | `publish` waits. With `timeout=10` it fails after 5 s and ends the group, and its error blames the stores. Before, it returned at once and committed later. |
| [A stopping node](bugs/stopping-node-strands-a-hold.md) | 87 clean stops of stagers, some with the leader, under readers and holds of up to 45 s | None of 3,948 reads failed. All 37 held versions stayed, and no hold was left. |
| [Couriers' turns](bugs/slow-couriers-send-a-fleet-to-the-leader.md) | Two of 5 hosts, or 8 of 16, are paused, killed, slow or cut from the leader. | A read took up to 1 s, as before. |
| | Twelve of 16 are cut from the leader, or all 16 from each other. | Up to 3 and 4.5 s, against 1 and 2.7 s before. Each doubling of a roster adds a turn of one second. |
| [Repair's looks](bugs/repair-plans-every-copy-after-each-one.md) | A store loses 7,200 small extents, once with a new leader and a paused source. | All came back, but in three times as long. [That is fixed](bugs/long-list-slows-repair-of-small-extents.md). |
| [An extent's wait](bugs/races-on-a-choked-link-outlast-the-publish.md) | Two of three stores are paused, have hung disks, or are killed every 12 s behind slow links. | The publish failed after 120, 126 and 168 s, and short timeouts held. On 100 kbit/s alone it committed after 187 s. |
| [The pace](bugs/pass-outlasts-its-pace.md) | Reads become slow and recover, while a caller waits every 5 s. | The worst sync took 7.4 s, as before, and the trainer was at full speed again afterwards. |
| [Upkeep by chain](upkeep-by-chain.md) | 4,325 versions that change some of eight extents, with holds, reverts, new layouts, and 43 restarts, some with deleted or damaged files. One run had small disks, and one memory durability. | Every read was exact, also without each store in turn. No file was left once the models were removed. |
| | Four runs of [the record](record-check.md), with damage after an upgrade, stand-ins, and small disks | No violation in 3,601 versions and 22,009 reads |

The search for a chain of over 64 deltas found that [a stand-in keeps a run of any length](bugs/stand-in-keeps-a-run-of-deltas.md).

Only one upgrade compacted an old version. That the others didn't showed only because their stories coded no such base before the fix either. It took chains that were just short of a fold, and a higher retention.
Most rows were run before upkeep went by chain. Devices, far sites and a pin that moves twice weren't tried.
